package dev.reprise.incident.search;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.OutputUrl;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.Compression;
import dev.reprise.replay.OutputId;
import dev.reprise.replay.bundle.ItemCursor;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.CommittedOutput;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output of gaps that have been swept. The manifest no longer lists their parts, so they are
 * found by their names in the pipeline's output folders.
 */
final class GapOutput {
  private static final int MAX_PART_BYTES = 1 << 30;
  private static final Pattern NAME =
      Pattern.compile(
          "-e(\\d{10})-a(\\d{1,18})-(.+)-t(\\d{1,4})-p(\\d{6})(?:\\.([0-9a-f]+))?\\.jsonl(.*)");

  /**
   * A published part, which was the task's {@code place}th of the epoch.
   *
   * @param outputs those that it may belong to. Its name does not say, so an operator's outputs
   *     that share a folder can't be told apart
   */
  private record Part(
      Store folder,
      Store.Listed file,
      Compression compression,
      List<String> outputs,
      long epoch,
      long attempt,
      @Nullable String token,
      String operator,
      int task,
      int place) {
    Bytes read() throws IOException {
      return Bytes.of(compression.expand(folder.read(file.name()), MAX_PART_BYTES));
    }

    /** The same file, which another output's folder has too. */
    Part orOf(Part other) {
      var all = Stream.concat(outputs.stream(), other.outputs.stream()).sorted().toList();
      return new Part(folder, file, compression, all, epoch, attempt, token, operator, task, place);
    }

    /** That of its lines. */
    long length() throws IOException {
      return compression == Compression.NONE ? file.length() : read().length();
    }
  }

  private final Archive archive;
  private final CommittedOutput committed;
  private final Map<String, Map<Long, List<Part>>> listings = new HashMap<>();

  GapOutput(Archive archive, CommittedOutput committed) {
    this.archive = archive;
    this.committed = committed;
  }

  /** The epoch's JSON files that are still there. If that is not all of its output, it says so. */
  List<OutputPart> all(Epoch epoch, Unsearched unsearched) throws IOException {
    if (epoch.sizes().outputBytes() == 0) {
      return List.of();
    }
    Version version = archive.history().version(epoch.attempt());
    Map<String, Part> byName = new TreeMap<>();
    for (String output : version.submission().outputs().keySet()) {
      String url = archive.history().placeOf(epoch, output);
      if (Connectors.isFolder(url)) {
        listing(output, url).getOrDefault(epoch.number(), List.of()).stream()
            .filter(it -> it.attempt == epoch.attempt() && Objects.equals(it.token, epoch.token()))
            .filter(it -> routesTo(output, version.plan(), it.operator).length > 0)
            .forEach(it -> byName.merge(it.file.name(), it, Part::orOf));
      }
    }
    List<Part> parts = List.copyOf(byName.values());
    long bytes = 0;
    for (Part part : parts) {
      bytes += part.length();
    }
    if (bytes != epoch.sizes().outputBytes()) {
      unsearched.add(epoch, OutputPart.OUT_OF_REACH);
    }
    return parts.stream()
        .map(it ->
            new OutputPart(
                it.operator,
                String.join(" or ", it.outputs),
                null,
                _ -> it.read(),
                () -> ids(it, parts)))
        .toList();
  }

  private synchronized Map<Long, List<Part>> listing(String output, String url) throws IOException {
    Map<Long, List<Part>> byEpoch = listings.get(output + "=" + url);
    if (byEpoch == null) {
      byEpoch = new HashMap<>();
      OutputUrl to = OutputUrl.parse(url);
      Store folder = committed.folder(to.url());
      for (Store.Listed file : folder.list(archive.pipeline() + "-e", "")) {
        Matcher name = NAME.matcher(file.name().substring(archive.pipeline().length()));
        if (name.matches() && name.group(7).equals(to.compression().extension())) {
          var part =
              new Part(
                  folder,
                  file,
                  to.compression(),
                  List.of(output),
                  Long.parseLong(name.group(1)),
                  Long.parseLong(name.group(2)),
                  name.group(6),
                  name.group(3),
                  Integer.parseInt(name.group(4)),
                  Integer.parseInt(name.group(5)));
          byEpoch.computeIfAbsent(part.epoch, _ -> new ArrayList<>()).add(part);
        }
      }
      listings.put(output + "=" + url, byEpoch);
    }
    return byEpoch;
  }

  /**
   * A line's id counts those before it on its route. Where that is in doubt, as the file is shared
   * by several tasks, an earlier part is gone, or two routes lead to the folder, the line goes by
   * its file and its number there.
   */
  private LongFunction<String> ids(Part part, List<Part> all) throws IOException {
    List<Part> earlier =
        all.stream()
            .filter(it ->
                it.operator.equals(part.operator) && it.task == part.task && it.place < part.place)
            .toList();
    Plan plan = archive.history().version(part.attempt).plan();
    int[] leadThere = routesTo(part.outputs.getFirst(), plan, part.operator);
    if (earlier.size() != part.place || part.outputs.size() != 1 || leadThere.length != 1) {
      return line -> part.file.name() + ":" + (line + 1);
    }
    long before = 0;
    for (Part other : earlier) {
      before +=
          other.outputs.equals(part.outputs)
              ? new ItemCursor(other.read(), true).skip(Long.MAX_VALUE)
              : 0;
    }
    return OutputPart.counting(
        new OutputId(part.operator, part.task, part.attempt, part.epoch, leadThere[0], before));
  }

  private static int[] routesTo(String output, Plan plan, String operator) {
    List<Plan.Route> routes = plan.routes(plan.tasks(operator).getFirst());
    return IntStream.range(0, routes.size())
        .filter(it -> routes.get(it).consumer() == null && routes.get(it).target().equals(output))
        .toArray();
  }
}

package dev.reprise.replay;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.task.TableCopies;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.state.Cell;
import dev.reprise.store.Damaged;
import dev.reprise.store.manifest.Plan;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The bundles of one operator each that a chain is made of. Any other bundle is its only part. */
public final class ChainParts implements Closeable {
  private final List<Bundle> all = new ArrayList<>();
  private final List<Bundle> opened = new ArrayList<>();

  private List<String> limits = List.of();
  private @Nullable Map<String, Long> omitted;

  private ChainParts() {}

  /** {@code bundle} stays the caller's to close. */
  public static ChainParts of(Bundle bundle, Scratch scratch) throws IOException {
    Contents.Chain chain = bundle.contents().chain();
    if (chain == null) {
      var parts = new ChainParts();
      parts.all.add(bundle);
      return parts;
    }
    ChainParts parts = open(bundle.unpack(() -> scratch.file(".bundle")));
    if (parts.all.isEmpty() || parts.events() != bundle.contents().events()) {
      parts.close();
      throw new Damaged("the bundle ends before all that it says it holds");
    }
    parts.limits = chain.limits();
    parts.omitted = chain.omitted();
    return parts;
  }

  public static ChainParts open(List<Path> files) throws IOException {
    var parts = new ChainParts();
    try {
      for (Path file : files) {
        parts.opened.add(Bundle.open(file));
      }
    } catch (IOException | RuntimeException e) {
      parts.close();
      throw e;
    }
    parts.all.addAll(parts.opened);
    return parts;
  }

  /** Writes a chain of {@code files}, in which each operator comes after those that feed it. */
  public static Contents chain(
      List<Path> files,
      Contents.@Nullable Focus focus,
      List<String> limits,
      @Nullable Map<String, Long> omitted,
      Contents.@Nullable Depth depth,
      List<byte[]> jars,
      Path file)
      throws IOException {
    try (ChainParts parts = open(files);
        var out = new BundleWriter(file)) {
      List<Contents> each = parts.all.stream().map(Bundle::contents).toList();
      Contents last = each.getLast();
      var contents =
          new Contents(
              last.pipeline(),
              last.operator(),
              last.task(),
              each.stream().mapToLong(Contents::firstEpoch).min().orElseThrow(),
              each.stream().mapToLong(Contents::lastEpoch).max().orElseThrow(),
              null,
              Contents.Cut.SOME_EVENTS,
              parts.events(),
              focus,
              null,
              new Contents.Chain(
                  each.stream().map(Contents::operator).distinct().toList(),
                  limits,
                  omitted,
                  depth),
              each.reversed().stream()
                  .map(Contents::edits)
                  .filter(Objects::nonNull)
                  .findFirst()
                  .orElse(null));
      for (Path part : files) {
        out.add(part);
      }
      for (byte[] jar : jars) {
        out.addJar(jar);
      }
      out.commit(contents, null);
      return contents;
    }
  }

  /** A bundle of {@code files} without code: a chain, unless there is only one. */
  public static Path join(List<Path> files, Contents.@Nullable Focus focus, Scratch scratch)
      throws IOException {
    if (files.size() == 1) {
      return files.getFirst();
    }
    Path file = scratch.file(".bundle");
    chain(files, focus, List.of(), null, null, List.of(), file);
    return file;
  }

  /** Whether an operator's records can reach any of the others. */
  public static boolean feeds(Plan plan, Plan.Operator operator, Collection<String> others) {
    return operator.ports().stream()
        .filter(port -> !port.sink())
        .anyMatch(port ->
            others.contains(port.target()) || feeds(plan, plan.operator(port.target()), others));
  }

  /** Upstream first. */
  public List<Bundle> all() {
    return all;
  }

  /** Whether the chain was to have all of an operator's keys, but has only production's. */
  public boolean lacksKeysOf(String operator) {
    return limits.contains(Contents.Chain.onlyProductionsKeys(operator));
  }

  /** Whether the operator handled some records in a later epoch than they were sent in. */
  public boolean hasHeldRecords(String operator) {
    return limits.contains(Contents.Chain.heldRecords(operator));
  }

  /** Whether some of an operator's events in the chain's epochs are not in it. */
  public boolean lacksEventsOf(String operator) {
    return omitted == null
        ? !hasWholeTasksOf(operator) && !lacksKeysOf(operator)
        : omitted.containsKey(operator);
  }

  /** Whether that is so of any operator that leads to this one. */
  public boolean lacksEventsBefore(Plan plan, String operator) {
    return plan.feeding(operator).stream()
        .anyMatch(it -> lacksEventsOf(it.name()) || lacksEventsBefore(plan, it.name()));
  }

  /** The start of a part's first epoch. */
  public static Frame.Opening opening(Bundle part) throws IOException {
    try (Tape tape = part.tape()) {
      if (tape.next() instanceof Frame.Opening opening) {
        return opening;
      }
    }
    throw new Damaged("the bundle's frames are out of order");
  }

  /** The start of a part's first epoch in each attempt. */
  public static List<Frame.Opening> openingsOfAttempts(Bundle part) throws IOException {
    Map<Long, Frame.Opening> openings = new LinkedHashMap<>();
    try (Tape tape = part.tape()) {
      for (Frame frame; (frame = tape.next()) != null; ) {
        if (frame instanceof Frame.Opening opening) {
          openings.putIfAbsent(opening.header().attempt(), opening);
        }
      }
    }
    return List.copyOf(openings.values());
  }

  /** Those of some parts that are not a source's. */
  public static List<Bundle> keyed(List<Bundle> parts) throws IOException {
    List<Bundle> keyed = new ArrayList<>();
    for (Bundle part : parts) {
      if (opening(part).task().operator().kind() != Plan.Kind.SOURCE) {
        keyed.add(part);
      }
    }
    return keyed;
  }

  /** Whether any of a part's keys or tables holds something before its first event. */
  public static boolean startsWithState(Bundle part) throws IOException {
    var found = new AtomicBoolean();
    Set<Bytes> tables =
        Set.copyOf(TableCopies.keys(opening(part).plan(), part.contents().operator()));
    part.forEachCell(cell -> {
      if (tables.contains(Bytes.of(cell.key()))
          ? !cell.parts().isEmpty()
          : !cell.equals(Cell.empty(cell.key()))) {
        found.set(true);
      }
    });
    return found.get();
  }

  /** Whether the chain has every event of the operator, in the epochs that it has of it. */
  public boolean hasWholeTasksOf(String operator) {
    return all.stream()
        .map(Bundle::contents)
        .anyMatch(it -> it.operator().equals(operator) && it.wholeTask());
  }

  public long events() {
    return all.stream().mapToLong(part -> part.contents().events()).sum();
  }

  @Override
  public void close() throws IOException {
    for (Bundle part : opened) {
      part.close();
    }
  }
}

package dev.reprise.connect.sink;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.api.connect.Sink;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.OutgoingValues;
import dev.reprise.formats.OutputFile;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.PublishedFile;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A staged part, and all that a node needs to publish it.
 *
 * @param name that of its file in a folder, less any extension for compression
 * @param share as {@link Sink.Part#share}, once its epoch has committed
 * @param ids the start of each of its records' ids, which end in a count from {@code first}
 * @param positions as {@link StagedPart#positions}
 * @param selection null unless {@link EpochOrder} found a key of the epoch with several writers
 */
public record OutgoingPart(
    StoredObject object,
    String name,
    int task,
    int share,
    long records,
    String ids,
    long first,
    @Nullable Encoding encoding,
    Interleaving.@Nullable Place interleaved,
    boolean predatesIntents,
    @Nullable StoredObject positions,
    @Nullable ChosenLines selection) {
  private static final String COMPANION = ".messages";

  public OutgoingPart(
      StoredObject object,
      String name,
      int task,
      int share,
      long records,
      String ids,
      long first,
      @Nullable Encoding encoding) {
    this(object, name, task, share, records, ids, first, encoding, null, false, null, null);
  }

  /** Each output's parts, in the order of the commit. */
  public static Map<String, List<OutgoingPart>> of(
      String pipeline, Plan plan, Epoch epoch, List<TaskSnapshot> snapshots) {
    Map<String, List<OutgoingPart>> outputs = new TreeMap<>();
    for (TaskSnapshot task : snapshots) {
      Map<Integer, Long> counts = new HashMap<>();
      for (int i = 0; i < task.staged().size(); i++) {
        StagedPart part = task.staged().get(i);
        Plan.Task producer = plan.tasks(task.operator()).get(task.index());
        Encoding encoding =
            producer
                .operator()
                .ports()
                .get(plan.routes(producer).get(part.route()).port())
                .encoding();
        outputs
            .computeIfAbsent(part.output(), _ -> new ArrayList<>())
            .add(
                new OutgoingPart(
                    part.object(),
                    Layout.published(pipeline, epoch, task, i, OutputFile.extension(encoding)),
                    task.index(),
                    requireNonNullElse(part.share(), task.index() % Sink.Part.SHARES_A_NODE),
                    part.lines(),
                    Layout.outputIds(
                        task.operator(),
                        task.index(),
                        epoch.attempt(),
                        epoch.number(),
                        part.route()),
                    counts.merge(part.route(), part.lines(), Long::sum) - part.lines(),
                    encoding,
                    part.order() == null
                        ? null
                        : new Interleaving.Place(part.order(), part.route()),
                    part.intents() == null,
                    part.positions(),
                    null));
      }
    }
    return outputs;
  }

  /**
   * The same lines as a folder gets them, with one part for each of its files.
   *
   * @param names gives a file's name, less the extension
   */
  public static List<OutgoingPart> asFiles(
      List<OutgoingPart> parts, List<PublishedFile> files, Function<PublishedFile, String> names) {
    Map<StoredObject, PublishedFile> byFirstPart = new HashMap<>();
    files.forEach(file -> byFirstPart.put(file.parts().getFirst().object(), file));
    List<OutgoingPart> joined = new ArrayList<>();
    for (OutgoingPart part : parts) {
      PublishedFile file = byFirstPart.get(part.object);
      if (file != null) {
        joined.add(file.parts().size() == 1 ? part : part.extendedTo(file, names.apply(file)));
      }
    }
    return joined;
  }

  private OutgoingPart extendedTo(PublishedFile file, String stem) {
    return new OutgoingPart(
        file.staged(),
        stem + OutputFile.extension(encoding),
        task,
        share,
        file.lines(),
        ids,
        first,
        encoding);
  }

  /** The same parts, with any registry and subject that another plan has for their output. */
  public static List<OutgoingPart> registeredAsIn(
      Plan plan, String output, List<OutgoingPart> parts) {
    for (Plan.Operator operator : plan.operators()) {
      for (Plan.Port port : operator.ports()) {
        if (port.sink()
            && port.target().equals(output)
            && port.encoding() instanceof Encoding.Registered registry) {
          return parts.stream().map(part -> part.registeredIn(registry)).toList();
        }
      }
    }
    return parts;
  }

  /**
   * Adds, for each part whose file would hold only values, a hidden file of the lines as they were
   * staged. Those have any keys, headers and tombstones.
   *
   * @param jsonIsWhole whether a file of JSON has those lines anyway
   */
  public static List<OutgoingPart> withStagedLines(List<OutgoingPart> parts, boolean jsonIsWhole) {
    List<OutgoingPart> all = new ArrayList<>(parts);
    for (OutgoingPart it : parts) {
      if (it.encoding != null || !jsonIsWhole) {
        String name = "_" + it.name + COMPANION;
        all.add(
            new OutgoingPart(
                it.object, name, it.task, it.share, it.records, it.ids, it.first, null));
      }
    }
    return all;
  }

  /** Whether {@link #withStagedLines} added it. */
  boolean accompanies() {
    return name.endsWith(COMPANION);
  }

  /** The same parts for a sink of files, to which no two encodings may come as one part. */
  public static List<OutgoingPart> apartByEncoding(List<OutgoingPart> parts) {
    List<OutgoingPart> all = new ArrayList<>();
    for (List<OutgoingPart> group : inGroups(parts)) {
      boolean mixed = group.stream().map(OutgoingPart::encoding).distinct().count() > 1;
      group.forEach(part -> all.add(mixed ? part.alone() : part));
    }
    return all;
  }

  private OutgoingPart alone() {
    return new OutgoingPart(
        object,
        name,
        task,
        share,
        records,
        ids,
        first,
        encoding,
        null,
        predatesIntents,
        positions,
        selection);
  }

  private OutgoingPart registeredIn(Encoding.Registered registry) {
    if (!(encoding instanceof Encoding.Registered own)) {
      return this;
    }
    var moved = own.movedTo(registry);
    return new OutgoingPart(
        object,
        name,
        task,
        share,
        records,
        ids,
        first,
        moved,
        interleaved,
        predatesIntents,
        positions,
        selection);
  }

  /** Some of its lines, in the epoch's one share. Those of a later round have another name. */
  OutgoingPart only(ChosenLines lines) {
    String extension = OutputFile.extension(encoding);
    String own =
        lines.round() == 0
            ? name
            : name.substring(0, name.length() - extension.length())
                + "-last"
                + lines.round()
                + extension;
    return new OutgoingPart(
        object,
        own,
        task,
        0,
        records,
        ids,
        first,
        encoding,
        interleaved,
        predatesIntents,
        null,
        lines);
  }

  /** Whether its epoch is right only if one reader takes all the parts, in their order. */
  boolean contested() {
    return selection != null;
  }

  /** As {@link ChosenLines#ranks}. */
  @Nullable List<Integer> ranks() {
    return selection == null ? null : selection.ranks();
  }

  /** How many of its records a sink is given. */
  long givenRecords() {
    return selection == null ? records : selection.toBits().cardinality();
  }

  /** Says of each of its lines, by its index, whether a sink is given it. */
  IntPredicate givenLines() {
    return selection == null ? _ -> true : selection.toBits()::get;
  }

  /** The same for all of one task's parts. */
  String writer() {
    return ids.substring(0, ids.lastIndexOf(".r"));
  }

  /** What a sink is given as one part: each of these, but those that share an order together. */
  static List<List<OutgoingPart>> inGroups(List<OutgoingPart> parts) {
    Map<List<?>, List<OutgoingPart>> groups = new LinkedHashMap<>();
    for (OutgoingPart part : parts) {
      StoredObject key = part.interleaved == null ? part.object : part.interleaved.order();
      int round = part.selection == null ? 0 : part.selection.round();
      groups
          .computeIfAbsent(
              part.ranks() != null ? List.of(round) : List.of(key, round), _ -> new ArrayList<>())
          .add(part);
    }
    return List.copyOf(groups.values());
  }

  /** The objects that reading these parts needs. */
  static List<StoredObject> objects(List<OutgoingPart> parts) {
    return parts.stream()
        .flatMap(it ->
            it.interleaved == null
                ? Stream.of(it.object)
                : Stream.of(it.object, it.interleaved.order()))
        .distinct()
        .toList();
  }

  /** Passes on the records in its staged lines. */
  void pass(Bytes lines, Sink.Receiver receiver) throws IOException {
    var messages = new StagedMessages(ids, first, OutgoingValues.before(receiver, encoding));
    messages.only(givenLines());
    messages.passAll(lines);
  }
}

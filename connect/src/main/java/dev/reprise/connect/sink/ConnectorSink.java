package dev.reprise.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.api.Message;
import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.PreparingSink;
import dev.reprise.api.connect.ReadableSink;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.connect.OutputUrl;
import dev.reprise.data.json.BadLine;
import dev.reprise.formats.table.LimitCheck;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.OutputRows;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Publishes through a connector: from every node if its sink is parallel, or else from this one.
 */
public final class ConnectorSink implements PartSink {
  private final NodeOutputs here;
  private final LoadedSink.Opener opener;
  private final Submission submission;
  private final Destination to;
  private final Executor threads;
  private final LoadedSink loaded;
  private final boolean atOnce;
  private final Sink.@Nullable Marks marks;
  private Sink.@Nullable Writer writer;
  private boolean markedName;

  /** The attempt before whose first output it has shut out any {@link OldRewind}. */
  private long clearedAttempt = -1;

  /** {@code submission} has the sink's code. */
  public ConnectorSink(
      NodeOutputs here,
      LoadedSink.Opener opener,
      Submission submission,
      Destination to,
      Executor threads)
      throws IOException {
    this.here = here;
    this.opener = opener;
    this.submission = submission;
    this.to = to;
    this.threads = threads;
    atOnce = OutputUrl.parse(to.url()).atOnce();
    loaded = opener.open(submission, to.output(), to.url());
    marks = loaded.sink().marks();
  }

  Sink sink() {
    return loaded.sink();
  }

  /**
   * Records that are sent at once come with no mark, though their place can still {@link #note} a
   * commit.
   */
  @Override
  public boolean keepsMarks() {
    return marks != null && !atOnce;
  }

  @Override
  public List<Footprint> footprints(String family) throws IOException {
    return footprints(marks, family);
  }

  /** Has a sink refuse an output that it could not publish, and returns its limits for the plan. */
  public static @Nullable String check(Sink sink, String url, @Nullable OutputRows rows, int level)
      throws IOException {
    RowSchema schema = StagedRows.schemaOf(rows);
    sink.check(schema);
    List<ColumnLimit> limits = new ArrayList<>(sink.limits(schema));
    if (OutputUrl.parse(url).atOnce()) { // The place itself refuses these before the commit.
      limits.removeIf(it -> it.measure() == ColumnLimit.Measure.MESSAGE_BYTES);
    }
    String all = LimitCheck.toStore(limits);
    return all == null ? null : LimitCheck.atLevel(all, level);
  }

  /** The tenancy that a pipeline would have if it came to the sink's place now. */
  public static Plan.@Nullable Tenancy tenancy(Sink sink, @Nullable OutputRows rows) {
    try {
      return switch (sink.contents(StagedRows.schemaOf(rows))) {
        case null -> null;
        case NOTHING -> Plan.Tenancy.SOLE;
        case OTHER_RECORDS -> Plan.Tenancy.SHARED_RECORDS;
        case OTHER_COLUMNS -> Plan.Tenancy.SHARED_ROWS;
      };
    } catch (IOException _) {
      return Plan.Tenancy.SHARED_RECORDS; // Doubt only keeps a repair from deleting.
    }
  }

  /** Hashes {@link Sink#storedKeys} for staged keys. One of another version's columns has none. */
  public static @Nullable List<@Nullable Long> keyHashes(
      Sink sink, OutputRows rows, List<String> keys) throws IOException {
    var staged = new StagedRows(rows);
    Map<Integer, TableRow> readable = new LinkedHashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      var deletion =
          new Message(keys.get(i).getBytes(UTF_8), null, List.of(), Message.NO_TIMESTAMP);
      try {
        readable.put(i, staged.read("", deletion));
      } catch (BadLine _) {
        // It equals no key of these rows.
      }
    }
    var found = sink.storedKeys(staged.schema(), List.copyOf(readable.values()));
    if (found == null) {
      return null;
    }
    List<@Nullable Long> hashes = new ArrayList<>();
    for (int i = 0, next = 0; i < keys.size(); i++) {
      String stored = readable.containsKey(i) ? found.get(next++) : null;
      hashes.add(stored == null ? null : Hashing.xxh3_64().hashCharsToLong(stored));
    }
    return hashes;
  }

  /** What a connector's marks say, if it has any. */
  public static List<Footprint> footprints(Sink.@Nullable Marks marks, String family)
      throws IOException {
    List<Footprint> found = new ArrayList<>();
    if (marks == null) {
      return found;
    }
    for (String mark :
        family.equals(Ancestry.EVERY_FAMILY) ? marks.ofEveryFamily() : marks.read(family)) {
      found.add(new Footprint(Json.parse(mark.getBytes(UTF_8), Stamp.class), null));
    }
    found.removeIf(it -> !Ancestry.isAmong(it.stamp().family(), family));
    return found;
  }

  @Override
  public void publish(CommittedParts output, Footprint commit, PublishingNodes publishers)
      throws IOException {
    CommittedParts parts = settled(keepsMarks() || atOnce ? output.vouchedFor() : output);
    var receipt = new Receipt(here.store, parts);
    Sink.Output unfetched =
        parts.forSink(new FetchedParts(here.store, here.kept), receipt, () -> {});
    if (atOnce && !mustBeFenced(parts)) {
      write(unfetched);
    } else if (!(loaded.sink() instanceof ParallelSink sink)) {
      mark(parts, commit.stamp());
      try (FetchedParts bytes = here.fetch(parts, threads, () -> {})) {
        loaded.sink().publish(parts.forSink(bytes, receipt, () -> {}));
      }
      receipt.judge();
    } else if (sink.has(unfetched)) {
      receipt.judge();
    } else {
      mark(parts, commit.stamp());
      sendShares(parts, publishers);
      sink.published(unfetched);
    }
  }

  /** In files, no record replaces another. A rewind has its order already. */
  private CommittedParts settled(CommittedParts epoch) throws IOException {
    return OutputUrl.parse(to.url()).makesFiles() || epoch.origin() == CommittedParts.Origin.REWIND
        ? epoch
        : epoch.only(
            EpochOrder.settle(here.store, threads, epoch.parts(), loaded.sink(), epoch.rows()));
  }

  /**
   * Tasks send to an at-least-once output only once an epoch that no task ran is out. A node that
   * stalls with that must not overwrite their rows, so it is published as for exactly-once.
   */
  private boolean mustBeFenced(CommittedParts parts) {
    return parts.origin() == CommittedParts.Origin.REWIND
        || (parts.origin() == CommittedParts.Origin.REPAIR
            && (loaded.sink() instanceof ParallelSink || loaded.sink() instanceof BatchSink));
  }

  @Override
  public @Nullable Duration batchInterval() {
    return !atOnce && loaded.sink() instanceof BatchSink sink ? sink.interval() : null;
  }

  @Override
  public void publishAll(List<CommittedParts> epochs, Footprint commit, PublishingNodes publishers)
      throws IOException {
    while (true) {
      try {
        publishInOrder(epochs, commit, publishers);
        return;
      } catch (BatchSink.KeysMerged _) {
        // The sink knows more keys each time, so this ends.
      }
    }
  }

  private void publishInOrder(
      List<CommittedParts> epochs, Footprint commit, PublishingNodes publishers)
      throws IOException {
    var sink = (BatchSink) loaded.sink();
    CommittedParts first = epochs.getFirst();
    BatchSink.PublishedEpoch last = sink.lastPublished(first.publisher());
    if (last != null) {
      first.ownCommits(here.store).check(last.epoch(), last.committed());
    }
    LossCheck.refuseIfBehind(first, last == null ? 0 : last.epoch());
    List<CommittedParts> lacking = new ArrayList<>();
    for (CommittedParts epoch : epochs) {
      if (last == null || epoch.epoch() > last.epoch()) {
        lacking.add(settled(epoch));
      }
    }
    if (lacking.isEmpty()) {
      return;
    }
    // A fork that only says that it has come has changed nothing that another must know of.
    if (first.origin() != null || !first.parts().isEmpty()) {
      mark(first, commit.stamp());
    }
    List<Sink.Output> outputs = here.forBatch(lacking, () -> {});
    boolean contested =
        lacking.stream().flatMap(it -> it.parts().stream()).anyMatch(OutgoingPart::contested);
    if (!contested
        && sink instanceof PreparingSink preparing
        && preparing.preparesInParallel(outputs)) {
      preparing.commit(last, outputs, prepare(lacking, publishers));
    } else {
      sink.publishAll(last, outputs);
    }
  }

  @Override
  public void checkKept(CommittedParts next) throws IOException {
    if (!atOnce && loaded.sink() instanceof BatchSink sink) {
      LossCheck.refuseIfBehind(next, lastEpoch(sink, next.publisher()));
    }
  }

  @Override
  public void checkHas(
      CommittedParts next, String committedUrl, List<Amendment.Prerequisite> needed)
      throws IOException {
    if (atOnce || !(loaded.sink() instanceof BatchSink)) {
      return;
    }
    for (Amendment.Prerequisite each : needed) {
      // A place tells its writers apart by their outputs' names too.
      try (LoadedSink theirs = opener.open(submission, each.writtenAs(), to.url())) {
        LossCheck.refuseIfLacking(
            next, committedUrl, each, lastEpoch(theirs.sink(), each.publisher()));
      }
    }
  }

  /** The last epoch that a sink has from a publisher, or 0 if it has none or can't say. */
  public static long lastEpoch(Sink sink, String publisher) throws IOException {
    var last = sink instanceof BatchSink batches ? batches.lastPublished(publisher) : null;
    return last == null ? 0 : last.epoch();
  }

  /** Has each task's node prepare its parts, and stands in for those that don't. */
  private List<byte[]> prepare(List<CommittedParts> epochs, PublishingNodes publishers)
      throws IOException {
    Map<Integer, Integer> placeOfTask = new TreeMap<>();
    Map<Integer, List<CommittedParts>> byPlace = new TreeMap<>();
    for (CommittedParts epoch : epochs.reversed()) { // Only the last one's places are known.
      epoch.parts().stream()
          .collect(
              groupingBy(
                  part -> placeOfTask.computeIfAbsent(part.task(), _ -> publishers.placeOf(part))))
          .forEach((place, own) ->
              byPlace
                  .computeIfAbsent(place, _ -> new ArrayList<>())
                  .addFirst(epoch.only(own).withOnlyItsCommit()));
    }
    Map<Integer, PublishingErrand> errands = new TreeMap<>();
    byPlace.forEach(
        (place, own) -> errands.put(place, new PublishingErrand.Prepare(submission, own)));
    Map<Integer, Map<String, String>> done = publishers.run(errands);
    List<byte[]> prepared = new ArrayList<>();
    for (var errand : errands.entrySet()) {
      Map<String, String> tickets = done.get(errand.getKey());
      if (tickets == null) {
        tickets = here.run(errand.getValue(), opener, threads, () -> {});
      }
      prepared.add(
          Base64.getDecoder().decode(requireNonNull(tickets.get(PublishingErrand.Prepare.RESULT))));
    }
    return prepared;
  }

  @Override
  public void note(Footprint commit, String output) throws IOException {
    mark(to.ownVariantOf(submission.uniqueName(here.store)) + "-.commit", commit.stamp());
  }

  /** It comes before each write of an epoch's records. */
  private void mark(CommittedParts parts, Stamp stamp) throws IOException {
    if (stamp.attempt() != clearedAttempt && loaded.sink() instanceof ReadableSink) {
      OldRewind.shutOutAll(here.store, to, opener, submission);
      clearedAttempt = stamp.attempt();
    }
    if (!atOnce) {
      mark(parts.publisher() + "-" + stamp.output(), stamp);
    }
  }

  private void mark(String writer, Stamp stamp) throws IOException {
    if (marks == null) {
      return;
    }
    String text = new String(Json.bytes(stamp), UTF_8);
    // A folder has a claim instead, which keeps namesakes out.
    if (!markedName && stamp.hasOutput() && !OutputUrl.parse(to.url()).makesFiles()) {
      marks.write(Ancestry.namesakesOf(submission), "last", text);
      markedName = true;
    }
    marks.write(stamp.family(), writer, text);
  }

  private void sendShares(CommittedParts parts, PublishingNodes publishers) throws IOException {
    Map<Integer, PublishingErrand> errands = new TreeMap<>();
    Map<Integer, Integer> placeOfShare = new TreeMap<>();
    parts.parts().forEach(part -> placeOfShare.putIfAbsent(part.share(), publishers.placeOf(part)));
    parts.parts().stream()
        .collect(groupingBy(part -> placeOfShare.get(part.share())))
        .forEach((place, own) ->
            errands.put(place, new PublishingErrand.Send(submission, parts.only(own))));
    errands.keySet().removeAll(publishers.run(errands).keySet());
    // Each takes as much memory as a node's whole share.
    for (PublishingErrand left : errands.values()) {
      here.run(left, opener, threads, () -> {});
    }
  }

  /** An epoch that was committed for another kind of delivery, and has been redirected here. */
  private void write(Sink.Output output) throws IOException {
    writer =
        writer != null ? writer : loaded.sink().writer(Ancestry.familyOf(here.store, submission));
    for (Sink.Part part : output.parts()) {
      part.readInto(writer);
    }
    writer.flush();
  }

  @Override
  public void close() throws IOException {
    loaded.close();
  }
}

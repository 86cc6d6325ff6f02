package dev.reprise.connect.rewind;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.reprise.api.Message;
import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.ReadableSink;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.sink.OpenRewind;
import dev.reprise.connect.source.RowLines;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.json.BadLine;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.Json;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoreIdentity;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.OutputRows;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The place of an output in which a record replaces the earlier ones of its key. Calls block. */
public final class KeyedPlace {
  private static final long COMPARED_BYTES = 4 << 20;

  private final Store store;
  private final Submission submission;
  private final String output;
  private final ReadableSink sink;
  private final @Nullable OutputRows rows;

  /** What the last read found. */
  private boolean holdsMessages;

  private boolean changedByAFork;

  private ReadableSink.@Nullable Stakes stakes;

  /** {@code submission} is that of the pipeline whose records the place holds. */
  public KeyedPlace(
      Store store,
      Submission submission,
      String output,
      ReadableSink sink,
      @Nullable OutputRows rows) {
    this.store = store;
    this.submission = submission;
    this.output = output;
    this.sink = sink;
    this.rows = rows;
  }

  /**
   * Gives what it holds. Returns a text that changes as others write there, and is empty if none
   * has.
   */
  public String read(KeyValue.Taker taker) throws IOException {
    stakes = sink.readAll(StagedRows.schemaOf(rows), new Reading(taker));
    String family = Ancestry.familyOf(store, submission);
    Set<String> others = new TreeSet<>(List.of(stakes.outsiders()));
    for (String mark : stakes.marks()) {
      Stamp stamp = Json.parse(mark.getBytes(UTF_8), Stamp.class);
      boolean own =
          stamp.family().equals(family)
              && stamp.pipeline().equals(submission.name())
              && (stamp.output().equals(output)
                  || !submission.outputs().containsKey(stamp.output()));
      changedByAFork |=
          stamp.family().equals(family) && !Ancestry.leadsTo(stamp.pipeline(), submission);
      if (stamp.hasOutput() && !own) {
        others.add(mark);
      }
    }
    return String.join("", others);
  }

  private final class Reading implements ReadableSink.Holdings {
    private final KeyValue.Taker taker;
    private final Map<RowSchema, RowLines> printers = new HashMap<>();
    private final @Nullable StagedRows staged = rows == null ? null : new StagedRows(rows);

    Reading(KeyValue.Taker taker) {
      this.taker = taker;
    }

    @Override
    public void message(Message message) throws IOException {
      holdsMessages = true;
      if (message.key() != null) {
        taker.take(new KeyValue("", message));
      }
    }

    @Override
    public void json(@Nullable String id, String row) throws IOException {
      take(id, row.getBytes(UTF_8));
    }

    @Override
    public void row(@Nullable String id, RowSchema schema, List<? extends @Nullable Object> values)
        throws IOException {
      var json = new ByteWriter();
      printers
          .computeIfAbsent(
              schema, it -> new RowLines(it.columns(), requireNonNull(staged).schema().columns()))
          .write(values, json);
      take(id, json.toArray());
    }

    private void take(@Nullable String id, byte[] json) throws IOException {
      try {
        taker.take(
            new KeyValue(requireNonNullElse(id, ""), requireNonNull(staged).messageOf(json)));
      } catch (BadLine e) {
        throw unfit(e);
      }
    }
  }

  private static IllegalArgumentException unfit(BadLine cause) {
    return new IllegalArgumentException(
        "a row does not fit the output's columns: " + cause.getMessage());
  }

  /**
   * Makes the place as it was when it had just got an epoch, and returns how many keys differed. A
   * mere check counts none in a new place, from which nothing is taken back. It throws an {@link
   * IllegalArgumentException} that says why, if that can't be known or done.
   *
   * @param next the version or the fork that is to write there
   */
  public long rewind(History history, long epoch, Submission next, RewindTerms terms)
      throws IOException {
    // As the epochs of one publisher, a rewind that stalls is fenced by any that begins later.
    Instant begun = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    String url = requireNonNull(next.outputs().get(output));
    try (var difference = new TableDifference(COMPARED_BYTES)) {
      var published = PublishedValues.by(epoch, store, history, output, url, rows, sink);
      compare(published, epoch, url, terms, difference);
      var changes =
          new Undoing(
              difference,
              "rewind-" + StoreIdentity.fresh(),
              () -> {
                if (terms.mark() != null
                    && !OpenRewind.standingOf(store, next.name()).equals(terms.standing())) {
                  throw new IOException(next.name() + " has gone on meanwhile");
                }
              });
      if (difference.differing() > 0 && rows != null && !holdsMessages) {
        changes.readRows(_ -> {});
      }
      Stamp mark = terms.mark();
      if (difference.differing() > 0 && mark != null) {
        String publisher = submission.uniqueName(store) + ".rewind";
        Sink.Marks marks = sink.marks();
        if (marks != null) {
          marks.write(mark.family(), publisher, new String(Json.bytes(mark), UTF_8));
        }
        String note =
            new OpenRewind(publisher, output, url, terms.standing()).note(store, next.name());
        changes.wasRead = false;
        publish(publisher, begun, changes);
        if (!changes.wasRead) {
          throw new IOException("another command has put it back meanwhile");
        }
        store.delete(note);
      }
      return mark == null && !published.areAt(url) ? 0 : difference.differing();
    }
  }

  /**
   * An earlier rewind's node may have had a faster clock. The changes themselves refuse to be read
   * late.
   */
  private void publish(String publisher, Instant begun, Undoing changes) throws IOException {
    var newest = new AtomicLong(begun.toEpochMilli());
    Sink.Commits seen = (epoch, _) -> newest.accumulateAndGet(epoch, Math::max);
    sink.publish(new Sink.Output(publisher, newest.get(), begun, List.of(changes), seen));
    if (!changes.wasRead) {
      var last = sink instanceof BatchSink batches ? batches.lastPublished(publisher) : null;
      long next = Math.max(newest.get(), last == null ? 0 : last.epoch()) + 1;
      sink.publish(new Sink.Output(publisher, next, begun, List.of(changes), seen));
    }
  }

  private void compare(
      PublishedValues published,
      long epoch,
      String url,
      RewindTerms terms,
      TableDifference difference)
      throws IOException {
    SavedTable copy =
        SavedTable.in(store, published.history(), submission.uniqueName(store), output)
            .filter(
                it -> it.epoch() <= epoch && published.areAt(it.url()) && published.have(it.rows()))
            .orElse(null);
    try (var sides = new TableDifference.Sides()) {
      if (copy == null) {
        published.upTo(epoch, sides.later()::add);
      } else {
        SavedTable.read(store, copy.copied(), sides.copied()::add);
        SavedTable.read(store, copy.later(), sides.later()::add);
        published.between(copy.epoch(), epoch, sides.later()::add);
      }
      boolean alone = read(sides.held()::add).equals(copy == null ? "" : copy.others());
      ReadableSink.Stakes found = requireNonNull(stakes);
      if (!published.areAt(url) && sides.held().count() > 0) {
        throw new IllegalArgumentException(
            "the output went elsewhere then, and this place is not empty");
      } else if (found.hasSetAside() && sides.later().count() > 0) {
        throw new IllegalArgumentException(
            "it has set rows aside, so what was published need not be what it held");
      }

      TableDifference.Keys keys = TableDifference.Keys.ANY;
      if (published.areAt(url)
          && terms.undoneUntil() > 0
          && !changedByAFork
          && OutputUrl.parse(url).lostUntil() == 0
          && published.since(epoch, terms.undoneUntil(), sides.undone()::add)) {
        keys = alone ? TableDifference.Keys.UNDONE : TableDifference.Keys.WRITTEN;
      }
      try {
        difference.compare(
            sides,
            keys,
            holdsMessages || rows == null ? null : RowNames.of(sink, new StagedRows(rows)));
      } catch (BadLine e) {
        throw unfit(e);
      }
      if (terms.unshared() || difference.differing() == 0) {
        return;
      } else if (!alone) {
        throw new IllegalArgumentException(
            "%d of its keys have changed, and another writer may have changed some. If none has, add --tables rewind"
                .formatted(difference.differing()));
      } else if (found.hasDependents() && difference.deletions() > 0) {
        throw new IllegalArgumentException(
            "that would delete %d rows, and with them any other columns and rows that depend on them. To allow it, add --tables rewind"
                .formatted(difference.deletions()));
      }
    }
  }

  private final class Undoing implements Sink.Part {
    private final TableDifference difference;
    private final String name;
    private long count;

    /** Throws if the changes are no longer wanted. */
    private final Parallel.Step check;

    volatile boolean wasRead;

    Undoing(TableDifference difference, String name, Parallel.Step check) {
      this.check = check;
      this.difference = difference;
      this.name = name;
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public int task() {
      return 0;
    }

    @Override
    public long records() {
      return difference.changes();
    }

    private void forEachChange(KeyValue.Taker taker) throws IOException {
      check.run();
      difference.forEachChange(taker);
      check.run();
      wasRead = true;
    }

    /** Each has a new id, as a reader may drop one that it knows. */
    @Override
    public synchronized void readInto(Sink.Receiver receiver) throws IOException {
      count = 0;
      forEachChange(it -> receiver.accept(name + "." + count++, it.message()));
    }

    @Override
    public @Nullable RowSchema schema() {
      return StagedRows.schemaOf(rows);
    }

    /** A row gets back the id that it had. */
    @Override
    public synchronized void readRows(TableRow.Receiver receiver) throws IOException {
      var staged = new StagedRows(requireNonNull(rows));
      count = 0;
      try {
        forEachChange(it ->
            receiver.accept(
                staged.read(it.id().isEmpty() ? name + "." + count++ : it.id(), it.message())));
      } catch (BadLine e) {
        throw unfit(e);
      }
    }
  }
}

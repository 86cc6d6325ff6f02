package dev.reprise.connect.rewind;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.reprise.api.Message;
import dev.reprise.api.connect.ReadableSink;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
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

  private boolean hasDependents;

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
    ReadableSink.Stakes stakes = sink.readAll(StagedRows.schemaOf(rows), new Reading(taker));
    hasDependents = stakes.hasDependents();
    String family = Ancestry.familyOf(store, submission);
    Set<String> others = new TreeSet<>(List.of(stakes.outsiders()));
    for (String mark : stakes.marks()) {
      Stamp stamp = Json.parse(mark.getBytes(UTF_8), Stamp.class);
      boolean own =
          stamp.family().equals(family)
              && stamp.pipeline().equals(submission.name())
              && (stamp.output().equals(output)
                  || !submission.outputs().containsKey(stamp.output()));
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
   * Finds what differs from the time when the place had just got an epoch, and returns how many
   * keys do. It throws an {@link IllegalArgumentException} that says why, if that can't be known or
   * undone.
   *
   * @param unshared whether all that the place holds may be taken for the pipeline's own
   * @param undo publishes the changes that undo it, if there are any
   */
  public long compare(
      History history, long epoch, boolean unshared, Parallel.Action<Sink.Output> undo)
      throws IOException {
    SavedTable copy =
        SavedTable.in(store, history, submission.uniqueName(store), output)
            .filter(it -> it.epoch() <= epoch)
            .orElse(null);
    try (var sides = new TableDifference.Sides();
        var difference = new TableDifference(COMPARED_BYTES)) {
      var published = new PublishedValues(store, history, output);
      if (copy == null) {
        published.upTo(epoch, sides.later()::add);
      } else {
        SavedTable.read(store, copy.copied(), sides.copied()::add);
        SavedTable.read(store, copy.later(), sides.later()::add);
        published.between(copy.epoch(), epoch, sides.later()::add);
      }
      String others = read(sides.held()::add);
      difference.compare(
          sides,
          !holdsMessages
              && (sides.copied().count() > 0 || sink.mergesSpellings(StagedRows.schemaOf(rows))));
      if (difference.differing() == 0) {
        return 0;
      } else if (!unshared && !others.equals(copy == null ? "" : copy.others())) {
        throw new IllegalArgumentException(
            "%d of its keys have changed, and another writer may have changed some. If none has, add --tables rewind"
                .formatted(difference.differing()));
      } else if (!unshared && hasDependents && difference.deletions() > 0) {
        throw new IllegalArgumentException(
            "that would delete %d rows, and with them any other columns and rows that depend on them. To allow it, add --tables rewind"
                .formatted(difference.deletions()));
      }
      var changes = new Undoing(difference, "rewind-" + StoreIdentity.fresh());
      if (rows != null && !holdsMessages) {
        changes.readRows(_ -> {});
      }
      undo.apply(
          new Sink.Output(
              submission.name() + "-" + changes.name(),
              1,
              Instant.now().truncatedTo(ChronoUnit.MILLIS),
              List.of(changes)));
      return difference.differing();
    }
  }

  private final class Undoing implements Sink.Part {
    private final TableDifference difference;
    private final String name;
    private long count;

    Undoing(TableDifference difference, String name) {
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

    /** Each has a new id, as a reader may drop one that it knows. */
    @Override
    public synchronized void readInto(Sink.Receiver receiver) throws IOException {
      count = 0;
      difference.forEachChange(it -> receiver.accept(name + "." + count++, it.message()));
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
        difference.forEachChange(it ->
            receiver.accept(
                staged.read(it.id().isEmpty() ? name + "." + count++ : it.id(), it.message())));
      } catch (BadLine e) {
        throw unfit(e);
      }
    }
  }
}

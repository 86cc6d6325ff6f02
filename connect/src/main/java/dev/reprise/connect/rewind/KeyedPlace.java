package dev.reprise.connect.rewind;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.reprise.api.Message;
import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.ReadableSink;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.sink.ConnectorSink;
import dev.reprise.connect.sink.Destination;
import dev.reprise.connect.source.RowLines;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.json.BadLine;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.OutputRows;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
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

  private long lastMarked;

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
   * What a place was found to have as it was copied.
   *
   * @param after the last epoch that it surely had
   * @param others a text that changes as others write there, and is empty if none has
   */
  public record Copy(long after, String others) {}

  /**
   * Gives what it holds. It throws an {@link IllegalArgumentException} that says why, if that is
   * not all that has been published there, or could not be written again.
   *
   * @param published the last epoch that the leader has published, for a place that can't say
   */
  public Copy copy(History history, String url, long published, KeyValue.Taker taker)
      throws IOException {
    boolean knows = sink instanceof BatchSink && !OutputUrl.parse(url).atOnce();
    long before = knows ? lastEpoch(history, url) : 0;
    String others = read(new Reading(taker, true), null);
    long has = knows ? Math.min(before, lastEpoch(history, url)) : lastMarked;
    long confirmed = history.deliveries().of(output).epochAt(url);
    // A broker may forget a mark, and records that are sent at once leave none.
    if (has < confirmed && (knows || (has > 0 && !OutputUrl.parse(url).atOnce()))) {
      throw new IllegalArgumentException(
          "it lacks epoch %d, which it had confirmed".formatted(confirmed));
    }
    return new Copy(knows ? Math.max(has, history.published(output)) : published, others);
  }

  /** An ancestor's mark is of this pipeline's past only if its copy of the place had that mark. */
  private String read(Reading reading, @Nullable SavedTable copy) throws IOException {
    stakes = sink.readAll(StagedRows.schemaOf(rows), reading);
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
          stamp.family().equals(family) && Ancestry.isOfAnotherFork(stamp, submission);
      if (stamp.hasOutput() && own) {
        lastMarked = Math.max(lastMarked, stamp.epoch());
      } else if (stamp.hasOutput()) {
        others.add(mark);
        changedByAFork |=
            stamp.family().equals(family) && copy != null && !copy.others().contains(mark);
      }
    }
    return String.join("", others);
  }

  /** Whether anything but an exactly-once output may have written there. It reads the place. */
  public boolean mayHaveOutsiders() throws IOException {
    return hidesWriters()
        || !sink.readAll(StagedRows.schemaOf(rows), new Reading(_ -> {}, false))
            .outsiders()
            .isEmpty();
  }

  public static boolean sendsAtLeastOnce(Sink sink) throws IOException {
    try {
      sink.writer();
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private boolean hidesWriters() throws IOException {
    return !sink.countsWritersAsOutsiders() && sendsAtLeastOnce(sink);
  }

  private final class Reading implements ReadableSink.Holdings {
    private final KeyValue.Taker taker;
    private final boolean mustFit;
    private @Nullable String family;
    private final Map<RowSchema, RowLines> printers = new HashMap<>();
    private final @Nullable StagedRows staged = rows == null ? null : new StagedRows(rows);

    /** Unless rows must fit, one that does not keeps its JSON, which equals no staged value. */
    Reading(KeyValue.Taker taker, boolean mustFit) {
      this.taker = taker;
      this.mustFit = mustFit;
    }

    Reading markingStrangers() throws IOException {
      family = Ancestry.familyOf(store, submission);
      return this;
    }

    @Override
    public void message(Message message) throws IOException {
      holdsMessages = true;
      if (message.key() != null) {
        taker.take(new KeyValue("", message));
      }
    }

    @Override
    public @Nullable String family() {
      return family;
    }

    @Override
    public void strangersMessage(Message message) throws IOException {
      holdsMessages = true;
      taker.take(new KeyValue(KeyValue.OF_A_STRANGER, message));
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
        taker.take(new KeyValue(requireNonNullElse(id, ""), messageOf(json)));
      } catch (BadLine e) {
        throw unfit(e);
      }
    }

    private Message messageOf(byte[] json) {
      try {
        return requireNonNull(staged).messageOf(json);
      } catch (BadLine e) {
        if (mustFit) {
          throw e;
        }
        return new Message(
            requireNonNull(staged).keyOf(json), json, List.of(), Message.NO_TIMESTAMP);
      }
    }
  }

  private static IllegalArgumentException unfit(BadLine cause) {
    return new IllegalArgumentException(
        "a row does not fit the output's columns: " + cause.getMessage());
  }

  /**
   * How a place differs from what it should hold.
   *
   * @param keys how many have another value
   * @param isNew whether the output went elsewhere then, so that nothing is taken back
   */
  public record Difference(long keys, boolean isNew) {}

  /**
   * Gives, in order, the changes that make the place as it was when it had just got an epoch. It
   * changes nothing. It throws an {@link IllegalArgumentException} that says why, if those can't be
   * known or could do harm.
   *
   * @param url that of the version or the fork which is to write there
   */
  public Difference changesTo(
      History history, long epoch, String url, RewindTerms terms, KeyValue.Taker taker)
      throws IOException {
    try (var difference = new TableDifference(COMPARED_BYTES)) {
      var published = PublishedValues.by(epoch, store, history, output, url, rows, sink);
      compare(published, epoch, url, terms, difference);
      if (difference.differing() > 0) {
        // Once they have committed, a row that does not fit would stop the output for good.
        StagedRows trial = rows == null || holdsMessages ? null : new StagedRows(rows);
        difference.forEachChange(it -> {
          if (trial != null) {
            trial.read(it.id(), it.message());
          }
          taker.take(it);
        });
      }
      return new Difference(difference.differing(), !published.areAt(url));
    } catch (BadLine e) {
      throw unfit(e);
    }
  }

  /** Whether the place lacks epochs that it had confirmed, or has been allowed to. */
  private boolean mayLackEpochs(History history, String url) throws IOException {
    if (Stream.of(url, submission.outputs().getOrDefault(output, url))
        .anyMatch(it -> OutputUrl.parse(it).lostUntil() > 0)) {
      return true;
    }
    return sink instanceof BatchSink
        && lastEpoch(history, url) < history.deliveries().of(output).epochAt(url);
  }

  private long lastEpoch(History history, String url) throws IOException {
    var to = Destination.of(submission.name(), output, url, history.pedigree());
    return ConnectorSink.lastEpoch(sink, to.publisher(submission, store));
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
      // A connector need not tell one at-least-once pipeline's rows from another's.
      boolean alone =
          read(new Reading(sides.held()::add, false).markingStrangers(), copy)
                  .equals(copy == null ? "" : copy.others())
              && !OutputUrl.parse(url).atOnce()
              && (terms.undoneUntil() > 0 || !hidesWriters());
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
          && !mayLackEpochs(published.history(), url)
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
}

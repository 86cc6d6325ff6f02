package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.BatchSink.PublishedEpoch;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * Where a table keeps the last epoch of one writer. That is a property, since a snapshot's summary
 * expires. But a rollback leaves properties alone, so a second one names the epoch's snapshot, and
 * the note counts only while the table may descend from that.
 */
record EpochNote(String writer) {
  /** In the summary of each snapshot of a commit. */
  static final String EPOCH = "reprise.epoch";

  private String property() {
    return "reprise.published." + writer;
  }

  private String snapshotProperty() {
    return "reprise.snapshot." + writer;
  }

  private static String text(PublishedEpoch epoch) {
    return epoch.epoch() + " " + epoch.committed();
  }

  private static PublishedEpoch parse(String text) {
    String[] words = text.split(" ", 2);
    return new PublishedEpoch(Long.parseLong(words[0]), Instant.parse(words[1]));
  }

  /** Adds to a transaction the snapshot that completes an epoch, and the note of that. */
  void write(PublishedEpoch epoch, SnapshotUpdate<?> last, Transaction to) {
    last.set(property(), text(epoch));
    last.commit();
    Snapshot made = to.table().currentSnapshot();
    to.updateProperties()
        .set(property(), text(epoch))
        .set(snapshotProperty(), epoch.epoch() + " " + Position.of(made).text())
        .commit();
  }

  @Nullable PublishedEpoch read(TableMetadata table) {
    String text = table.properties().get(property());
    if (text == null) {
      return null;
    }
    PublishedEpoch noted = parse(text);
    List<Snapshot> ancestors = new ArrayList<>();
    for (Snapshot at = table.currentSnapshot();
        at != null;
        at = at.parentId() == null ? null : table.snapshot(at.parentId())) {
      ancestors.add(at);
    }
    Position own = positionOf(noted.epoch(), table);
    if (!ancestors.isEmpty() && (own == null || own.mayBeAmong(ancestors))) {
      return noted;
    }
    return ancestors.stream()
        .map(it -> summary(it, property()))
        .filter(Objects::nonNull)
        .findFirst()
        .map(EpochNote::parse)
        .orElse(null);
  }

  /** Release 0.5.0 named no snapshot, so its own is known only until it expires. */
  private @Nullable Position positionOf(long epoch, TableMetadata table) {
    String number = Long.toString(epoch);
    String[] words = table.property(snapshotProperty(), "").split(" ", -1);
    return words[0].equals(number)
        ? new Position(Long.parseLong(words[1]), Long.parseLong(words[2]), Long.parseLong(words[3]))
        : table.snapshots().stream()
            .filter(it -> number.equals(summary(it, EPOCH)))
            .reduce((_, later) -> later)
            .map(Position::of)
            .orElse(null);
  }

  private static @Nullable String summary(Snapshot snapshot, String key) {
    return snapshot.summary() == null ? null : snapshot.summary().get(key);
  }

  /** A snapshot's place in its table's history. Format version 1 has no numbers, but only times. */
  private record Position(long id, long sequence, long millis) {
    static Position of(Snapshot snapshot) {
      return new Position(
          snapshot.snapshotId(), snapshot.sequenceNumber(), snapshot.timestampMillis());
    }

    String text() {
      return id + " " + sequence + " " + millis;
    }

    /**
     * Whether it is one of these, the newest of which is first, or may have expired before them.
     */
    boolean mayBeAmong(List<Snapshot> ancestors) {
      Snapshot oldest = ancestors.getLast();
      boolean later =
          oldest.sequenceNumber() > 0
              ? oldest.sequenceNumber() > sequence
              : oldest.timestampMillis() > millis;
      return ancestors.stream().anyMatch(it -> it.snapshotId() == id)
          || (oldest.parentId() != null && (oldest.parentId() == id || later));
    }
  }
}

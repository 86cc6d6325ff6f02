package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.BatchSink.PublishedEpoch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * Where a table keeps the last epoch of one writer. That is a property, since a snapshot's summary
 * expires. But a rollback leaves properties alone, so a second one names the epoch's snapshot, and
 * the note counts only while the table is known to descend from that.
 */
record EpochNote(String writer, boolean onlyFences) {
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

  /**
   * Names the epoch's snapshot and a later one that was seen to descend from it. That stays true.
   */
  private String descendantProperty() {
    return "reprise.descendant." + writer;
  }

  /**
   * {@code fading} is the epoch's snapshot, if only what may soon be deleted shows that the table
   * descends from it.
   */
  private record Finding(@Nullable PublishedEpoch epoch, @Nullable Position fading) {}

  @Nullable PublishedEpoch read(TableMetadata table, FileIO io) {
    return find(table, io).epoch;
  }

  /** The same, and sees to it that the answer outlasts the table's earlier metadata. */
  @Nullable PublishedEpoch readAndKeep(BaseTable table) {
    Finding found = find(table.operations().current(), table.io());
    if (found.fading != null) {
      long oldest = SnapshotUtil.oldestAncestor(table).snapshotId();
      table.updateProperties().set(descendantProperty(), found.fading.id + " " + oldest).commit();
    }
    return found.epoch;
  }

  private Finding find(TableMetadata table, FileIO io) {
    String text = table.properties().get(property());
    Snapshot at = table.currentSnapshot();
    if (text == null || at == null) {
      return new Finding(null, null);
    }
    PublishedEpoch noted = parse(text);
    if (onlyFences) { // Nothing depends on the table still having that epoch.
      return new Finding(noted, null);
    }
    Position own = positionOf(noted.epoch(), table);
    if (own == null) {
      return new Finding(noted, null);
    }
    Predicate<Long> hasEpoch =
        id ->
            id == own.id
                || (own.id + " " + id).equals(table.properties().get(descendantProperty()));
    var lineage = new SnapshotLineage(table, io, own.millis);
    for (boolean expired = false; ; ) {
      if (hasEpoch.test(at.snapshotId())
          || (at.parentId() != null && hasEpoch.test(at.parentId()))) {
        return new Finding(noted, expired ? own : null);
      }
      String earlier = summary(at, property());
      if (earlier != null) {
        return new Finding(parse(earlier), null);
      }
      Snapshot parent = lineage.parentOf(at);
      if (parent == null) {
        break;
      }
      expired |= table.snapshot(parent.snapshotId()) == null;
      at = parent;
    }
    if (own.hasFilesIn(table, io)) {
      return new Finding(noted, own);
    }
    if (at.parentId() != null && own.precedes(at)) {
      throw new IllegalStateException(
          "can't tell whether the table still has epoch %d: its snapshot has expired, and its files have gone, as after a rollback or a compaction. If the table has not been rolled back, remove its property %s. If it has, remove %s"
              .formatted(noted.epoch(), snapshotProperty(), property()));
    }
    return new Finding(null, null);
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

    boolean precedes(Snapshot other) {
      return other.sequenceNumber() > 0
          ? other.sequenceNumber() > sequence
          : other.timestampMillis() > millis;
    }

    /** Whether the table has a manifest or a file of rows that this snapshot added. */
    boolean hasFilesIn(TableMetadata table, FileIO io) {
      for (ManifestFile manifest : table.currentSnapshot().allManifests(io)) {
        if (Objects.equals(manifest.snapshotId(), id)) {
          return true;
        }
        if (sequence > 0
            && manifest.minSequenceNumber() <= sequence
            && manifest.sequenceNumber() > sequence
            && manifest.content() == ManifestContent.DATA) {
          try (var files = ManifestFiles.read(manifest, io, table.specsById())) {
            for (DataFile file : files) {
              if (Objects.equals(file.fileSequenceNumber(), sequence)) {
                return true;
              }
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      }
      return false;
    }
  }
}

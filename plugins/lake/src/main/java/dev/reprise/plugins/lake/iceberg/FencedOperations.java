package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.BatchSink.PublishedEpoch;
import java.util.Objects;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.jspecify.annotations.Nullable;

/**
 * Makes a commit depend on the table's last epoch, which the commit also changes. The catalog
 * refuses a commit whose base is no longer current, so no rival can come between the check and the
 * change.
 */
record FencedOperations(TableOperations table, EpochNote note, @Nullable PublishedEpoch expected)
    implements TableOperations {
  /** Another commit has come between, and this one may or may not be worth another try. */
  static final class Conflict extends RuntimeException {
    Conflict(CommitFailedException cause) {
      super(cause.getMessage(), cause);
    }
  }

  @Override
  public void commit(TableMetadata base, TableMetadata changed) {
    if (!Objects.equals(note.read(base, io()), expected)) {
      throw new IllegalStateException(
          "another leader has published to the table, or it was rolled back");
    }
    try {
      table.commit(base, changed);
    } catch (CommitFailedException e) {
      // Iceberg would delete this try's manifests, though a repeated request may have met itself.
      throw new Conflict(e);
    }
  }

  @Override
  public TableMetadata current() {
    return table.current();
  }

  @Override
  public TableMetadata refresh() {
    return table.refresh();
  }

  @Override
  public FileIO io() {
    return table.io();
  }

  @Override
  public String metadataFileLocation(String name) {
    return table.metadataFileLocation(name);
  }

  @Override
  public LocationProvider locationProvider() {
    return table.locationProvider();
  }

  @Override
  public TableOperations temp(TableMetadata uncommitted) {
    return table.temp(uncommitted);
  }
}

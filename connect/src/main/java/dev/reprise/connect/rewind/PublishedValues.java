package dev.reprise.connect.rewind;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.connect.sink.OutgoingPart;
import dev.reprise.connect.sink.StagedOutput;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.Location;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.OutputRows;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What one output has published, as far as the store still has it. Its methods throw an {@link
 * IllegalArgumentException} that says why, if that is not all.
 */
public record PublishedValues(Store store, History history, String output) {
  /** Gives the records of the epochs whose work led from the end of one to the end of another. */
  public void between(long after, long until, KeyValue.Taker taker) throws IOException {
    Version newest = versionAt(until);
    String url = newest.submission().outputs().get(output);

    for (Epoch epoch : leadingTo(after, until)) {
      Version version = history.version(epoch.attempt());
      // An output that was renamed has kept its place.
      for (String name : new TreeSet<>(version.submission().outputs().keySet())) {
        if (url != null && isThePlace(url, name, history.placeOf(epoch, name))) {
          if (!keyOf(version.plan().rowsOf(name)).equals(keyOf(newest.plan().rowsOf(output)))) {
            throw new IllegalArgumentException("it had another key in epoch " + epoch.number());
          }
          read(epoch, name, taker);
        }
      }
    }
  }

  /** Gives all that a place had once it had got an epoch. */
  void upTo(long epoch, KeyValue.Taker taker) throws IOException {
    Version version = versionAt(epoch);
    Plan.Tenancy tenancy = version.plan().tenancyOf(output);
    boolean isFork = history.epoch(1).filter(Epoch::isRestored).isPresent();
    if (tenancy == Plan.Tenancy.SHARED_RECORDS || (isFork && tenancy != Plan.Tenancy.SOLE)) {
      throw new IllegalArgumentException("it may have had rows before the pipeline came to it");
    }
    between(0, epoch, taker);
  }

  private Version versionAt(long epoch) {
    return history
        .epoch(Math.max(epoch, 1))
        .map(it -> history.version(it.attempt()))
        .orElse(history.version());
  }

  private boolean isThePlace(String url, String name, String other) {
    return name.equals(output)
        ? Location.of(url).mayBe(Location.of(other))
        : Location.of(url).isSurely(Location.of(other));
  }

  private static List<RowSchema.Field> keyOf(@Nullable OutputRows rows) {
    RowSchema schema = StagedRows.schemaOf(rows);
    return schema == null
        ? List.of()
        : schema.key().stream()
            .map(it ->
                new RowSchema.Field(it, schema.columns().get(schema.indexOf(it)).type(), false))
            .toList();
  }

  /** Oldest first, without those that a step back has undone. */
  private List<Epoch> leadingTo(long after, long until) {
    List<Epoch> found = new ArrayList<>();
    for (long number = until; number != after; ) {
      Epoch epoch = history.epoch(number).orElse(null);
      if (number < after) {
        throw new IllegalArgumentException("its copy is of a later epoch");
      } else if (epoch == null) {
        throw gone(number);
      }
      long back = epoch.stepsBackTo(history.version().submission().name());
      if (!epoch.isRestored()) {
        found.add(epoch);
      } else if (back == 0 && number > 1) {
        throw new IllegalArgumentException("epoch " + number + " was a repair");
      }
      number = (back > 0 ? back : number) - 1;
    }
    return found.reversed();
  }

  private void read(Epoch epoch, String name, KeyValue.Taker taker) throws IOException {
    if (epoch.sizes().outputBytes() == 0) {
      return;
    } else if (epoch.commitChange() == 0) {
      throw gone(epoch.number());
    }
    String pipeline = history.version().submission().name();
    try {
      var parts =
          OutgoingPart.of(
              pipeline,
              history.version(epoch.attempt()).plan(),
              epoch,
              new Manifest(store, pipeline).snapshots(epoch));
      StagedOutput.readAll(
          store,
          parts.getOrDefault(name, List.of()),
          (id, message) -> {
            if (message.key() != null) {
              taker.take(new KeyValue(id, message));
            }
          });
    } catch (NoSuchFileException _) {
      throw gone(epoch.number());
    }
  }

  private static IllegalArgumentException gone(long epoch) {
    return new IllegalArgumentException("the store no longer has the output of epoch " + epoch);
  }
}

package dev.reprise.connect.rewind;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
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
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a pipeline has published to one place. It is known only for epochs in which one output wrote
 * there, with just these columns. Otherwise a method throws an {@link IllegalArgumentException}
 * that says why.
 */
public record PublishedValues(
    Store store, History history, String url, @Nullable OutputRows rows, Sink sink) {
  /**
   * Those of the place that was written by the end of an epoch: the one at this URL, or else the
   * output's.
   */
  static PublishedValues by(
      long epoch,
      Store store,
      History history,
      String output,
      String url,
      @Nullable OutputRows rows,
      Sink sink) {
    Map<String, String> places =
        history
            .epoch(Math.max(epoch, 1))
            .map(it -> placesOf(history, it))
            .orElse(history.versions().getFirst().submission().outputs());
    boolean wasThere =
        places.values().stream().anyMatch(it -> Location.of(url).isSurely(Location.of(it)));
    String source = wasThere ? url : places.get(output);
    if (source == null) {
      throw new IllegalArgumentException("the pipeline did not write there then");
    }
    return new PublishedValues(store, history, source, rows, sink);
  }

  private static Map<String, String> placesOf(History history, Epoch epoch) {
    Map<String, String> places =
        new TreeMap<>(history.version(epoch.attempt()).submission().outputs());
    places.replaceAll((name, own) ->
        epoch.number() <= history.published(name) ? history.placeOf(epoch, name) : own);
    return places;
  }

  boolean areAt(String other) {
    return Location.of(url).isSurely(Location.of(other));
  }

  boolean have(@Nullable OutputRows other) {
    return columnsOf(rows).equals(columnsOf(other));
  }

  private static List<?> columnsOf(@Nullable OutputRows rows) {
    RowSchema schema = StagedRows.schemaOf(rows);
    return schema == null
        ? List.of()
        : List.of(
            schema.key(),
            schema.columns().stream().map(it -> List.of(it.name(), it.type())).toList());
  }

  /** Gives all that the place had once it had got an epoch. */
  void upTo(long epoch, KeyValue.Taker taker) throws IOException {
    between(0, epoch, taker);
    Epoch first = history.epoch(1).orElse(null);
    Epoch last = history.epoch(epoch).orElse(first);
    Plan plan =
        last == null
            ? history.versions().getFirst().plan()
            : history.version(last.attempt()).plan();
    String output =
        writerAmong(
            last == null
                ? history.versions().getFirst().submission().outputs()
                : placesOf(history, last),
            epoch);
    // A fork may have inherited rows, or have been given them.
    if (plan.tenancyOf(output) == Plan.Tenancy.SHARED_RECORDS
        || history.version().submission().ancestry() != null
        || (first != null && first.isRestored())) {
      throw new IllegalArgumentException("it may have had rows before the pipeline came to it");
    }
  }

  /** Gives the records of the epochs whose work led from the end of one to the end of another. */
  public void between(long after, long until, KeyValue.Taker taker) throws IOException {
    for (Epoch epoch : leadingTo(after, until)) {
      read(epoch, taker);
    }
  }

  /**
   * Gives the records of the later epochs up to one, or returns false if anything else may have
   * changed the place since.
   */
  boolean since(long epoch, long until, KeyValue.Taker taker) throws IOException {
    if (history.pedigree().restores().stream().anyMatch(it -> it.afterEpoch() >= epoch)) {
      return false;
    }
    try {
      for (long number = epoch + 1; number <= until; number++) {
        Epoch next = history.epoch(number).orElse(null);
        if (next == null || next.isRestored()) {
          return false;
        }
        read(next, taker);
      }
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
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

  private String writerAmong(Map<String, String> places, long epoch) {
    List<String> writers =
        places.entrySet().stream()
            .filter(it -> areAt(it.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    if (writers.size() != 1) {
      throw new IllegalArgumentException(
          "%s wrote there in epoch %d"
              .formatted(writers.isEmpty() ? "no output" : "several outputs", epoch));
    }
    return writers.getFirst();
  }

  private void read(Epoch epoch, KeyValue.Taker taker) throws IOException {
    String output = writerAmong(placesOf(history, epoch), epoch.number());
    if (epoch.sizes().outputBytes() == 0) {
      return;
    } else if (epoch.commitChange() == 0) {
      throw gone(epoch.number());
    }
    String pipeline = history.version().submission().name();
    Plan plan = history.version(epoch.attempt()).plan();
    try {
      List<OutgoingPart> parts =
          OutgoingPart.of(pipeline, plan, epoch, new Manifest(store, pipeline).snapshots(epoch))
              .getOrDefault(output, List.of());
      if (!parts.isEmpty() && !have(plan.rowsOf(output))) {
        throw new IllegalArgumentException("it had other columns in epoch " + epoch.number());
      }
      StagedOutput.readAll(
          store,
          parts,
          sink,
          plan.rowsOf(output),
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

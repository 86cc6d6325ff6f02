package dev.reprise.incident.keep;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.TableChange;
import dev.reprise.engine.task.TableCopies;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Step;
import dev.reprise.state.Cell;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How a task's broadcast tables changed through a bundle. Whichever events are dropped from it,
 * those that stay must still read what they read in production.
 */
final class TableTrail {
  /** A place in the trail: after so many changes. */
  record Place(TableTrail trail, int changes) {
    /** The tables as they stood here. */
    List<Cell> cells() {
      return trail.start.stream().map(this::changed).toList();
    }

    private Cell changed(Cell table) {
      Map<Bytes, byte[]> latest = new LinkedHashMap<>();
      List<byte[]> all = new ArrayList<>(table.parts().stream().map(Cell.Part::bytes).toList());
      for (Step step : trail.changes.subList(0, changes)) {
        Records record = Event.first(step.inputs());
        if (Event.key(record).equals(Bytes.of(table.key()))) {
          all.add(Event.value(record).toArray());
        }
      }
      for (byte[] bytes : all) {
        TableChange change = TableChange.read(Bytes.of(bytes));
        latest.compute(change.key(), (_, _) -> change.value() == null ? null : bytes);
      }
      return TableCopies.cell(Bytes.of(table.key()), List.copyOf(latest.values()));
    }

    Place next() {
      return new Place(trail, changes + 1);
    }

    List<Step> since(Place earlier) {
      return trail.changes.subList(earlier.changes, Math.max(earlier.changes, changes));
    }
  }

  final List<Cell> start = new ArrayList<>();

  /** One event in each. */
  final List<Step> changes = new ArrayList<>();

  boolean has(Bytes key) {
    return start.stream().anyMatch(table -> key.equals(Bytes.of(table.key())));
  }

  Place end() {
    return new Place(this, changes.size());
  }
}

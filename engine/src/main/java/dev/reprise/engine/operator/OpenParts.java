package dev.reprise.engine.operator;

import dev.reprise.state.PartBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parts that one event has open: all that it has changed, and the last few that it has read.
 * Most events have only a few, and use the buffers of the events before.
 */
final class OpenParts {
  private static final int PLACES = 16;

  /** An event that has changed more lets go of its list of them. */
  private static final int MANY = 1000;

  /** A part, or the news of its removal. */
  static final class Open {
    PartBuffer buffer;
    boolean changed;
    boolean removed;

    Open(PartBuffer buffer) {
      this.buffer = buffer;
    }
  }

  /** Each part that is open has the place that its id gives, until another needs that. */
  private final Open[] places = new Open[PLACES];

  /** A bit for each place that this event has used. */
  private int used;

  /** The changed parts that have lost their places. */
  private @Nullable Map<Long, Open> displaced;

  private List<Open> changes = new ArrayList<>();

  /** Each event takes these in turn, so the first few stay in the processor's cache. */
  private final Open[] spares = new Open[PLACES];

  private int sparesTaken;

  OpenParts() {
    Arrays.setAll(spares, _ -> new Open(new PartBuffer()));
  }

  @Nullable Open find(long id) {
    int place = (int) id & (PLACES - 1);
    if ((used >>> place & 1) != 0 && places[place].buffer.id() == id) {
      return places[place];
    }
    return displaced == null ? null : displaced.get(id);
  }

  /** One to fill and {@link #add}, which nothing in this event refers to. */
  Open spare() {
    return sparesTaken < PLACES ? spares[sparesTaken++] : new Open(new PartBuffer());
  }

  /** Takes a part that is not open. */
  Open add(Open part) {
    int place = (int) part.buffer.id() & (PLACES - 1);
    if ((used >>> place & 1) != 0 && places[place].changed) {
      displaced = displaced == null ? new HashMap<>() : displaced;
      displaced.put(places[place].buffer.id(), places[place]);
    }
    used |= 1 << place;
    places[place] = part;
    return part;
  }

  void noteChange(Open part) {
    if (!part.changed) {
      part.changed = true;
      changes.add(part);
    }
  }

  /** In the order of first change. */
  List<Open> changes() {
    return changes;
  }

  /** Ends the event. */
  void clear() {
    if (changes.size() > MANY) {
      changes = new ArrayList<>();
    }
    changes.clear();
    if (sparesTaken == PLACES) {
      Arrays.fill(places, spares[0]);
    }
    while (sparesTaken > 0) {
      Open spare = spares[--sparesTaken];
      spare.changed = spare.removed = false;
      spare.buffer.open(0, 0); // Lets go of a large array.
    }
    displaced = null;
    used = 0;
  }
}

package dev.reprise.engine.operator;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.state.collection.PartTree;
import dev.reprise.state.collection.TimeOrderedView;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The current key's sessions, which never overlap. The newest is at the front of the key's value,
 * and any others are in a tree by their ends, so a key may have any number.
 */
final class OpenSessions {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Session(long start, long end, Object[] totals) {}

  private final Totals<?> totals;
  private final EventSlot slot;
  private @Nullable Session newest;

  /** Null unless the key has had older sessions during this event. */
  private @Nullable PartTree older;

  OpenSessions(Totals<?> totals, EventSlot slot) {
    this.totals = totals;
    this.slot = slot;
  }

  void load() {
    newest = null;
    older = null;
    if (slot.hadValue()) {
      ByteReader in = slot.stored();
      newest = new Session(in.readZigzag(), in.readZigzag(), totals.read(in));
      if (in.readZigzag() != 0) {
        older = tree(in.readZigzag());
        older.loadOptional(in);
      }
    }
  }

  private PartTree tree(long nextPart) {
    slot.parts().nextId = nextPart;
    PartTree tree = PartTree.byTime(slot.parts());
    tree.useSmallNodes();
    return tree;
  }

  void save() {
    if (newest == null) {
      slot.remove();
      return;
    }
    ByteWriter to = slot.replace();
    to.writeZigzag(newest.start);
    to.writeZigzag(newest.end);
    totals.write(newest.totals, to);
    if (older == null || older.size() == 0) {
      to.writeZigzag(0);
    } else {
      to.writeZigzag(1);
      to.writeZigzag(slot.parts().nextId);
      older.writeOptional(to);
    }
  }

  /** Copies what follows the newest session in a value that has older ones. */
  void copyOlder(ByteReader in, ByteWriter to) {
    to.write(in.array(), in.position(), in.remaining());
    in.readZigzag();
    slot.parts().nextId = in.readZigzag(); // Tells the slot that the key may have parts.
  }

  /** The end of the oldest session, or {@link Long#MAX_VALUE}. */
  long firstEnd() {
    if (older != null && older.size() > 0) {
      return TimeOrderedView.time(Objects.requireNonNull(older.ceiling(new byte[0])).key());
    }
    return newest == null ? Long.MAX_VALUE : newest.end;
  }

  @Nullable Session firstEndingAfter(long time) {
    PartTree.Found found = older == null ? null : older.ceiling(TimeOrderedView.key(time + 1));
    if (found == null) {
      return newest != null && newest.end > time ? newest : null;
    }
    ByteReader value = found.value();
    return new Session(value.readZigzag(), TimeOrderedView.time(found.key()), totals.read(value));
  }

  /** The newest may only be removed if a session that ends no earlier is added next. */
  void remove(Session session) {
    if (newest != null && newest.end == session.end) {
      newest = null;
    } else if (older != null) {
      older.remove(TimeOrderedView.key(session.end));
    }
  }

  /** Stops using a session's totals, so that the pipeline's functions may change them. */
  void letGoOfTotals(Session session) {
    if (newest != null && newest.end == session.end) {
      newest = new Session(newest.start, newest.end, totals.stored(newest.totals));
    }
  }

  void removeEndingBy(long end) {
    if (older != null) {
      older.expire(end);
    }
    if (newest != null && newest.end <= end) {
      newest = null;
    }
  }

  void add(Session session) {
    Session earlier = session;
    if (newest == null || session.end > newest.end) {
      earlier = newest;
      newest = session;
    }
    if (earlier != null) {
      var value = new ByteWriter();
      value.writeZigzag(earlier.start);
      totals.write(earlier.totals, value);
      older = older == null ? tree(0) : older;
      older.put(TimeOrderedView.key(earlier.end), earlier.end, value.toArray());
    }
  }
}

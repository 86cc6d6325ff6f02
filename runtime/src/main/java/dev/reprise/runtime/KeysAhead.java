package dev.reprise.runtime;

import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.runtime.exchange.Inbox;
import dev.reprise.state.KeyedState;
import java.util.Iterator;
import java.util.function.IntPredicate;

/**
 * Has the cold keys of many small batches read together. A wide shuffle's batches may hold one
 * record each, and a task would otherwise wait a round trip for every one. This only fills the
 * cache: batches are handled, and recorded, in the same order without it.
 */
final class KeysAhead {
  private static final int KEYS = 256;

  private final KeyedState state;
  private final Inbox inbox;
  private final Rows rows = new Rows();
  private final IntPredicate feedsATable;

  /** How many of the batches to come have been looked at. */
  private int seen;

  KeysAhead(KeyedState state, Inbox inbox, IntPredicate feedsATable) {
    this.state = state;
    this.inbox = inbox;
    this.feedsATable = feedsATable;
  }

  /** Takes each batch that is polled, before it is handled. */
  void prepare(Inbox.Arrival next) {
    if (seen > 0) {
      seen--;
    } else if (state.readsSlowly() && next.batch().length() > 0) {
      readAhead(next);
    }
  }

  private void readAhead(Inbox.Arrival next) {
    Iterator<Inbox.Arrival> waiting = inbox.waiting();
    if (!waiting.hasNext()) {
      return;
    }
    var keys = new Gathered();
    for (keys.add(next); keys.count < KEYS && waiting.hasNext(); seen++) {
      keys.add(waiting.next());
    }
    if (seen > 0) {
      state.prefetch(keys.bytes.array(), keys.offsets, keys.lengths, keys.hashes, keys.count);
    }
  }

  private final class Gathered {
    final ByteWriter bytes = new ByteWriter();
    final int[] offsets = new int[KEYS];
    final int[] lengths = new int[KEYS];
    final long[] hashes = new long[KEYS];
    int count;

    void add(Inbox.Arrival arrival) {
      if (feedsATable.test(arrival.channel())) {
        return;
      }
      rows.load(arrival.batch().records());
      for (int row = 0; count < KEYS && row < rows.count(); row++, count++) {
        rows.moveTo(row);
        offsets[count] = bytes.size();
        lengths[count] = rows.keyLength();
        hashes[count] = rows.keyHash();
        bytes.write(rows.keys(), rows.keyOffset(), rows.keyLength());
      }
    }
  }
}

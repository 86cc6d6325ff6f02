package dev.reprise.runtime;

import dev.reprise.data.batch.Rows;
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
  private final KeyedState state;
  private final Inbox inbox;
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
    if (next.batch().length() == 0) {
      return;
    }
    if (seen > 0) {
      seen--;
    } else if (state.readsSlowly()) {
      readAhead(next);
    }
  }

  private void readAhead(Inbox.Arrival next) {
    Iterator<Inbox.Arrival> waiting = inbox.waiting();
    if (!waiting.hasNext()) {
      return;
    }
    var keys = new GatheredKeys();
    for (add(next, keys); keys.hasRoom() && waiting.hasNext(); seen++) {
      add(waiting.next(), keys);
    }
    if (seen > 0) {
      keys.prefetch(state);
    }
  }

  private void add(Inbox.Arrival arrival, GatheredKeys keys) {
    if (feedsATable.test(arrival.channel())) {
      return;
    }
    var rows = new Rows();
    rows.load(arrival.batch().records());
    for (int row = 0; keys.hasRoom() && row < rows.count(); row++) {
      rows.moveTo(row);
      keys.add(rows.keys(), rows.keyOffset(), rows.keyLength(), rows.keyHash());
    }
  }
}

package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.Records;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.DriverClock;
import dev.reprise.runtime.exchange.Inbox;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Plan;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeysAheadTest {
  private static final Plan.Operator SOURCE =
      new Plan.Operator("in", Plan.Kind.SOURCE, 3, "", null, null, List.of(), List.of());

  private static final int TABLE_CHANNEL = 2;

  private final List<Integer> prefetches = new ArrayList<>();
  private boolean slow;
  private final KeyedState state =
      (KeyedState)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {KeyedState.class},
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "readsSlowly" -> slow;
                    case "expect" -> prefetches.add((Integer) arguments[4]);
                    default -> throw new AssertionError(method);
                  });
  private final Inbox inbox =
      new Inbox(
          IntStream.range(0, 3)
              .mapToObj(i -> new Plan.Channel(new Plan.Task(i, SOURCE, i), 0))
              .toList(),
          0,
          DriverClock.SYSTEM);

  /** Sends 600 batches of one record, a third of them a table's, and returns the order taken. */
  private List<Long> drain() {
    for (int i = 0; i < 600; i++) {
      var record = new ByteWriter();
      Records.begin(record, new byte[] {(byte) i}, 0, 1, i);
      inbox.add(i % 3, new Batch(record.toArray(), i, null));
    }
    var ahead = new KeysAhead(state, inbox, channel -> channel == TABLE_CHANNEL);
    var order = new ArrayList<Long>();
    for (Inbox.Arrival next; (next = inbox.poll()) != null; ) {
      ahead.prepare(next);
      order.add(next.batch().watermark());
    }
    return order;
  }

  @Test
  void slowReadsAreGatheredFromManyBatchesWhoseOrderStays() {
    slow = true;
    assertThat(drain()).hasSize(600).isSorted();
    assertThat(prefetches).containsExactly(400);
  }

  @Test
  void quickReadsAreLeftAlone() {
    assertThat(drain()).hasSize(600);
    assertThat(prefetches).isEmpty();
  }
}

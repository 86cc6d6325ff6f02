package dev.reprise.engine.operator;

import dev.reprise.api.Emitter;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.effects.Outside;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.KeyedState;
import dev.reprise.state.collection.TimeOrderedView;
import java.util.function.Consumer;

/**
 * The current key's records that wait for the watermark to reach their time. One timer releases all
 * the records of a time, so each keeps a seed from its arrival, and draws its random values from
 * that.
 */
record WaitingRecords<T>(TimeOrderedView records, Codec<T> codec, Emitter<? super T> late) {
  void add(T record, EventSlot slot, Outbox outbox) {
    if (outbox.time() <= slot.watermark) {
      outbox.countLate();
      late.emit(record);
      return;
    }
    var bytes = new ByteWriter();
    codec.write(record, bytes);
    records.add(EventSlot.wakeTime(outbox.time()), Outside.drawRecordSeed(), bytes.toArray());
  }

  /** The time of the first, or {@link KeyedState#NO_WAKE}. */
  long first() {
    return records.tree.earliestTime();
  }

  void release(long upTo, Consumer<T> handler) {
    try {
      records.scanTagged(
          upTo,
          (seed, bytes) -> {
            Outside.beginRecord(seed);
            handler.accept(codec.read(bytes));
          });
    } finally {
      Outside.endRecord();
    }
    records.tree.expire(upTo);
  }
}

package dev.reprise.engine.operator;

import dev.reprise.api.Emitter;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.KeyedState;
import dev.reprise.state.collection.TimeOrderedView;
import java.util.function.Consumer;

/** The current key's records that wait for the watermark to reach their time. */
record WaitingRecords<T>(TimeOrderedView records, Codec<T> codec, Emitter<? super T> late) {
  void add(T record, EventSlot slot, Outbox outbox) {
    if (outbox.time() <= slot.watermark) {
      outbox.countLate();
      late.emit(record);
      return;
    }
    var bytes = new ByteWriter();
    codec.write(record, bytes);
    records.add(
        EventSlot.wakeTime(outbox.time()), new ByteReader().reset(bytes.array(), 0, bytes.size()));
  }

  /** The time of the first, or {@link KeyedState#NO_WAKE}. */
  long first() {
    return records.tree.earliestTime();
  }

  void release(long upTo, Consumer<T> handler) {
    records.scan(Long.MIN_VALUE, upTo, (_, bytes) -> handler.accept(codec.read(bytes)));
    records.tree.expire(upTo);
  }
}

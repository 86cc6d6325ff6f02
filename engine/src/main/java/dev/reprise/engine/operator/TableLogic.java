package dev.reprise.engine.operator;

import dev.reprise.data.batch.RowCodec;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.TableChange;
import dev.reprise.engine.graph.BroadcastTable;
import dev.reprise.engine.output.EmitterChain;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.KeyedState;
import org.apache.avro.Schema;

/** Updates one key of a broadcast table, and sends the very bytes that it stores on every route. */
public final class TableLogic<T, V> implements KeyedLogic {
  private final BroadcastTable<?, T, V> table;
  private final Bytes tableKey;
  private final RowCodec<T> inputCodec;
  private final Codec<V> valueCodec;
  private final EventSlot slot;
  private final Outbox outbox;
  private final ByteWriter record = new ByteWriter();

  public TableLogic(
      BroadcastTable<?, T, V> table, EmitterChain chain, Schema inputSchema, EventSlot slot) {
    this.table = table;
    this.tableKey = TableChange.keyOf(chain.stage.name());
    this.inputCodec = table.input().rows(table.keyType(), inputSchema);
    this.valueCodec = Codecs.of(table.valueType());
    this.slot = slot;
    this.outbox = chain.outbox;
  }

  @Override
  public void onRecord(Rows row) {
    V old = slot.hadValue() ? valueCodec.read(slot.stored()) : null;
    V value = table.update().apply(inputCodec.read(row), old);
    if (value == null) {
      slot.remove();
      send(new TableChange(key(), null));
    } else {
      ByteWriter stored = slot.replace();
      valueCodec.write(value, stored);
      KeyedState.checkSize(stored.size());
      send(new TableChange(key(), Bytes.of(stored)));
    }
  }

  private Bytes key() {
    ByteReader key = slot.key();
    return new Bytes(key.array(), key.position(), key.limit());
  }

  private void send(TableChange change) {
    record.clear();
    int value = Records.begin(record, tableKey.array(), 0, tableKey.length(), outbox.time());
    change.write(record);
    Records.finish(record, value);
    for (int route = 0; route < outbox.routes().size(); route++) {
      outbox.buffer(route).write(record.array(), 0, record.size());
      outbox.wrote(route);
    }
  }

  @Override
  public void onTimer() {
    throw new IllegalStateException("a broadcast table sets no timers");
  }
}

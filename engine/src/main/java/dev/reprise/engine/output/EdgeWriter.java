package dev.reprise.engine.output;

import dev.reprise.api.Emitter;
import dev.reprise.data.batch.RowCodec;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Keys;
import dev.reprise.engine.graph.Step;
import java.util.Objects;
import java.util.function.Function;

/** Writes each record as a row, on the route of the task that owns its key. */
final class EdgeWriter<S, K, T> implements Emitter<S> {
  private final Function<? super S, ? extends K> keyOf;
  private final Function<? super S, ? extends T> valueOf;
  private final Codec<K> keyCodec;
  private final RowCodec<T> codec;
  private final Rows[] routes;
  private final Outbox outbox;
  private final int firstRoute;
  private final int keyGroups;
  private final long ownerFactor;
  private final ByteWriter key = new ByteWriter();

  EdgeWriter(
      Step.Keying<S, K, T> keying, Outbox outbox, int firstRoute, int consumers, int keyGroups) {
    this.keyOf = keying.key();
    this.valueOf = keying.value();
    this.keyCodec = Codecs.of(keying.keyType());
    this.codec = keying.type().rows(keying.keyType());
    this.routes = outbox.rows(firstRoute, consumers, codec);
    this.outbox = outbox;
    this.firstRoute = firstRoute;
    this.keyGroups = keyGroups;
    this.ownerFactor = Keys.ownerFactor(keyGroups, consumers);
  }

  @Override
  public void emit(S record) {
    outbox.checkThread();
    K itsKey = Objects.requireNonNull(keyOf.apply(record), "keyBy gave a null key");
    key.clear();
    keyCodec.write(itsKey, key);
    if (key.size() > Keys.MAX_BYTES) {
      throw tooLong(key.size());
    }
    T value = valueOf.apply(record);
    long hash = Keys.hash(key.array(), 0, key.size());
    int consumer = Keys.owner(Keys.group(hash, keyGroups), ownerFactor);
    Rows rows = routes[consumer];
    rows.begin(outbox.time(), key);
    codec.write(value, itsKey, rows);
    rows.end();
    outbox.wroteRow(firstRoute + consumer, rows);
  }

  private static IllegalArgumentException tooLong(int bytes) {
    return new IllegalArgumentException(
        "a key takes " + bytes + " bytes, and the limit is " + Keys.MAX_BYTES);
  }
}

package dev.reprise.engine.output;

import dev.reprise.api.Emitter;
import dev.reprise.data.batch.InlineBytes;
import dev.reprise.data.batch.InlineKeys;
import dev.reprise.data.batch.RowCodec;
import dev.reprise.data.batch.RowWriter;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Keys;
import dev.reprise.engine.graph.FusedStep;
import java.util.Objects;
import java.util.function.Function;

/** Writes each record as a row, on the route of the task that owns its key. */
final class EdgeWriter<S, K, T> implements Emitter<S> {
  private final Function<? super S, ? extends K> keyOf;
  private final Function<? super S, ? extends T> valueOf;
  private final InlineKeys.Encoder inlineKeys;
  private final Codec<K> keyCodec;
  private final RowCodec<T> codec;
  private final Outbox outbox;
  private final int firstRoute;
  private final int keyGroups;
  private final long ownerFactor;
  private final ByteWriter key = new ByteWriter();

  EdgeWriter(
      FusedStep.Keying<S, K, T> keying,
      Outbox outbox,
      int firstRoute,
      int consumers,
      int keyGroups) {
    this.keyOf = keying.key();
    this.valueOf = keying.value();
    this.inlineKeys = InlineKeys.of(keying.keyType());
    this.keyCodec = Codecs.of(keying.keyType());
    this.codec = keying.rows().get();
    this.outbox = outbox;
    this.firstRoute = firstRoute;
    this.keyGroups = keyGroups;
    this.ownerFactor = Keys.ownerFactor(keyGroups, consumers);
  }

  @Override
  public void emit(S record) {
    outbox.checkThread();
    K itsKey = Objects.requireNonNull(keyOf.apply(record), "keyBy gave a null key");
    var inline = new InlineBytes();
    inlineKeys.append(itsKey, inline);
    long hash = inline.isInline() ? inline.hash() : encode(itsKey);
    int consumer = Keys.owner(Keys.group(hash, keyGroups), ownerFactor);
    T value = valueOf.apply(record);
    RowWriter rows = outbox.rows(firstRoute + consumer, codec);
    if (inline.isInline()) {
      rows.begin(outbox.time(), inline);
    } else {
      rows.begin(outbox.time(), key);
    }
    codec.write(value, itsKey, rows);
    outbox.endRow(firstRoute + consumer, rows);
  }

  /** Returns the key's hash. */
  private long encode(K itsKey) {
    key.clear();
    keyCodec.write(itsKey, key);
    return Keys.checkedHash(key);
  }
}

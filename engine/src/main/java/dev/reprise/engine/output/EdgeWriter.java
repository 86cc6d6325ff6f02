package dev.reprise.engine.output;

import dev.reprise.api.Emitter;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Records;
import dev.reprise.engine.graph.Step;
import java.util.Objects;
import java.util.function.Function;

/**
 * Encodes each record onto the route of the task that owns its key. The value is encoded first and
 * then copied, so that the processor has work to do while it waits for the key's hash.
 */
final class EdgeWriter<S, K, T> implements Emitter<S> {
  private final Function<? super S, ? extends K> keyOf;
  private final Function<? super S, ? extends T> valueOf;
  private final Codec<K> keyCodec;
  private final Codec<T> codec;
  private final Outbox outbox;
  private final int firstRoute;
  private final int keyGroups;
  private final long ownerFactor;
  private final ByteWriter key = new ByteWriter();
  private final ByteWriter value = new ByteWriter();

  EdgeWriter(
      Step.Keying<S, K, T> keying, Outbox outbox, int firstRoute, int consumers, int keyGroups) {
    this.keyOf = keying.key();
    this.valueOf = keying.value();
    this.keyCodec = Codecs.of(keying.keyType());
    this.codec = keying.type().codec();
    this.outbox = outbox;
    this.firstRoute = firstRoute;
    this.keyGroups = keyGroups;
    this.ownerFactor = Keys.ownerFactor(keyGroups, consumers);
  }

  @Override
  public void emit(S record) {
    outbox.checkThread();
    key.clear();
    keyCodec.write(Objects.requireNonNull(keyOf.apply(record), "keyBy gave a null key"), key);
    if (key.size() > Keys.MAX_BYTES) {
      throw tooLarge("key", key.size(), Keys.MAX_BYTES);
    }
    value.clear();
    codec.write(valueOf.apply(record), value);
    if (value.size() > Records.MAX_BYTES) {
      throw tooLarge("record", value.size(), Records.MAX_BYTES);
    }
    long hash = Keys.hash(key.array(), 0, key.size());
    int route = firstRoute + Keys.owner(Keys.group(hash, keyGroups), ownerFactor);
    Records.write(outbox.buffer(route), key, outbox.time(), value);
    outbox.wrote(route);
  }

  private static IllegalArgumentException tooLarge(String what, int bytes, int limit) {
    return new IllegalArgumentException(
        "a " + what + " takes " + bytes + " bytes, and the limit is " + limit);
  }
}

package dev.reprise.engine.output;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.record.Keys;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives a key's bytes, followed by the lowest number that makes them one task's key. */
final class NearbyKeys<S, K> implements Function<S, byte[]> {
  private static final int REMEMBERED = 256;

  private final Function<? super S, ? extends K> keyOf;
  private final Codec<K> keyCodec;

  private final int keyGroups;
  private final int consumers;
  private final int task;
  private final ByteWriter key = new ByteWriter();

  /** Recent answers. No key's bytes are the start of another's, so each shows whose it is. */
  private final byte[] @Nullable [] found = new byte[REMEMBERED][];

  NearbyKeys(
      Function<? super S, ? extends K> keyOf,
      Codec<K> keyCodec,
      int keyGroups,
      int consumers,
      int task) {
    this.keyOf = keyOf;
    this.keyCodec = keyCodec;

    this.keyGroups = keyGroups;
    this.consumers = consumers;
    this.task = task;
  }

  @Override
  public byte[] apply(S record) {
    key.clear();
    keyCodec.write(keyOf.apply(record), key);
    int size = key.size();
    int slot = (int) Keys.hash(key.array(), 0, size) & (REMEMBERED - 1);
    byte[] known = found[slot];
    if (known == null
        || known.length <= size
        || !Arrays.equals(known, 0, size, key.array(), 0, size)) {
      found[slot] = known = SpreadKeys.of(key.toArray(), keyGroups, consumers, task);
    }
    return known;
  }
}

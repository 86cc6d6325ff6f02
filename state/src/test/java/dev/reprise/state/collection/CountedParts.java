package dev.reprise.state.collection;

import static org.junit.jupiter.api.Assertions.assertNotNull;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.state.PartBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Parts on the heap, with a count of the bytes that are read and written. */
final class CountedParts implements Parts {
  final Map<Long, byte[]> parts = new HashMap<>();
  final HashStream64 digest = Hashing.wyhashFinal4().hashStream();
  final Set<Long> cold = new HashSet<>();
  long waits;
  boolean packs = true;
  long nextId;
  long bytesMoved;

  @Override
  public PartBuffer read(long id) {
    waits += cold.remove(id) ? 1 : 0;
    bytesMoved += parts.get(id).length;
    return PartBuffer.of(id, parts.get(id));
  }

  @Override
  public void write(PartBuffer part) {
    long id = part.id();
    byte[] bytes = part.toArray();
    bytesMoved += bytes.length;
    parts.put(id, bytes);
    digest.putLong(id).putByteArray(bytes);
  }

  @Override
  public boolean packsNewTrees() {
    return packs;
  }

  @Override
  public void readAhead(long id, Supplier<long[]> together) {
    if (cold.contains(id)) {
      waits++;
      Arrays.stream(together.get()).forEach(cold::remove);
    }
  }

  @Override
  public void remove(long id) {
    digest.putLong(id);
    assertNotNull(parts.remove(id));
  }

  @Override
  public PartBuffer create() {
    return PartBuffer.of(nextId++, new byte[0]);
  }
}

package dev.reprise.state.collection;
import com.dynatrace.hash4j.hashing.Hashing;
import com.dynatrace.hash4j.hashing.HashStream64;

import static org.junit.jupiter.api.Assertions.assertNotNull;

import java.util.HashMap;
import java.util.Map;

/** Parts on the heap, with a count of the bytes that are read and written. */
final class CountedParts implements Parts {
  final Map<Long, byte[]> parts = new HashMap<>();
  final HashStream64 digest = Hashing.wyhashFinal4().hashStream();
  long nextId;
  long bytesMoved;

  @Override
  public byte[] read(long id) {
    bytesMoved += parts.get(id).length;
    return parts.get(id);
  }

  @Override
  public void write(long id, byte[] bytes) {
    bytesMoved += bytes.length;
    parts.put(id, bytes);
    digest.putLong(id).putByteArray(bytes);
  }

  @Override
  public void remove(long id) {
    digest.putLong(id);
    assertNotNull(parts.remove(id));
  }

  @Override
  public long newId() {
    return nextId++;
  }
}

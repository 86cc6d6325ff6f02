package dev.reprise.kafka;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Holds fetched bytes until their partition's turn. That outlasts a young collection, so under a
 * backlog fresh arrays would all be copied to the old generation, and fill it.
 */
final class FetchBuffer {
  private static final int MAX_FREE = 16;

  private int capacity;
  private final Deque<ByteBuffer> free = new ArrayDeque<>();

  FetchBuffer(int capacity) {
    this.capacity = capacity;
  }

  void resize(int newCapacity) {
    capacity = newCapacity;
    free.clear();
  }

  ByteBuffer copyOf(ByteBuffer bytes) {
    int length = bytes.remaining();
    boolean usual = length <= capacity && length > capacity / 4;
    ByteBuffer copy = usual ? free.poll() : null;
    copy = copy != null ? copy.clear() : ByteBuffer.allocate(usual ? capacity : length);
    return copy.put(bytes.duplicate()).flip();
  }

  void giveBack(ByteBuffer copy) {
    if (copy.capacity() == capacity && free.size() < MAX_FREE) {
      free.push(copy);
    }
  }
}

package dev.reprise.bench.referee;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.bench.referee.JsonLines.BadLine;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Strings that are numbered densely, in an index. */
final class Names {
  /** Numbers strings from any thread. */
  static final class Builder {
    private final ConcurrentHashMap<String, Integer> ids = new ConcurrentHashMap<>();
    private final AtomicInteger count = new AtomicInteger();

    int add(String name) {
      Integer id = ids.get(name);
      return id != null ? id : ids.computeIfAbsent(name, _ -> count.getAndIncrement());
    }

    int size() {
      return count.get();
    }

    void save(InputIndex index, String table) {
      long[] lengths = new long[size() + 1];
      ids.forEach(1, (name, id) -> lengths[id + 1] = name.getBytes(UTF_8).length);
      Arrays.parallelPrefix(lengths, Long::sum);
      Rows starts = index.create(table + "-starts", lengths.length, Long.BYTES);
      IntStream.range(0, lengths.length)
          .parallel()
          .forEach(id -> starts.setLong(id, 0, lengths[id]));
      Rows text = index.create(table + "-text", lengths[size()], 1);
      Rows slots = index.create(table + "-slots", 2L * size() + 1, Integer.BYTES);
      ids.forEach(
          1,
          (name, id) -> {
            byte[] bytes = name.getBytes(UTF_8);
            MemorySegment.copy(bytes, 0, text.bytes(), JAVA_BYTE, lengths[id], bytes.length);
            int slot = firstSlot(name, slots);
            while (!slots.claim(slot, 0, id + 1)) {
              slot = (slot + 1) % slots.count();
            }
          });
    }
  }

  private final Rows starts;
  private final Rows text;

  /** A hash table of each id plus one. */
  private final Rows slots;

  Names(InputIndex index, String table) {
    starts = index.open(table + "-starts", Long.BYTES);
    text = index.open(table + "-text", 1);
    slots = index.open(table + "-slots", Integer.BYTES);
  }

  int id(String name) {
    for (int slot = firstSlot(name, slots); ; slot = (slot + 1) % slots.count()) {
      int id = slots.getInt(slot, 0) - 1;
      if (id < 0) {
        throw new BadLine(name + " is not in the input");
      } else if (name(id).equals(name)) {
        return id;
      }
    }
  }

  String name(int id) {
    long start = starts.getLong(id, 0);
    var bytes = new byte[(int) (starts.getLong(id + 1, 0) - start)];
    MemorySegment.copy(text.bytes(), JAVA_BYTE, start, bytes, 0, bytes.length);
    return new String(bytes, UTF_8);
  }

  int size() {
    return starts.count() - 1;
  }

  private static int firstSlot(String name, Rows slots) {
    return Math.floorMod(Dice.mix(name.hashCode()), slots.count());
  }
}

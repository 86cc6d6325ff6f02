package dev.reprise.connect.sink;

import static java.util.Objects.requireNonNull;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.Checked;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** Reads the {@link KeyPositions} of one output's epoch, as often as needed, in bounded memory. */
final class StagedPositions {
  private static final int READ_AT_ONCE = 32;

  /** So many bytes are read side by side, and as many are held for the next time. */
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 32;

  interface Taker {
    /** {@code writer} numbers the tasks in the order of their parts. */
    void take(int writer, OutgoingPart part, KeyPositions.Cursor entry);
  }

  private final Store store;
  private final Executor threads;
  private final List<OutgoingPart> parts;
  private final Map<String, Integer> writers = new HashMap<>();
  private final Map<StoredObject, byte[]> held = new HashMap<>();
  private long heldBytes;

  StagedPositions(Store store, Executor threads, List<OutgoingPart> all) {
    this.store = store;
    this.threads = threads;
    parts = all.stream().filter(it -> it.positions() != null).toList();
    parts.forEach(it -> writers.putIfAbsent(it.writer(), writers.size()));
  }

  boolean haveSeveralWriters() {
    return writers.size() > 1;
  }

  void forEach(Taker taker) throws IOException {
    for (int from = 0, to; from < parts.size(); from = to) {
      to = endOfRead(from);
      List<byte[]> read = Parallel.map(threads, parts.subList(from, to), this::read);
      for (int i = 0; i < read.size(); i++) {
        OutgoingPart part = parts.get(from + i);
        hold(objectOf(part), read.get(i));
        int writer = requireNonNull(writers.get(part.writer()));
        for (var entry = new KeyPositions.Cursor(Bytes.of(read.get(i))); entry.next(); ) {
          taker.take(writer, part, entry);
        }
      }
    }
  }

  private int endOfRead(int from) {
    int to = from;
    for (long bytes = 0;
        to < parts.size() && to - from < READ_AT_ONCE && bytes < MOST_BYTES;
        to++) {
      bytes += objectOf(parts.get(to)).length();
    }
    return to;
  }

  private static StoredObject objectOf(OutgoingPart part) {
    return requireNonNull(part.positions());
  }

  private byte[] read(OutgoingPart part) throws IOException {
    byte[] bytes = held.get(objectOf(part));
    return bytes != null ? bytes : Checked.read(store, objectOf(part));
  }

  private void hold(StoredObject object, byte[] bytes) {
    if (heldBytes + bytes.length <= MOST_BYTES && held.putIfAbsent(object, bytes) == null) {
      heldBytes += bytes.length;
    }
  }
}

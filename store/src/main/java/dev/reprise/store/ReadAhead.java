package dev.reprise.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;

/** Results of reads in order, with a few under way, so that a distant store's delay is hidden. */
public final class ReadAhead<R> {
  private final Iterator<BackgroundRead.Read<R>> waiting;
  private final Queue<BackgroundRead<R>> started = new ArrayDeque<>();
  private final int width;

  private ReadAhead(Iterator<BackgroundRead.Read<R>> waiting, int width) {
    this.waiting = waiting;
    this.width = width;
  }

  /** Nothing is read before the first {@link #next}, and then at most {@code width} at a time. */
  public static <T, R> ReadAhead<R> of(List<T> items, int width, Parallel.Call<T, R> read) {
    return new ReadAhead<>(
        items.stream().<BackgroundRead.Read<R>>map(item -> () -> read.apply(item)).iterator(),
        width);
  }

  public boolean hasNext() {
    return !started.isEmpty() || waiting.hasNext();
  }

  public R next() throws IOException {
    while (started.size() < width && waiting.hasNext()) {
      started.add(BackgroundRead.of(waiting.next()));
    }
    return started.remove().get();
  }
}

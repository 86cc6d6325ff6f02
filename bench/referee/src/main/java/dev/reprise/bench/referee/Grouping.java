package dev.reprise.bench.referee;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** The events of each key, in ascending order, in an index. */
record Grouping(Rows starts, Rows members) {
  Grouping(InputIndex index, String table) {
    this(index.open(table + "-starts", Integer.BYTES), index.open(table, Integer.BYTES));
  }

  static void save(InputIndex index, String table, int events, int keys, IntUnaryOperator keyOf) {
    // Each thread reads all of one small array, and takes its own range of keys from it.
    int[] key = IntStream.range(0, events).parallel().map(keyOf).toArray();
    int threads = Math.min(8, Runtime.getRuntime().availableProcessors());
    int[] next = new int[keys + 1];
    for (int k : key) {
      next[k + 1]++;
    }
    Rows starts = index.create(table + "-starts", keys + 1, Integer.BYTES);
    for (int k = 1; k <= keys; k++) {
      next[k] += next[k - 1];
      starts.setInt(k, 0, next[k]);
    }
    Rows members = index.create(table, events, Integer.BYTES);
    IntStream.range(0, threads)
        .parallel()
        .forEach(thread -> {
          long from = (long) keys * thread / threads;
          long to = (long) keys * (thread + 1) / threads;
          for (int event = 0; event < events; event++) {
            if (key[event] >= from && key[event] < to) {
              members.setInt(next[key[event]]++, 0, event);
            }
          }
        });
  }

  int keys() {
    return starts.count() - 1;
  }

  int[] of(int key) {
    int start = starts.getInt(key, 0);
    int[] events = new int[starts.getInt(key + 1, 0) - start];
    for (int i = 0; i < events.length; i++) {
      events[i] = members.getInt(start + i, 0);
    }
    return events;
  }
}

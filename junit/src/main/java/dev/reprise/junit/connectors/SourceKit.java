package dev.reprise.junit.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Message;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Partition;
import dev.reprise.api.connect.Source.Status;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * Holds a source to giving each record once, though its task is rolled back again and again. Some
 * of the tasks that were replaced stay open meanwhile, as paused ones do.
 *
 * <p>A record is a line, a message's value as text, or a row's values as a list prints them.
 */
public final class SourceKit {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final Callable<Source> opener;
  private final Random random;
  private final int recordsARead;
  private final Map<String, Partition> partitions = new TreeMap<>();
  private final Map<String, Cursor> cursors = new TreeMap<>();
  private final List<String> committed = new ArrayList<>();
  private String decided = "";
  private Instant deadline = Instant.now().plus(PATIENCE);

  private SourceKit(Callable<Source> opener, int records, long seed) {
    this.opener = opener;
    random = new Random(seed);
    recordsARead = Math.max(1, records / 12);
  }

  /** Throws an {@link AssertionError} unless what commits is just these records, in any order. */
  public static void assertReadsOnce(Callable<Source> opener, List<String> expected, long seed)
      throws Exception {
    var kit = new SourceKit(opener, expected.size(), seed);
    kit.readAtLeast(expected.size());
    List<String> missing = new ArrayList<>(expected);
    missing.removeIf(kit.committed::remove);
    if (!missing.isEmpty() || !kit.committed.isEmpty()) {
      throw new AssertionError(
          "with the seed %d, the source lost %s, and should not have given %s"
              .formatted(seed, missing, kit.committed));
    }
  }

  private void readAtLeast(int count) throws Exception {
    Source replaced = opener.call();
    try {
      replaced.plan().forEach(it -> partitions.put(it.name(), it));
      for (boolean done = false; !done && Instant.now().isBefore(deadline); ) {
        boolean paused = random.nextBoolean();
        if (!paused) {
          replaced.close();
        }
        try (Source _ = paused ? replaced : null) {
          replaced = opener.call();
          done = attempt(replaced, count);
        }
      }
    } finally {
      replaced.close();
    }
  }

  /** Commits a few epochs, and reads one more in vain. Returns whether all has been read. */
  private boolean attempt(Source source, int count) throws IOException, InterruptedException {
    Source.Coordinator coordinator = source.coordinator();
    if (coordinator != null) {
      coordinator.committed(decided);
    }
    for (String found : source.bounded() ? List.<String>of() : source.discover()) {
      partitions.putIfAbsent(found, new Partition(found, Cursor.START, Long.MAX_VALUE));
    }
    Map<String, Source.Reader> readers = new TreeMap<>();
    for (Partition each : partitions.values()) {
      readers.put(
          each.name(), source.open(each, cursors.computeIfAbsent(each.name(), _ -> each.start())));
    }
    Map<String, Status> statuses = new HashMap<>();
    for (int epochs = random.nextInt(3); Instant.now().isBefore(deadline); ) {
      source.committed(Map.copyOf(cursors));
      List<String> records = new ArrayList<>();
      for (var reader : readers.entrySet()) {
        if (!isOver(statuses.get(reader.getKey()))) {
          statuses.put(
              reader.getKey(),
              reader.getValue().read(1 + random.nextInt(recordsARead), new Texts(records)));
        }
      }
      if (records.isEmpty()) {
        Thread.sleep(5);
      } else if (epochs-- == 0) {
        return false;
      } else {
        deadline = Instant.now().plus(PATIENCE);
      }
      commit(records, readers, coordinator);
      if (committed.size() > count
          || statuses.values().stream()
              .allMatch(
                  it -> isOver(it) || (it == Status.CAUGHT_UP && committed.size() == count))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isOver(@Nullable Status status) {
    return status == Status.ENDED || status == Status.GONE;
  }

  private void commit(
      List<String> records,
      Map<String, Source.Reader> readers,
      Source.@Nullable Coordinator coordinator)
      throws IOException {
    if (coordinator != null) {
      String before = decided;
      decided = coordinator.advance(before, Map.copyOf(cursors));
      if (!decided.equals(before)) {
        coordinator.committed(decided);
      }
    }
    committed.addAll(records);
    readers.forEach((name, reader) -> cursors.put(name, reader.cursor()));
  }

  private record Texts(List<String> records) implements Source.Receiver {
    @Override
    public void lines(byte[] array, int from, int to) {
      new String(array, from, to - from, UTF_8).lines().forEach(records::add);
    }

    @Override
    public void message(long offset, Message message) {
      byte[] value = message.value();
      records.add(value == null ? "null" : new String(value, UTF_8));
    }

    @Override
    public void row(RowSchema schema, List<? extends @Nullable Object> values) {
      records.add(values.toString());
    }

    @Override
    public void context(byte[] context) {}

    @Override
    public long recordsBefore() {
      return 0;
    }
  }
}

package dev.reprise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.AbstractSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each case has a JVM of its own, with a node's collector and a clock that counts collections. */
@Tag("slow")
class HeapGuardTest {
  private static final int MOST_COLLECTIONS = 20;
  private static final Set<String> SEEN = new HashSet<>();

  @Test
  void aHeapThatFillsSlowlyRaisesTheAlarmWithinAFewCollections() throws Exception {
    assertThat(run("grows")).isEqualTo("alarm");
  }

  @Test
  void aHeapThatIsWellFilledButWorksRaisesNone() throws Exception {
    assertThat(run("stays")).isEqualTo("none");
  }

  @Test
  void aFixedTableRaisesNoneThoughEachCollectionIsOfTheWholeHeap() throws Exception {
    assertThat(run("table")).isEqualTo("none");
  }

  @Test
  void aCacheThatFillsUpToItsBoundRaisesNone() throws Exception {
    assertThat(run("cache")).isEqualTo("none");
  }

  @Test
  void growthThatLeavesALonePipelinesNodeSomeTimeRaisesNone() throws Exception {
    assertThat(run("alone")).isEqualTo("none");
  }

  @Test
  void theSameGrowthRaisesTheAlarmIfNeighboursWait() throws Exception {
    assertThat(run("beside")).isEqualTo("alarm");
  }

  @Test
  void theRealClockCountsCollectionsAsAPartOfItsTime() {
    Thrashing.Clock clock = Thrashing.Clock.REAL;
    var collectors = ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class);
    LongSupplier longest = () -> collectors.stream().mapToLong(clock::millisOf).max().orElseThrow();
    long began = clock.millis();
    long before = longest.getAsLong();
    for (int i = 0; i < 1_000 && longest.getAsLong() - before < 20; i++) {
      System.gc();
    }
    long collecting = longest.getAsLong() - before;
    // Each clock rounds down.
    assertThat(collecting).isBetween(20L, clock.millis() - began + 2);
  }

  private static String run(String set) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms128m",
                "-Xmx128m",
                "-Xmn32m",
                "-XX:+UseParallelGC",
                "-XX:ActiveProcessorCount=2",
                "-XX:-UseAdaptiveSizePolicy",
                "-cp",
                System.getProperty("java.class.path"),
                HeapGuardTest.class.getName(),
                set)
            .redirectErrorStream(true)
            .start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    return said.lines().toList().getLast();
  }

  public static void main(String[] args) throws InterruptedException {
    GarbageCollectorMXBean full =
        ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
            .filter(it -> it.getName().equals("PS MarkSweep"))
            .findFirst()
            .orElseThrow();
    Thrashing.Clock clock =
        switch (args[0]) {
          case "cache" -> new Counting(full, 100, 0);
          case "alone", "beside" -> new Counting(full, 1_800, 200);
          default -> new Counting(full, 2_000, 0);
        };
    var guard = new HeapGuard(pipelines(args[0].equals("beside") ? 2 : 1), _ -> {}, clock);
    boolean alarm =
        switch (args[0]) {
          case "grows" -> alarms(guard, _ -> 5_000, until(full, MOST_COLLECTIONS));
          case "alone", "beside" -> alarms(guard, _ -> 5_000, until(full, 14));
          case "cache" -> {
            IntPredicate fills = until(full, 10);
            yield alarms(
                guard, turn -> fills.test(turn) ? 5_000 : 0, until(full, MOST_COLLECTIONS));
          }
          case "stays" -> alarms(guard, turn -> turn < 140 ? 5_000 : 0, turn -> turn < 600);
          // The table does not fit into the old generation with the guard's ballast.
          default -> alarms(guard, turn -> turn < 172 ? 5_000 : 0, until(full, MOST_COLLECTIONS));
        };
    SEEN.clear();
    System.out.println(alarm ? "alarm" : "none");
  }

  /** Each collection of the whole heap takes a fixed time, and so does the work between two. */
  private record Counting(GarbageCollectorMXBean full, long pauseMillis, long workMillis)
      implements Thrashing.Clock {
    @Override
    public long millis() {
      return full.getCollectionCount() * (pauseMillis + workMillis);
    }

    @Override
    public long millisOf(GarbageCollectorMXBean collector) {
      return collector.getCollectionCount() * pauseMillis;
    }
  }

  /** Until there is an alarm, the guard only counts them. */
  private static Set<RunningTasks> pipelines(int count) {
    return new AbstractSet<>() {
      @Override
      public Iterator<RunningTasks> iterator() {
        throw new UnsupportedOperationException();
      }

      @Override
      public int size() {
        return count;
      }
    };
  }

  private static IntPredicate until(GarbageCollectorMXBean collector, int moreCollections) {
    long last = collector.getCollectionCount() + moreCollections;
    return _ -> collector.getCollectionCount() < last;
  }

  /** One thread takes turns at both, so that the guard looks equally often on any machine. */
  private static boolean alarms(HeapGuard guard, IntUnaryOperator kept, IntPredicate goesOn)
      throws InterruptedException {
    for (int turn = 0; goesOn.test(turn); turn++) {
      if (guard.runsOutWithin(1)) {
        return true;
      }
      for (int i = 0; i < 5_000; i++) {
        String id = String.format("batch-%d-%d", SEEN.size() / 5_000, SEEN.size() % 5_000);
        if (i < kept.applyAsInt(turn)) {
          SEEN.add(id);
        }
      }
    }
    return false;
  }
}

package dev.reprise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Each case has a JVM of its own, with a node's collector. */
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

  private static String run(String set) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms128m",
                "-Xmx128m",
                "-Xmn32m",
                "-XX:+UseParallelGC",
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
    var guard = new HeapGuard(Collections.singleton(null), _ -> {});
    GarbageCollectorMXBean full =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(it -> it.getName().equals("PS MarkSweep"))
            .findFirst()
            .orElseThrow();
    boolean alarm =
        switch (args[0]) {
          case "grows" -> alarms(guard, _ -> 5_000, until(full, MOST_COLLECTIONS));
          case "stays" -> alarms(guard, turn -> turn < 140 ? 5_000 : 0, turn -> turn < 600);
          // The table does not fit into the old generation with the guard's ballast.
          default -> alarms(guard, turn -> turn < 172 ? 5_000 : 0, until(full, MOST_COLLECTIONS));
        };
    SEEN.clear();
    System.out.println(alarm ? "alarm" : "none");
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

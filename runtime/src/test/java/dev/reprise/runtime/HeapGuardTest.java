package dev.reprise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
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
    boolean grows = args[0].equals("grows");
    String outcome = "none";
    // One thread takes turns at both, so that the guard looks equally often on any machine.
    for (int turn = 0; grows ? full.getCollectionCount() < MOST_COLLECTIONS : turn < 600; turn++) {
      if (guard.runsOutWithin(1)) {
        outcome = "alarm";
        break;
      }
      for (int i = 0; i < 5_000; i++) {
        String id = String.format("batch-%d-%d", turn, i);
        if (grows || turn < 140) {
          SEEN.add(id);
        }
      }
    }
    SEEN.clear();
    System.out.println(outcome);
  }
}

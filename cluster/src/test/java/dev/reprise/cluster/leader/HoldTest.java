package dev.reprise.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HoldTest {
  private static final long DAY = 86_400_000;
  private History history = History.EMPTY;

  @BeforeEach
  void start() {
    var in = new Plan.Operator("in", Plan.Kind.SOURCE, 1, "", null, null, List.of(), List.of());
    var jar = new StoredObject("jar", 0, 0);
    var submission = new Submission("p", jar, Map.of(), Map.of(), Map.of(), 1, List.of());
    add(new Entry.Submitted("first", submission, new Plan(1, List.of(in))));
    add(new Entry.AttemptStarted(1, List.of("node"), ""));
  }

  private void add(Entry... entries) {
    history = history.after(new Change(history.change() + 1, Fence.NONE, 1, List.of(entries)));
  }

  private void crash(long at, String event) {
    add(new Entry.Crashed(new Crash(at, 1, at, "in", 0, "failed", event, null)));
  }

  @Test
  void theLastStateOfAnUnrecordedPipelineStaysWhileAHoldStands() {
    add(new Entry.EpochCommitted(1, 1, 0, List.of()), new Entry.Gap(1, Map.of("in", "off")));
    add(new Entry.Published(1), new Entry.Held(new Hold(0, DAY, 900 * DAY)), new Entry.Cancelled());

    assertThat(Collector.released(history, 899 * DAY)).isEmpty();
    assertThat(Collector.released(history, 900 * DAY)).hasSize(1);
  }

  @Test
  void laterCrashesDoNotPushOutThoseThatAreHeld() {
    crash(1, "first");
    crash(2, "first");
    add(new Entry.Held(new Hold(0, 2, DAY)));
    LongStream.rangeClosed(3, 30).forEach(at -> crash(at, "second"));

    assertThat(history.crashes())
        .map(Crash::attempt)
        .containsExactly(1L, 2L, 23L, 24L, 25L, 26L, 27L, 28L, 29L, 30L);
  }

  @Test
  void aHoldOnTheFutureKeepsEachKindOfCrashButNotEveryRepeat() {
    add(new Entry.Held(new Hold(0, DAY, DAY)));
    LongStream.rangeClosed(1, 300).forEach(at -> crash(at, "record " + at / 100));

    assertThat(history.crashes()).map(Crash::attempt).contains(1L, 100L, 200L, 300L).hasSize(32);
  }

  @Test
  void aHeldCrashLoopWhoseCrashesAllDifferIsBounded() {
    add(new Entry.Held(new Hold(0, DAY, DAY)));
    LongStream.rangeClosed(1, 300).forEach(at -> crash(at, "record " + at));

    assertThat(history.crashes()).map(Crash::attempt).contains(1L, 56L, 293L, 300L).hasSize(64);
  }
}

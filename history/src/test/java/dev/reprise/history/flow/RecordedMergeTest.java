package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.Windows;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.Trace;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Logic;
import dev.reprise.history.flow.Passage.Course;
import dev.reprise.history.flow.Passage.Sent;
import dev.reprise.history.flow.Passage.Stand;
import dev.reprise.replay.bundle.Step;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Idleness;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stages the clocks at which a window hears of its senders, which in a real log are a race. */
class RecordedMergeTest {
  private static final long NEVER = Long.MAX_VALUE;

  @TempDir Path dir;

  private static Dataflow dataflow(String step) {
    return Dataflow.of(
        pipeline ->
            read(pipeline, "a")
                .operator(step)
                .union(read(pipeline, "b"))
                .keyBy(_ -> "key")
                .window(Windows.tumbling(Duration.ofMillis(10)))
                .aggregate("sum", Long.class, Aggregate.count(), (_, _, n) -> n)
                .writeTo("out"),
        Map.of());
  }

  private static Flow<Long> read(Pipeline pipeline, String input) {
    return pipeline.read(input, Long.class).eventTime(it -> it, Duration.ZERO);
  }

  /** The window of a fix in which production's operator "old" has some name. */
  private final class Window {
    private final Plan was = dataflow("old").plan(1, Map.of());
    private final Traffic traffic = new Traffic(dir.resolve("records"), new Traffic.Slabs());
    private final Wiring wiring;
    private final RecordedMerge merge;

    Window(String step) {
      this(step, false);
    }

    Window(String step, boolean paces) {
      List<String> all = was.operators().stream().map(Plan.Operator::name).toList();
      var submission =
          new Submission("p", new StoredObject("jar", 0, 0), Map.of(), Map.of(), Map.of(), 1, all);
      Dataflow fix = dataflow(step);
      wiring = new Wiring(new Version(1, "", submission, was), fix, all);
      Plan.Task task = wiring.is.tasks("sum").getFirst();
      var asking = new Asking(new Wishes(), fix, wiring.is, task);
      merge = new RecordedMerge(wiring, fix, task, asking, 0, 0, true, false, paces);
    }

    void send(String sender, Passage... passages) throws IOException {
      Traffic.Holder holder = traffic.new Holder();
      Passages channel = traffic.channel(wiring.is.tasks(sender).getFirst(), 0);
      for (Passage passage : passages) {
        channel.add(passage, holder);
      }
      channel.finish(holder);
      merge.beginEpoch(traffic, 0);
    }

    /** Its watermark after an empty batch, which took production's to {@code watermark}. */
    long hear(String sender, long said, long watermark, long clock) throws IOException {
      return hear(sender, said, watermark, clock, 0);
    }

    long hear(String sender, long said, long watermark, long clock, int events) throws IOException {
      int channel = was.routes(was.tasks(sender).getFirst()).getFirst().channel();
      var batch = new LogEntry.Input(channel, said, watermark, Bytes.EMPTY);
      var step =
          new Step(0, events, List.of(), batch, new LogEntry.Result(0, Trace.EMPTY), List.of());
      return merge.take(step, batch, clock, () -> false).watermark();
    }

    /** The highest watermark that it gets before a clock from batches that production lacked. */
    long catchUp(long clock) throws IOException {
      long highest = Long.MIN_VALUE;
      for (LogEntry.Input next; (next = merge.takeUnplaced(clock)) != null; ) {
        highest = next.watermark();
      }
      return highest;
    }
  }

  private static Stand stand(long was, long is, boolean idle, long clock, Course course) {
    return new Stand(was, is, idle, NEVER, Long.MIN_VALUE, clock, course);
  }

  private static Sent record(int replaced, long clock) {
    return new Sent(replaced, 1, Bytes.EMPTY, clock, 1, 0, NEVER, false);
  }

  @Test
  void aSenderIsNotPassedAsIdleUntilItsAddedResultsHaveCome() throws IOException {
    var window = new Window("old");
    window.send(
        "old",
        stand(0, 0, false, 0, Course.OWN),
        record(0, 10),
        stand(0, 100, true, 10, Course.OWN));
    window.send("b", stand(30, 100, false, 5, Course.RECORDED));
    window.hear("b", 30, 0, 5);

    assertThat(window.hear("old", Idleness.upTo(49), 30, 10)).isZero();
    assertThat(requireNonNull(window.merge.takeUnplaced(NEVER)).watermark()).isZero();
    assertThat(window.merge.feed.count()).isOne();
    assertThat(window.catchUp(NEVER)).isEqualTo(100);
  }

  @Test
  void aNewChannelDoesNotOvertakeRecordsThatAreOnTheirWay() throws IOException {
    var window = new Window("new");
    window.send("new", record(0, 1), stand(0, 200, false, 10, Course.OWN));
    window.send("b", stand(0, 0, true, 0, Course.RECORDED), record(1, 10));
    window.hear("old", 50, 0, 0);
    window.hear("b", Batch.IDLE, 50, 0);

    assertThat(window.catchUp(11)).isEqualTo(50);
  }

  @Test
  void idleChannelsHaveTheirGraceWhenANewOneWakes() throws IOException {
    var window = new Window("new");
    window.send(
        "new",
        record(0, 1),
        stand(0, 50, true, 1, Course.OWN),
        stand(0, 200, false, 10, Course.OWN));
    window.send("b", stand(0, 0, true, 0, Course.RECORDED));
    window.hear("old", 50, 0, 0);
    window.hear("b", Batch.IDLE, 50, 0);

    assertThat(window.catchUp(Logic.GRACE_MILLIS)).isEqualTo(50);
    assertThat(window.merge.takeUnplaced(11 + Logic.GRACE_MILLIS))
        .extracting(it -> it.watermark())
        .isEqualTo(200L);
  }

  @Test
  void aPacedBatchsWatermarkComesAfterItsLastPiece() throws IOException {
    var window = new Window("old", true);
    window.send("old", record(1, 5), record(1, 5), stand(80, 80, false, 5, Course.RECORDED));
    window.hear("b", Batch.IDLE, 0, 1);
    window.hear("old", Batch.IDLE, 100, 2); // Only production's task is moved on.
    window.hear("old", 0, 100, 3);
    long afterGrace = 4 + Logic.GRACE_MILLIS;
    window.catchUp(afterGrace);

    assertThat(window.hear("old", 80, 100, afterGrace, 1)).isZero();
    assertThat(window.hear("old", 80, 100, afterGrace, 1)).isEqualTo(80);
  }

  @Test
  void aRetimedSourceDoesNotStallTheWatermarkAmongItsRecords() throws IOException {
    var window = new Window("old");
    window.traffic.channel(window.wiring.is.tasks("b").getFirst(), 0).noteRetimed();
    window.send("b", record(1, 5), record(1, 5), stand(80, 80, false, 5, Course.RECORDED));
    window.hear("old", Batch.IDLE, 0, 1);

    assertThat(window.hear("b", 40, 40, 5, 1)).isEqualTo(40);
    assertThat(window.hear("b", 80, 80, 5, 1)).isEqualTo(80);
    // Between its batches, production's word still counts for nothing.
    assertThat(window.hear("b", 500, 500, 6)).isEqualTo(80);
  }

  @Test
  void aLogThatLacksIdleMarksTakesThemFromTheSender() throws IOException {
    var window = new Window("old", true);
    window.merge.noteUnmarked();
    window.send(
        "old",
        stand(20, 20, false, 0, Course.OWN),
        stand(20, 20, true, 10, Course.OWN),
        stand(20, 20, false, 30, Course.OWN));
    window.hear("b", Batch.IDLE, 0, 1);

    window.hear("old", 20, 20, 1);
    assertThat(window.merge.isIdle()).isFalse();
    window.hear("old", 20, 20, 11);
    assertThat(window.merge.isIdle()).isTrue();
    window.hear("old", 20, 20, 31);
    assertThat(window.merge.isIdle()).isFalse();
  }

  @Test
  void aSenderThatIsKeptAwakeHoldsTheWatermarkUntilItsTimeIsUp() throws IOException {
    var window = new Window("old");
    window.send(
        "b", stand(0, 20, false, 0, Course.AWAKE), stand(0, 20, true, 900, Course.RECORDED));
    window.hear("b", Batch.IDLE, 0, 1);
    window.send("old", stand(100, 100, false, 2, Course.RECORDED));

    assertThat(window.hear("old", 100, 100, 2)).isEqualTo(20);
    assertThat(window.catchUp(901)).isEqualTo(100);
  }

  @Test
  void aChannelThatProductionDidNotWaitForHoldsTheWatermark() throws IOException {
    var window = new Window("old");
    window.merge.noteIgnored(
        window.was.routes(window.was.tasks("b").getFirst()).getFirst().channel());
    window.send("old", stand(100, 100, false, 1, Course.RECORDED));
    window.send("b", stand(0, 0, false, 0, Course.RECORDED));

    assertThat(window.hear("old", 100, 100, 1)).isZero();
    assertThat(window.hear("b", NEVER, 100, 2)).isEqualTo(100);
  }

  @Test
  void aSendersMoveDoesNotComeBeforeItsTime() throws IOException {
    var window = new Window("old");
    window.send(
        "old", stand(20, 20, true, 0, Course.OWN), stand(20, 100, true, 900, Course.MOVING));
    window.send("b", stand(0, 0, true, 0, Course.RECORDED));
    window.hear("old", 20, 0, 1);
    window.hear("b", Batch.IDLE, 20, 1);

    assertThat(window.hear("old", Batch.IDLE, 20, 2)).isEqualTo(20);
    assertThat(window.catchUp(901)).isEqualTo(100);
  }
}

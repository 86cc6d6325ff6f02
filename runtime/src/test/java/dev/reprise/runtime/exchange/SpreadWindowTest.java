package dev.reprise.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.store.manifest.Plan;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An adder that its window had passed would add up records whose total the window then drops. */
class SpreadWindowTest {
  private static final PipelineDefinition PUBLISHED =
      pipeline ->
          pipeline
              .read("in", Long.class)
              .eventTime(it -> it, Duration.ZERO)
              .keyBy(_ -> "key")
              .window(Windows.tumbling(Duration.ofMinutes(1)))
              .spreading(_ -> true)
              .aggregate("minutes", Long.class, Aggregate.count(), (_, _, n) -> n)
              .writeTo("out");

  @Test
  void aWindowThatKeepsItsOwnTimeWaitsForItsIdleAdder() {
    Dataflow dataflow = Dataflow.of(PUBLISHED, Map.of());
    Plan plan = dataflow.plan(1, Map.of());
    Plan.Task window = plan.tasks("minutes").getFirst();
    var inbox = new Inbox(plan.channels(window), 100, DriverClock.SYSTEM);
    assertThat(IdleTargets.mustGoFirst(dataflow, plan.operator("minutes-hot"))).isTrue();
    inbox.channelsOf("minutes-hot").forEach(inbox::noteLeading);
    assertThat(plan.channels(window))
        .extracting(it -> it.producer().operator().name())
        .containsExactly("in", "minutes-hot");

    hear(inbox, 1, Batch.IDLE);
    hear(inbox, 0, 900);
    hear(inbox, 0, Batch.IDLE);
    assertThat(inbox.watermark()).isEqualTo(100);

    hear(inbox, 1, 900);
    hear(inbox, 1, Batch.IDLE);
    assertThat(inbox.watermark()).isEqualTo(900);
  }

  private static void hear(Inbox inbox, int channel, long said) {
    inbox.add(channel, new Batch(new byte[0], said, null));
    assertThat(inbox.poll()).isNotNull();
  }
}

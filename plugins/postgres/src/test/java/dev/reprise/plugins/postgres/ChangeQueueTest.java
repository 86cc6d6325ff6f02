package dev.reprise.plugins.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Source;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeQueueTest {
  private static final class Dropped implements Source.Receiver {
    @Override
    public void lines(byte[] array, int from, int to) {}

    @Override
    public void message(long offset, Message message) {}

    @Override
    public void context(byte[] context) {}

    @Override
    public long recordsBefore() {
      return 0;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnfinishedTransactionIsBegunOnlyIfItAloneFillsTheQueue(boolean alone) throws Exception {
    var between = ChangePosition.first(false, 1, TableVersion.NONE);
    var within = between.afterChanges(1, Landmark.NONE);
    var queue = new ChangeQueue(between, false);
    queue.offer(new byte[6 << 20], () -> alone ? within : between);
    while (queue.offer(new byte[1 << 20], () -> within)) {}
    while (queue.read(10, new Dropped()) == Source.Status.MORE) {}
    assertThat(queue.isWithinTransaction()).isEqualTo(alone);
  }
}

package dev.reprise.plugins.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Source;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeQueueTest {
  private static final class Taken implements Source.Receiver {
    final ByteArrayOutputStream all = new ByteArrayOutputStream();

    @Override
    public void lines(byte[] array, int from, int to) {
      all.write(array, from, to - from);
    }

    @Override
    public void message(long offset, Message message) {}

    @Override
    public void context(byte[] context) {}

    @Override
    public long recordsBefore() {
      return 0;
    }
  }

  private final ChangePosition between = ChangePosition.first(false, 1, TableVersion.NONE);
  private final ChangePosition within = between.afterChanges(1, Landmark.NONE);
  private final ChangeQueue queue = new ChangeQueue(between, false);
  private final ByteArrayOutputStream offered = new ByteArrayOutputStream();
  private final Taken taken = new Taken();

  @Test
  void anUnfinishedTransactionIsNotBegunToMakeRoom() throws Exception {
    queue.offer(new byte[6 << 20], () -> between);
    while (queue.offer(new byte[1 << 20], () -> within)) {}
    takeAll();
    assertThat(queue.isWithinTransaction()).isFalse();
  }

  @Test
  void aTransactionThatIsLargerThanTheQueueIsBegunOnlyOnceItIsWhole() throws Exception {
    for (int end : List.of(2, 3)) {
      for (int line = 0; line < 120; line++) {
        offer(line);
        assertThat(queue.isWithinTransaction()).isFalse();
      }
      endAt(end);
    }
  }

  @Test
  void aSpooledTransactionFillsTheQueueUntilItIsTaken() throws Exception {
    assertThat(queue.offer(new byte[1], () -> within)).isTrue();
    assertThat(queue.offer(new byte[9 << 20], () -> within)).isTrue();
    assertThat(queue.offer(new byte[0], () -> between.at(2))).isTrue();
    assertThat(queue.offer(new byte[1], () -> within)).isFalse();

    takeAll();
    assertThat(taken.all.size()).isEqualTo(1 + (9 << 20));
    assertThat(queue.offer(new byte[9 << 20], () -> between.at(3))).isTrue();
  }

  @Test
  void itIsBegunIfTheDiskHasNoRoom(@TempDir Path dir) throws Exception {
    queue.spoolFolder = dir.resolve("absent");
    for (int line = 0; line < 120; line++) {
      offer(line);
    }
    assertThat(queue.isWithinTransaction()).isTrue();
    endAt(2);
  }

  private void offer(int number) throws Exception {
    var line = new byte[100_000];
    Arrays.fill(line, (byte) number);
    assertThat(queue.offer(line, () -> within)).isTrue();
    offered.write(line);
    takeAll();
  }

  private void endAt(long lsn) throws Exception {
    assertThat(queue.offer(new byte[0], () -> between.at(lsn))).isTrue();
    takeAll();
    assertThat(queue.cursor()).isEqualTo(between.at(lsn).cursor());
    assertThat(Arrays.mismatch(taken.all.toByteArray(), offered.toByteArray())).isEqualTo(-1);
  }

  private void takeAll() throws IOException {
    while (queue.read(10, taken) == Source.Status.MORE) {}
  }
}

package dev.reprise.history.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.Trace;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.replay.bundle.Step;
import dev.reprise.runtime.exchange.Idleness;
import dev.reprise.runtime.exchange.Inbox;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChannelCursorTest {
  private static final long IDLE = Idleness.upTo(500);

  private final ChannelCursor channel = new ChannelCursor(0, true, true);
  private final Feed feed = new Feed();

  @TempDir Path dir;

  /** A log may have the lowest watermark of a node's senders, and so lag this one's. */
  @Test
  void anAddedRecordDoesNotTakeTheWatermarkPastProductions() throws IOException {
    try (var traffic = new Traffic(dir.resolve("records"), new Traffic.Slabs())) {
      var record = new ByteWriter();
      Records.write(record, new ByteWriter(), 250, new ByteWriter());
      begin(
          traffic,
          List.of(
              new Passage.Signal(100, 100, Idleness.AWAKE, 1, false),
              new Passage.Sent(0, 1, Bytes.of(record), new long[] {199}, new long[0], 2, -1),
              new Passage.Signal(200, 200, Idleness.AWAKE, 2, false)));

      log(150, 0);
      assertThat(channel.again().watermark()).isEqualTo(150);
      assertThat(channel.unplaced()).isNull();

      log(200, 0);
      assertThat(feed.count()).isEqualTo(1);
      assertThat(channel.again().watermark()).isEqualTo(200);
    }
  }

  /**
   * Only the log says that a channel woke behind its barrier, and the fix's sender may not have.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void itIsIdleAgainWhateverOnlyProductionsSenderWentOnToSend(int records) throws IOException {
    try (var traffic = new Traffic(dir.resolve("records"), new Traffic.Slabs())) {
      begin(traffic, List.of(new Passage.Signal(100, 100, IDLE, 1, true)));
      log(IDLE, 0);
      log(Inbox.WOKE, 0);
      assertThat(channel.isAwake()).isTrue();

      var unsent = new Passage.Sent(records, 0, Bytes.EMPTY, new long[0], new long[0], 2, -1);
      begin(traffic, records == 0 ? List.of() : List.of(unsent));
      log(200, records);
      log(IDLE, 0);
      assertThat(channel.isAwake()).isFalse();
      assertThat(channel.again().watermark()).isEqualTo(IDLE);
    }
  }

  private void begin(Traffic traffic, List<Passage> sent) throws IOException {
    Traffic.Holder holder = traffic.new Holder();
    var passages = new Passages();
    for (Passage passage : sent) {
      passages.add(passage, holder);
    }
    passages.finish(holder);
    channel.beginEpoch(passages);
  }

  private void log(long said, int records) throws IOException {
    var rows = new ByteWriter();
    for (int i = 0; i < records; i++) {
      Records.write(rows, new ByteWriter(), 150, new ByteWriter());
    }
    var batch = new LogEntry.Input(0, said, 100, Bytes.of(rows));
    var result = new LogEntry.Result(100, Trace.EMPTY, Bytes.EMPTY);
    channel.take(new Step(0, records, List.of(), batch, result, List.of()), batch, 2, feed);
  }
}

package dev.reprise.capture.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.state.upload.Uploads;
import dev.reprise.store.Checked;
import dev.reprise.store.StoredObject;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The recorder in front of a store that takes nothing. */
class RecordingTest {
  private final List<Long> lengths = new CopyOnWriteArrayList<>();
  private final Uploads stuck =
      (_, _, content) -> {
        lengths.add(Checked.length(content));
        return new CompletableFuture<StoredObject>();
      };

  @Test
  void aPipelineWithABacklogIsCompressedWhileCoresAreIdle() throws Exception {
    var now = new AtomicLong();
    var idle = new SpareCores(64, now::get, () -> 64 * now.get(), () -> 0);
    assertThat(idle.any()).isFalse();
    now.set(SpareCores.PERIOD_NANOS);
    try (var recorder = new Recorder(64 << 20, idle)) {
      LogWriter log =
          new Recording(recorder, 1, stuck, () -> "log", () -> true).open("a", 0, false);
      log.append(new LogEntry.Output(0, Bytes.of(new byte[9 << 20])));
      recorder.packer.submit(() -> {}).get();
      assertThat(lengths).hasSize(1).allMatch(length -> length < 1 << 20);
    }
  }

  @Test
  void objectsStayLargeAndAWithdrawalFreesThem() throws Exception {
    try (var recorder = new Recorder(64 << 20, new SpareCores(1, () -> 0, () -> 0, () -> 0))) {
      var recording = new Recording(recorder, 1, stuck, () -> "log", () -> true);
      LogWriter log = recording.open("count", 0, false);
      var entry = new LogEntry.Output(0, new Bytes(new byte[1 << 20], 0, 1 << 20));
      for (int i = 0; i < 58; i++) {
        log.append(entry);
        recorder.packer.submit(() -> {}).get();
      }
      assertThat(lengths).hasSize(7).containsOnly(8L << 20);

      log.append(new LogEntry.Trailer(0, 0, 0));
      log.finish();
      recording.withdraw();
      assertThat(recording.result().get().logs()).isEmpty();
      assertThat(recording.result().get().abandoned()).containsKey("count");
      recorder.packer.submit(() -> {}).get();
      assertThat(recorder.chunks.used()).isZero();
    }
  }
}

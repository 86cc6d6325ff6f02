package dev.reprise.store.upload;

import static dev.reprise.store.upload.Uploads.Priority.CAPTURE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.store.Pace;
import dev.reprise.store.Store;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A queue whose clock stands still, and whose store answers reads when the test says. */
class PacedLogsTest {
  /** The window of an epoch of 250 ms. */
  private static final int WINDOW = 64 << 10;

  private final IOException notThere = new NoSuchFileException("log.none");

  private final List<Integer> parts = new CopyOnWriteArrayList<>();
  private final BlockingQueue<CompletableFuture<IOException>> reads = new LinkedBlockingQueue<>();
  private final UploadQueue queue = new UploadQueue(store(), () -> 0);
  private final UploadQueue.Session session = queue.open(Duration.ofMillis(250));

  @AfterEach
  void close() {
    queue.close();
    reads.forEach(read -> read.complete(notThere));
  }

  @Test
  void eachPartWaitsForTheReceiptOfTheLast() throws Exception {
    var log = session.put(CAPTURE, "log", ByteBuffer.allocate(2 * WINDOW + 1));

    var first = reads.take();
    assertThat(parts).containsExactly(WINDOW);
    first.complete(notThere);
    var second = reads.take();
    assertThat(parts).containsExactly(WINDOW, WINDOW);
    second.complete(notThere);

    assertThat(log.get().name()).isEqualTo("log");
    assertThat(parts).containsExactly(WINDOW, WINDOW, 1);
  }

  @Test
  void aLogWhoseReceiptFailsIsSentAgain() throws Exception {
    var log = session.put(CAPTURE, "log", ByteBuffer.allocate(WINDOW + 1));

    reads.take().complete(new IOException("down"));
    reads.take().complete(notThere);

    assertThat(log.get().name()).isEqualTo("log");
    assertThat(parts).containsExactly(WINDOW, WINDOW, 1);
  }

  @Test
  void aLogThatIsWithdrawnBetweenPartsEndsAndMakesWay() throws Exception {
    var log = session.put(CAPTURE, "log", ByteBuffer.allocate(WINDOW + 1));
    var read = reads.take();

    log.cancel(false);

    assertThatThrownBy(log::get).isInstanceOf(CancellationException.class);
    assertThat(session.put(CAPTURE, "next", ByteBuffer.allocate(2)).get().name()).isEqualTo("next");
    assertThat(parts).containsExactly(WINDOW, 2);
    read.complete(notThere);
  }

  private Store store() {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (self, method, arguments) ->
                switch (method.getName()) {
                  case "holder" -> self;
                  case "put" -> {
                    Pace.send(bytes -> parts.add(bytes.remaining()), (ByteBuffer[]) arguments[1]);
                    yield null;
                  }
                  default -> {
                    var answer = new CompletableFuture<IOException>();
                    reads.add(answer);
                    throw answer.join();
                  }
                });
  }
}

package dev.reprise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Message;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a user's own source may count on. */
class OwnSourceTest {
  private static final PipelineDefinition COPY =
      pipeline -> pipeline.read("in", Long.class).untimed().writeTo("out");
  private static final BlockingQueue<Long> TOLD = new LinkedBlockingQueue<>();
  private static final Semaphore ANSWERS = new Semaphore(0);
  private static volatile Runnable whileClosing = () -> {};

  /** {@code counting://STATUS} gives one record, and then always that status. */
  public static final class Counting implements Connector {
    @Override
    public String scheme() {
      return "counting";
    }

    @Override
    public Sink sink(Address address) {
      throw new IllegalArgumentException("it is only an input");
    }

    @Override
    public Source source(Address address) {
      return new Source() {
        @Override
        public boolean bounded() {
          return true;
        }

        @Override
        public List<Partition> plan() {
          return List.of(new Partition("only", Cursor.START, 1));
        }

        @Override
        public void committed(Map<String, Cursor> cursors) throws InterruptedIOException {
          TOLD.add(cursors.get("only").offset());
          try {
            ANSWERS.acquire(address.options().containsKey("slow") ? 1 : 0);
          } catch (InterruptedException e) {
            throw new InterruptedIOException();
          }
        }

        @Override
        public void close() {
          whileClosing.run();
        }

        @Override
        public Reader open(Partition partition, Cursor from) {
          return new Reader() {
            private long next = from.offset();

            @Override
            public Status read(int limit, Receiver into) {
              if (next == 0) {
                into.message(next++, Message.of("7".getBytes(UTF_8)));
              }
              return Status.valueOf(address.place());
            }

            @Override
            public Cursor cursor() {
              return new Cursor(next, "");
            }
          };
        }
      };
    }
  }

  @BeforeEach
  void forget() {
    TOLD.clear();
    ANSWERS.drainPermits();
    whileClosing = () -> {};
  }

  @Test
  void aBoundedPartitionThatHasGoneHasEnded() throws Exception {
    try (var run = new LocalPipeline(COPY, "counting://GONE")) {
      run.start(1).finish().start(2).finish();
      assertThat(run.committed.get("out")).containsExactly("7");
    }
  }

  @Test
  void itHearsOfTheLastCommitBeforeItClosesAndAgainAsItOpens() throws Exception {
    try (var run = new LocalPipeline(COPY, "counting://ENDED")) {
      run.start(1).finish().stopAtTheCommit();
      assertThat(TOLD.poll(60, TimeUnit.SECONDS)).isEqualTo(1);
      run.start(1);
      assertThat(TOLD.poll(60, TimeUnit.SECONDS)).isEqualTo(1);
    }
  }

  @Test
  void theInterruptThatStopsItsTaskDoesNotCutItsClosingShort() throws Exception {
    var closing = new CompletableFuture<Void>();
    var sent = new CompletableFuture<Void>();
    var interrupted = new CompletableFuture<Boolean>();
    try (var run = new LocalPipeline(COPY, "counting://ENDED")) {
      run.start(1).finish();
      // The interrupt comes as the source closes, unless the task has waited for it instead.
      run.worker.interrupters =
          interrupt -> {
            var _ =
                closing
                    .completeOnTimeout(null, 2, TimeUnit.SECONDS)
                    .thenRunAsync(interrupt)
                    .thenRun(() -> sent.complete(null));
          };
      whileClosing =
          () -> {
            closing.complete(null);
            sent.join();
            interrupted.complete(Thread.interrupted());
          };
      run.stopAtTheCommit();
      assertThat(interrupted.get(60, TimeUnit.SECONDS)).isFalse();
    }
  }

  @Test
  void aBarrierThatComesWhileItHearsOfACommitIsNotSleptThrough() throws Exception {
    try (var run = new LocalPipeline(COPY, "counting://ENDED?slow=true")) {
      run.start(1).finish().announceCommit();
      assertThat(TOLD.poll(60, TimeUnit.SECONDS)).isEqualTo(1);
      run.onceInjected = () -> ANSWERS.release(9);
      assertThat(run.commit()).isTrue();
    }
  }
}

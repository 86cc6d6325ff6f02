package dev.reprise.connect.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.Format;
import dev.reprise.api.Sender;
import dev.reprise.effects.OwnThreads;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.DeclaredSender;
import dev.reprise.formats.SingleValues;
import dev.reprise.host.Threads;
import dev.reprise.host.Thrown;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One of a user's clients, on a thread of its own, so that a call which hangs can be left. */
final class TimedClient {
  /** A staged record. */
  record Line(String id, String json) {}

  private record Opened<T>(Sender<T> sender, Format.Custom<T> json, ClassLoader loader) {
    void send(List<Line> lines) throws Exception {
      List<Sender.Item<T>> batch = new ArrayList<>(lines.size());
      for (Line line : lines) {
        batch.add(new Sender.Item<>(line.id, decode(line), line.json));
      }
      sender.send(batch);
    }

    /** After a redirect, the code may be newer than the record. */
    private T decode(Line line) throws Sender.Refused {
      try {
        return requireNonNull(json.decode(line.json.getBytes(UTF_8)));
      } catch (Exception e) {
        throw new Sender.Refused("this code can't read it: " + Thrown.describe(e));
      }
    }
  }

  private static final long BEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Threads.shared("reprise-send"));
  private final CompletableFuture<Opened<?>> opened = new CompletableFuture<>();

  TimedClient(Supplier<Dataflow> code, String output, String place, Map<String, String> options) {
    var _ =
        opened.completeAsync(
            () -> {
              Dataflow dataflow = code.get();
              ClassLoader loader = dataflow.definedBy().getClassLoader();
              Thread.currentThread().setContextClassLoader(loader);
              return open(dataflow.senders().get(output), place, options, loader);
            },
            thread);
  }

  private static <T> Opened<T> open(
      @Nullable DeclaredSender<T> declared,
      String place,
      Map<String, String> options,
      ClassLoader loader) {
    if (declared == null) {
      throw new IllegalStateException("the code has no sendTo for this output");
    }
    Format.Custom<T> json = SingleValues.ownJson(declared.type());
    try {
      Sender<T> sender = declared.opener().open(place, Map.copyOf(options));
      return new Opened<>(requireNonNull(sender, "the opener returned null"), json, loader);
    } catch (Exception e) {
      // Not even a refusal that is thrown here is the fault of a record.
      throw new IllegalStateException("its client did not open: " + Thrown.explain(e), e);
    }
  }

  /**
   * After an {@link IOException}, the client is good only for closing.
   *
   * @param waiting is called about once a second until the call ends
   */
  void send(List<Line> lines, Duration timeout, Runnable waiting)
      throws IOException, Sender.Refused {
    Future<?> call =
        thread.submit(() -> {
          opened.join().send(lines);
          return true;
        });
    long deadline = System.nanoTime() + timeout.toNanos();
    for (long left = timeout.toNanos(); left > 0; left = deadline - System.nanoTime()) {
      waiting.run();
      try {
        call.get(Math.min(left, BEAT_NANOS), TimeUnit.NANOSECONDS);
        return;
      } catch (TimeoutException _) {
        // It may have time left.
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      } catch (ExecutionException e) {
        Throwable thrown =
            opened.isCompletedExceptionally()
                ? opened.exceptionNow()
                : requireNonNull(e.getCause());
        if (thrown instanceof Sender.Refused refusal) {
          throw refusal;
        }
        throw new IOException(Thrown.explain(thrown));
      }
    }
    throw new IOException("its client did not return within " + timeout.toMillis() + " ms");
  }

  /** Does not wait, since a client may hang. One that is still opening is closed afterwards. */
  void close() {
    thread.shutdownNow();
    var _ =
        opened.thenAcceptAsync(
            TimedClient::close, it -> Threads.shared("reprise-send-close").newThread(it).start());
  }

  private static void close(Opened<?> client) {
    Thread.currentThread().setContextClassLoader(client.loader);
    try (var _ = OwnThreads.closing()) {
      client.sender.close();
    } catch (Throwable e) {
      LoggerFactory.getLogger(TimedClient.class)
          .warn("A client did not close", Thrown.withoutRecords(e));
    }
  }
}

package dev.reprise.s3;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.reprise.host.Interrupts;
import dev.reprise.store.Abort;
import dev.reprise.store.Urgency;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Holds all of a process's requests to one bucket of one server to a {@link RequestBudget}. Every
 * try waits here for its turn, so no caller's own way of retrying sets the pace, and a job that
 * waits for one server asks nothing more of the others.
 */
final class ServerGate {
  /** Causes the failure of a request that got no turn. The SDK does not repeat that. */
  static final class Shut extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private record Key(String server, String bucket, Duration patience) {}

  private static final Map<Key, ServerGate> GATES = new ConcurrentHashMap<>();

  /** Guarded by this. */
  private final RequestBudget budget = new RequestBudget();

  private final long longestWaitNanos;
  private volatile boolean open = true;
  private volatile String lastFailure = "";

  private ServerGate(Duration patience) {
    // The wait is part of a try's time.
    longestWaitNanos = patience.dividedBy(2).toNanos();
  }

  static ServerGate of(S3Url url, Duration patience) {
    return GATES.computeIfAbsent(
        new Key(String.valueOf(url.endpoint()), url.bucket(), patience),
        _ -> new ServerGate(patience));
  }

  /** While this is so, a request may go round the gate if its failure is left to the SDK. */
  boolean isOpen() {
    return open;
  }

  /** Makes a request that does not go through the SDK, but fails as that does. */
  <T extends @Nullable Object> T pass(Supplier<T> request) {
    awaitTurn(false);
    try {
      T result = request.get();
      answered();
      return result;
    } catch (SdkException e) {
      int status = S3Errors.status(e);
      if (status == 0 || S3Errors.isRefusal(status)) {
        failed(String.valueOf(e.getMessage()));
      } else {
        answered();
      }
      throw e;
    }
  }

  /** The SDK must send through this. */
  SdkHttpClient before(SdkHttpClient http) {
    return new SdkHttpClient() {
      @Override
      public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        if (!open) {
          awaitTurn(
              request
                  .httpRequest()
                  .firstMatchingHeader("amz-sdk-request")
                  .filter(it -> !it.startsWith("attempt=1;"))
                  .isPresent());
        }
        return watched(http.prepareRequest(request));
      }

      @Override
      public String clientName() {
        return http.clientName();
      }

      @Override
      public void close() {}
    };
  }

  private ExecutableHttpRequest watched(ExecutableHttpRequest request) {
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        try {
          HttpExecuteResponse reply = request.call();
          int status = reply.httpResponse().statusCode();
          if (S3Errors.isRefusal(status)) {
            failed("status " + status + " " + reply.httpResponse().statusText().orElse(""));
          } else {
            answered();
          }
          return reply;
        } catch (IOException e) {
          failed(String.valueOf(e.getMessage()));
          throw e;
        }
      }

      @Override
      public void abort() {
        request.abort();
      }
    };
  }

  private void awaitTurn(boolean repeats) {
    Urgency urgency = Urgency.current();
    if (open || (urgency == Urgency.PROBE && !repeats)) {
      return;
    }
    var turn = new CountDownLatch(1);
    Runnable go = turn::countDown;
    long now = System.nanoTime();
    long deadline = urgency == Urgency.PROBE ? now : now + longestWaitNanos;
    synchronized (this) {
      budget.ask(urgency, go, now);
    }
    try (var _ = Abort.by(go)) {
      for (; turn.getCount() > 0 && deadline - now > 0; now = System.nanoTime()) {
        long nanos = Math.min(advance(), deadline - now);
        Interrupts.outlast(() -> turn.await(nanos, NANOSECONDS));
      }
    } catch (InterruptedException e) {
      withdraw(go);
      Thread.currentThread().interrupt();
      throw AbortedException.create("interrupted while waiting for the server", e);
    }
    if (withdraw(go)) {
      throw SdkClientException.create(
          "the server is failing requests, most lately with: " + lastFailure, new Shut());
    }
  }

  private synchronized long advance() {
    return budget.advance(System.nanoTime());
  }

  private synchronized boolean withdraw(Runnable go) {
    return budget.withdraw(go);
  }

  private void answered() {
    if (!open) {
      synchronized (this) {
        budget.answered(System.nanoTime());
        open = budget.isUnlimited();
      }
    }
  }

  private void failed(String why) {
    if (!Abort.isWanted()) {
      synchronized (this) {
        lastFailure = why;
        budget.failed(System.nanoTime());
        open = false;
      }
    }
  }
}

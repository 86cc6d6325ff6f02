package dev.reprise.engine.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.reprise.api.Lookup;
import dev.reprise.engine.Secrets;
import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.json.JsonLines;
import dev.reprise.engine.log.Readings.Answer;
import dev.reprise.engine.log.Readings.Outcome;
import dev.reprise.engine.log.Readings.Question;
import dev.reprise.engine.record.Bytes;
import dev.reprise.engine.record.Records;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one task's calls of one lookup, each on a virtual thread, with its limits and its cache.
 */
final class Caller<Q, A> {
  private static final Logger LOG = LoggerFactory.getLogger(Caller.class);
  private static final long FIRST_PAUSE_MILLIS = 50;
  private static final long LONGEST_PAUSE_MILLIS = 2000;
  private static final int MAX_MESSAGE = 1000;

  private record Cached(CompletableFuture<Answer> call, long askedAt) {}

  private final DeclaredLookup.Settings<Q, A> settings;
  private final Lookup.Opener<Q, A> opener;
  private final AtomicLong ended;
  private final Semaphore permits;
  private final long lifetimeNanos;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<Question, CompletableFuture<Answer>> running = new ConcurrentHashMap<>();
  private final LinkedHashMap<Question, Cached> cache = new LinkedHashMap<>(16, 0.75f, true);
  private final Lock opening = new ReentrantLock();
  private volatile Lookup.@Nullable Client<Q, A> client;

  Caller(DeclaredLookup<Q, A> lookup, AtomicLong ended) {
    this.settings = lookup.settings;
    this.opener = lookup.opener;
    this.ended = ended;
    this.permits = new Semaphore(settings.concurrency(), true);
    this.lifetimeNanos = NANOSECONDS.convert(settings.cacheLifetime());
  }

  CompletableFuture<Answer> ask(Question question) {
    if (settings.cached() == 0) {
      return join(question);
    }
    long now = System.nanoTime();
    Cached cached = cache.get(question);
    if (cached == null
        || now - cached.askedAt > lifetimeNanos
        || (cached.call.isDone() && cached.call.join().outcome() != Outcome.ANSWERED)) {
      cached = new Cached(join(question), now);
      cache.put(question, cached);
      if (cache.size() > settings.cached()) {
        cache.pollFirstEntry();
      }
    }
    return cached.call;
  }

  /** The call that is asking this now, or else a new one. */
  private CompletableFuture<Answer> join(Question question) {
    var call = new CompletableFuture<Answer>();
    CompletableFuture<Answer> earlier = running.putIfAbsent(question, call);
    if (earlier != null) {
      return earlier;
    }
    threads.execute(() -> {
      try {
        permits.acquire();
        Answer answer = call(question);
        permits.release();
        running.remove(question);
        call.complete(answer);
      } catch (InterruptedException | RuntimeException | Error e) {
        call.completeExceptionally(e);
      }
    });
    return call;
  }

  /** A client that ignores its interruption holds up only the thread of its own try. */
  private Answer call(Question question) throws InterruptedException {
    long start = System.nanoTime();
    long pause = FIRST_PAUSE_MILLIS;
    for (int tries = 1; ; tries++, pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      Future<Bytes> attempt = threads.submit(() -> tryOnce(question));
      Outcome outcome;
      String why;
      try {
        return ended(
            Outcome.ANSWERED, attempt.get(settings.timeout().toNanos(), NANOSECONDS), start);
      } catch (TimeoutException _) {
        attempt.cancel(true);
        outcome = Outcome.TIMED_OUT;
        why = "no answer in " + settings.timeout().toMillis() + " ms";
      } catch (ExecutionException e) {
        outcome = Outcome.FAILED;
        why = Secrets.redact(String.valueOf(e.getCause()));
      }
      if (tries > settings.retries()) {
        String message = "the lookup " + settings.name() + " failed on try " + tries + ": " + why;
        message = message.substring(0, Math.min(message.length(), MAX_MESSAGE));
        return ended(outcome, Bytes.of(message.getBytes(UTF_8)), start);
      }
      Thread.sleep(pause + ThreadLocalRandom.current().nextLong(pause / 2));
    }
  }

  private Answer ended(Outcome outcome, Bytes body, long start) {
    long millis = NANOSECONDS.toMillis(System.nanoTime() - start);
    return new Answer(outcome, body, ended.getAndIncrement(), millis);
  }

  private Bytes tryOnce(Question question) throws Exception {
    Q decoded =
        JsonLines.reader(settings.questionType()).read(new ByteReader(question.json().array()));
    A answer = client().ask(Objects.requireNonNull(decoded));
    if (answer == null) {
      return Bytes.EMPTY;
    }
    var json = new ByteWriter();
    JsonLines.writer(settings.answerType()).write(answer, json);
    if (json.size() > Records.MAX_BYTES) {
      throw new IllegalArgumentException(
          "the answer is %s bytes, and the most is %s".formatted(json.size(), Records.MAX_BYTES));
    }
    return Bytes.of(json.toArray());
  }

  private Lookup.Client<Q, A> client() throws Exception {
    Lookup.Client<Q, A> open = client;
    if (open != null) {
      return open;
    }
    opening.lockInterruptibly();
    try {
      open = client;
      client = open = open == null ? opener.open(Secrets::resolve) : open;
      return open;
    } finally {
      opening.unlock();
    }
  }

  /** Does not wait, since a client may hang. */
  void close() {
    threads.shutdownNow();
    Thread.startVirtualThread(() -> {
      opening.lock();
      try {
        if (client != null) {
          client.close();
        }
      } catch (Exception e) {
        LOG.warn("{} did not close: {}", settings.name(), Secrets.redact(e.toString()));
      } finally {
        opening.unlock();
      }
    });
  }
}

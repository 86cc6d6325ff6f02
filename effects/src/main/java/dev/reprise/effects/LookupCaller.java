package dev.reprise.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.reprise.api.Lookup;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Outcome;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.record.Records;
import dev.reprise.host.Secrets;
import dev.reprise.host.Thrown;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes one task's calls of one lookup, on virtual threads, with its limits and its cache. */
final class LookupCaller<Q, A> {
  private static final Logger LOG = LoggerFactory.getLogger(LookupCaller.class);
  private static final long FIRST_PAUSE_MILLIS = 50;
  private static final long LONGEST_PAUSE_MILLIS = 2000;
  private static final int MAX_MESSAGE = 1000;
  private static final int MOST_RUNNING_ON = 16;
  private static final long UNWINDING_NANOS = 500_000_000;

  private record Cached(CompletableFuture<Answer> call, long askedAt) {}

  private static final class Call {
    final Question question;
    final CompletableFuture<Answer> answer = new CompletableFuture<>();
    int tries;
    long startedAt;

    Call(Question question) {
      this.question = question;
    }
  }

  private record Try(Call call, Thread thread, long startedAt) {}

  private final DeclaredLookup.Settings<Q, A> settings;
  private final Lookup.Opener<Q, A> opener;
  private final TableClient.Tables tables;
  private final AtomicLong ended;
  private final long lifetimeNanos;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final LinkedHashMap<Question, Cached> cache = new LinkedHashMap<>(16, 0.75f, true);
  private final Set<String> secretNames = ConcurrentHashMap.newKeySet();
  private final Lock opening = new ReentrantLock();
  private volatile Lookup.@Nullable Client<Q, A> client;

  // Guarded by this.
  private final Map<Question, Call> unanswered = new HashMap<>();
  private final Queue<Call> waiting = new ArrayDeque<>();
  private final SequencedSet<Try> trying = new LinkedHashSet<>();
  private final Map<Thread, Long> givenUp = new HashMap<>();
  private int workers;
  private boolean watched;

  LookupCaller(DeclaredLookup<Q, A> lookup, AtomicLong ended, TableClient.Tables tables) {
    this.tables = tables;
    this.settings = lookup.settings;
    this.opener = lookup.opener;
    this.ended = ended;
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
  private synchronized CompletableFuture<Answer> join(Question question) {
    Call call = unanswered.get(question);
    if (call == null) {
      call = new Call(question);
      unanswered.put(question, call);
      if (workers < settings.concurrency()) {
        workers++;
        work(call);
      } else {
        waiting.add(call);
      }
    }
    return call.answer;
  }

  /** Starts a worker, which keeps its place through a call's retries and goes on to the next. */
  private void work(Call first) {
    threads.execute(() -> {
      try {
        for (Call call = first; call != null; call = attempt(call)) {
          if (call.tries > 0) {
            long pause =
                Math.min(FIRST_PAUSE_MILLIS << Math.min(call.tries - 1, 10), LONGEST_PAUSE_MILLIS);
            Thread.sleep(pause + ThreadLocalRandom.current().nextLong(pause / 2));
          }
        }
      } catch (InterruptedException _) {
        // The task has stopped.
      }
    });
  }

  /** Makes one try, and returns what its worker should try next. */
  private @Nullable Call attempt(Call call) {
    Try own = begin(call);
    Outcome outcome = Outcome.ANSWERED;
    Bytes body;
    try {
      refuseIfTooManyRunOn();
      body = tryOnce(call.question);
    } catch (Throwable e) {
      outcome = Outcome.FAILED;
      body = failure(call, Secrets.redact(Thrown.describe(e), secretNames));
    }
    Call next = end(own, outcome, body);
    if (!threads.isShutdown()) {
      Thread.interrupted(); // A client may leave the flag set.
    }
    return next;
  }

  /**
   * A try that was given up is not thrown out of its code, which may be loading what later tries
   * will use. But if it loops, more of its kind would take ever more of the node.
   */
  private synchronized void refuseIfTooManyRunOn() {
    givenUp.keySet().removeIf(thread -> !thread.isAlive());
    long now = System.nanoTime();
    long running =
        givenUp.entrySet().stream()
            .filter(it -> now - it.getValue() > UNWINDING_NANOS)
            .filter(it -> it.getKey().getState() == Thread.State.RUNNABLE)
            .count();
    if (running >= Math.max(MOST_RUNNING_ON, settings.concurrency())) {
      throw new IllegalStateException(
          running + " earlier tries are still running after their time, so its client may loop");
    }
  }

  private synchronized Try begin(Call call) {
    var own = new Try(call, Thread.currentThread(), System.nanoTime());
    call.startedAt = call.tries++ == 0 ? own.startedAt : call.startedAt;
    trying.add(own);
    if (!watched && !threads.isShutdown()) {
      watched = true;
      threads.execute(this::watch);
    }
    return own;
  }

  /** Returns null if there is nothing more to do, or if the try had already been given up. */
  private synchronized @Nullable Call end(Try own, Outcome outcome, Bytes body) {
    Call call = own.call;
    if (!trying.remove(own) || threads.isShutdown()) {
      return null;
    }
    if (outcome != Outcome.ANSWERED && call.tries <= settings.retries()) {
      return call;
    }
    unanswered.remove(call.question);
    long millis = NANOSECONDS.toMillis(System.nanoTime() - call.startedAt);
    call.answer.complete(new Answer(outcome, body, ended.getAndIncrement(), millis));
    workers -= waiting.isEmpty() ? 1 : 0;
    return waiting.poll();
  }

  private Bytes failure(Call call, String why) {
    String message = "the lookup " + settings.name() + " failed on try " + call.tries + ": " + why;
    return Bytes.of(message.substring(0, Math.min(message.length(), MAX_MESSAGE)).getBytes(UTF_8));
  }

  private void watch() {
    try {
      for (long nanos; (nanos = giveUpOverdue()) > 0; ) {
        NANOSECONDS.sleep(nanos);
      }
    } catch (InterruptedException _) {
      // The task has stopped.
    }
  }

  /**
   * Gives each overdue try's place to a new worker, since its client may ignore the interruption.
   *
   * @return the time until the next is due, or 0 if none is being made
   */
  private synchronized long giveUpOverdue() {
    while (!trying.isEmpty()) {
      Try oldest = trying.getFirst();
      long left = oldest.startedAt + settings.timeout().toNanos() - System.nanoTime();
      if (left > 0) {
        return left;
      }
      oldest.thread.interrupt();
      givenUp.put(oldest.thread, System.nanoTime());
      String why = "no answer in " + settings.timeout().toMillis() + " ms";
      Call next = end(oldest, Outcome.TIMED_OUT, failure(oldest.call, why));
      if (next != null) {
        work(next);
      }
    }
    watched = false;
    return 0;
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
      client = open = open == null ? openClient() : open;
      return open;
    } finally {
      opening.unlock();
    }
  }

  private Lookup.Client<Q, A> openClient() throws Exception {
    return opener instanceof TableClient.At<Q, A>(String url)
        ? new TableClient<>(settings, url, tables)
        : opener.open(this::resolve);
  }

  private String resolve(String text) throws IOException {
    secretNames.addAll(Secrets.namesIn(text));
    return Secrets.resolve(text);
  }

  /** Does not wait, since a client may hang. */
  synchronized void close() {
    threads.shutdownNow();
    Thread.startVirtualThread(() -> {
      opening.lock();
      try (var _ = OwnThreads.closing()) {
        if (client != null) {
          client.close();
        }
      } catch (Throwable e) {
        LOG.warn("{} did not close", settings.name(), Thrown.withoutRecords(e));
      } finally {
        opening.unlock();
      }
    });
  }
}

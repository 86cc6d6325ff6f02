package dev.reprise.junit.connectors;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.junit.connectors.KitEpoch.Step;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Holds a sink to exactly once, through killed leaders, lost replies, paused leaders that wake up
 * before, during or after their successors' calls, a second publisher, and a restored store.
 *
 * <p>The output has the whole-number columns {@code item} and {@code amount}. A sink that reads
 * messages gets them as JSON. The place must be empty at first.
 */
public final class SinkKit {
  private static final int ROUNDS = 24;
  private static final int KEYS = 12;
  private static final int TRIES = 5;
  private static final int PATIENCE_MINUTES = 3;

  public record Item(long item, long amount) {}

  /** Reads the place as its users would, and not by the sink's own code. */
  @FunctionalInterface
  public interface Reader {
    List<Item> read() throws Exception;
  }

  /** A leader that is paused in the middle of a delivery. */
  private record Zombie(CompletableFuture<Boolean> resumed, CompletableFuture<?> ended) {
    void runToItsEnd() {
      resumed.complete(true);
      ended.join();
    }
  }

  private final Callable<Sink> opener;
  private final Reader reader;
  private final boolean keyed;
  private final Random random;
  private final String family = "kit-" + UUID.randomUUID();
  private volatile String publisher = family;
  private final List<KitEpoch> epochs = new CopyOnWriteArrayList<>();
  private final Map<Long, Item> expected = new TreeMap<>();
  private final List<Zombie> zombies = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private @Nullable Sink current;
  private long amount;

  private SinkKit(Callable<Sink> opener, Reader reader, boolean keyed, long seed) {
    this.opener = opener;
    this.reader = reader;
    this.keyed = keyed;
    random = new Random(seed);
    story.add("seed " + seed);
  }

  /** Throws an {@link AssertionError} unless the place gets each row once. */
  public static void assertAppendsOnce(Callable<Sink> opener, Reader reader, long seed)
      throws Exception {
    new SinkKit(opener, reader, false, seed).run();
  }

  /** The same for rows whose key is {@code item}. The place must have each key's last row. */
  public static void assertKeepsLastRows(Callable<Sink> opener, Reader reader, long seed)
      throws Exception {
    new SinkKit(opener, reader, true, seed).run();
  }

  private void run() throws Exception {
    try (Closeable _ = this::dropCurrent) {
      for (int round = 0; round < ROUNDS; round++) {
        int steps = 0;
        for (int left = random.nextInt(3); left >= 0; left--) {
          steps += commit();
        }
        // The steps just before and after all the reading matter most.
        int at =
            random.nextBoolean()
                ? random.nextInt(steps)
                : random.nextInt(2) * (steps + random.nextInt(8));
        switch (round % 4) {
          case 0 -> pauseAndOvertake(round / 4, round < ROUNDS / 2 ? random.nextInt(steps) : at);
          case 1 -> killAt(at);
          case 2 -> killAt(Integer.MAX_VALUE);
          default -> {}
        }
        if (random.nextBoolean()) {
          commit();
        }
        publish(waiting(), () -> {});
        compare();
        if (random.nextBoolean() || round == ROUNDS - 1) {
          resumeZombies();
        }
      }
      killLateCalls();
      startAfresh();
      restore();
    } finally {
      zombies.forEach(it -> it.resumed.cancel(true));
    }
  }

  /** Returns how many rows the new epoch has. */
  private int commit() {
    var epoch = new KitEpoch(publisher, epochs.size() + 1L, keyed);
    int count = 1 + random.nextInt(10);
    for (int i = 0; i < count; i++) {
      var next = new Item(keyed ? random.nextInt(KEYS) : amount, amount);
      amount++;
      if (keyed && random.nextInt(4) == 0) {
        epoch.add(next.item, null);
        expected.remove(next.item);
      } else {
        epoch.add(next.item, next.amount);
        expected.put(next.item, next);
      }
    }
    epochs.add(epoch);
    return count;
  }

  private List<KitEpoch> waiting() {
    return epochs.stream().filter(it -> !it.published).toList();
  }

  private KitLeader leader(Sink sink, Step step) {
    return new KitLeader(sink, publisher, this::checkOwn, step);
  }

  private void checkOwn(long epoch, @Nullable Instant committed) throws IOException {
    if (epoch > epochs.size()
        || (epoch > 0
            && committed != null
            && !committed.equals(epochs.get((int) epoch - 1).committed))) {
      throw new IOException(
          "the sink has an epoch %d of %s, which was never committed".formatted(epoch, committed));
    }
  }

  /** A leader that gets to the end is killed before it can note that. */
  private void killAt(int at) throws Exception {
    story.add("a leader is killed as it publishes up to epoch " + epochs.size());
    var steps = new AtomicInteger();
    await(
        inAnotherLeader(() -> {
          if (steps.getAndIncrement() >= at) {
            throw new InterruptedIOException("killed");
          }
        }));
  }

  /** A successor's batch may end later than the paused leader's, or earlier, or be the same. */
  private void pauseAndOvertake(int turn, int at) throws Exception {
    commit();
    pauseAt(at, Integer.MAX_VALUE);
    switch (turn % 4) {
      case 0 -> {
        commit();
        publish(waiting(), () -> {});
        resumeZombies();
      }
      case 1 -> {
        commit();
        story.add("the paused leader will wake up once its successor has looked at the place");
        publish(waiting(), () -> zombies.forEach(Zombie::runToItsEnd));
      }
      case 2 -> {
        publish(waiting().subList(0, 1), () -> {});
        story.add("a paused leader wakes up");
        await(start(() -> zombies.forEach(Zombie::runToItsEnd)));
      }
      default -> {}
    }
  }

  /**
   * A call that begins once its epoch is published is killed, and nobody gives that epoch again.
   */
  private void killLateCalls() throws Exception {
    for (int at = 0; at < 2; at++) {
      commit();
      pauseAt(at, at + 1);
      story.add("it will be killed just after it wakes up");
      publish(waiting(), () -> {});
      resumeZombies();
    }
  }

  private void pauseAt(int at, int killedAt) throws Exception {
    story.add("a leader is paused as it publishes up to epoch " + epochs.size());
    var steps = new AtomicInteger();
    var paused = new CompletableFuture<Boolean>();
    var resumed = new CompletableFuture<Boolean>();
    CompletableFuture<?> ended =
        inAnotherLeader(() -> {
          int step = steps.getAndIncrement();
          if (step >= killedAt) {
            throw new InterruptedIOException("killed");
          } else if (step >= at) {
            paused.complete(true);
            resumed.join();
          }
        });
    zombies.add(new Zombie(resumed, ended));
    await(CompletableFuture.anyOf(paused, ended));
  }

  /** Whether it fails is of no account. */
  private CompletableFuture<?> inAnotherLeader(Step step) throws Exception {
    List<KitEpoch> due = waiting();
    Sink sink = current != null ? current : opener.call();
    current = null;
    return start(
            () -> {
              try (sink) {
                leader(sink, step).deliver(due);
              }
            })
        .handle((_, _) -> true);
  }

  private void resumeZombies() throws Exception {
    while (!zombies.isEmpty()) {
      story.add("a paused leader wakes up");
      Zombie next = zombies.removeFirst();
      await(start(next::runToItsEnd));
      compare();
    }
  }

  /** A leader that was replaced may have shut this one out, so it gets a few tries. */
  private void publish(List<KitEpoch> due, Step step) throws Exception {
    if (due.isEmpty()) {
      return;
    }
    story.add("a leader publishes up to epoch " + due.getLast().number);
    for (int tries = 1; !due.getLast().published; tries++) {
      Sink sink = current != null ? current : opener.call();
      current = sink;
      try {
        await(start(() -> leader(sink, step).deliver(due)));
        due.forEach(it -> it.published = true);
      } catch (ExecutionException e) {
        dropCurrent();
        if (tries == TRIES) {
          throw broken("the sink keeps failing", e.getCause());
        }
      }
    }
  }

  /** Its epochs have numbers that the place has had from the first. */
  private void startAfresh() throws Exception {
    story.add("another publisher, such as a fork, begins to write to the place");
    dropCurrent();
    publisher = "kit-" + UUID.randomUUID();
    epochs.clear();
    current = opener.call();
    if (current instanceof BatchSink) {
      beginWithNoParts();
    }
    for (int i = 0; i < 2; i++) {
      commit();
      publish(waiting(), () -> {});
      compare();
    }
  }

  /** A sink that passed over it would seem to have lost it, and its output would stop. */
  private void beginWithNoParts() throws Exception {
    story.add("its first epoch has no parts");
    epochs.add(new KitEpoch(publisher, 1, keyed));
    publish(waiting(), () -> {});
    if (current instanceof BatchSink sink && sink.lastPublished(publisher) == null) {
      throw broken("the sink did not note an epoch that has no parts", null);
    }
  }

  private void compare() throws Exception {
    List<Item> extra = new ArrayList<>(reader.read());
    List<Item> missing = new ArrayList<>(expected.values());
    missing.removeIf(extra::remove);
    if (!missing.isEmpty() || !extra.isEmpty()) {
      throw broken("the place lacks %s, and should not have %s".formatted(missing, extra), null);
    }
  }

  /** The store loses its last epoch, and gives that number to other rows. */
  private void restore() throws Exception {
    story.add("the store is restored, and commits another epoch " + epochs.size());
    dropCurrent();
    try (Sink sink = opener.call()) {
      Sink.Marks marks = sink.marks();
      if (marks != null) {
        checkMarks(marks);
        return;
      }
      KitEpoch lost = epochs.removeLast();
      KitEpoch other;
      do {
        other = new KitEpoch(publisher, lost.number, keyed);
      } while (other.committed.equals(lost.committed));
      other.add(amount, amount);
      epochs.add(other);
      try {
        leader(sink, () -> {}).deliver(List.of(other));
      } catch (IOException _) {
        compare();
        return;
      }
      if (!reader.read().contains(new Item(amount, amount))) {
        throw broken("the sink passed over an epoch that it never had; see Sink.Commits", null);
      }
    }
  }

  private void checkMarks(Sink.Marks marks) throws Exception {
    marks.write(family, "first", "old");
    marks.write(family, "first", "new");
    marks.write(family, "second", "other");
    marks.write("another-" + family, "first", "foreign");
    try (Sink later = opener.call()) {
      List<String> found = requireNonNull(later.marks()).read(family).stream().sorted().toList();
      if (!found.equals(List.of("new", "other"))) {
        throw broken("the marks should be [new, other], but are " + found, null);
      }
    }
  }

  private void dropCurrent() throws IOException {
    try (Sink _ = current) {
      current = null;
    }
  }

  private static CompletableFuture<?> start(Step work) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            work.take();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread.ofPlatform().daemon()::start);
  }

  private void await(Future<?> work) throws ExecutionException, InterruptedException {
    try {
      work.get(PATIENCE_MINUTES, TimeUnit.MINUTES);
    } catch (TimeoutException e) {
      throw broken("a call does not return; does it wait for a paused leader's lock?", e);
    }
  }

  private AssertionError broken(String what, @Nullable Throwable cause) {
    return new AssertionError(what + ", after:\n  " + String.join("\n  ", story), cause);
  }
}

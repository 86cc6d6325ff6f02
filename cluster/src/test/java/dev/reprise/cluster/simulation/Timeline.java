package dev.reprise.cluster.simulation;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Simulated time, and the one source of randomness. Events run one at a time, in a fixed order. */
final class Timeline {
  /** The time of day at which every run starts. */
  static final long START_MILLIS = 1_800_000_000_000L;

  private static final int NOTES_KEPT = Integer.getInteger("notes", 60);

  private record Event(long at, long order, Runnable action) {}

  private record Note(long at, List<Object> words) {}

  final SplittableRandom random;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private final Deque<Note> notes = new ArrayDeque<>();
  private long now;
  private long order;
  private long fingerprint;

  Timeline(long seed) {
    random = new SplittableRandom(seed);
  }

  long now() {
    return now;
  }

  void after(long millis, Runnable action) {
    events.add(new Event(now + millis, order++, action));
  }

  /** Runs until {@code done}, and says whether that came within {@code millis}. */
  boolean runUntil(BooleanSupplier done, long millis) {
    long end = now + millis;
    while (!done.getAsBoolean()) {
      if (events.isEmpty() || events.peek().at > end) {
        now = end;
        return false;
      }
      Event event = events.remove();
      now = event.at;
      fingerprint = fingerprint * 31 + event.at + event.order;
      event.action.run();
      Thread.interrupted(); // It was meant for a blocked call, and the simulated ones ignore it.
    }
    return true;
  }

  void run(long millis) {
    runUntil(() -> false, millis);
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  long between(long least, long most) {
    return random.nextLong(least, most + 1);
  }

  /** Differs between runs whose events differ. */
  long fingerprint() {
    return fingerprint;
  }

  /** Adds to the story that is told if the run fails. */
  void note(Object... words) {
    notes.add(new Note(now, Arrays.asList(words)));
    if (notes.size() > NOTES_KEPT) {
      notes.remove();
    }
  }

  String story() {
    var story = new StringBuilder();
    for (Note note : notes) {
      story.append("%n%8d".formatted(note.at));
      for (Object word : note.words) {
        story.append(' ').append(word);
      }
    }
    return story.toString();
  }
}

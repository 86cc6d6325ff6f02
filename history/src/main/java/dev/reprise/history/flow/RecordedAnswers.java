package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;

import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.engine.graph.LookupOrigin;
import dev.reprise.replay.Answers;
import dev.reprise.replay.ChangedLookups;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.stored.Archive;
import dev.reprise.store.manifest.Epoch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers a question that production's event did not ask. A person's answer comes first. Otherwise
 * it is the answer that another event got, unless that changed between the last such event and the
 * next.
 */
final class RecordedAnswers implements AutoCloseable {
  private final Answers given;
  private final LookupTables tables;
  private final NavigableMap<Long, Epoch> epochs = new ConcurrentSkipListMap<>();
  private final AtomicLong borrowed = new AtomicLong();

  private final AnswerIndex index;

  /** The answers that were borrowed while no later one was known. */
  private final Map<Question, Answer> unconfirmed = new ConcurrentHashMap<>();

  private @Nullable Archive archive;

  RecordedAnswers(Answers given, LookupTables.Finder finder, Scratch scratch) {
    this.index = new AnswerIndex(scratch);
    this.tables = new LookupTables(finder);
    this.given = given;
  }

  /** {@code from} must also have the epochs that were included before. */
  synchronized void include(Archive from, List<Epoch> more) throws IOException {
    archive = from;
    more.forEach(it -> epochs.put(it.number(), it));
    tables.compare(from, more);
  }

  /** From now on, takes only the answers that came from these tables, by their lookups. */
  synchronized void lookIn(Map<String, LookupOrigin> origins) throws IOException {
    tables.lookIn(origins);
    tables.compare(requireNonNull(archive), epochs.values());
  }

  /** As {@link LookupTables#movedSince}. */
  Set<String> movedSince(long epoch) {
    return tables.movedSince(requireNonNull(epochs.get(epoch)));
  }

  /**
   * Holds the answers that were borrowed before these epochs were included to the first that
   * follow.
   *
   * @throws CodeStopped if one would not have been borrowed, had they been there
   */
  void confirm(List<Epoch> later) {
    for (var open : Map.copyOf(unconfirmed).entrySet()) {
      Answer after = nearest(open.getKey(), later, Long.MIN_VALUE, true);
      if (after != null && !after.body().equals(open.getValue().body())) {
        throw new CodeStopped(
            "before epoch %s, this code asks %s, but %s. Give the answer with --answers FILE"
                .formatted(
                    later.getFirst().number(), open.getKey(), changed(open.getValue(), after)),
            true);
      } else if (after != null) {
        unconfirmed.remove(open.getKey());
      }
    }
  }

  private static String changed(Answer before, Answer after) {
    return "production was told %s before that moment and %s after it"
        .formatted(before.text(), after.text());
  }

  /** A person's answer, if there is one. */
  @Nullable Answer given(Question question) {
    return given.to(question);
  }

  /** How many answers were taken from other events. */
  long borrowed() {
    return borrowed.get();
  }

  /** The answer, or null once {@code whyNone} has been told why there is none. */
  @Nullable Answer to(
      Question question,
      long epoch,
      long clock,
      Function<Answer, @Nullable String> missing,
      Consumer<String> whyNone) {
    Answer supplied = given.to(question);
    if (supplied != null) {
      return supplied;
    }
    Answer before =
        nearest(question, epochs.headMap(epoch, true).reversed().values(), clock, false);
    Answer after = nearest(question, epochs.tailMap(epoch, true).values(), clock, true);
    Answer nearest = before == null ? after : before;
    String lacking = nearest == null ? null : missing.apply(nearest);
    if (lacking != null) {
      whyNone.accept("production's answer has no field " + lacking);
      return null;
    } else if (before != null && after != null && !before.body().equals(after.body())) {
      whyNone.accept(changed(before, after));
      return null;
    } else if (nearest == null) {
      whyNone.accept(
          movedSince(epoch).contains(question.lookup())
              ? ChangedLookups.REASON
              : "production got no answer to that in these epochs");
      return null;
    }
    borrowed.incrementAndGet();
    if (after == null) {
      unconfirmed.put(question, nearest);
    }
    return nearest;
  }

  private @Nullable Answer nearest(
      Question question, Collection<Epoch> inOrder, long clock, boolean later) {
    List<Epoch> usable =
        inOrder.stream().filter(it -> !tables.movedSince(it).contains(question.lookup())).toList();
    try {
      return index.nearest(requireNonNull(archive), question, usable, clock, later);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    index.close();
  }
}

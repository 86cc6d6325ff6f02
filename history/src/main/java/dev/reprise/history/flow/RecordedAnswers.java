package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;

import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Keys;
import dev.reprise.engine.graph.LookupOrigin;
import dev.reprise.replay.Answers;
import dev.reprise.replay.ChangedLookups;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.StepReader;
import dev.reprise.store.Parallel;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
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
final class RecordedAnswers {
  private final Answers given;
  private final LookupTables tables;
  private final NavigableMap<Long, Epoch> epochs = new ConcurrentSkipListMap<>();
  private final AtomicLong borrowed = new AtomicLong();

  /** An epoch's answers to each question, by the clock. They are read only if some are needed. */
  private final Map<Long, SoftReference<Map<Question, NavigableMap<Long, Answer>>>> read =
      new HashMap<>();

  /**
   * By epoch, the sorted hashes of its questions, so that it is read again only if it may have one.
   */
  private final Map<Long, int[]> hashes = new ConcurrentHashMap<>();

  /** The answers that were borrowed while no later one was known. */
  private final Map<Question, Answer> unconfirmed = new ConcurrentHashMap<>();

  private @Nullable Archive archive;

  RecordedAnswers(Answers given, LookupTables.Finder finder) {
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
      Answer after = nearest(open.getKey(), later, NavigableMap::firstEntry);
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
        nearest(
            question, epochs.headMap(epoch, true).reversed().values(), it -> it.floorEntry(clock));
    Answer after =
        nearest(question, epochs.tailMap(epoch, true).values(), it -> it.ceilingEntry(clock));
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
      Question question,
      Collection<Epoch> inOrder,
      Function<NavigableMap<Long, Answer>, Map.@Nullable Entry<Long, Answer>> pick) {
    for (Epoch epoch : inOrder) {
      NavigableMap<Long, Answer> answers =
          mayHave(epoch, question) && !tables.movedSince(epoch).contains(question.lookup())
              ? answersIn(epoch, question)
              : null;
      Map.Entry<Long, Answer> found = answers == null ? null : pick.apply(answers);
      if (found != null) {
        return found.getValue();
      }
    }
    return null;
  }

  private boolean mayHave(Epoch epoch, Question question) {
    int[] known = hashes.get(epoch.number());
    return known == null || Arrays.binarySearch(known, hash(question)) >= 0;
  }

  private static int hash(Question question) {
    Bytes json = question.json();
    return Long.hashCode(Keys.hash(json.array(), json.from(), json.length()));
  }

  private synchronized @Nullable NavigableMap<Long, Answer> answersIn(
      Epoch epoch, Question question) {
    if (!mayHave(epoch, question)) {
      return null; // Another task read the epoch while this one waited.
    }
    var kept = read.get(epoch.number());
    Map<Question, NavigableMap<Long, Answer>> answers = kept == null ? null : kept.get();
    if (answers == null) {
      try {
        answers = load(Capture.logsOnly(requireNonNull(archive), epoch));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      // One question can search every epoch. Keeping them all would fill the heap, and the JVM
      // collects it over and over before it clears a soft reference.
      if (answers.containsKey(question) || hashes.containsKey(epoch.number())) {
        read.put(epoch.number(), new SoftReference<>(answers));
      }
      hashes.put(
          epoch.number(),
          answers.keySet().stream().mapToInt(RecordedAnswers::hash).sorted().toArray());
    }
    return answers.get(question);
  }

  private static Map<Question, NavigableMap<Long, Answer>> load(Capture capture)
      throws IOException {
    Map<Question, NavigableMap<Long, Answer>> answers = new HashMap<>();
    List<Plan.Task> tasks =
        capture.plan().tasks().stream()
            .filter(it -> capture.epoch().operators().contains(it.operator().name()))
            .toList();
    for (var all : Parallel.map(Thread::startVirtualThread, tasks, it -> asked(capture, it))) {
      for (OutsideReadings readings : all) {
        for (OutsideReadings.Asked asked : readings.asked()) {
          if (asked.answer().outcome() == OutsideReadings.Outcome.ANSWERED) {
            answers
                .computeIfAbsent(asked.question(), _ -> new TreeMap<>())
                .put(readings.clock(), asked.answer());
          }
        }
      }
    }
    return answers;
  }

  private static List<OutsideReadings> asked(Capture capture, Plan.Task task) throws IOException {
    List<OutsideReadings> found = new ArrayList<>();
    var log = new StepReader(capture, task);
    for (Frame frame; (frame = log.next()) != null; ) {
      if (frame instanceof Step step) {
        OutsideReadings readings = OutsideReadings.decode(step.result().readings());
        if (!readings.asked().isEmpty()) {
          found.add(readings);
        }
      }
    }
    return found;
  }
}

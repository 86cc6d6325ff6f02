package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;

import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.replay.Answers;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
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
  private final NavigableMap<Long, Epoch> epochs = new ConcurrentSkipListMap<>();
  private final AtomicLong borrowed = new AtomicLong();

  /** An epoch's answers to each question, by the clock. They are read only if some are needed. */
  private final Map<Long, SoftReference<Map<Question, NavigableMap<Long, Answer>>>> read =
      new HashMap<>();

  private @Nullable Archive archive;

  RecordedAnswers(Answers given) {
    this.given = given;
  }

  /** {@code from} must also have the epochs that were included before. */
  synchronized void include(Archive from, List<Epoch> more) {
    archive = from;
    more.forEach(it -> epochs.put(it.number(), it));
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
        nearest(question, epochs.headMap(epoch, true).reversed(), it -> it.floorEntry(clock));
    Answer after = nearest(question, epochs.tailMap(epoch, true), it -> it.ceilingEntry(clock));
    Answer nearest = before == null ? after : before;
    String lacking = nearest == null ? null : missing.apply(nearest);
    if (lacking != null) {
      whyNone.accept("production's answer has no field " + lacking);
      return null;
    } else if (before != null && after != null && !before.body().equals(after.body())) {
      whyNone.accept(
          "production was told %s before that moment and %s after it"
              .formatted(before.text(), after.text()));
      return null;
    } else if (nearest == null) {
      whyNone.accept("production got no answer to that in these epochs");
      return null;
    }
    borrowed.incrementAndGet();
    return nearest;
  }

  private @Nullable Answer nearest(
      Question question,
      Map<Long, Epoch> inOrder,
      Function<NavigableMap<Long, Answer>, Map.@Nullable Entry<Long, Answer>> pick) {
    for (Epoch epoch : inOrder.values()) {
      NavigableMap<Long, Answer> answers = of(epoch).get(question);
      Map.Entry<Long, Answer> found = answers == null ? null : pick.apply(answers);
      if (found != null) {
        return found.getValue();
      }
    }
    return null;
  }

  private synchronized Map<Question, NavigableMap<Long, Answer>> of(Epoch epoch) {
    var kept = read.get(epoch.number());
    Map<Question, NavigableMap<Long, Answer>> answers = kept == null ? null : kept.get();
    if (answers == null) {
      try {
        answers = load(Capture.logsOnly(requireNonNull(archive), epoch));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      read.put(epoch.number(), new SoftReference<>(answers));
    }
    return answers;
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

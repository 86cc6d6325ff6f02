package dev.reprise.replay.fetch;

import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.store.Parallel;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.TaskLog;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** The consecutive captures, of one code and parallelism, that a chain may draw on. */
final class ChainWindow {
  /** An hour, at the default epoch. */
  static final int USUAL_EPOCHS = 120;

  /** The captures nearest the event that have so many bytes of logs are read without thrift. */
  private static final long CHEAP_BYTES = 1L << 30;

  private final Archive archive;
  private final Capture focus;
  private final Set<String> limits;
  private final boolean thrifty;
  private final NavigableMap<Long, Capture> captures = new TreeMap<>();
  private final Set<Long> cheap = new TreeSet<>();

  /**
   * Reads the captures before {@code focus}, and with {@code later} those after it.
   *
   * @param limits takes a sentence wherever the chain stops short
   */
  ChainWindow(
      Archive archive, Capture focus, Selection.Chain selection, boolean later, Set<String> limits)
      throws IOException {
    this.archive = archive;
    this.focus = focus;
    this.limits = limits;
    this.thrifty = selection.epochs() == null;
    int reach = Objects.requireNonNullElse(selection.epochs(), USUAL_EPOCHS);
    List<Epoch> epochs = new ArrayList<>(List.of(focus.epoch()));
    extend(epochs, -1, reach);
    extend(epochs, 1, later ? reach : 0);
    long middle = focus.epoch().number();
    epochs.sort(Comparator.comparingLong(it -> Math.abs(it.number() - middle)));
    long bytes = 0;
    for (Capture capture :
        Parallel.map(Thread::startVirtualThread, epochs, it -> Capture.read(archive, it))) {
      captures.put(capture.epoch().number(), capture);
      bytes += capture.logs().stream().mapToLong(TaskLog::rawBytes).sum();
      if (bytes <= CHEAP_BYTES) {
        cheap.add(capture.epoch().number());
      }
    }
    if (selection.width() == Selection.Chain.Width.ALL && bytes > CHEAP_BYTES) {
      if (!thrifty || cheap.isEmpty()) {
        throw new IllegalArgumentException(
            "--wide takes up to %s of logs, and these epochs have %s; leave it out, or give fewer --epochs"
                .formatted(Plurals.ofBytes(CHEAP_BYTES), Plurals.ofBytes(bytes)));
      }
      captures.keySet().retainAll(cheap);
      limits.clear();
      limits.add(
          "The chain starts at epoch %s, as --wide takes up to %s of logs."
              .formatted(captures.firstKey(), Plurals.ofBytes(CHEAP_BYTES)));
    }
  }

  private void extend(List<Epoch> epochs, int direction, int reach) {
    History history = archive.history();
    long number = focus.epoch().number() + direction;
    for (int taken = 0;
        number >= 1 && number <= history.lastEpoch();
        taken++, number += direction) {
      Epoch epoch = history.epoch(number).orElse(null);
      String why = null;
      if (taken == reach) {
        why =
            "is more than %s away; --epochs N reaches further"
                .formatted(Plurals.of(reach, "epoch"));
      } else if (epoch == null || epoch.operators().isEmpty()) {
        why = archive.whyNone(number, focus.plan().operators().getLast().name());
      } else if (!sameAsFocus(history.version(epoch.attempt()))) {
        why = "ran other code or at another parallelism";
      } else {
        epochs.add(epoch);
      }
      if (why != null) {
        if (direction < 0) {
          limits.add("The chain starts after epoch %s, which %s.".formatted(number, why));
        }
        return;
      }
    }
  }

  private boolean sameAsFocus(Version version) {
    return version.submission().code().equals(focus.version().submission().code())
        && version.submission().parameters().equals(focus.version().submission().parameters())
        && version.width() == focus.version().width();
  }

  /** Whether an operator's epoch can be read. If it is a gap, that is noted as a limit. */
  boolean has(long epoch, String operator) {
    Capture capture = captures.get(epoch);
    boolean listed = capture != null && capture.epoch().operators().contains(operator);
    if (capture != null && !listed) {
      limits.add(
          "The chain lacks %s in epochs where that is a gap: %s."
              .formatted(operator, capture.epoch().gaps().getOrDefault(operator, "not recorded")));
    }
    return listed;
  }

  Capture capture(long epoch) {
    return Objects.requireNonNull(captures.get(epoch));
  }

  /** In order. */
  List<Long> cheapEpochs() {
    return List.copyOf(cheap);
  }

  /**
   * The unbroken run of an operator's captures around the event's epoch, in order; may be empty.
   */
  List<Long> run(String operator) {
    long middle = focus.epoch().number();
    long first =
        middle
            + 1
            - LongStream.iterate(middle, it -> it - 1).takeWhile(it -> has(it, operator)).count();
    return LongStream.iterate(first, it -> it + 1)
        .takeWhile(it -> has(it, operator))
        .boxed()
        .toList();
  }

  boolean isCheap(long epoch) {
    return cheap.contains(epoch);
  }

  /** Whether a part may stop short rather than read much, as the user gave no number of epochs. */
  boolean isThrifty() {
    return thrifty;
  }

  void limit(String sentence) {
    limits.add(sentence);
  }
}

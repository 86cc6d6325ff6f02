package dev.reprise.client;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.runtime.planning.DryRun;
import dev.reprise.runtime.planning.StateMeaningCheck;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskLog;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's records from its listed captures, newest first, for as long as there is time.
 * Captures may expire while a check runs, so it takes those that the manifest lists at each turn.
 */
final class CapturedSamples implements StateMeaningCheck.Samples {
  private static final Logger LOG = LoggerFactory.getLogger(CapturedSamples.class);

  /** For each operator, from its first record. Captures may hold days of traffic. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final int SAMPLE_BYTES = 128 << 10;

  /** Captures that keep expiring before they can be read must not hold a command for ever. */
  private static final int MOST_LISTINGS = 5;

  private final Store store;
  private final Manifest manifest;

  /** The operators for which every epoch that the pipeline has had was offered. */
  private final Set<String> covered = new HashSet<>();

  /** The last epoch whose state the check is to judge. */
  private final long lastEpoch;

  private History history;

  /** The epochs after this one come last, since a trial does not run them. */
  private final long lastTried;

  CapturedSamples(Store store, History history, long lastTried) {
    this.lastTried = lastTried;
    this.store = store;
    this.history = history;
    lastEpoch = history.lastEpoch();
    manifest = new Manifest(store, history.version().submission().name());
  }

  @Override
  public void offer(String operator, StateMeaningCheck.Trial trial) throws IOException {
    var timed = new Timed(trial);
    NavigableSet<Long> offered = new TreeSet<>();
    boolean missed = true;
    for (int listings = 0; missed && listings < MOST_LISTINGS; listings++) {
      missed = false;
      history = manifest.refresh(history);
      List<Epoch> epochs = new ArrayList<>(history.epochs().reversed());
      epochs.sort(Comparator.comparing(it -> it.number() > lastTried));
      for (Epoch epoch : epochs) {
        if (epoch.status() != Epoch.Status.LISTED
            || !epoch.operators().contains(operator)
            || offered.contains(epoch.number())) {
          continue;
        }
        try {
          if (epoch.sizes().events() > 0 && !offerEpoch(operator, epoch, timed)) {
            return;
          }
          offered.add(epoch.number());
        } catch (NoSuchFileException _) {
          missed = true; // An older one may be held, and newer ones may have been listed since.
        }
      }
    }
    if (offered.headSet(lastEpoch, true).size() == lastEpoch) {
      covered.add(operator);
    }
  }

  /** Returns whether the trial wants more. */
  private boolean offerEpoch(String operator, Epoch epoch, Timed trial) throws IOException {
    Plan plan = history.version(epoch.attempt()).plan();
    for (TaskLog log : manifest.capture(epoch).logs()) {
      if (log.operator().equals(operator) && !read(plan, log, trial)) {
        if (trial.over) {
          LOG.warn(
              "In {} s, the records of {} were tried only back to a part of epoch {}",
              PATIENCE.toSeconds(),
              operator,
              epoch.number());
        }
        return false;
      }
    }
    return true;
  }

  private static final class Timed implements StateMeaningCheck.Trial {
    private final StateMeaningCheck.Trial trial;
    private @Nullable Long endNanos;
    private boolean over;

    Timed(StateMeaningCheck.Trial trial) {
      this.trial = trial;
    }

    @Override
    public boolean take(List<DryRun.Sample> some) throws IOException {
      endNanos = Objects.requireNonNullElse(endNanos, System.nanoTime() + PATIENCE.toNanos());
      over = System.nanoTime() - endNanos > 0;
      return !over && trial.take(some);
    }
  }

  @Override
  public boolean coverAllOf(String operator) {
    return covered.contains(operator);
  }

  /** Returns whether the trial wants more. */
  private boolean read(Plan plan, TaskLog log, StateMeaningCheck.Trial trial) throws IOException {
    var reader = new LogReader(new StoredLog(store, log, 1));
    if (!(reader.next() instanceof LogEntry.Header start)) {
      return true;
    }
    while (true) {
      DryRun.Sample sample = next(plan, start.header(), reader);
      if (sample.causes().isEmpty()) {
        return true;
      } else if (!trial.take(List.of(sample))) {
        return false;
      }
    }
  }

  private static DryRun.Sample next(Plan plan, LogHeader header, LogReader reader)
      throws IOException {
    List<LogEntry.Cause> causes = new ArrayList<>();
    long bytes = 0;
    Map<OutsideReadings.Question, OutsideReadings.Answer> answers = new HashMap<>();
    for (LogEntry entry; (entry = reader.next()) != null; ) {
      if (entry instanceof LogEntry.Cause cause && bytes(cause) > 0) {
        causes.add(cause);
        bytes += bytes(cause);
      } else if (entry instanceof LogEntry.Result result) {
        OutsideReadings.decode(result.readings())
            .asked()
            .forEach(it -> answers.put(it.question(), it.answer()));
        if (bytes >= SAMPLE_BYTES) {
          break;
        }
      }
    }
    return new DryRun.Sample(plan, header, causes, answers);
  }

  private static long bytes(LogEntry.Cause cause) {
    return switch (cause) {
      case LogEntry.Lines lines -> lines.lines().length();
      case LogEntry.Input input -> input.records().length();
      default -> 0;
    };
  }
}

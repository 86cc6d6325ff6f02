package dev.reprise.incident.audit;

import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Jars;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.BackgroundRead;
import dev.reprise.store.NotPermitted;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Replays every task of every listed capture, straight from the store. */
public final class Auditor {
  /** Later epochs keep the cores busy while an earlier one's slowest task finishes. */
  private static final int EPOCHS_AT_ONCE = 4;

  /** One runs while the other waits for the store. */
  private static final int TASKS_A_CORE = 2;

  /**
   * The sum of an audit, whose verdict is the worst of its tasks'.
   *
   * @param epochs those that were listed, and so audited
   * @param gaps the retained epochs that lack a capture of some operator, which no audit can check
   */
  public record Summary(
      Verdict.Outcome verdict,
      String pipeline,
      int epochs,
      int gaps,
      int pending,
      long identical,
      long diverged,
      long unverified,
      long events) {

    public int exitCode() {
      return verdict.exitCode();
    }

    @Override
    public String toString() {
      String audited =
          epochs == 0
              ? "%s: %s has no listed capture to audit".formatted(verdict, pipeline)
              : "%s: %s, %s: %s identical (%s), %s diverged, %s could not be verified"
                  .formatted(
                      verdict,
                      pipeline,
                      Plurals.of(epochs, "listed epoch"),
                      Plurals.of(identical, "task"),
                      Plurals.of(events, "event"),
                      diverged,
                      unverified);
      return gaps + pending == 0
          ? audited
          : audited
              + "; not audited: gaps in %s, and %s pending"
                  .formatted(Plurals.of(gaps, "epoch"), pending);
    }
  }

  private final Archive archive;
  private final Scratch scratch;
  private final ExecutorService cores;
  private final Jars jars;
  private long identical;
  private long diverged;
  private long unverified;
  private long events;

  private Auditor(Archive archive, Scratch scratch, ExecutorService cores) {
    this.archive = archive;
    this.scratch = scratch;
    this.cores = cores;
    this.jars = new Jars(scratch);
  }

  /** Passes on each task's verdict, in order of epoch and on the calling thread. */
  public static Summary audit(Store store, String pipeline, Consumer<Verdict> each)
      throws CannotVerify {
    return audit(store, pipeline, Integer.MAX_VALUE, each);
  }

  /** Goes back only over so many listed epochs with events, and counts only the gaps since. */
  public static Summary audit(Store store, String pipeline, int epochs, Consumer<Verdict> each)
      throws CannotVerify {
    try (var scratch = Scratch.withCopies(store);
        var cores =
            Executors.newFixedThreadPool(
                TASKS_A_CORE * Runtime.getRuntime().availableProcessors())) {
      return new Auditor(Archive.open(store, pipeline), scratch, cores).audit(epochs, each);
    } catch (IOException e) {
      throw new CannotVerify(e);
    }
  }

  private Summary audit(int epochs, Consumer<Verdict> each) throws IOException {
    List<Epoch> all = archive.history().epochs();
    List<Epoch> eventful =
        all.stream().filter(it -> !it.operators().isEmpty() && it.sizes().events() > 0).toList();
    if (eventful.size() > epochs) {
      all = all.subList(all.indexOf(eventful.get(eventful.size() - epochs)), all.size());
    }
    List<Epoch> listed = all.stream().filter(epoch -> !epoch.operators().isEmpty()).toList();
    Queue<BackgroundRead<List<Verdict>>> running = new ArrayDeque<>();
    for (int i = 0; i < listed.size(); i++) {
      Epoch epoch = listed.get(i);
      running.add(BackgroundRead.of(() -> audit(epoch)));
      if (running.size() == EPOCHS_AT_ONCE) {
        count(running.remove().get(), each);
        jars.closeBefore(listed.get(i + 1 - running.size()).attempt());
      }
    }
    while (!running.isEmpty()) {
      count(running.remove().get(), each);
    }
    jars.close();
    Verdict.Outcome worst =
        diverged > 0
            ? Verdict.Outcome.DIVERGED
            : unverified > 0 || identical == 0
                ? Verdict.Outcome.CANNOT_VERIFY
                : Verdict.Outcome.IDENTICAL;
    return new Summary(
        worst,
        archive.pipeline(),
        listed.size(),
        (int) all.stream().filter(epoch -> !epoch.gaps().isEmpty()).count(),
        archive.history().pending().size(),
        identical,
        diverged,
        unverified,
        events);
  }

  private void count(List<Verdict> verdicts, Consumer<Verdict> each) {
    for (Verdict verdict : verdicts) {
      identical += verdict.verdict() == Verdict.Outcome.IDENTICAL ? 1 : 0;
      diverged += verdict.verdict() == Verdict.Outcome.DIVERGED ? 1 : 0;
      unverified += verdict.verdict() == Verdict.Outcome.CANNOT_VERIFY ? 1 : 0;
      events += verdict.verdict() == Verdict.Outcome.IDENTICAL ? verdict.events() : 0;
      each.accept(verdict);
    }
  }

  private List<Verdict> audit(Epoch epoch) throws IOException {
    Exception failure;
    try {
      Capture capture = Capture.read(archive, epoch);
      var _ = jars.of(capture); // A missing jar is one failure, and not one for each task.
      return new EpochAudit(archive, capture, jars, scratch, cores).run();
    } catch (NotPermitted e) {
      throw e;
    } catch (NoSuchFileException e) {
      failure = archive.explain(e, epoch.number(), epoch.operators().getFirst());
    } catch (IOException | RuntimeException e) {
      failure = e;
    }
    String scope = "every task in %s, epoch %s".formatted(archive.pipeline(), epoch.number());
    return List.of(Verdict.cannotVerify(scope, new CannotVerify(failure)));
  }
}

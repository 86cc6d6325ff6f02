package dev.reprise.replay.trial;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.engine.graph.Stage;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Parts;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Counts;
import dev.reprise.replay.fetch.Fetcher;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What new code would have done in a pipeline's newest captures. Each task starts each epoch from
 * production's state and is fed production's input, so a change is counted where it arises.
 *
 * @param epochs those that were replayed
 * @param unverified why some operators could not be replayed
 */
public record Trial(
    Verdict.Outcome verdict,
    String pipeline,
    List<Long> epochs,
    Tally changes,
    List<String> unverified,
    List<String> notes) {
  /** Unless told how many, it takes up to this many epochs while their logs are small. */
  private static final int USUAL_EPOCHS = 10;

  private static final long USUAL_EVENTS = 10_000_000;

  private record Job(Epoch epoch, Plan.Task task) {}

  /**
   * Needs only read access to the store.
   *
   * @param count how many of the newest captures to replay; null chooses
   */
  public static Trial run(
      Store store, String pipeline, Path jar, @Nullable Integer count, Progress progress)
      throws CannotVerify {
    try (var scratch = new Scratch();
        PipelineCode code = PipelineCode.load(jar);
        var cores = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      Archive archive = Archive.open(store, pipeline);
      List<Epoch> epochs = newest(archive, count);
      Dataflow dataflow =
          Dataflow.of(code.get(), archive.history().version().submission().parameters());
      List<Job> jobs = new ArrayList<>();
      for (Epoch epoch : epochs) {
        archive.history().version(epoch.attempt()).plan().tasks().stream()
            .filter(task -> epoch.operators().contains(task.operator().name()))
            .forEach(task -> jobs.add(new Job(epoch, task)));
      }
      var tally = new Tally.Builder(null);
      Set<String> unverified = new ConcurrentSkipListSet<>();
      epochs.stream()
          .flatMap(epoch -> epoch.gaps().keySet().stream())
          .collect(groupingBy(name -> name, counting()))
          .forEach((name, gaps) ->
              unverified.add(name + " has no capture in " + gaps + " of these epochs"));
      var done = new AtomicLong();
      Parallel.forEach(
          cores,
          jobs,
          job -> {
            try {
              replay(archive, job, code, scratch, tally);
            } catch (CannotVerify e) {
              unverified.add(String.valueOf(e.getMessage()));
            }
            progress.counted("replaying tasks", done.incrementAndGet(), jobs.size());
          });
      Tally changes = tally.build();
      Verdict.Outcome verdict =
          changes.changed() > 0 || !changes.thrown().isEmpty()
              ? Verdict.Outcome.DIVERGED
              : unverified.isEmpty() ? Verdict.Outcome.IDENTICAL : Verdict.Outcome.CANNOT_VERIFY;
      return new Trial(
          verdict,
          pipeline,
          epochs.stream().map(Epoch::number).toList(),
          changes,
          List.copyOf(unverified),
          notes(archive, epochs, dataflow, changes));
    } catch (IOException e) {
      throw new CannotVerify(e);
    }
  }

  /** Epochs in which nothing happened would show nothing, so they are passed over. */
  private static boolean isWorthTrying(Epoch epoch) {
    return !epoch.operators().isEmpty() && epoch.sizes().events() > 0;
  }

  private static List<Epoch> newest(Archive archive, @Nullable Integer count) throws CannotVerify {
    if (count != null && count < 1) {
      throw new IllegalArgumentException("try at least one epoch");
    }
    List<Epoch> epochs = new ArrayList<>();
    long events = 0;
    for (Epoch epoch : archive.history().epochs().reversed()) {
      if (isWorthTrying(epoch)
          && (count == null
              ? epochs.size() < USUAL_EPOCHS && events < USUAL_EVENTS
              : epochs.size() < count)) {
        epochs.addFirst(epoch);
        events += epoch.sizes().events();
      }
    }
    if (epochs.isEmpty()) {
      throw new CannotVerify(
          "%s has no listed capture with any event; see `reprise captures %s`"
              .formatted(archive.pipeline(), archive.pipeline()));
    }
    return epochs;
  }

  private static void replay(
      Archive archive, Job job, PipelineCode code, Scratch scratch, Tally.Builder tally)
      throws IOException, CannotVerify {
    long epoch = job.epoch.number();
    Path file = scratch.file(".bundle");
    Fetcher.fetch(
        archive,
        new Selection.Task(job.task.operator().name(), epoch, epoch, job.task.index()),
        file,
        Progress.NONE);
    try (Parts parts = Parts.open(List.of(file))) {
      tally.ran(
          Changes.compare(parts, null, code, scratch, Progress.NONE, (_, pair) -> tally.add(pair)));
    } finally {
      Files.delete(file);
    }
  }

  private static List<String> notes(
      Archive archive, List<Epoch> epochs, Dataflow dataflow, Tally changes) {
    List<String> notes = new ArrayList<>();
    Set<String> tried = epochs.stream().flatMap(it -> it.operators().stream()).collect(toSet());
    List<String> untried =
        dataflow.stages().stream().map(Stage::name).filter(name -> !tried.contains(name)).toList();
    if (!untried.isEmpty()) {
      notes.add(
          "Not tried, as they are new or were not captured: " + String.join(", ", untried) + ".");
    }
    changes.rows().stream()
        .map(Tally.Row::of)
        .filter(name ->
            epochs.stream()
                .anyMatch(epoch ->
                    archive.history().version(epoch.attempt()).plan().operators().stream()
                        .flatMap(it -> it.ports().stream())
                        .anyMatch(port -> !port.sink() && port.target().equals(name))))
        .distinct()
        .forEach(name ->
            notes.add(
                "%s was fed production's records, not the changed ones. To see what a change leads to: reprise fetch %s --chain ID -o FILE, and replay that with --code."
                    .formatted(name, archive.pipeline())));
    if (changes.rows().stream().anyMatch(row -> row.of().equals(Change.STATE))) {
      notes.add(
          "Each epoch starts from production's state, so what a changed state leads to in later"
              + " epochs is not counted.");
    }
    long all = archive.history().epochs().stream().filter(Trial::isWorthTrying).count();
    if (all > epochs.size()) {
      notes.add(
          "Not tried: %s. A change there, and all that follows from it, is not seen here. For more: --epochs N, up to %s."
              .formatted(Counts.of(all - epochs.size(), "older epoch"), all));
    }
    return notes;
  }

  @Override
  public String toString() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s: %s of %s, from %s to %s"
            .formatted(
                verdict,
                Counts.of(epochs.size(), "epoch"),
                pipeline,
                epochs.getFirst(),
                epochs.getLast()));
    lines.add(changes.toString());
    changes.rows().stream()
        .map(Tally.Row::example)
        .distinct()
        .forEach(it -> lines.add("For example, " + it));
    unverified.forEach(it -> lines.add("Cannot verify: " + it));
    lines.addAll(notes);
    return String.join("\n", lines);
  }
}

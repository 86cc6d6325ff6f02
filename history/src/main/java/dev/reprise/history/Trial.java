package dev.reprise.history;

import dev.reprise.history.lines.OutputChange;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.GivenUrls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What other code or parameters would have published, in a range of a pipeline's epochs.
 *
 * @param epochs those that were run
 * @param differences those that are not in published lines, such as in state or a file's header
 * @param unverified all that was not compared, and keeps the verdict from being "identical"
 */
public record Trial(
    Verdict.Outcome verdict,
    String pipeline,
    List<Long> epochs,
    Changes changes,
    List<String> differences,
    List<String> unverified,
    List<String> notes) {
  /**
   * What to try.
   *
   * @param jar null for the one that each epoch ran
   * @param answers has the parameters that replace each epoch's own
   * @param file the jar or script that the user gave, which a repair hands on to its upgrade
   * @param urls where the code is to read and write, if it says so itself
   */
  public record Subject(
      @Nullable Path jar, Answers answers, @Nullable CodeFile file, GivenUrls urls) {
    public Subject(@Nullable Path jar, Answers answers) {
      this(jar, answers, null, GivenUrls.NONE);
    }

    public static Subject of(@Nullable Path jar) {
      return new Subject(jar, new Answers());
    }
  }

  /**
   * The difference in published output.
   *
   * @param events how many production had in the epochs that were run
   * @param skipped how many it had in those that were not, since the code stopped
   * @param changed the lines that are changed, added or removed
   * @param thrown what the code threw, if it did
   */
  public record Changes(
      long events, long skipped, long changed, List<OutputChange> rows, List<String> thrown) {}

  /**
   * Needs only read access to the store.
   *
   * @param corrections a file for every difference, which is written if nothing is left out
   */
  public static Trial run(
      Store store,
      String pipeline,
      Subject subject,
      EpochRange range,
      @Nullable Path corrections,
      Progress progress)
      throws CannotVerify {
    try {
      Archive archive = Archive.open(store, pipeline);
      return run(archive, subject, range.in(archive.history()), corrections, progress);
    } catch (IOException e) {
      throw new CannotVerify(e);
    }
  }

  static Trial run(
      Archive archive,
      Subject subject,
      EpochRange.Chosen range,
      @Nullable Path corrections,
      Progress progress)
      throws IOException, CannotVerify {
    try (var run = new TrialRun(archive, subject, corrections, progress)) {
      run.add(archive, range.first(), range.last());
      return run.result(range.trusting());
    }
  }

  /** Refuses a file for corrections that can't be made, or that would replace another. */
  public static void checkNew(@Nullable Path file) {
    if (file != null
        && (Files.exists(file) || !Files.isDirectory(file.toAbsolutePath().resolveSibling(".")))) {
      throw new IllegalArgumentException(file + " must be a new file, in a folder that exists");
    }
  }

  /** The same trial, of which nothing can be trusted for this reason. */
  public Trial inDoubt(String reason) {
    List<String> reasons = new ArrayList<>(unverified);
    reasons.addFirst(reason);
    return new Trial(
        Verdict.Outcome.CANNOT_VERIFY, pipeline, epochs, changes, differences, reasons, notes);
  }

  @Override
  public String toString() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s: %s of %s".formatted(verdict, Plurals.of(epochs.size(), "epoch"), pipeline)
            + (epochs.isEmpty()
                ? ""
                : ", from %s to %s%s"
                    .formatted(
                        epochs.getFirst(),
                        epochs.getLast(),
                        epochs.getFirst() > 1 ? ", starting from production's state" : "")));
    lines.add(
        "This changes %s, in %s."
            .formatted(
                changes.changed == 0
                    ? "no published line"
                    : Plurals.of(changes.changed, "published line"),
                Plurals.of(changes.events, "event")));
    changes.rows.forEach(it -> lines.add("  " + it));
    changes.rows.stream()
        .map(OutputChange::example)
        .filter(Objects::nonNull)
        .forEach(it -> lines.add("For example, " + it));
    changes.thrown.forEach(it -> lines.add("It throws " + it));
    if (changes.skipped > 0) {
      lines.add(
          "That epoch and those after it are left out, with %s."
              .formatted(Plurals.of(changes.skipped, "event")));
    }
    differences.forEach(it -> lines.add("Also, " + it + "."));
    unverified.forEach(it -> lines.add("Cannot verify: " + it));
    lines.addAll(notes);
    return String.join("\n", lines);
  }
}

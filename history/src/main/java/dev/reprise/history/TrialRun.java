package dev.reprise.history;

import dev.reprise.connect.OutputUrl;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.history.flow.CodeStopped;
import dev.reprise.history.flow.PipelineRun;
import dev.reprise.history.flow.RunFindings;
import dev.reprise.history.lines.LineChanges;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Code;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.verify.EarlierCopies;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.Checked;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.History;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the epochs of a {@link Trial}, and accounts for all that it leaves out. */
final class TrialRun implements Closeable {
  private final String pipeline;
  private final @Nullable Path corrections;
  private final Progress progress;
  private final @Nullable PipelineCode code;
  private final GivenUrls urls;

  /** The jar that is run, unless each epoch has its own. */
  final byte @Nullable [] jar;

  final Scratch scratch;
  final LineChanges lines;
  final PipelineRun flow;

  private Archive archive;
  private long first = Long.MAX_VALUE;
  private long last;
  private final List<Epoch> listed = new ArrayList<>();
  private @Nullable CodeStopped stopped;

  /** Whether the corrections that {@link #result} wrote lack some key's last value. */
  boolean lacksLastValues;

  TrialRun(Archive archive, Trial.Subject subject, @Nullable Path corrections, Progress progress)
      throws IOException {
    Trial.checkNew(corrections);
    this.pipeline = archive.pipeline();
    this.archive = archive;
    this.corrections = corrections;
    this.progress = progress;
    if (subject.jar() != null) {
      PipelineCode.load(subject.jar()).close(); // So that a refusal names the user's file.
    }
    // Each attempt loads it anew, and meanwhile the user may build another.
    this.jar = subject.jar() == null ? null : Files.readAllBytes(subject.jar());
    this.urls = subject.urls();
    this.scratch = Scratch.withCopies(archive.store());
    this.code = jar == null ? null : Code.of(jar, scratch);
    this.lines = new LineChanges(scratch, corrections);
    StoredObject described = jar == null ? null : Checked.describe("code", ByteBuffer.wrap(jar));
    var candidate = new PipelineRun.Candidate(code, described, subject.answers(), urls.inputs());
    this.flow = new PipelineRun(candidate, scratch, lines, progress);
  }

  /** Runs those of some epochs that are listed, which must come after any that it has run. */
  void add(Archive archive, long from, long to) throws IOException, CannotVerify {
    this.archive = archive;
    lines.learnOutputs(archive.history(), urls.outputs());
    first = Math.min(first, from);
    last = to;
    List<Epoch> more = between(from, to).stream().filter(it -> !it.operators().isEmpty()).toList();
    listed.addAll(more);
    if (listed.isEmpty()) {
      throw new CannotVerify(
          "%s has no listed capture with any event in that range; see `reprise captures %s`"
              .formatted(pipeline, pipeline));
    }
    try {
      flow.run(archive, more);
    } catch (CodeStopped e) {
      stopped = e;
      flow.halt();
    }
  }

  private List<Epoch> between(long from, long to) {
    return archive.history().epochs().stream()
        .filter(it -> from <= it.number() && it.number() <= to)
        .toList();
  }

  boolean hasStopped() {
    return stopped != null;
  }

  /** {@code trusting} says whether the user takes the state before the range as right. */
  Trial result(boolean trusting) throws IOException, CannotVerify {
    if (stopped == null) {
      flow.checkWhole();
    }
    if (isWhole()) {
      lines.checkPlaces(archive.history());
    }
    LineChanges.Sum sum = lines.finish(isWhole(), archive, first, progress);
    RunFindings findings = flow.findings();
    List<Epoch> done = flow.done();
    var changes =
        new Trial.Changes(
            events(done),
            events(listed) - events(done),
            sum.rows().stream().mapToLong(it -> it.changed() + it.added() + it.removed()).sum(),
            sum.rows(),
            stopped == null || stopped.unanswered() ? List.of() : List.of(why(stopped)));
    List<String> differences = new ArrayList<>(findings.differences());
    if (sum.moved() > 0) {
      differences.add(
          "another event now writes %s, which needs no correction"
              .formatted(Plurals.of(sum.moved(), "published line")));
    }
    for (LineChanges.Keys keys : sum.keys()) {
      differences.add(
          "the sequence of lines differs for %s of %s, and the last value for %s"
              .formatted(
                  Plurals.of(keys.differing(), "key"),
                  keys.output(),
                  Plurals.of(keys.endingOtherwise(), "key")));
    }
    boolean diverged =
        changes.changed() > 0 || !changes.thrown().isEmpty() || !differences.isEmpty();

    List<String> unverified = new ArrayList<>();
    if (stopped != null && stopped.unanswered()) {
      unverified.add(why(stopped));
    }
    boolean lacksCopies = diverged && flow.mayLackEarlierCopies();
    if (lacksCopies) {
      unverified.add(EarlierCopies.REASON);
    }
    unverified.addAll(findings.unverified());
    unverified.addAll(otherOutputs());
    flow.missedInputs()
        .forEach((input, epoch) ->
            unverified.add(
                "no recorded input reaches %s up to epoch %s, so the code ran without it there"
                    .formatted(input, epoch)));
    unverified.addAll(gaps());
    for (LineChanges.Keys keys : sum.keys()) {
      if (keys.unknown() > 0) {
        lacksLastValues = true;
        unverified.add(
            "the right last value is not known for %s of %s. This code writes no line for such a key, and nothing shows what it had before epoch %s; or else another output has deleted or overwritten its row. The corrections are otherwise whole, and mark those keys with lastValueUnknown. Mend each by hand"
                .formatted(Plurals.of(keys.unknown(), "key"), keys.output(), first));
      }
    }
    unverified.addAll(sum.uncorrected());
    lacksLastValues |= !sum.uncorrected().isEmpty();
    Epoch start = listed.getFirst();
    if (!trusting && !diverged && dependsOnEarlierEvents(start)) {
      unverified.add(
          "epoch %s starts from state that production's code wrote earlier, and this code might have written another. To take that state as right, give --from-epoch %s"
              .formatted(start.number(), start.number()));
    }
    return new Trial(
        diverged && !lacksCopies && (stopped == null || !stopped.unanswered())
            ? Verdict.Outcome.DIVERGED
            : unverified.isEmpty() ? Verdict.Outcome.IDENTICAL : Verdict.Outcome.CANNOT_VERIFY,
        pipeline,
        done.stream().map(Epoch::number).toList(),
        changes,
        differences,
        unverified,
        notes(findings, diverged, sum));
  }

  /** A recording has an output's lines, but not what another place or option makes of them. */
  private List<String> otherOutputs() {
    List<String> found = new ArrayList<>();
    new TreeMap<>(archive.history().version().submission().outputs())
        .forEach((output, was) -> {
          String is = urls.outputs().getOrDefault(output, was);
          if (!OutputUrl.parse(was).url().equals(OutputUrl.parse(is).url())) {
            found.add(
                "%s is written to %s, but this code would write it to %s. To try it as it is, give --out %1$s=URL"
                    .formatted(output, was, is));
          }
        });
    return found;
  }

  private static String why(CodeStopped stopped) {
    return String.valueOf(stopped.getMessage());
  }

  private static long events(List<Epoch> epochs) {
    return epochs.stream().mapToLong(it -> it.sizes().events()).sum();
  }

  /** Whether an epoch may start from state, which a fork has without any event. */
  private boolean dependsOnEarlierEvents(Epoch epoch) {
    List<Epoch> earlier = between(1, epoch.number() - 1);
    return earlier.size() < epoch.number() - 1
        || earlier.stream().anyMatch(it -> it.sizes().events() > 0 || it.sizes().stateBytes() > 0);
  }

  /** All in the range that lacks a capture, also in epochs that have none at all. */
  private List<String> gaps() {
    List<String> gaps = new ArrayList<>();
    List<Epoch> epochs = between(first, last);
    Map<String, List<Long>> byOperator = new TreeMap<>();
    for (Epoch epoch : epochs) {
      if (epoch.sizes().events() > 0) {
        for (String operator : epoch.gaps().keySet()) {
          byOperator.computeIfAbsent(operator, _ -> new ArrayList<>()).add(epoch.number());
        }
      }
    }
    byOperator.forEach((operator, numbers) ->
        gaps.add(
            "%s has no capture in %s, from epoch %s on"
                .formatted(operator, Plurals.of(numbers.size(), "epoch"), numbers.getFirst())));
    long pending = epochs.stream().filter(it -> it.status() == Epoch.Status.PENDING).count();
    if (pending > 0) {
      gaps.add("the logs of %s are not listed yet".formatted(Plurals.of(pending, "epoch")));
    }
    long expired =
        last
            - first
            + 1
            - epochs.stream().filter(it -> it.status() != Epoch.Status.EXPIRED).count();
    if (expired > 0) {
      gaps.add("of the epochs from %s on, %s expired".formatted(first, expired));
    }
    return gaps;
  }

  /** The epochs after the first that start from production's state. */
  private List<Long> restarts() {
    return IntStream.range(1, listed.size())
        .filter(i -> !PipelineRun.follows(archive.history(), listed.get(i - 1), listed.get(i)))
        .mapToObj(i -> listed.get(i).number())
        .toList();
  }

  private boolean isWhole() {
    return stopped == null
        && gaps().isEmpty()
        && restarts().isEmpty()
        && flow.missedInputs().isEmpty()
        && flow.unfed().isEmpty();
  }

  private List<String> notes(RunFindings findings, boolean diverged, LineChanges.Sum sum) {
    List<String> notes = new ArrayList<>(findings.notes());
    List<Long> restarts = restarts();
    if (diverged && !restarts.isEmpty()) {
      notes.add(
          "After a gap, the run starts from production's state again, first in epoch %s. What earlier changes lead to from there on is unknown."
              .formatted(restarts.getFirst()));
    }
    List<Epoch> older =
        between(1, first - 1).reversed().stream()
            .takeWhile(it -> !archive.history().replacesState(it))
            .filter(it -> !it.operators().isEmpty() && it.sizes().events() > 0)
            .toList();
    if (!older.isEmpty()) {
      notes.add(
          "Not tried: %s. A change there, and all that follows from it, is not seen here. For all of them: --from-epoch %s."
              .formatted(Plurals.of(older.size(), "older epoch"), older.getLast().number()));
    }
    if (corrections != null && !isWhole()) {
      notes.add("No corrections were written, since they would not be whole.");
    } else if (corrections != null && !sum.keys().isEmpty() && mayHaveLaterLines()) {
      notes.add(
          "The corrections have each key's last value as of epoch %s, so they would undo any later line. For ones to upsert, use `reprise repair`."
              .formatted(last));
    }
    return notes;
  }

  private boolean mayHaveLaterLines() {
    History history = archive.history();
    return last < history.lastEpoch() || !(history.stopped() || history.ended());
  }

  @Override
  public void close() throws IOException {
    try (scratch;
        code;
        var _ = lines) {
      flow.close();
    }
  }
}

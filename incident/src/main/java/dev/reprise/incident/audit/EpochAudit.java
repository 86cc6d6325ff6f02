package dev.reprise.incident.audit;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.incident.fetch.BundleFetcher;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Jars;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.SentRecords;
import dev.reprise.replay.stored.StepReader;
import dev.reprise.replay.stored.StoredTape;
import dev.reprise.replay.verify.EarlierCopies;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.StateDiff;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.replay.verify.Verifier;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Audits one capture, reading each log once.
 *
 * <p>A task's production output is spread over all its consumers' logs, so comparing bytes task by
 * task would read each log once for every producer. Instead each task hashes what it sends on each
 * route and what its log has on each channel, and the two ends of every edge are compared
 * afterwards. A task that fails in any way is fetched and replayed exactly, for its verdict.
 */
record EpochAudit(Archive archive, Capture capture, Jars jars, Scratch scratch, Executor cores) {
  private static final Logger LOG = LoggerFactory.getLogger(EpochAudit.class);

  /**
   * What one pass over a task's log found.
   *
   * @param verdict null unless all that the task could check alone matched
   * @param sent the hash of each route whose bytes are in a consumer's log
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Pass(@Nullable Verdict verdict, Map<Integer, Long> sent, List<Long> received) {}

  List<Verdict> run() {
    Map<Integer, CompletableFuture<Pass>> passes = new HashMap<>();
    var longestFirst = Comparator.comparingLong(TaskLog::rawBytes).reversed();
    for (TaskLog log : capture.logs().stream().sorted(longestFirst).toList()) {
      Plan.Task task = capture.plan().tasks(log.operator()).get(log.task());
      passes.put(task.id(), CompletableFuture.supplyAsync(() -> pass(task), cores));
    }
    List<CompletableFuture<Verdict>> verdicts = new ArrayList<>();
    for (Plan.Task task : capture.plan().tasks()) {
      if (capture.epoch().operators().contains(task.operator().name())) {
        Verdict matched = matched(task, passes);
        verdicts.add(
            matched == null
                ? CompletableFuture.supplyAsync(() -> exactly(task), cores)
                : CompletableFuture.completedFuture(matched));
      }
    }
    return verdicts.stream().map(CompletableFuture::join).toList();
  }

  private @Nullable Verdict matched(Plan.Task task, Map<Integer, CompletableFuture<Pass>> passes) {
    Pass own = passOf(task, passes);
    List<Plan.Route> routes = capture.plan().routes(task);
    for (var sent : own.sent.entrySet()) {
      Plan.Route route = routes.get(sent.getKey());
      List<Long> received =
          route.consumer() == null ? List.of() : passOf(route.consumer(), passes).received;
      if (route.channel() >= received.size()
          || !received.get(route.channel()).equals(sent.getValue())) {
        return null;
      }
    }
    return own.verdict;
  }

  private static Pass passOf(Plan.Task task, Map<Integer, CompletableFuture<Pass>> passes) {
    var pass = passes.get(task.id());
    return pass == null ? new Pass(null, Map.of(), List.of()) : pass.join();
  }

  /** Where a barrier has passed records, a task's steps are not what it was sent. */
  private Pass pass(Plan.Task task) {
    Pass pass = passOverSteps(task);
    if (!capture.beginsHolding(task.operator()) && !capture.endsHolding(task.operator())) {
      return pass;
    }
    try {
      List<HashStream64> channels = hashes(capture.plan().channels(task).size());
      var sent = new SentRecords(new LogReader(new StoredLog(capture.store(), capture.log(task))));
      for (SentRecords.Piece piece; (piece = sent.next()) != null; ) {
        add(piece.records(), channels.get(piece.channel()));
      }
      return new Pass(
          pass.verdict, pass.sent, channels.stream().map(HashStream64::getAsLong).toList());
    } catch (IOException | RuntimeException e) {
      return new Pass(null, Map.of(), List.of());
    }
  }

  private Pass passOverSteps(Plan.Task task) {
    try {
      if (capture.epoch().operators().contains(task.operator().name())) {
        Pass replayed = SideEffects.<@Nullable Pass>without(() -> replay(task));
        if (replayed != null) {
          return replayed;
        }
      }
    } catch (CannotVerify e) {
      LOG.warn(
          "{} of epoch {} will be replayed again: {}",
          task,
          capture.epoch().number(),
          String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
    try {
      return new Pass(null, Map.of(), read(task));
    } catch (IOException | RuntimeException e) {
      return new Pass(null, Map.of(), List.of());
    }
  }

  /** Hashes the channels of a task that is not replayed, for its producers' sake. */
  private List<Long> read(Plan.Task task) throws IOException {
    List<HashStream64> channels = hashes(capture.plan().channels(task).size());
    for (Tape steps = hashingInput(new StepReader(capture, task), channels);
        steps.next() != null; ) {}
    return channels.stream().map(HashStream64::getAsLong).toList();
  }

  private static Tape hashingInput(Tape tape, List<HashStream64> channels) {
    return () -> {
      Frame frame = tape.next();
      if (frame instanceof Step step && step.cause() instanceof LogEntry.Input input) {
        add(input.records(), channels.get(input.channel()));
      }
      return frame;
    };
  }

  /** Null at the first difference. */
  private @Nullable Pass replay(Plan.Task task) throws IOException, CannotVerify {
    var tape = new StoredTape(capture, task, false);
    var opening = (Frame.Opening) Objects.requireNonNull(tape.next());
    PipelineCode code = jars.of(capture, opening.header());
    try (var verifier = Verifier.ofStored(capture, task, code, scratch)) {
      verifier.accept(opening);
      return replay(task, tape, verifier);
    }
  }

  private @Nullable Pass replay(Plan.Task task, StoredTape tape, Verifier verifier)
      throws IOException, CannotVerify {
    List<HashStream64> channels = hashes(capture.plan().channels(task).size());
    List<HashStream64> routes = hashes(capture.plan().routes(task).size());
    verifier.trusting(outputs -> {
      List<LogEntry.Output> toConsumers =
          outputs.stream().filter(it -> !tape.reads(it.route())).toList();
      toConsumers.forEach(it -> add(it.records(), routes.get(it.route())));
      return toConsumers;
    });
    verifier.play(verifier.readingAhead(hashingInput(tape, channels)), Long.MAX_VALUE);
    Verdict verdict = verifier.verdict();
    if (verdict.verdict() != Verdict.Outcome.IDENTICAL) {
      return null;
    }
    Map<Integer, Long> sent = new HashMap<>();
    for (int route = 0; route < routes.size(); route++) {
      if (!tape.reads(route)) {
        sent.put(route, routes.get(route).getAsLong());
      }
    }
    return new Pass(verdict, sent, channels.stream().map(HashStream64::getAsLong).toList());
  }

  private static List<HashStream64> hashes(int count) {
    return Stream.generate(Hashing.wyhashFinal4()::hashStream).limit(count).toList();
  }

  private static void add(Bytes bytes, HashStream64 hash) {
    hash.putBytes(bytes.array(), bytes.from(), bytes.length());
  }

  private Verdict judge(Bundle bundle, PipelineCode code) throws IOException, CannotVerify {
    Verdict verdict =
        StateDiff.explain(Replay.run(bundle, code, scratch, null), bundle, code, bundle, scratch);
    return EarlierCopies.allowFor(verdict, bundle, code, scratch);
  }

  /** A second replay that matches does not undo the first that didn't. */
  private Verdict exactly(Plan.Task task) {
    long epoch = capture.epoch().number();
    String scope = Contents.ofTask(archive.pipeline(), task, epoch, epoch, 0).scope();
    Path file = scratch.file(".bundle");
    try {
      var selection = new Selection.Task(task.operator().name(), epoch, epoch, task.index());
      BundleFetcher.fetch(archive.store(), archive.pipeline(), selection, file, Progress.NONE);
      Verdict verdict;
      try (Bundle bundle = Bundle.open(file)) {
        PipelineCode code = jars.of(capture, new StepReader(capture, task).opening().header());
        verdict = SideEffects.without(() -> judge(bundle, code));
        if (code.refused() != null) { // Another task's refused call may have spoilt a static field.
          try (PipelineCode fresh = code.again()) {
            verdict = SideEffects.without(() -> judge(bundle, fresh));
          }
        }
      }
      Files.delete(file);
      if (verdict.verdict() == Verdict.Outcome.IDENTICAL) {
        throw new CannotVerify(
            "one replay matched and another did not: either the code is not deterministic, or a"
                + " read of the store failed");
      }
      return verdict;
    } catch (CannotVerify e) {
      return Verdict.cannotVerify(scope, e);
    } catch (IOException | RuntimeException e) {
      return Verdict.cannotVerify(scope, new CannotVerify(e));
    }
  }
}

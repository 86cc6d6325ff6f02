package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.LookupOrigin;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.engine.task.TaskStart;
import dev.reprise.history.lines.LineChanges;
import dev.reprise.host.Threads;
import dev.reprise.replay.Answers;
import dev.reprise.replay.AttemptClasses;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Code;
import dev.reprise.replay.Jars;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.StoredTape;
import dev.reprise.replay.verify.EarlierCopies;
import dev.reprise.runtime.exchange.Holding;
import dev.reprise.runtime.exchange.Standing;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs other code as a whole pipeline over recorded epochs, with its own state carried forward.
 *
 * <p>It has the tasks that production had in each epoch. A task runs an epoch once its senders
 * have, so different operators work on different epochs at once. Wherever production began another
 * attempt, the run takes snapshots and starts from them, as production did.
 */
public final class PipelineRun implements Closeable {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int CAPTURES_AHEAD = 8;

  /**
   * What to try.
   *
   * @param code null for the jar that each epoch ran
   * @param jar the length and checksum of that code
   * @param answers has the parameters that replace each epoch's own
   * @param inputs the URLs that it gives its inputs, if any
   */
  public record Candidate(
      @Nullable PipelineCode code,
      @Nullable StoredObject jar,
      Answers answers,
      Map<String, String> inputs) {
    private boolean hasJar(StoredObject ran) {
      return jar == null || (jar.length() == ran.length() && jar.crc32c() == ran.crc32c());
    }
  }

  /** The state of the whole pipeline after an epoch. Its runs are in the scratch store. */
  public record Snapshots(Plan plan, List<TaskSnapshot> tasks) {
    /** Those of the operators that have state. */
    private Snapshots withState() {
      Set<String> names =
          tasks.stream()
              .filter(it -> !it.runs().isEmpty())
              .map(TaskSnapshot::operator)
              .collect(toSet());
      return new Snapshots(
          new Plan(
              plan.keyGroups(),
              plan.operators().stream().filter(it -> names.contains(it.name())).toList()),
          tasks.stream().filter(it -> names.contains(it.operator())).toList());
    }

    private List<TaskSnapshot> of(Plan.Task task) {
      return tasks.stream().filter(it -> it.operator().equals(task.operator().name())).toList();
    }
  }

  private record Running(EpochRun epoch, List<CompletableFuture<?>> tasks) {}

  private final Candidate candidate;
  private final Scratch scratch;
  private final Jars jars;
  private final Progress progress;
  private final RecordedAnswers answers;
  private final LineChanges lines;
  private final Drift drift;
  private final GraphChanges graphs = new GraphChanges();
  private final AddedInputs addedInputs = new AddedInputs();
  private final Traffic.Slabs slabs = new Traffic.Slabs();
  private final AtomicLong handled = new AtomicLong();

  /** A few more than the cores, since tasks also wait for the store. */
  private final ExecutorService threads =
      Executors.newFixedThreadPool(CORES + 2, Threads.shared("history"));

  private final Queue<Running> running = new ArrayDeque<>();
  private final Map<Integer, TaskRun> tasks = new LinkedHashMap<>();
  private final Map<Integer, CompletableFuture<?>> latest = new HashMap<>();
  private final List<Epoch> done = new ArrayList<>();
  private @Nullable Wiring wiring;
  private @Nullable Dataflow attemptsDataflow;
  private @Nullable Capture last;
  private @Nullable AttemptClasses attemptsCode;

  /** Whether any epoch so far has run with another jar or other parameters than in production. */
  private boolean isOtherCode;

  private boolean hadEarlierCopies;

  /** Any header of the current attempt. */
  private @Nullable LogHeader attemptLog;

  /** The standings that the next epoch goes by, and those of the one after it. */
  private CompletableFuture<Map<String, Standing>> standings = completedFuture(Map.of());

  private CompletableFuture<Map<String, Standing>> nextStandings = standings;

  /** Those that production's next epoch went by. */
  private Map<String, Standing> recordedStandings = Map.of();

  private volatile boolean closed;
  private final AtomicLong events = new AtomicLong();

  /** {@code scratch} must be over the store that has the captures. */
  public PipelineRun(Candidate candidate, Scratch scratch, LineChanges lines, Progress progress) {
    this.candidate = candidate;
    this.scratch = scratch;
    this.drift = new Drift(scratch.store());
    this.jars = new Jars(scratch);
    this.lines = lines;
    this.progress = progress;
    this.answers = new RecordedAnswers(candidate.answers, this::tablesOf, scratch);
  }

  /**
   * Runs listed epochs, in rising order. After one that is left out, or where other operators were
   * recorded, it starts from production's state again. After an exception it can only be asked
   * about the epochs that are {@link #done}.
   *
   * @param from an archive that has the epochs
   * @throws CodeStopped if the code throws
   */
  public void run(Archive from, List<Epoch> epochs) throws IOException, CannotVerify {
    answers.include(from, epochs);
    answers.confirm(epochs);
    epochs.forEach(it -> events.addAndGet(it.sizes().events()));
    for (var captures = ReadAhead.of(epochs, CAPTURES_AHEAD, it -> Capture.read(from, it));
        captures.hasNext(); ) {
      Capture capture = captures.next();
      boolean follows = last != null && follows(from.history(), last.epoch(), capture.epoch());
      if (!follows || requireNonNull(last).epoch().attempt() != capture.epoch().attempt()) {
        finish(0);
        open(from, capture, follows ? snapshots() : null);
      }
      finish(Math.max(2, 2 * CORES / Math.max(1, tasks.size())));
      begin(capture);
    }
    finish(0);
  }

  /** Whether the run's own state is carried from one epoch into the other. */
  public static boolean follows(History history, Epoch before, Epoch next) {
    return history.adjoins(before.number(), next.number())
        && before.gaps().keySet().equals(next.gaps().keySet())
        && (next.gaps().isEmpty() || before.attempt() == next.attempt());
  }

  /** Starts the tasks of an attempt, from the run's own snapshots or else from production's. */
  private void open(Archive archive, Capture capture, @Nullable Snapshots own)
      throws IOException, CannotVerify {
    closeTasks();
    if (own == null) {
      drift.startFrom(capture.starting());
    }
    AttemptClasses code = codeFor(capture);
    Map<String, String> parameters = new TreeMap<>(capture.version().submission().parameters());
    candidate.answers.applyTo(parameters);
    LogHeader log = TaskRun.anyHeader(capture);
    Dataflow dataflow = define(code.of(log), parameters, log);
    dataflow.parameterUse().refuseMisspelt(candidate.answers.parameters().keySet());
    Submission ran = capture.version().submission();
    isOtherCode |= !parameters.equals(ran.parameters()) || !candidate.hasJar(ran.code());
    var wires =
        new Wiring(capture.version(), isOtherCode ? dataflow : null, capture.epoch().operators());
    wiring = wires;
    attemptsDataflow = dataflow;
    graphs.note(wires, dataflow);
    graphs.noteInputs(capture.epoch().number(), ran.inputs(), candidate.inputs);
    answers.lookIn(dataflow.lookupOrigins());
    hadEarlierCopies |=
        !isOtherCode
            && wires.is.operators().stream()
                .anyMatch(it -> EarlierCopies.wereMade(log, dataflow.stage(it.name())));
    if (isOtherCode) {
      graphs.noteSetAside(wires.is, parameters);
    }
    Snapshots from = own == null ? new Snapshots(capture.startingPlan(), capture.starting()) : own;
    addedInputs.noteEnd(from.tasks);
    Snapshots usable = from.withState();
    // An upgrade that production made stands, whatever this release would say of it.
    if (isOtherCode && !from.tasks.isEmpty() && (own == null || candidate.code != null)) {
      checkUpgrade(from, wires.is, capture);
    }

    Dataflow production = isOtherCode ? define(jars.of(capture), ran.parameters(), log) : null;
    lines.learnCode(wires.is, dataflow, wires.was, production == null ? dataflow : production);
    Epoch before = archive.history().epoch(capture.epoch().number() - 1).orElse(null);
    boolean resumes =
        own == null
            && (before == null
                ? capture.epoch().number() > 1
                : before.attempt() == capture.epoch().attempt());
    checkStart(capture, resumes || (own == null && isOtherCode));
    recordedStandings = resumes && before != null ? standingsBefore(archive, before) : Map.of();
    standings = completedFuture(recordedStandings);
    if (own == null) {
      nextStandings = completedFuture(Standing.of(capture.starting()));
    }
    attemptLog = log;
    var setting =
        new TaskRun.Setting(
            wires, code, parameters, answers, drift, resumes, addedInputs, production);
    for (Plan.Task task : wires.is.tasks()) {
      if (!wires.runs(task.operator())) {
        continue;
      }
      var start = new TaskStart(scratch.store(), usable.plan, usable.tasks, wires.is, task);
      tasks.put(
          task.id(),
          task.operator().kind() == Plan.Kind.SOURCE
              ? new SourceRun(setting, task, from.of(task), scratch)
              : new KeyedRun(setting, start, own == null ? null : watermark(own, task), scratch));
    }
  }

  /** Production's as an epoch began. Without them, an idle task is moved on one epoch later. */
  private static Map<String, Standing> standingsBefore(Archive archive, Epoch epoch)
      throws IOException {
    return epoch.operators().isEmpty()
        ? Map.of()
        : Standing.of(archive.manifest().startingSnapshots(archive.history(), epoch));
  }

  /** An operator that is not run stands as production's did, or else as if it had ended. */
  private static Map<String, Standing> standingsAfter(EpochRun epoch) {
    Wiring wires = epoch.wiring();
    List<TaskSnapshot> ends = new ArrayList<>();
    for (Plan.Operator operator : wires.is.operators()) {
      if (!wires.runs(operator) && wires.recorded(operator) == null) {
        epoch.noteEnd(wires.is.tasks(operator.name()).getFirst(), Long.MAX_VALUE, null, null);
      } else if (!wires.runs(operator)) {
        epoch.capture().closing().stream()
            .filter(it -> it.operator().equals(operator.name()))
            .forEach(ends::add);
      }
    }
    ends.addAll(epoch.ends());
    return Standing.of(ends);
  }

  /** Each attempt has classes of its own, as on a node. */
  private AttemptClasses codeFor(Capture capture) throws IOException {
    if (attemptsCode == null
        || requireNonNull(last).epoch().attempt() != capture.epoch().attempt()) {
      closeCode();
      attemptsCode = new AttemptClasses(candidate.code == null ? jars.of(capture) : candidate.code);
    }
    return attemptsCode;
  }

  private void closeCode() throws IOException {
    if (attemptsCode != null) {
      attemptsCode.close();
      attemptsCode = null;
    }
  }

  private Map<String, LookupOrigin> tablesOf(Capture capture) throws IOException {
    try (PipelineCode code = jars.of(capture).again()) {
      return define(code, capture.version().submission().parameters(), TaskRun.anyHeader(capture))
          .lookupOrigins();
    }
  }

  private static Dataflow define(PipelineCode code, Map<String, String> parameters, LogHeader log) {
    return Code.withDefaultsOf(
        log, () -> Dataflow.of(code.definedWith(parameters).get(), parameters));
  }

  /** Null if the task starts where production's did, as a table does, which keeps no watermark. */
  private static @Nullable Long watermark(Snapshots snapshots, Plan.Task task) {
    long[] all = snapshots.of(task).stream().mapToLong(TaskSnapshot::watermark).toArray();
    return all.length == 0 || task.operator().kind() == Plan.Kind.BROADCAST
        ? null
        : EndOfInput.resumed(all);
  }

  private static void checkUpgrade(Snapshots from, Plan plan, Capture capture) throws CannotVerify {
    String refusal = UpgradeCheck.refusalOfTrial(from.plan, from.tasks, plan);
    if (refusal != null) {
      throw new CannotVerify(
          "in epoch %s, %s"
              .formatted(
                  capture.epoch().number(), refusal.replaceFirst(" and add --drop \\S+$", "")));
    }
  }

  private void begin(Capture capture) throws IOException {
    Wiring wires = requireNonNull(wiring);
    var epoch =
        new EpochRun(
            capture,
            wires,
            new Traffic(scratch.file(".records"), slabs),
            lines,
            new ConcurrentLinkedQueue<>(),
            this::passed,
            standings,
            recordedStandings,
            new ConcurrentLinkedQueue<>());
    List<CompletableFuture<?>> jobs = new ArrayList<>();
    for (TaskRun task : tasks.values()) {
      CompletableFuture<?>[] needs =
          Stream.concat(
                  Stream.of(task.self),
                  wires.is.feeding(task.self.operator().name()).stream()
                      .flatMap(it -> wires.is.tasks(it.name()).stream()))
              .map(it -> latest.get(it.id()))
              .filter(Objects::nonNull)
              .toArray(CompletableFuture[]::new);
      CompletableFuture<?> ready = CompletableFuture.allOf(needs);
      if (isOtherCode && EpochRun.goesByStandings(task.self)) {
        ready = CompletableFuture.allOf(ready, standings);
      }
      jobs.add(ready.thenRunAsync(job(() -> task.run(epoch)), threads));
      latest.put(task.self.id(), jobs.getLast());
    }
    for (Plan.Task task : wires.removed()) {
      if (capture.epoch().operators().contains(task.operator().name())) {
        jobs.add(CompletableFuture.runAsync(job(() -> withdrawAll(epoch, task)), threads));
      }
    }
    if (isOtherCode) {
      graphs.noteRules(capture.epoch().number(), requireNonNull(attemptLog));
    }
    if (capture.epoch().sizes().events() > 0) {
      addedInputs.noteEpoch(capture.epoch().number(), wires, requireNonNull(attemptsDataflow));
    }
    recordedStandings = Standing.of(capture.starting());
    standings = nextStandings;
    nextStandings =
        CompletableFuture.allOf(jobs.toArray(CompletableFuture[]::new))
            .thenApply(_ -> standingsAfter(epoch));
    running.add(new Running(epoch, jobs));
    last = capture;
  }

  private void passed(long count) {
    if (closed) {
      throw new CancellationException();
    }
    progress.counted("running events", handled.addAndGet(count), events.get());
  }

  private static void withdrawAll(EpochRun epoch, Plan.Task task) throws IOException {
    var tape = new StoredTape(epoch.capture(), task, false);
    try (var out = new Departures(epoch, task, null)) {
      for (Frame frame; (frame = tape.next()) != null; ) {
        if (frame instanceof Step step) {
          out.begin(step);
          out.passUpTo(Long.MAX_VALUE);
          epoch.handled().accept(step.events());
        }
      }
    }
  }

  private interface Job {
    void run() throws IOException, CannotVerify;
  }

  private static Runnable job(Job job) {
    return () -> {
      try {
        job.run();
      } catch (IOException | CannotVerify e) {
        throw new CompletionException(e);
      }
    };
  }

  /** Waits for the oldest epochs, until no more than so many are running. */
  private void finish(int leaving) throws IOException, CannotVerify {
    while (running.size() > leaving) {
      Running oldest = running.element();
      for (CompletableFuture<?> task : oldest.tasks) {
        join(task);
      }
      running.remove().epoch.traffic().close();
      lines.addEpoch(oldest.epoch.capture().epoch(), oldest.epoch.changed());
      done.add(oldest.epoch.capture().epoch());
    }
  }

  private static <T> T join(CompletableFuture<T> future) throws IOException, CannotVerify {
    try {
      return future.join();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case CannotVerify failure -> throw failure;
        case CodeStopped stopped -> throw stopped;
        case RuntimeException failure -> throw new CannotVerify(failure);
        case Error error -> throw error;
        case null, default -> throw e;
      }
    }
  }

  /**
   * Refuses to go on from the last epoch that was run, unless the records that production held at
   * its end are those that this code would hold.
   */
  public void checkHeld() throws IOException, CannotVerify {
    for (TaskRun task : tasks.values()) {
      Capture capture = requireNonNull(last);
      Plan.Operator operator = task.self.operator();
      if (task instanceof KeyedRun keyed
          && capture.endsHolding(operator)
          && !(takesHeld(capture, operator) && keyed.holdsAsRecorded(capture))) {
        throw new CannotVerify(
            "the pipeline stopped or restarted after epoch %s, while %s held records behind its timers, and this code would have sent it others. Start after those timers have fired, or read the input again with `reprise fork --from-epoch`"
                .formatted(capture.epoch().number(), operator.name()));
      }
    }
  }

  /** Whether an upgrade to this code could take over the records that an operator holds. */
  private boolean takesHeld(Capture capture, Plan.Operator operator) {
    Plan.Operator recorded = requireNonNull(wiring).recorded(operator);
    return recorded == null
        || Holding.fits(
            capture.plan(),
            recorded,
            requireNonNull(wiring).is,
            capture.version().submission().inputs());
  }

  /**
   * Within an attempt, no log says what the senders of held records had said before them. And other
   * code may take only those that it is known to have sent too.
   */
  private void checkStart(Capture capture, boolean takesNone) throws CannotVerify {
    for (Plan.Operator operator : requireNonNull(wiring).is.operators()) {
      if (capture.beginsHolding(operator) && (takesNone || !takesHeld(capture, operator))) {
        throw new CannotVerify(
            "epoch %s begins with records that %s held behind its timers, so this run can't start there. Start before those timers or after them"
                .formatted(capture.epoch().number(), operator.name()));
      }
    }
  }

  /** The state after the last epoch that was run. */
  public Snapshots snapshots() throws IOException, CannotVerify {
    checkHeld();
    List<CompletableFuture<TaskSnapshot>> taking = new ArrayList<>();
    for (TaskRun task : tasks.values()) {
      taking.add(task.snapshot(requireNonNull(last)));
    }
    List<TaskSnapshot> taken = new ArrayList<>();
    for (CompletableFuture<TaskSnapshot> next : taking) {
      taken.add(join(next));
    }
    Wiring wires = requireNonNull(wiring);
    return new Snapshots(wires.is, taken);
  }

  /** The operators of the last epoch that only an input which production lacked can reach. */
  public List<String> unfed() {
    Wiring wires = requireNonNull(wiring);
    return wires.is.operators().stream().filter(wires::isUnfed).map(Plan.Operator::name).toList();
  }

  /**
   * The inputs that production got later, and that earlier epochs would have needed, each with the
   * last epoch that lacked it.
   */
  public Map<String, Long> missedInputs() {
    Map<String, Long> missed = addedInputs.missed();
    if (!missed.isEmpty()) {
      unfed().forEach(missed::remove);
    }
    return missed;
  }

  /** The last epoch in which other code had to run by the rules of release 0.2.0, or else 0. */
  public long lastByOldRules() {
    return graphs.byOldRules();
  }

  /** Refuses a run that has ended inside a row of a file. */
  public void checkWhole() throws CannotVerify {
    drift.files.checkWhole();
  }

  /** The epochs that every task has run to their end. */
  public List<Epoch> done() {
    return List.copyOf(done);
  }

  /** All that the epochs which are done have shown, besides their lines. */
  public RunFindings findings() {
    long upTo = done.isEmpty() ? 0 : done.getLast().number();
    return graphs.findings(drift, upTo, answers.borrowed());
  }

  /** Whether this is production's own code, which may differ for want of {@link EarlierCopies}. */
  public boolean mayLackEarlierCopies() {
    return hadEarlierCopies && !isOtherCode;
  }

  /** Waits until no task is running, as some may be after an exception. */
  public void halt() throws IOException {
    closed = true;
    for (Running epoch; (epoch = running.poll()) != null; ) {
      epoch.tasks.forEach(task -> task.handle((_, _) -> true).join());
      epoch.epoch.traffic().close();
    }
  }

  private void closeTasks() {
    tasks.values().forEach(TaskRun::close);
    tasks.clear();
    latest.clear();
  }

  @Override
  public void close() throws IOException {
    halt();
    threads.close();
    closeTasks();
    try (jars;
        answers) {
      closeCode();
    }
  }
}

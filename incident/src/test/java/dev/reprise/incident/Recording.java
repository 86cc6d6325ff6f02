package dev.reprise.incident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Connector;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.fixtures.Await;
import dev.reprise.incident.fetch.BundleFetcher;
import dev.reprise.incident.search.Finder;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Code;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Mailed;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.WideChains;
import dev.reprise.runtime.Assignment;
import dev.reprise.runtime.Deployment;
import dev.reprise.runtime.HeldClock;
import dev.reprise.runtime.Impatience;
import dev.reprise.runtime.MovingCluster;
import dev.reprise.runtime.MovingTasks;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.runtime.Quiescence;
import dev.reprise.runtime.Report;
import dev.reprise.runtime.Worker;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.InputProgress;
import dev.reprise.runtime.exchange.Standing;
import dev.reprise.runtime.planning.Planner;
import dev.reprise.store.Checked;
import dev.reprise.store.Json;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records {@link Bank} with the engine's own worker, playing the leader to it. */
public final class Recording implements AutoCloseable {
  public static final String NAME = "bank";

  /** The output whose folder has zstd files. */
  public static final String COMPRESSED = "running";

  public static final Set<String> ALL = Set.of("in", "ledger", "branches", "turnover");
  public static final long EPOCH_MILLIS = 3_600_000;
  private static final int PARTITIONS = 3;
  private static final Worker.Limits LIMITS = new Worker.Limits(256 << 20, 64 << 20, 64 << 20, 0);

  public final Store store = new MemoryStore();
  public final Manifest manifest = new Manifest(store, NAME);
  public final Path dir;
  public History history = History.EMPTY;

  private final Worker worker = new Worker(store, null, LIMITS);
  private final List<PipelineCode> nodesCode = new ArrayList<>();
  private @Nullable MovingCluster cluster;
  private final Random random;
  private PipelineCode code;
  private Submission submission;
  private BlockingQueue<Report> reports;
  private Deployment deployment;
  private Set<String> capture;
  private Map<String, String> parameters = Map.of();
  private HeldClock clock;
  private long payments;
  private long read;

  public Recording(Path dir, long seed) throws IOException {
    this(dir, seed, Bank.class);
  }

  public Recording(Path dir, long seed, Class<? extends Bank> definition) throws IOException {
    this.dir = dir;
    this.random = new Random(seed);
    Files.createDirectories(dir.resolve("in"));
    for (int partition = 0; partition < PARTITIONS; partition++) {
      Files.createFile(partition(partition));
    }
    use(definition, Map.of());
    if (MovingCluster.askedFor() != null) {
      moving(MovingCluster.askedFor());
    }
  }

  /** Has the attempts from now on run on three nodes, and move tasks at every barrier. */
  public Recording moving(long seed) {
    cluster = cluster != null ? cluster : new MovingCluster(worker, store, LIMITS, seed);
    return this;
  }

  /** The attempt, if it is {@link #moving}. */
  public MovingTasks moves() {
    return (MovingTasks) deployment;
  }

  private PipelineCode codeOfANode() {
    try {
      nodesCode.add(code.again());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return nodesCode.getLast();
  }

  /** Gives these to the code that is next {@linkplain #use used}. */
  public Recording set(Map<String, String> values) {
    parameters = values;
    return this;
  }

  /** Has the next attempt run this code, with these inputs beside the folder. */
  public Recording use(Class<? extends Bank> definition, Map<String, String> moreInputs)
      throws IOException {
    if (deployment != null) {
      deployment.close();
    }
    if (code != null) {
      code.close();
    }
    Path jar = jar(dir, definition);
    this.code = PipelineCode.load(jar);
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(jar));
    String name = Layout.code(NAME, "" + history.attempt());
    store.put(name, bytes);
    Map<String, String> inputs = new HashMap<>(moreInputs);
    inputs.putIfAbsent("in", dir.resolve("in") + "?follow=true");
    // Tests often give each partition the same lines.
    inputs.replaceAll((_, url) -> url.contains("follow=true") ? url + "&copies=new" : url);
    Map<String, String> outputs = new HashMap<>();
    for (String output : List.of("large", "posted", "running", "turnover")) {
      outputs.put(
          output, dir.resolve(output) + (output.equals(COMPRESSED) ? "?compression=zstd" : ""));
    }
    this.submission =
        new Submission(
            NAME, Checked.describe(name, bytes), parameters, inputs, outputs, 1, List.copyOf(ALL));
    return this;
  }

  /** Has the next attempt load the same stored jar anew, and run it with these parameters. */
  public Recording restartWith(Map<String, String> values) throws IOException {
    if (deployment != null) {
      deployment.close();
    }
    PipelineCode next = code.again();
    code.close();
    code = next;
    submission =
        new Submission(
            NAME,
            submission.code(),
            values,
            submission.inputs(),
            submission.outputs(),
            1,
            List.copyOf(ALL));
    return this;
  }

  /** Has the next attempt write an output to this URL. */
  public Recording writing(String output, String url) {
    Map<String, String> outputs = new HashMap<>(submission.outputs());
    outputs.put(output, url);
    submission =
        new Submission(
            NAME,
            submission.code(),
            submission.parameters(),
            submission.inputs(),
            outputs,
            1,
            List.copyOf(ALL));
    return this;
  }

  /** A jar of a sample pipeline, and those that it extends. */
  public static Path jar(Path dir, Class<? extends PipelineDefinition> definition)
      throws IOException {
    Path jar = dir.resolve(definition.getSimpleName() + ".jar");
    List<Class<?>> classes =
        Stream.<Class<?>>iterate(definition, it -> it != Object.class, Class::getSuperclass)
            .flatMap(type -> Stream.of(type.getNestMembers()))
            .distinct()
            .toList();
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      for (Class<?> type : classes) {
        String name = type.getName().replace('.', '/') + ".class";
        out.putNextEntry(new JarEntry(name));
        try (var bytes = type.getResourceAsStream("/" + name)) {
          bytes.transferTo(out);
        }
      }
      out.putNextEntry(new JarEntry("META-INF/services/" + PipelineDefinition.class.getName()));
      out.write(definition.getName().getBytes(UTF_8));
      if (Mailed.class.isAssignableFrom(definition)) {
        out.putNextEntry(new JarEntry("META-INF/services/" + Connector.class.getName()));
        out.write(Mailed.Post.class.getName().getBytes(UTF_8));
      } else if (Connector.class.isAssignableFrom(definition)) {
        out.putNextEntry(new JarEntry("META-INF/services/" + Connector.class.getName()));
        out.write(definition.getName().getBytes(UTF_8));
      }
    }
    return jar;
  }

  private Path partition(int number) {
    return dir.resolve("in/" + number + ".jsonl");
  }

  /** Starts an attempt from the last commit. */
  public Recording start(int parallelism, Set<String> captured) throws IOException {
    if (deployment != null) {
      deployment.close();
    }
    Plan plan =
        Planner.plan(
            code, submission.parameters(), submission.inputs(), submission.outputs(), parallelism);
    long attempt = history.attempt() + 1;
    boolean upgraded = attempt > 1 && !history.version().submission().equals(submission);
    Plan restored = upgraded ? history.committed().plan() : null;
    append(
        upgraded
            ? new Entry.Upgraded("request " + attempt, submission, plan)
            : new Entry.Submitted("request " + attempt, submission, plan),
        new Entry.AttemptStarted(attempt, List.of("node"), "test"));
    Set<Integer> tasks = plan.tasks().stream().map(Plan.Task::id).collect(toSet());
    capture = captured;
    read = 0;
    reports = new LinkedBlockingQueue<>();
    var assignment =
        new Assignment(
            submission,
            plan,
            attempt,
            history.lastEpoch() + 1,
            history.snapshots(),
            tasks,
            captured,
            restored,
            0);
    deployment =
        cluster == null
            ? worker.deploy(assignment, code, null, reports::add)
            : cluster.deploy(assignment, this::codeOfANode, reports::add);
    deployment.start();
    return this;
  }

  /** Feeds payments a millisecond apart, half of them to one branch, a few at a time. */
  public Recording feed(int count, int accounts) throws Exception {
    for (int left = count; left > 0; ) {
      List<Bank.Payment> some = new ArrayList<>();
      for (int i = Math.min(left, 1 + random.nextInt(count / 10 + 1)); i > 0; i--, left--) {
        long id = payments + some.size();
        String branch = random.nextBoolean() ? "busy" : "b" + random.nextInt(20);
        long ts = id + random.nextInt(40);
        some.add(
            new Bank.Payment(id, "a" + random.nextInt(accounts), branch, ts, random.nextInt(100)));
      }
      feed(some);
      Thread.sleep(2); // Lets batches, watermarks and timers interleave.
    }
    return this;
  }

  public Recording feed(List<Bank.Payment> some) throws IOException {
    var lines = List.of(new StringBuilder(), new StringBuilder(), new StringBuilder());
    for (Bank.Payment payment : some) {
      lines
          .get((int) (payments++ % PARTITIONS))
          .append(new String(Json.bytes(payment), UTF_8) + "\n");
    }
    for (int partition = 0; partition < PARTITIONS; partition++) {
      Files.writeString(partition(partition), lines.get(partition), StandardOpenOption.APPEND);
    }
    return this;
  }

  /** Waits until the tasks have handled all that has been fed. */
  public Recording pause() throws InterruptedException {
    Quiescence.await(deployment, this::failed);
    return this;
  }

  public Recording feedLine(String line) throws IOException {
    Files.writeString(partition(0), line + "\n", StandardOpenOption.APPEND);
    return this;
  }

  /** Commits and lists the epoch, once it has an event and the tasks have run out of work. */
  public Recording commit() throws Exception {
    return awaitEvents(1).pause().cut();
  }

  /** Commits and lists the epoch once the tasks have handled this many more events. */
  public Recording commitAfter(long count) throws Exception {
    return awaitEvents(count).cut();
  }

  /** Commits epochs until all but the followed folder's source have come to their end. */
  public Recording commitToTheEnd() throws Exception {
    do {
      Thread.sleep(20);
      cut();
    } while (history.snapshots().stream()
        .anyMatch(it -> !it.drained() && !it.operator().equals("in")));
    return this;
  }

  /** Waits until the tasks have handled this many events in the epoch. */
  public Recording awaitEvents(long count) throws InterruptedException {
    while (events() - read < count && !failed()) {
      Thread.sleep(2);
    }
    return this;
  }

  /** Waits until the source has handled this many lines. */
  public Recording awaitLines(long count) throws InterruptedException {
    await().until(count + " lines", () -> any("in", it -> it.events() >= count));
    return this;
  }

  /** Lets time pass for idleness and grace only in {@link #awaitIdle}. Call it before starting. */
  public Recording holdingTheClock() {
    clock = HeldClock.of(worker);
    return this;
  }

  /** Lets barriers pass a record that has waited so long for timers. */
  public Recording passingRecordsAfter(Duration wait) {
    Impatience.set(worker, wait);
    return this;
  }

  /** Waits until all of an operator's tasks are idle. */
  public Recording awaitIdle(String operator) throws InterruptedException {
    await()
        .until(
            operator + " to be idle",
            () -> {
              if (clock != null) {
                pause();
                clock.advance(Duration.ofMillis(250));
                pause();
              }
              return any(operator, OperatorGauge::idle);
            });
    return this;
  }

  private boolean any(String operator, Predicate<OperatorGauge> test) {
    return deployment.gauges().stream().filter(it -> it.operator().equals(operator)).anyMatch(test);
  }

  /** A wait that fails as soon as a task does. */
  public Await await() {
    return new Await(
        () -> reports.stream().filter(Report.Failed.class::isInstance).findFirst(),
        deployment::gauges);
  }

  private Recording cut() throws Exception {
    return inject().commitInjected();
  }

  /** Gives the sources the epoch's barrier. {@link #commitInjected} must follow. */
  public Recording inject() {
    read = events();
    long epoch = history.lastEpoch() + 1;
    deployment.inject(
        new Barrier(
            epoch,
            capture,
            false,
            Standing.of(history.snapshots()),
            InputProgress.of(history.version().plan(), submission.inputs(), history.snapshots())));
    return this;
  }

  public Recording commitInjected() throws Exception {
    long epoch = history.lastEpoch() + 1;
    List<TaskSnapshot> snapshots = null;
    Report.Recorded recorded = null;
    while (snapshots == null || recorded == null) {
      switch (next()) {
        case Report.Checkpointed done -> {
          snapshots = done.snapshots();
          // After a slow checkpoint, logs wait until they hear of the commit.
          deployment.committedBefore(epoch + 1);
        }
        case Report.Recorded done -> recorded = done;
        case Report other -> throw new AssertionError(other);
      }
    }
    Map<String, String> gaps = new HashMap<>();
    history.version().plan().operators().stream()
        .map(Plan.Operator::name)
        .filter(name -> !capture.contains(name))
        .forEach(name -> gaps.put(name, "shed"));
    long attempt = history.attempt();
    append(
        new Entry.EpochCommitted(attempt, epoch, (epoch - 1) * EPOCH_MILLIS, snapshots),
        capture.isEmpty()
            ? new Entry.Gap(epoch, gaps)
            : new Entry.CaptureListed(
                attempt, epoch, List.copyOf(capture), gaps, recorded.logs(), recorded.objects()),
        new Entry.Published(epoch));
    return this;
  }

  public Recording awaitCrash() throws Exception {
    var failed = (Report.Failed) next();
    append(
        new Entry.Crashed(
            new Crash(
                history.attempt(),
                failed.epoch(),
                now(),
                failed.operator(),
                failed.task(),
                failed.exception(),
                failed.event(),
                failed.crash())));
    return this;
  }

  private boolean failed() {
    return reports.stream().anyMatch(Report.Failed.class::isInstance);
  }

  private Report next() throws InterruptedException {
    return switch (reports.poll(300, TimeUnit.SECONDS)) {
      case null -> throw new AssertionError("the worker reported nothing");
      case Report.BarrierWanted _, Report.Active _ -> next(); // The test says when epochs end.
      case Report other -> other;
    };
  }

  private long now() {
    return (history.lastEpoch() + 1) * EPOCH_MILLIS;
  }

  public void append(Entry... entries) throws IOException {
    history = manifest.append(history, new Fence(1, 1), now(), List.of(entries)).history();
  }

  /** Replaces all that followed the start of the first attempt. */
  public void rewriteManifest(Entry... entries) throws IOException {
    Plan plan = history.version().plan();
    for (Store.Listed object : store.list(Layout.pipeline(NAME) + "manifest/", "")) {
      store.delete(object.name());
    }
    history = History.EMPTY;
    append(
        new Entry.Submitted("again", submission, plan),
        new Entry.AttemptStarted(1, List.of("node"), "test"));
    append(entries);
  }

  List<StagedPart> staged(long epoch, String operator, int task) throws IOException {
    return manifest.snapshots(history.epoch(epoch).orElseThrow()).stream()
        .filter(snapshot -> snapshot.operator().equals(operator) && snapshot.index() == task)
        .flatMap(snapshot -> snapshot.staged().stream())
        .toList();
  }

  /** The bytes that a task with one sink committed. */
  public String output(long epoch, String operator, int task) throws IOException {
    var text = new StringBuilder();
    for (StagedPart part : staged(epoch, operator, task)) {
      text.append(new String(Checked.read(store, part.object()), UTF_8));
    }
    return text.toString();
  }

  public Path fetch(Selection selection) throws Exception {
    Path file = Files.createTempFile(dir, "fetched", ".bundle");
    BundleFetcher.fetch(store, NAME, selection, file, Progress.NONE);
    return file;
  }

  /** Gives replays the events that a narrow chain lacks. */
  public WideChains wideChains() {
    return (pipeline, selection, mostEvents) -> {
      Path file = Files.createTempFile(dir, "wide", ".bundle");
      BundleFetcher.fetchIfSmall(
          Archive.open(store, pipeline), selection, mostEvents, file, Progress.NONE);
      return file;
    };
  }

  /** Replays production's jar with these answers. The judged bundle does not last. */
  public static Replay.Judged judge(
      Path chain, Answers answers, @Nullable OutputStream print, WideChains store)
      throws IOException {
    try (var scratch = new Scratch()) {
      return Replay.judge(chain, null, answers, print, store, scratch);
    }
  }

  /** What other code prints on a chain's own events, whatever those that it lacks would do. */
  public static String linesOfOwnEvents(Path chain, @Nullable Path jar, Answers answers)
      throws Exception {
    var printed = new ByteArrayOutputStream();
    try (Bundle bundle = Bundle.open(chain);
        var scratch = new Scratch();
        Code code = Code.of(jar, bundle, scratch)) {
      Replay.run(bundle, answers.givenTo(code), scratch, printed);
    }
    return printed.toString(UTF_8);
  }

  public List<Finder.Match> find(String text) throws CannotVerify {
    List<Finder.Match> matches = new ArrayList<>();
    Finder.find(store, NAME, new Finder.Query(text, null, Integer.MAX_VALUE), matches::add);
    return matches;
  }

  /** Stops production. The store stays. */
  public Recording stop() {
    deployment.close();
    return this;
  }

  @Override
  public void close() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
    worker.close();
    for (PipelineCode each : nodesCode) {
      each.close();
    }
    code.close();
  }

  private long events() {
    return deployment.gauges().stream().mapToLong(OperatorGauge::events).sum();
  }
}

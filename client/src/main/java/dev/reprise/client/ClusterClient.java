package dev.reprise.client;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.InputOrder;
import dev.reprise.connect.InputUrl;
import dev.reprise.connect.source.FileRange;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.Term;
import dev.reprise.protocol.access.Keyring;
import dev.reprise.protocol.net.Credentials;
import dev.reprise.protocol.net.Secret;
import dev.reprise.runtime.planning.Planner;
import dev.reprise.store.Anchors;
import dev.reprise.store.Checked;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Scaling;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Commands for the cluster that runs on a store. Calls block, are thread-safe, and carry on through
 * a failover. Every exception's message is for the user: an {@link IllegalArgumentException} if the
 * request can't be met, and {@link NoCluster} if no node is running.
 */
public final class ClusterClient implements AutoCloseable {
  private static final long MAX_JAR_BYTES = 512 << 20;
  private static final long PULSE_AGE_MILLIS = 2_000;
  private static final int UPGRADE_TRIES = 4;

  private final Store store;
  private final NodeCalls calls;
  private final Router router;

  private ClusterClient(Store store, Credentials credentials) {
    this.store = store;
    this.calls = new NodeCalls(credentials);
    this.router = new Router(store, calls);
  }

  /** The store stays the caller's to close. */
  public static ClusterClient connect(Store store) throws IOException {
    return connect(store, Keyring::new);
  }

  /** For requests that change nothing. It needs as few of the store's servers as it can. */
  public static ClusterClient connectToLook(Store store) throws IOException {
    return connect(store, Keyring::impatient);
  }

  private interface Keys {
    Credentials of(Store store) throws IOException;
  }

  private static ClusterClient connect(Store store, Keys keys) throws IOException {
    try {
      Store tied = Anchors.tieIfUsed(store);
      return new ClusterClient(
          tied, store instanceof ClusterStore remote ? remote.token() : keys.of(tied));
    } catch (NoSuchFileException e) {
      throw NoCluster.neverStarted(store);
    } catch (AccessDeniedException e) {
      throw new IOException(
          "commands for the cluster need read access to %s in %s, or a token and --store reprise://HOST:PORT"
              .formatted(Secret.OBJECT, store.url()),
          e);
    }
  }

  /** The same, or null if no cluster is running on the store. */
  public static @Nullable ClusterClient connectIfRunning(Store store) throws IOException {
    try (var probe = connect(store)) {
      probe.overview();
    } catch (NoCluster _) {
      return null;
    }
    return connect(store);
  }

  public Restorer restorer() {
    return new Restorer(this, store);
  }

  /** The controller, the live nodes, and each pipeline's leader. */
  public Reply.Cluster overview() throws IOException {
    return clusterIn(router.ask(new Request.Overview()));
  }

  /** The live nodes, oldest first. */
  public List<Member> nodes() throws IOException {
    return overview().nodes();
  }

  /**
   * Checks and plans the job by running its definition here, stores its jar, and starts it. Once
   * this returns, the pipeline is in the manifest, and outlives any node.
   */
  public PipelineStatus submit(Job job) throws IOException {
    return submit(job, false);
  }

  /**
   * With {@code republish}, it may write where a pipeline of its name did, which a restore has
   * lost.
   */
  public PipelineStatus submit(Job job, boolean republish) throws IOException {
    return new Submitter(this, store, job, republish).run(this::ask);
  }

  /** As {@link #submit}, but once the request is made, no outage of the cluster ends the wait. */
  public PipelineStatus submitPatiently(Job job) throws IOException {
    return submitPatiently(job, false);
  }

  public PipelineStatus submitPatiently(Job job, boolean republish) throws IOException {
    return new Submitter(this, store, job, republish)
        .run(it -> statusIn(router.askUntilAnswered(it), job.name()));
  }

  /** A name may have a leader and no pipeline, if a command stored a jar and got no further. */
  boolean isTaken(String name) throws IOException {
    return new Manifest(store, name).read().state() != History.State.ABSENT;
  }

  static List<String> captured(Job job, Plan plan) {
    Stream<Plan.Operator> operators =
        job.capture() == null || job.capture().equals(Job.EVERY_OPERATOR)
            ? plan.operators().stream()
            : job.capture().stream().distinct().map(plan::operator);
    return operators.map(Plan.Operator::name).toList();
  }

  static Submission submission(
      Job job,
      StoredObject code,
      List<String> captured,
      Map<String, Long> redirected,
      @Nullable String id,
      @Nullable String family) {
    return new Submission(
            job.name(),
            code,
            job.parameters(),
            job.inputs(),
            job.outputs(),
            job.epoch().toMillis(),
            captured,
            job.retention(),
            redirected.isEmpty() ? null : redirected,
            id,
            family)
        .withFreshness(job.epoch().equals(Job.EPOCH_BY_WORK) ? job.freshness().toMillis() : 0);
  }

  /** Returns once the new version has started, or at once if the pipeline is stopped. */
  public PipelineStatus upgrade(String name, Upgrade change) throws IOException {
    return upgrade(name, change, TableChoice.USUAL);
  }

  /** The same, for one that may step back. */
  public PipelineStatus upgrade(String name, Upgrade change, TableChoice tables)
      throws IOException {
    if (change.fromEpoch() == 0 && !tables.equals(TableChoice.USUAL)) {
      throw new IllegalArgumentException("--tables and --tables-from go with --from-epoch");
    }
    return upgrade(name, change, false, tables);
  }

  /**
   * Upgrades a pipeline, or takes it back.
   *
   * @param inputsWhole the operator's word that followed folders hold every file that a deleted
   *     relative has read, without which no row of that one's is taken back
   */
  public PipelineStatus upgrade(
      String name, Upgrade change, boolean inputsWhole, TableChoice tables) throws IOException {
    return upgrade(name, change, it -> it.withTables(tables, inputsWhole));
  }

  /**
   * Makes an upgrade that was worked out from one version, unless that has been replaced.
   *
   * @param stops whether to stop the pipeline first, so that the new version does not run. If that
   *     is refused, it runs on
   */
  public PipelineStatus upgradeFrom(Version seen, Upgrade change, boolean stops)
      throws IOException {
    String name = seen.submission().name();
    var stopped = new AtomicBoolean();
    Parallel.Step stop =
        () -> {
          stop(name);
          stopped.set(true);
        };
    try {
      return upgrade(name, change, it -> (stops ? it.onceChecked(stop) : it).onlyFrom(seen));
    } catch (IllegalArgumentException refusal) {
      // The leader judges it again, by what has committed since the checks.
      if (stopped.get() && !history(name).ended()) {
        resume(name);
      }
      throw refusal;
    }
  }

  private PipelineStatus upgrade(String name, Upgrade change, UnaryOperator<Upgrader> how)
      throws IOException {
    PipelineStatus status =
        untilCurrent(() -> how.apply(new Upgrader(this, store, history(name), name, change)).run());
    return change.redirected().isEmpty() ? status : restorer().afterRedirect(status, change);
  }

  /** Throws what {@link #upgrade} would, as far as that can be known with no change to anything. */
  public void checkUpgrade(String name, Upgrade change) throws IOException {
    new Upgrader(this, store, history(name), name, change).check();
  }

  interface Preparation<T> {
    T run() throws IOException;
  }

  static <T> T untilCurrent(Preparation<T> upgrade) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return upgrade.run();
      } catch (Outdated e) {
        if (tries == UPGRADE_TRIES) {
          throw e;
        }
      }
    }
  }

  /** The leader has turned a request down, because of what happened while it was prepared. */
  static final class Outdated extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    Outdated(String name, String why) {
      super("%s changed while the command was on its way (%s); try again".formatted(name, why));
    }
  }

  /** {@code applied} is null unless the last values were to be written. */
  public record Repaired(PipelineStatus status, @Nullable AppliedRepair applied) {}

  /**
   * As {@link #upgrade}, with the code and the state that {@code reprise repair} has written.
   *
   * @param apply what the user says of any outputs' keys, or null to write no last values
   */
  public Repaired upgradeRepaired(
      String name, Path folder, Upgrade change, @Nullable Map<String, KeyMeaning> apply)
      throws IOException {
    return untilCurrent(
        () -> new Upgrader(this, store, history(name), name, change).runRepaired(folder, apply));
  }

  /** Starts a pipeline called {@code fork} from the state of another. */
  public PipelineStatus fork(String name, String fork, Upgrade change) throws IOException {
    return fork(name, fork, change, false, TableChoice.USUAL);
  }

  /**
   * Forks a pipeline that may be waiting for a restore.
   *
   * @param inputsWhole the operator's word that followed folders hold every file that came since
   *     the backup, which a fork of a pipeline that waits for a restore needs, and every file that
   *     a deleted relative has read, without which no row of that one's is taken back
   */
  public PipelineStatus fork(
      String name, String fork, Upgrade change, boolean inputsWhole, TableChoice tables)
      throws IOException {
    if (fork.equals(name)) {
      throw new IllegalArgumentException("a fork needs a name of its own");
    }
    return new Upgrader(this, store, history(name), fork, change)
        .withTables(tables, inputsWhole)
        .run();
  }

  /** Sends the record that a source is stuck at to its dead letters, and then says which it was. */
  public PipelineStatus setAside(String name, Map<String, String> outputs, Consumer<Crash> which)
      throws IOException {
    return untilCurrent(() -> setAsideOnce(name, outputs, which));
  }

  private PipelineStatus setAsideOnce(
      String name, Map<String, String> outputs, Consumer<Crash> which) throws IOException {
    History history = history(name);
    var stuck = StuckRecord.of(store, history);
    var change =
        Upgrade.of(null, stuck.parameter(history.version().submission().parameters()), outputs);
    PipelineStatus status = new Upgrader(this, store, history, name, change).run();
    which.accept(stuck.crash());
    return status;
  }

  /**
   * Returns once no task runs and all that was committed is published, or throws if it can't be.
   */
  public PipelineStatus stop(String name) throws IOException {
    PipelineStatus status = ask(new Request.Switch(name, true, history(name).switches()));
    if (status.state() == PipelineStatus.State.ENDING && status.published() < status.epoch()) {
      throw new IOException(
          "%s has stopped, but its output from epoch %d on is not published, and its leader keeps trying: %s"
              .formatted(name, status.published() + 1, status.problem()));
    }
    if (status.state() == PipelineStatus.State.ENDING && history(name).cursorsOwed()) {
      throw new IOException(
          "%s has stopped, but an input does not yet know where, and its leader keeps trying: %s"
              .formatted(name, status.problem()));
    }
    return status;
  }

  public PipelineStatus resume(String name) throws IOException {
    return ask(new Request.Switch(name, false, history(name).switches()));
  }

  /** What a pipeline's newest version was given. */
  public Submission running(String name) throws IOException {
    return history(name).version().submission();
  }

  /** The present URL of each output that would go to another place under these URLs. */
  public Map<String, String> outputsMovedBy(String name, Map<String, String> urls)
      throws IOException {
    Map<String, String> wanted = Urls.forNodes("output", urls);
    Map<String, String> moved = new TreeMap<>(history(name).version().submission().outputs());
    moved
        .entrySet()
        .removeIf(it ->
            OutputPlaces.locate(it.getValue())
                .isSurely(OutputPlaces.locate(wanted.getOrDefault(it.getKey(), it.getValue()))));
    return moved;
  }

  History history(String name) throws IOException {
    status(name); // Refuses a name that is unknown, or a cluster that is down.
    return new Manifest(store, name).read();
  }

  /** Returns once the node has no work left. After {@code undo}, it takes work again. */
  public void drain(String address, boolean undo) throws IOException {
    if (router.ask(new Request.Drain(address, undo)) instanceof Reply.Refused(String why)) {
      throw new IllegalArgumentException(why);
    }
  }

  /** Has the cluster write the formats of a later release, for good. */
  public Reply.Cluster raiseLevel(int level) throws IOException {
    OldRewinds.settle(this, store, level);
    return clusterIn(router.ask(new Request.RaiseLevel(level)));
  }

  private static Reply.Cluster clusterIn(Reply reply) {
    if (reply instanceof Reply.Refused(String why)) {
      throw new IllegalArgumentException(why);
    }
    return (Reply.Cluster) reply;
  }

  /** Calls each live node, and so shows it the secret. Returns those that did not answer. */
  public List<Member> greetEveryNode() throws IOException {
    return Parallel.map(
            Thread::startVirtualThread,
            nodes(),
            node -> {
              try {
                calls.call(node, new Request.Pulse());
                return List.<Member>of();
              } catch (NodeCalls.Unanswered _) {
                return List.of(node);
              }
            })
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Every pipeline, by name. */
  public List<PipelineStatus> status() throws IOException {
    return new StatusRound(this::overview, router::ask).all();
  }

  public PipelineStatus status(String name) throws IOException {
    return ask(new Request.Status(name));
  }

  /** How the pipeline has fared lately, oldest first. */
  public List<Reply.Trend.Point> trend(String name) throws IOException {
    return router.ask(new Request.Trend(name)) instanceof Reply.Trend(var points)
        ? points
        : List.of();
  }

  /** Stops the pipeline, and returns once its committed output is published or can't be. */
  public PipelineStatus cancel(String name) throws IOException {
    return ask(new Request.Cancel(name));
  }

  /** What a pipeline's inputs still hold on their servers once it is cancelled, a line for each. */
  public List<String> leftBehindBy(String name) throws IOException {
    return leftBehindBy(new Manifest(store, name).read().version().submission());
  }

  /** The same for what an earlier version's inputs hold, and the present one's do not. */
  public List<String> leftBehindSince(Submission earlier) throws IOException {
    List<String> lines = leftBehindBy(earlier);
    lines.removeAll(leftBehindBy(earlier.name()));
    return lines;
  }

  private static List<String> leftBehindBy(Submission version) {
    var connectors = new Connectors(version.name(), Connectors.class.getClassLoader());
    List<String> lines = new ArrayList<>();
    new TreeMap<>(version.inputs())
        .forEach((input, url) ->
            connectors
                .leftBehind(input, url)
                .ifPresent(it -> lines.add("input '" + input + "': " + it)));
    return lines;
  }

  /** Waits until the pipeline has finished or been cancelled, even if every node is restarted. */
  public PipelineStatus await(String name) throws IOException {
    Job.checkName(name);
    return statusIn(router.askUntilAnswered(new Request.Await(name)), name);
  }

  /** Has the pipeline choose its own parallelism from now on, until it is given one. */
  public PipelineStatus autoScale(String name, Scaling bounds) throws IOException {
    return ask(new Request.AutoScale(name, bounds, history(name).change()));
  }

  /** Returns once the pipeline runs at the new parallelism. */
  public PipelineStatus rescale(String name, int parallelism) throws IOException {
    return ask(new Request.Rescale(name, parallelism, Request.Seen.in(history(name), List.of())));
  }

  /**
   * Keeps the captures from {@code from} to {@code to} until {@code until}; a past one releases.
   */
  public PipelineStatus hold(String name, Instant from, Instant to, Instant until)
      throws IOException {
    checkRange(from, to);
    return keep(name, new Hold(from.toEpochMilli(), to.toEpochMilli(), until.toEpochMilli()));
  }

  PipelineStatus keep(String name, Hold hold) throws IOException {
    while (true) {
      try {
        return ask(new Request.Keep(name, hold, history(name).change()));
      } catch (Outdated _) {
        // Another hold has got in first, so each try that fails is another's that succeeds.
      }
    }
  }

  /** Erases the captures from {@code from} to {@code to}, or refuses if the store would not. */
  public PipelineStatus purge(String name, Instant from, Instant to) throws IOException {
    if (store.keepsVersions()) {
      throw new IllegalArgumentException(
          "the bucket of %s has or had versioning, so a purge would hide the captures and leave their data in old versions. Add --leave-versions, and then delete the old versions under %s yourself, or with a lifecycle rule"
              .formatted(store.url(), Layout.pipeline(name)));
    }
    return purgeLeavingVersions(name, from, to);
  }

  /** Deletes those captures, though a bucket with versioning keeps their data. */
  public PipelineStatus purgeLeavingVersions(String name, Instant from, Instant to)
      throws IOException {
    checkRange(from, to);
    Job.checkName(name);
    deleteLeftovers(name);
    return ask(purging(store, name, from, to));
  }

  /**
   * Deletes the last state and the code of a pipeline that has ended and has no captures, and frees
   * its name.
   */
  public void forget(String name) throws IOException {
    forget(history(name));
  }

  /**
   * Frees what the inputs of a pipeline that is about to be {@linkplain #forget forgotten} hold on
   * their servers, and returns a line for each thing that is left.
   */
  public List<String> releaseInputs(String name) throws IOException {
    return new InputRelease(name).ask(this);
  }

  /** Throws what {@link #forget} would throw even after a purge. */
  public void checkMayForget(String name) throws IOException {
    History history = history(name);
    String obstacle = history.obstacleBesidesCaptures(System.currentTimeMillis());
    if (obstacle != null) {
      throw new IllegalArgumentException("%s can't be deleted, as %s".formatted(name, obstacle));
    }
    checkMayForget(history);
  }

  private void checkMayForget(History history) throws IOException {
    new ForgetCheck(history.version().submission().name()).make(this, store);
  }

  void forget(History history) throws IOException {
    checkMayForget(history);
    var request =
        new Request.Forget(history.version().submission().name(), history.version().request());
    if (router.ask(request) instanceof Reply.Refused(String why)) {
      throw new IllegalArgumentException(why);
    }
  }

  static Request.Purge purging(Store store, String name, Instant from, Instant to)
      throws IOException {
    // A range that went on would take each new epoch too, for as long as the request is repeated.
    // This machine's clock may be slow, so the present is also taken from the controller's pulse.
    long pulse = Term.current(store).map(Term::pulseMillis).orElse(0L);
    long now = Math.max(System.currentTimeMillis(), pulse + PULSE_AGE_MILLIS);
    long end = Math.max(from.toEpochMilli(), Math.min(to.toEpochMilli(), now));
    return new Request.Purge(name, from.toEpochMilli(), end);
  }

  /** A fork that was interrupted leaves its code and state under a name that no leader sweeps. */
  private void deleteLeftovers(String name) throws IOException {
    if (isTaken(name)) {
      return;
    }
    List<Store.Listed> copies = new ArrayList<>(store.list(Layout.data(name, 0, 0), ""));
    copies.addAll(store.list(Layout.jars(name), ""));
    if (!copies.isEmpty() && !isTaken(name)) {
      Parallel.forEach(Thread::startVirtualThread, copies, it -> store.delete(it.name()));
      throw new IllegalArgumentException(
          "no pipeline is called '%s', but an interrupted command had left %d objects under that name, which are now deleted"
              .formatted(name, copies.size()));
    }
  }

  /**
   * Puts a request to the service of any one node, and streams its reply, which the caller closes.
   * If the service throws or the node is lost, so does reading: a reply is never just short.
   */
  public InputStream query(byte[] request) throws IOException {
    List<Member> nodes = nodes();
    if (nodes.isEmpty()) {
      throw new IOException("no node has joined the cluster yet");
    }
    return calls.query(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())), request);
  }

  List<Footprint> marks(MarkSurvey survey) throws IOException {
    return survey.ask(this);
  }

  InputStream query(Member node, byte[] request) {
    return calls.query(node, request);
  }

  @Override
  public void close() {
    calls.close();
  }

  PipelineStatus ask(Request.OfPipeline request) throws IOException {
    Job.checkName(request.pipeline());
    var sent = new AtomicBoolean();
    try {
      return statusIn(router.ask(request, () -> sent.set(true)), request.pipeline());
    } catch (NoCluster e) {
      throw sent.get() && !request.onlyReads()
          ? new NoCluster(fate(request) + ", but " + e.getMessage())
          : e;
    }
  }

  /** What became of a request whose cluster went before it answered. */
  private String fate(Request.OfPipeline request) throws IOException {
    String id =
        switch (request) {
          case Request.Submit submit -> submit.id();
          case Request.Upgrade upgrade -> upgrade.id();
          default -> "";
        };
    return new Manifest(store, request.pipeline())
            .read().versions().stream().anyMatch(version -> version.request().equals(id))
        ? "the request had been taken, and %s goes on with it once a node is back"
            .formatted(request.pipeline())
        : "the request may have been taken, as `reprise status` will show";
  }

  private static PipelineStatus statusIn(Reply reply, String name) {
    return switch (reply) {
      case Reply.Done(PipelineStatus status) -> status;
      case Reply.Refused(String why) -> throw new IllegalArgumentException(why);
      case Reply.Outdated(String why) -> throw new Outdated(name, why);
      case Reply.Unknown() ->
          throw new IllegalArgumentException(
              "no pipeline is called '" + name + "'; `reprise status` lists them");
      default -> throw new IllegalStateException("unexpected reply " + reply);
    };
  }

  /**
   * {@code jar} is asked for only if a node must look at an input or an output. The code must not
   * have the outputs that are {@code unwritten}.
   */
  Plan plan(
      Job job,
      int parallelism,
      StoredJar jar,
      Map<String, List<Plan.Partition>> known,
      boolean isNew,
      Set<String> unwritten)
      throws IOException {
    Map<String, String> written = new TreeMap<>(job.outputs());
    written.keySet().removeAll(unwritten);
    try (PipelineCode code =
        isNew ? PipelineCode.onNode(job.jar()) : PipelineCode.load(job.jar())) {
      Dataflow defined = Dataflow.of(code.get(), job.parameters());
      if (isNew) {
        defined.checkAsNew();
      }
      if (isNew && defined.hasDates() && !Gate.DATES.isOpenAt(overview().level())) {
        throw new IllegalArgumentException(
            "a Date or a Timestamp in a type needs feature level %d. Once every node runs this release, run `reprise level --raise %1$d`"
                .formatted(Gate.DATES.level()));
      }
      SenderCheck.check(this, job.name(), defined, written);
      for (String input : FolderUrl.followed(job.inputs())) {
        FolderUrl.checkKnownAt(overview().level(), Objects.requireNonNull(job.inputs().get(input)));
      }
      for (String url : job.inputs().values()) {
        InputOrder order = InputUrl.parse(url).order();
        if (order.awaitedByReaders() != null) {
          order.checkKnownAt(overview().level());
        }
      }
      Set<String> awaited = InputOrder.awaitedAmong(job.inputs());
      var here = new Connectors(job.name(), code.get().getClass().getClassLoader());
      Plan plan =
          Planner.plan(
              code,
              job.parameters(),
              job.inputs(),
              written,
              parallelism,
              (name, url) ->
                  known.containsKey(name)
                      ? known.get(name)
                      : Connectors.isFolder(url)
                          ? forThisCluster(
                              Planner.partitions(here, name, url, awaited.contains(name)))
                          : EndpointSurvey.ofInput(
                                  job.name(), jar.get(), name, url, awaited.contains(name))
                              .ask(this)
                              .partitions());
      Integer version = plan.scriptVersion();
      if (version != null && overview().level() < PlanRule.levelOf(version)) {
        throw new IllegalArgumentException(
            "plan version %d needs feature level %d. Once every node runs this release, run `reprise level --raise %2$d`"
                .formatted(version, PlanRule.levelOf(version)));
      }
      if (plan.hasRegistryKeys() && !Gate.REGISTRY_KEYS.isOpenAt(overview().level())) {
        throw new IllegalArgumentException(
            "keys with a schema registry need feature level %d. Once every node runs this release, run `reprise level --raise %1$d`"
                .formatted(Gate.REGISTRY_KEYS.level()));
      }
      Map<String, String> limits = new TreeMap<>();
      Map<String, Plan.@Nullable Tenancy> tenancies = new TreeMap<>();
      for (var output : job.outputs().entrySet()) {
        if (!Connectors.isFolder(output.getValue())) {
          EndpointSurvey.Answer own =
              new EndpointSurvey(
                      job.name(),
                      jar.get(),
                      false,
                      output.getKey(),
                      output.getValue(),
                      plan.rowsOf(output.getKey()),
                      false,
                      null,
                      overview().level())
                  .ask(this);
          if (own.limits() != null) {
            limits.put(output.getKey(), own.limits());
          }
          tenancies.put(output.getKey(), own.tenancy());
        }
      }
      return tenancies.isEmpty() || !Gate.TENANCIES.isOpenAt(overview().level())
          ? plan.withLimits(limits)
          : plan.withLimits(limits).withTenancies(tenancies::get);
    }
  }

  private List<Plan.Partition> forThisCluster(List<Plan.Partition> ofFolder) throws IOException {
    if (ofFolder.stream().noneMatch(FileRange::isRange)) {
      return ofFolder;
    }
    int level = overview().level();
    return ofFolder.stream().map(it -> FileRange.atLevel(it, level)).toList();
  }

  interface StoredJar {
    StoredObject get() throws IOException;
  }

  /** The name is the jar's hash and then {@code suffix}. */
  static StoredObject describeJar(Job job, byte[] jar, String suffix) {
    return Checked.describe(
        Layout.code(job.name(), CodeFiles.sha256(jar) + suffix), ByteBuffer.wrap(jar));
  }

  StoredObject storeJar(Job job, String suffix) throws IOException {
    byte[] jar = Files.readAllBytes(job.jar());
    StoredObject code = describeJar(job, jar, suffix);
    nodes(); // Nothing is stored unless a cluster is up.
    if (store.list(code.name(), "").stream().noneMatch(it -> it.name().equals(code.name()))) {
      store.put(code.name(), ByteBuffer.wrap(jar));
    }
    return code;
  }

  static void checkJar(Path jar) throws IOException {
    if (!Files.isRegularFile(jar)) {
      throw new IllegalArgumentException(jar + " is not a file; build the pipeline's jar first");
    }
    if (Files.size(jar) > MAX_JAR_BYTES) {
      throw new IllegalArgumentException(
          jar + " is larger than the limit of " + (MAX_JAR_BYTES >> 20) + " MiB");
    }
  }

  private static void checkRange(Instant from, Instant to) {
    if (to.isBefore(from)) {
      throw new IllegalArgumentException(
          "the range ends at " + to + ", before it starts at " + from);
    }
  }
}

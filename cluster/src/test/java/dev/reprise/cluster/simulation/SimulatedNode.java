package dev.reprise.cluster.simulation;

import dev.reprise.api.connect.CursorWriter;
import dev.reprise.cluster.control.ControlPlane;
import dev.reprise.connect.sink.LoadedSink;
import dev.reprise.connect.sink.NodeOutputs;
import dev.reprise.protocol.Checkup;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Environment;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.NodeShare;
import dev.reprise.runtime.Assignment;
import dev.reprise.runtime.ProcessorShare;
import dev.reprise.runtime.ProcessorWatch;
import dev.reprise.runtime.Report;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.FeatureLevel;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.WarmRuns;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** The real control plane, in a simulated process. */
final class SimulatedNode extends Host implements Environment {
  private final ControlPlane plane;
  private final NodeOutputs outputs = new NodeOutputs(store, this::open, this::monotonicMillis);
  private final long clockErrorMillis;
  private long fullUntil;
  long heldUpUntil;
  private final FeatureLevel.Supported levels = world.releaseAt.apply(member.port());
  final ModelRoom room = new ModelRoom(this);
  final ModelDisk disk = new ModelDisk(this);

  /** How much longer than usual a barrier takes to pass this node's tasks. */
  long barrierDelayMillis;

  /** How much longer than usual its tasks' uploads take. */
  long uploadDelayMillis;

  /** How long compiling ahead takes, and how many results of that the node is holding. */
  long compileMillis = 300;

  int compilations;

  /** How much longer than usual this node's logs take to land. */
  long logDelayMillis;

  /** Whether state and output leave the store no time for this node's logs. */
  boolean logsStuck;

  /** Whether a deployment that comes with no tasks fails at once. */
  boolean stopsGuests;

  /** The last that it deployed. */
  ModelTasks tasks;

  boolean reportedLosses;

  Illness illness = Illness.NONE;

  /** How many uploads share this node's link, each taking its part of it. */
  int uploadsUnderWay;

  String cores = member.address();

  /** How much its core does in a second, beside an ordinary one. */
  double speed = 1;

  /** The share of their time that its host leaves its tasks, or 0 if it does not watch that. */
  double processorShare;

  private int badLooks;
  private long lateWriteMillis;

  /** Whether any roster that it was sent has had a sick node. */
  boolean heardOfSickness;

  SimulatedNode(World world, Member member) {
    super(world, member);
    clockErrorMillis = time.between(-world.clockErrorMillis, world.clockErrorMillis);
    plane = new ControlPlane(member, this);
    after(0, plane::start);
  }

  /** As SIGTERM does, but for its limit of time. */
  void terminate(Runnable over) {
    after(0, () -> plane.drain(over));
  }

  void sawFullStore() {
    fullUntil = time.now() + 2_000;
  }

  @Override
  void receive(Member from, ControlMessage message) {
    heardOfSickness |=
        message instanceof ControlMessage.Orders orders
            && orders.roster() != null
            && !orders.roster().sick().isEmpty();
    plane.receive(from, message);
  }

  @Override
  void disconnected(Member peer) {
    plane.disconnected(peer);
  }

  @Override
  public long wallMillis() {
    return Timeline.START_MILLIS + time.now() + clockErrorMillis;
  }

  @Override
  public long monotonicMillis() {
    return time.now() - 1_000_000_000L * member.port();
  }

  @Override
  public void schedule(long delayMillis, Runnable action) {
    after(delayMillis, action);
  }

  @Override
  public void send(Member to, ControlMessage message) {
    if (message instanceof ControlMessage.Deploy deploy) {
      Violation.check(
          !world.copyWaits, "a copy runs nothing until it is restored", deploy.pipeline());
      world.ledger(deploy.pipeline()).deploying(member, deploy.assignment());
    }
    if (!world.intercepts.test(new World.Sent(this, to, message))) {
      world.network.send(member, to, message);
    }
  }

  @Override
  public void leaderFailed(String pipeline, RuntimeException defect) {
    throw defect;
  }

  @Override
  public void quit(String why) {
    Violation.check(
        world.term().level() > levels.newest(), "a node quits only if its release is too old", why);
    world.kill(this, false);
  }

  @Override
  public int firstLevel() {
    return levels().newest();
  }

  @Override
  public FeatureLevel.Supported levels() {
    return levels;
  }

  @Override
  public Store store() {
    return store;
  }

  @Override
  public String storeHome() {
    return world.home;
  }

  /** Its disk never outlasts a restore, which leaves the most to the marks. */
  @Override
  public void remember(History history) {}

  @Override
  public boolean reportedLosses() {
    return reportedLosses;
  }

  @Override
  public LoadedSink sink(Submission submission, String output, String url) {
    if (url.equals(ModelTable.URL)) {
      return new LoadedSink(new ModelTable(this, submission.name()), () -> {});
    }
    if (url.equals(LossyTable.URL)) {
      return new LoadedSink(world.table.sink(this, submission.name()), () -> {});
    }
    if (world.sinksUseIntents) {
      return new LoadedSink(new IntentSink(this, url), () -> {});
    }
    return new LoadedSink(new ModelSink(this, submission.name(), url), () -> {});
  }

  @Override
  public CursorWriter cursorWriter(Submission submission, String input) {
    return new ModelQueue(this, submission.name());
  }

  @Override
  public Store open(String url) {
    return RemoteFolder.open(this, url);
  }

  @Override
  public NodeOutputs outputs() {
    return outputs;
  }

  @Override
  public <T> T await(Consumer<Consumer<T>> start) {
    var result = new AtomicReference<T>();
    Fiber.suspend(resume ->
        after(
            0,
            () ->
                start.accept(value -> {
                  result.set(value);
                  after(0, resume);
                })));
    return result.get();
  }

  @Override
  public <T> void io(Work<T> work, Consumer<T> done, Consumer<Exception> failed) {
    Runnable body =
        () -> {
          try {
            T result = work.run();
            after(0, () -> done.accept(result));
          } catch (IOException e) {
            after(0, () -> failed.accept(e));
          } catch (CompletionException e) {
            throw e.getCause() instanceof Violation violation ? violation : new AssertionError(e);
          } catch (Exception e) {
            throw new AssertionError("only a store may fail", e);
          }
        };
    after(0, () -> Fiber.start(body));
  }

  @Override
  public WarmRuns warmRuns(WarmRuns.Purpose purpose) {
    return disk.keep();
  }

  @Override
  public void warmJar(StoredObject jar) {}

  @Override
  public Compiling compile(Submission submission, Plan plan) {
    long doneAt = time.now() + compileMillis;
    compilations++;
    return new Compiling() {
      @Override
      public boolean isDone() {
        return time.now() >= doneAt;
      }

      @Override
      public void close() {
        compilations--;
      }
    };
  }

  @Override
  public long restlessMillis() {
    return world.restlessMillis;
  }

  @Override
  public String processors() {
    return cores;
  }

  @Override
  public void examine(Consumer<Checkup> done, Runnable failed) {
    boolean refused = store.cutOff || illness == Illness.CANNOT_WRITE;
    long storeMillis = time.between(10, 40) * (1 + uploadsUnderWay) + illness.uploadMillis();
    for (int call = 0; call < 2; call++) { // A write and a deletion.
      refused |= world.shared.refuses(time);
      storeMillis += world.shared.stallMillis.applyAsLong(this, "cluster/checkup");
    }
    // A late write is put down as no quicker than the late one before it.
    boolean late = storeMillis > 2_000;
    long reported = late ? Math.max(2_000, lateWriteMillis) : storeMillis;
    lateWriteMillis = late ? storeMillis : 0;
    var checkup =
        new Checkup(
            new ProcessorShare(
                1, illness == Illness.SLOW_PROCESSOR ? 0.2 : time.between(70, 100) / 100.0, cores),
            new Checkup.Write(
                illness == Illness.SLOW_DISK ? 2_000 : time.between(1, 30),
                illness == Illness.FULL_DISK ? "no space left on device" : null,
                false),
            new Checkup.Write(reported, refused ? "the store can't be reached" : null, late),
            uploadsUnderWay);
    long millis = Math.max(checkup.disk().millis(), Math.min(2_000, storeMillis));
    after(Math.max(1_000, millis), () -> done.accept(checkup));
  }

  @Override
  public void watchProcessor(Consumer<ProcessorWatch.Reading> done) {
    badLooks = processorShare < ProcessorShare.SLOW && processorShare > 0 ? badLooks + 1 : 0;
    done.accept(
        processorShare == 0
            ? null
            : new ProcessorWatch.Reading(processorShare, cores, badLooks * Context.TICK_MILLIS));
  }

  @Override
  public Executor threads() {
    return Runnable::run;
  }

  @Override
  public boolean storeFull() {
    return time.now() < fullUntil;
  }

  @Override
  public boolean awaitsRoom() {
    return time.now() < heldUpUntil;
  }

  @Override
  public double stateDiskUsed() {
    return 0;
  }

  @Override
  public double logRoomUsed() {
    return room.used();
  }

  @Override
  public void deploy(
      Assignment assignment,
      Map<Integer, Member> nodes,
      List<Integer> places,
      Consumer<Report> reports,
      Consumer<NodeShare> ready,
      Consumer<Exception> failed) {
    Violation.check(
        assignment.level() <= levels.newest(),
        "no task runs at a level that its release lacks",
        this);
    after(
        time.between(1, 60),
        () -> {
          if (world.shared.down || store.cutOff) {
            failed.accept(new IOException("the jar can't be read"));
          } else if (illness == Illness.FULL_DISK) {
            failed.accept(new IOException("no space left on device"));
          } else {
            tasks = new ModelTasks(this, assignment, nodes, places, reports);
            ready.accept(tasks);
          }
        });
  }
}

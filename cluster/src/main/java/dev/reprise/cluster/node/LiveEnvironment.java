package dev.reprise.cluster.node;

import dev.reprise.api.connect.CursorWriter;
import dev.reprise.client.FamilyCall;
import dev.reprise.client.InputRelease;
import dev.reprise.client.ReadNote;
import dev.reprise.client.StoreCall;
import dev.reprise.client.TableCall;
import dev.reprise.cluster.control.ControlPlane;
import dev.reprise.connect.sink.LoadedSink;
import dev.reprise.connect.sink.NodeOutputs;
import dev.reprise.host.Threads;
import dev.reprise.protocol.Checkup;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Environment;
import dev.reprise.protocol.Farewell;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.NodeShare;
import dev.reprise.protocol.Patience;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Sampling;
import dev.reprise.protocol.Term;
import dev.reprise.protocol.access.Caller;
import dev.reprise.protocol.access.Keyring;
import dev.reprise.protocol.access.Need;
import dev.reprise.protocol.net.Messages;
import dev.reprise.protocol.net.Query;
import dev.reprise.protocol.net.Secret;
import dev.reprise.protocol.net.Transport;
import dev.reprise.protocol.net.Visitor;
import dev.reprise.runtime.Assignment;
import dev.reprise.runtime.ProcessorShare;
import dev.reprise.runtime.ProcessorWatch;
import dev.reprise.runtime.Report;
import dev.reprise.runtime.Worker;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.StoreHome;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.FeatureLevel;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.WarmRuns;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the control plane on real clocks, threads and sockets. */
final class LiveEnvironment implements Environment, Transport.Listener {
  private static final long RESTLESS_MILLIS = Long.getLong("reprise.restlessMillis", 0);
  private static final Logger LOG = LoggerFactory.getLogger(LiveEnvironment.class);
  private static final int CORES_A_NETWORK_THREAD = 8;
  private static final int QUERIES_AT_ONCE = 4;

  /** Submissions query too, and a deployment tool may make hundreds at once. */
  private static final int QUERY_WAIT_SECONDS = 5;

  private final Store store;
  private final int firstLevel;
  private final CheckedClock clock;
  private final Sampling sampling;
  private final Patience patience;
  private final Worker worker;
  private final Deployer deployer;
  private final JarCache jars;
  private final String processors;
  private final CheckupRunner checkupRunner;
  private final ProcessorWatch processorWatch;
  private final Endpoints endpoints;
  private final Secret secret;
  private final Gatekeeper gatekeeper;
  private final KeptFootprints footprints;
  private final Node.Service service;
  private final Semaphore queries = new Semaphore(QUERIES_AT_ONCE);
  private final ControlThread control;
  private final Transport transport;

  /** Platform threads: tasks that never yield would keep virtual ones from committing an epoch. */
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Threads.shared("reprise-io"));

  /** Null until the node has joined. Only the control thread uses it. */
  private @Nullable ControlPlane plane;

  LiveEnvironment(
      Store store,
      NodeFolder folder,
      Secret secret,
      Keyring keyring,
      Worker worker,
      JarCache jars,
      KeptFootprints footprints,
      Node.Service service,
      Sampling sampling,
      Patience patience,
      Consumer<Throwable> onCrash)
      throws IOException {
    this.store = store;
    this.firstLevel = Term.levelOf(store);
    this.clock = new CheckedClock(store, System::currentTimeMillis, this::monotonicMillis, threads);
    this.sampling = sampling;
    this.patience = patience;
    this.worker = worker;
    this.jars = jars;
    this.processors = ProcessorShare.allowedCores();
    this.processorWatch = new ProcessorWatch(processors);
    this.endpoints = new Endpoints(jars);
    this.secret = secret;
    this.gatekeeper = new Gatekeeper(store, keyring, threads);
    this.footprints = footprints;
    this.service = service;
    this.control = new ControlThread(onCrash);
    int cores = Runtime.getRuntime().availableProcessors();
    this.transport =
        new Transport(keyring, Math.ceilDiv(cores, CORES_A_NETWORK_THREAD), this, patience);
    this.checkupRunner = new CheckupRunner(store, jars, worker, threads);
    this.deployer = new Deployer(store, folder, worker, jars, footprints, transport, threads);
  }

  Member join(InetSocketAddress listen, String advertisedHost) throws IOException {
    Member self = transport.listen(listen, advertisedHost);
    control.execute(() -> {
      plane = new ControlPlane(self, this);
      plane.start();
    });
    return self;
  }

  /** Once the node has joined, it replaces a secret that a restore has brought back. */
  void renewSecret(Keyring keyring) {
    if (keyring.isSecretDue()) {
      Runnable again = () -> schedule(Context.BEAT_MILLIS, () -> renewSecret(keyring));
      tell(plane -> {
        if (plane.hasJoined()) {
          io(
              () -> {
                keyring.changeSecretIfDue();
                return true;
              },
              _ -> LOG.info("The store has been restored, so the cluster has a new secret"),
              _ -> again.run());
        } else {
          again.run();
        }
      });
    }
  }

  /** Completes once this node's work has moved to others, or has nowhere to go. */
  CompletableFuture<Void> drain() {
    var over = new CompletableFuture<Void>();
    tell(plane -> plane.drain(() -> over.complete(null)));
    return over;
  }

  /** The share of its room that waiting logs take, or infinity while tasks may add to them. */
  double logsLeft() {
    return worker.hasTasks() ? Double.POSITIVE_INFINITY : worker.logRoomUsed();
  }

  @Override
  public long wallMillis() {
    return clock.millis();
  }

  @Override
  public long restlessMillis() {
    return RESTLESS_MILLIS;
  }

  @Override
  public Patience patience() {
    return patience;
  }

  @Override
  public long monotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public void schedule(long delayMillis, Runnable action) {
    control.schedule(delayMillis, action);
  }

  @Override
  public void send(Member to, ControlMessage message) {
    if (to.equals(transport.self())) {
      tell(plane -> plane.receive(to, message));
    } else if (message instanceof ControlMessage.Ping) {
      transport.sendAmongBatches(to, Messages.encode(message));
    } else if (message
        instanceof ControlMessage.Deploy(var name, var attempt, var share, var seating, var roll)) {
      transmit(to, new ControlMessage.Deploy(name, attempt, share.lean(), seating, roll));
    } else {
      transmit(to, message);
    }
  }

  /** Any message may be lost, so one that can't be sent costs an attempt, and not the node. */
  private void transmit(Member to, ControlMessage message) {
    try {
      transport.send(to, Messages.encode(message));
    } catch (IllegalArgumentException e) {
      LOG.error("Dropped a {} for {}: {}", message.getClass().getSimpleName(), to, e.getMessage());
    }
  }

  /** Decodes on the control thread, so that a long message holds up no batches. */
  @Override
  public void received(Member from, byte[] bytes) {
    tell(plane -> {
      try {
        plane.receive(from, Messages.decode(bytes));
      } catch (IOException e) {
        LOG.warn("Dropped a message from {} that can't be read: {}", from, e.getMessage());
      }
    });
  }

  @Override
  public void asked(Visitor client, byte[] bytes) {
    threads.execute(() -> {
      try {
        if (Messages.decode(bytes) instanceof ControlMessage.Ask ask) {
          admit(client, ask);
        }
      } catch (IOException e) {
        LOG.warn("Dropped a request from {} that can't be read: {}", client.host(), e.getMessage());
      }
    });
  }

  private void admit(Visitor client, ControlMessage.Ask ask) {
    try {
      Caller caller = gatekeeper.admit(client, List.of(Need.of(ask.request())));
      tell(plane -> plane.ask(client.member(), ask, caller::visiblePartOf));
    } catch (IOException e) {
      String why = String.valueOf(e.getMessage());
      transmit(
          client.member(),
          new ControlMessage.Answer(
              ask.id(),
              e instanceof AccessDeniedException ? new Reply.Refused(why) : new Reply.Retry(why)));
    }
  }

  @Override
  public void queried(Query query) {
    threads.execute(() -> query.answer((request, reply) -> serve(query.asker(), request, reply)));
  }

  private void serve(Visitor client, byte[] request, OutputStream reply) throws Exception {
    StoreCall call = StoreCall.in(request);
    if (call != null) {
      call.answer(store, gatekeeper.admit(client, call.needs()), request, reply);
      return;
    }
    TableCall table = TableCall.in(request);
    if (table != null) {
      var _ = gatekeeper.admit(client, List.of(table.need()));
      new TableService(store, endpoints, table).answer(reply);
      return;
    }
    FamilyCall family = FamilyCall.in(request);
    if (family != null) {
      var _ = gatekeeper.admit(client, family.needs());
      reply.write(Json.bytes(family.answer(store, endpoints::marks)));
      return;
    }
    Caller caller =
        gatekeeper.admit(
            client, List.of(Endpoints.isSurvey(request) ? Endpoints.NEED : service.need(request)));
    if (endpoints.answer(request, reply)) {
      return;
    }
    if (!queries.tryAcquire(QUERY_WAIT_SECONDS, TimeUnit.SECONDS)) {
      throw new IOException("the node is busy with " + QUERIES_AT_ONCE + " other queries");
    }
    try {
      service.actingFor(caller).serve(store, request, reply);
    } finally {
      queries.release();
    }
  }

  @Override
  public void disconnected(Member peer, String reason) {
    LOG.debug("No connection to {}: {}", peer, reason);
    tell(plane -> plane.disconnected(peer));
  }

  /** A ping may be queued behind those batches, which show as much. */
  @Override
  public void batchesFlow(Member node) {
    tell(plane -> plane.receive(node, new ControlMessage.Ping()));
  }

  @Override
  public void batchesCut(Member node) {
    tell(plane -> plane.batchesCut(node));
  }

  private void tell(Consumer<ControlPlane> news) {
    control.execute(() -> {
      if (plane != null) {
        news.accept(plane);
      }
    });
  }

  @Override
  public void leaderFailed(String pipeline, RuntimeException defect) {
    LOG.error("The leader of {} failed, and gives it up", pipeline, defect);
  }

  @Override
  public void quit(String why) {
    throw new Node.Unwanted(why);
  }

  @Override
  public int firstLevel() {
    return firstLevel;
  }

  @Override
  public FeatureLevel.Supported levels() {
    return FeatureLevel.Supported.BY_THIS_RELEASE;
  }

  @Override
  public Store store() {
    return store;
  }

  @Override
  public LoadedSink sink(Submission submission, String output, String url) throws IOException {
    return endpoints.sink(submission, output, url);
  }

  @Override
  public Map<String, String> ignoredFields(Submission submission) throws IOException {
    return endpoints.ignoredFields(submission);
  }

  @Override
  public CursorWriter cursorWriter(Submission submission, String input) throws IOException {
    return endpoints.cursorWriter(submission, input);
  }

  @Override
  public void releaseInputs(History history) {
    String name = history.version().submission().name();
    try {
      for (String left : new InputRelease(name).free(store, history)) {
        LOG.warn("The state of {} is expiring, and this is left of its {}", name, left);
      }
    } catch (IOException | RuntimeException e) { // No connector may keep the state from going.
      LOG.warn("The inputs of {} were not freed: {}", name, e.toString());
    }
  }

  @Override
  public Store open(String url) {
    return Stores.open(url);
  }

  @Override
  public <T> void io(Work<T> work, Consumer<T> done, Consumer<Exception> failed) {
    threads.execute(() -> {
      try {
        T result = work.run();
        control.execute(() -> done.accept(result));
      } catch (Exception e) {
        control.execute(() -> failed.accept(e));
      } catch (Error e) {
        control.execute(() -> failed.accept(new ExecutionException(e)));
      }
    });
  }

  @Override
  public <T> T await(Consumer<Consumer<T>> start) throws IOException {
    var result = new LinkedBlockingQueue<T>();
    control.execute(() -> start.accept(result::add));
    try {
      return result.take();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public String sealRead(Map<String, List<FileRead>> read) throws IOException {
    return new ReadNote(read).seal(secret);
  }

  @Override
  public void remember(History history) {
    footprints.remember(history);
  }

  @Override
  public boolean reportedLosses() {
    return footprints.anyReported();
  }

  @Override
  public String storeHome() throws IOException {
    return StoreHome.of(store);
  }

  @Override
  public NodeOutputs outputs() {
    return worker.outputs();
  }

  @Override
  public Executor threads() {
    return threads;
  }

  @Override
  public WarmRuns warmRuns(WarmRuns.Purpose purpose) {
    return worker.warmRuns(purpose);
  }

  @Override
  public void warmJar(StoredObject jar) {
    threads.execute(() -> {
      try {
        jars.giveBack(jar, jars.take(jar));
      } catch (IOException e) {
        LOG.debug("{} will be fetched when it is needed", jar.name(), e);
      }
    });
  }

  @Override
  public @Nullable Compiling compile(Submission submission, Plan plan) {
    return deployer.compile(submission, plan);
  }

  @Override
  public String processors() {
    return processors;
  }

  @Override
  public void examine(Consumer<Checkup> done, Runnable failed) {
    io(checkupRunner::examine, done, _ -> failed.run());
  }

  @Override
  public void watchProcessor(Consumer<ProcessorWatch.@Nullable Reading> done) {
    io(
        () -> Optional.ofNullable(processorWatch.look()),
        reading -> done.accept(reading.orElse(null)),
        _ -> done.accept(null));
  }

  @Override
  public Sampling sampling() {
    return sampling;
  }

  @Override
  public boolean storeFull() {
    return worker.storeFull();
  }

  @Override
  public boolean awaitsRoom() {
    return worker.awaitsRoom();
  }

  @Override
  public double logRoomUsed() {
    return worker.logRoomUsed();
  }

  @Override
  public double stateDiskUsed() {
    return worker.stateDiskUsed();
  }

  @Override
  public void deploy(
      Assignment assignment,
      Map<Integer, Member> nodes,
      List<Integer> places,
      Consumer<Report> reports,
      Consumer<NodeShare> ready,
      Consumer<Exception> failed) {
    var lost = new CompletableFuture<String>();
    Consumer<Report> reportsHere = report -> control.execute(() -> reports.accept(report));
    io(
        () -> deployer.deploy(assignment, nodes, places, reportsHere, lost::complete),
        tasks -> {
          ready.accept(tasks);
          var _ =
              lost.thenAccept(why ->
                  control.execute(() -> {
                    if (!tasks.closed()) {
                      failed.accept(new IOException(why));
                    }
                  }));
        },
        failed);
  }

  void close(StopLimits limits) {
    var members = new CompletableFuture<List<Member>>();
    control.finishWith(() -> {
      if (plane != null) {
        members.complete(plane.members());
        plane.stop();
      }
    });
    control.awaitEnd(limits.calls());
    // Closed connections start an election, which would otherwise race with the farewell.
    if (members.isDone()) {
      sayFarewell(members.join(), limits.notes());
    }
    transport.close();
    deployer.close();
    threads.shutdownNow();
    try {
      if (!threads.awaitTermination(limits.calls().toMillis(), TimeUnit.MILLISECONDS)) {
        LOG.warn("Stopping although calls to the store are still under way");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A store that does not answer at once must not hold up stopping. */
  private void sayFarewell(List<Member> members, Duration limit) {
    try {
      threads
          .submit(() -> {
            Farewell.leave(store, transport.self(), members);
            return true;
          })
          .get(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      LOG.debug("Left no farewell: {}", e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

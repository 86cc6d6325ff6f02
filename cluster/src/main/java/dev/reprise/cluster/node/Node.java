package dev.reprise.cluster.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.reprise.capture.recorder.LogDisk;
import dev.reprise.host.SpareCarriers;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Padding;
import dev.reprise.protocol.Patience;
import dev.reprise.protocol.Sampling;
import dev.reprise.protocol.Term;
import dev.reprise.protocol.access.Caller;
import dev.reprise.protocol.access.Keyring;
import dev.reprise.protocol.access.Need;
import dev.reprise.protocol.net.Secret;
import dev.reprise.runtime.Worker;
import dev.reprise.store.Anchors;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoreHome;
import dev.reprise.store.Stores;
import dev.reprise.store.backup.StoreCopy;
import dev.reprise.store.manifest.FeatureLevel;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of a cluster: it runs tasks, and may be elected controller or lead pipelines. */
public final class Node implements AutoCloseable {
  /**
   * How a node runs.
   *
   * @param dir the node's caches, which no other node may use
   * @param advertisedHost how others reach this node, if not by the address that it listens on
   * @param memoryBytes for state and logs, outside the heap; 0 for the default
   * @param diskBytes for cached state; 0 for the default
   * @param logDiskBytes for logs that wait for the store; 0 for the default
   */
  public record Options(
      String store,
      Path dir,
      InetSocketAddress listen,
      @Nullable String advertisedHost,
      long memoryBytes,
      long diskBytes,
      long logDiskBytes,
      Patience patience) {

    public Options(
        String store,
        Path dir,
        InetSocketAddress listen,
        @Nullable String advertisedHost,
        long memoryBytes,
        long diskBytes,
        long logDiskBytes) {
      this(
          store, dir, listen, advertisedHost, memoryBytes, diskBytes, logDiskBytes, Patience.USUAL);
    }

    public Options with(Patience other) {
      return new Options(
          store, dir, listen, advertisedHost, memoryBytes, diskBytes, logDiskBytes, other);
    }

    /** Any free loopback port, and default limits. */
    public static Options local(String store, Path dir) {
      return new Options(
          store, dir, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, 0, 0, 0);
    }
  }

  /** Answers clients' queries, which are work that is better done close to the store. */
  public interface Service {
    Service NONE =
        (_, _, _) -> {
          throw new IOException("this node answers no queries");
        };

    /** Blocks on a thread of its own. The message of anything that it throws reaches the client. */
    void serve(Store store, byte[] request, OutputStream reply) throws Exception;

    /** What a client must be allowed for that request. */
    default Need need(byte[] request) throws IOException {
      return Need.ofAdministrator("query a node");
    }

    /** The same service, whose lists leave out what the caller may not see. */
    default Service actingFor(Caller caller) {
      return this;
    }
  }

  /** Ends the control thread of a node that must not run. The message is for the user. */
  static final class Unwanted extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unwanted(String why) {
      super(why);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** Supervisors commonly kill a process 30 s after asking it to stop. */
  private static final Duration DRAINS_WITHIN = Duration.ofSeconds(20);

  /** What to close, last opened first. */
  private final Deque<AutoCloseable> parts = new ArrayDeque<>();

  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final Member member;
  private @Nullable LiveEnvironment environment;
  private @Nullable Keyring keyring;
  private @Nullable Store tiedStore;
  private volatile StopLimits stopLimits = StopLimits.USUAL;

  private Node(Options options, Service service, Sampling sampling) throws IOException {
    try {
      member = open(options, service, sampling);
    } catch (IOException | RuntimeException e) {
      closeParts();
      throw e;
    }
  }

  /** Returns once the node is listening. It joins the cluster a moment later. */
  public static Node start(Options options, Service service, Sampling sampling) throws IOException {
    return new Node(options, service, sampling);
  }

  public static Node start(Options options, Service service) throws IOException {
    return start(options, service, Sampling.NONE);
  }

  public static Node start(Options options) throws IOException {
    return start(options, Service.NONE);
  }

  private synchronized Member open(Options options, Service service, Sampling sampling)
      throws IOException {
    SpareCarriers.provide();
    String host = advertisedHost(options);
    Path dir = Files.createDirectories(options.dir());
    Worker.Limits limits = NodeBudget.of(options);
    lock(dir);
    var folder = new NodeFolder(dir);
    folder.prepare();
    Store opened = own(Stores.open(options.store()));
    var mount = new StoreMount(opened, folder.mount());
    mount.refuseIfAway();
    StoreCopy.checkSealed(opened);
    refuseIfTooOld(opened);
    EarlierRelease.awaitEnd(opened);
    OriginalStore.refuseIfRunning(opened, options.patience());
    Store store = Padding.spendOn(opened, () -> probe(opened));
    if (!store.has(Secret.OBJECT)) {
      StoreCopy.noteNewSecret(store);
    }
    Secret secret = Secret.readOrCreate(store);
    mount.note();
    tiedStore = store;
    keyring = new Keyring(store);
    JarCache jars = new JarCache(store, folder.code());
    var logDisk = new LogDisk(folder.waitingLogs(), NodeBudget.logDiskBytes(options));
    Worker worker = new Worker(store, folder.state(), limits, logDisk);
    parts.push(() -> stop(worker));
    var footprints =
        new KeptFootprints(store, own(new DirectoryStore(folder.footprints())), secret);
    parts.push(() -> footprints.close(stopLimits.notes()));
    keyring.suspendIfRestored(footprints.reportLosses());
    var live =
        new LiveEnvironment(
            store,
            folder,
            secret,
            keyring,
            worker,
            jars,
            footprints,
            service,
            sampling,
            options.patience(),
            this::crash);
    parts.push(() -> live.close(stopLimits));
    environment = live;
    Member self = live.join(options.listen(), host);
    live.renewSecret(keyring);
    LOG.info(
        "Node {} is listening on {} with {} cores, {} MiB for state, {} MiB for logs, and on disk"
            + " {} MiB for state and {} MiB for logs; its store is {}",
        self.id(),
        self,
        self.cores(),
        limits.stateBytes() >> 20,
        limits.recorderBytes() >> 20,
        limits.diskBytes() >> 20,
        logDisk.bytes() >> 20,
        store.url());
    return self;
  }

  private static void refuseIfTooOld(Store store) throws IOException {
    var level = new FeatureLevel(FeatureLevel.Supported.BY_THIS_RELEASE);
    int found = Term.levelOf(store);
    if (!level.reach(found)) {
      throw new IOException(level.refusalToRun(found));
    }
  }

  private static Store probe(Store opened) throws IOException {
    Store store = Anchors.tie(opened);
    Stores.probe(store);
    StoreHome.of(store);
    return store;
  }

  /** The node closes it. */
  public Store store() {
    return Objects.requireNonNull(tiedStore);
  }

  public Keyring keyring() {
    return Objects.requireNonNull(keyring);
  }

  public Member member() {
    return member;
  }

  /** Waits until the node is closed, and throws if it stopped of its own accord. */
  public void awaitStop() throws IOException, InterruptedException {
    try {
      stopped.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Unwanted unwanted
          ? new IOException(unwanted.getMessage(), e)
          : new IOException("the node stopped after an internal error: " + e.getCause(), e);
    }
  }

  /** Moves this node's work to others at a barrier, for as long as that is worth it, and leaves. */
  public void drainAndClose() {
    try {
      LiveEnvironment live = Objects.requireNonNull(environment);
      awaitDrain(CompletableFuture.anyOf(live.drain(), stopped), DRAINS_WITHIN, live::logsLeft);
    } catch (ExecutionException | TimeoutException e) {
      LOG.warn("Stopping although some work has not moved; it will restart from its last commit");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    close();
  }

  /**
   * Waits again for as long as logs go on landing. A supervisor that loses patience then costs no
   * more than giving up would.
   *
   * @param logsLeft how much is waiting for the store, or infinity while tasks run here
   */
  static void awaitDrain(Future<?> over, Duration patience, DoubleSupplier logsLeft)
      throws ExecutionException, InterruptedException, TimeoutException {
    for (double before = Double.POSITIVE_INFINITY; ; ) {
      try {
        over.get(patience.toNanos(), TimeUnit.NANOSECONDS);
        return;
      } catch (TimeoutException e) {
        double left = logsLeft.getAsDouble();
        if (left == 0 || left >= before) {
          throw e;
        }
        before = left;
      }
    }
  }

  /** Leaves the cluster, which restarts this node's pipelines from their last commits. */
  @Override
  public void close() {
    close(StopLimits.USUAL);
  }

  void close(StopLimits limits) {
    stopLimits = limits;
    closeParts();
    if (stopped.complete(null)) {
      LOG.info("Node {} has stopped", member.id());
    }
  }

  private void crash(Throwable cause) {
    if (!(cause instanceof Unwanted)) {
      LOG.error("Stopping, because the control plane failed", cause);
    }
    Thread.ofPlatform()
        .name("reprise-stop")
        .start(() -> {
          closeParts();
          stopped.completeExceptionally(cause);
        });
  }

  private synchronized void closeParts() {
    while (!parts.isEmpty()) {
      try {
        parts.pop().close();
      } catch (Exception e) {
        LOG.warn("Part of the node did not close", e);
      }
    }
  }

  /** A pipeline's code or an upload may never return, and must not keep the process from ending. */
  private void stop(Worker worker) throws InterruptedException {
    Thread stopping =
        Thread.ofPlatform().name("reprise-stop-tasks").daemon().start(worker::awaitEnd);
    if (!stopping.join(stopLimits.work())) {
      LOG.warn("Stopping although a task or an upload is still running");
    }
  }

  private <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  private void lock(Path dir) throws IOException {
    FileChannel file = own(FileChannel.open(dir.resolve("lock"), CREATE, WRITE));
    String taken = "another node is using " + dir + "; give each node a folder of its own";
    try {
      if (file.tryLock() == null) {
        throw new IOException(taken);
      }
    } catch (OverlappingFileLockException inThisProcess) {
      throw new IOException(taken, inThisProcess);
    }
  }

  private static String advertisedHost(Options options) {
    InetSocketAddress listen = options.listen();
    if (listen.isUnresolved()) {
      throw new IllegalArgumentException("can't find the host " + listen.getHostString());
    }
    if (options.advertisedHost() != null) {
      return options.advertisedHost();
    }
    if (listen.getAddress().isAnyLocalAddress()) {
      throw new IllegalArgumentException(
          "a node that listens on every interface must advertise the host by which others reach"
              + " it");
    }
    return listen.getAddress().getHostAddress();
  }
}

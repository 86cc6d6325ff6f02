package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cluster.node.Node;
import dev.reprise.cluster.node.NodeFolder;
import dev.reprise.console.Console;
import dev.reprise.console.Tunnel;
import dev.reprise.effects.Confined;
import dev.reprise.history.remote.Remote;
import dev.reprise.host.Threads;
import dev.reprise.protocol.access.Caller;
import dev.reprise.protocol.access.Need;
import dev.reprise.protocol.access.Right;
import dev.reprise.protocol.net.Secret;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.store.FileTrees;
import dev.reprise.store.Store;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * A node's service for clients and the console. A query that runs a pipeline's code gets a {@link
 * SideProcess}. That code is confined, unless a trial allows I/O. A node runs one trial at a time.
 */
final class QueryProcess implements Node.Service {
  private static final long MOST_HEAP_BYTES = 2L << 30;

  /** For a query whose code loops, and whose caller goes on waiting. */
  private static final long LONGEST_MINUTES = 10;

  /** Where the other JVM says why it failed, beside its request. */
  private static final String FAILURE = "failure";

  private static final Duration LOOK_EVERY = Duration.ofMillis(500);
  private static final ThreadFactory WATCHERS = Threads.shared("reprise-query");

  private final Path folders;
  private final Console console;
  private final Semaphore turn = new Semaphore(1);

  QueryProcess(Path dir, Console console) {
    this.folders = new NodeFolder(dir).trial();
    this.console = console;
  }

  @Override
  public Need need(byte[] request) throws IOException {
    if (Tunnel.carries(request)) {
      return Console.need(URI.create(new String(request, UTF_8)));
    }
    Remote.Purpose purpose = Remote.purposeOf(request);
    return Need.over(
        purpose.pipeline(),
        isTrial(request) ? Right.DEPLOY : Right.READ_CAPTURES,
        purpose.action());
  }

  @Override
  public Node.Service actingFor(Caller caller) {
    return (store, request, reply) -> serveTo(caller, store, request, reply);
  }

  @Override
  public void serve(Store store, byte[] request, OutputStream reply) throws Exception {
    serveTo(Caller.ADMINISTRATOR, store, request, reply);
  }

  private void serveTo(Caller caller, Store store, byte[] request, OutputStream reply)
      throws Exception {
    if (Tunnel.carries(request)
        ? !Console.runsCode(URI.create(new String(request, UTF_8)))
        : !Remote.runsCode(request)) {
      Tunnel.from(console.seenBy(caller, store), Remote::serve).serve(store, request, reply);
    } else if (!isTrial(request)) {
      run(store, request, reply);
    } else if (turn.tryAcquire()) {
      try {
        run(store, request, reply);
      } finally {
        turn.release();
      }
    } else {
      throw new IOException("that node is running another trial; try again");
    }
  }

  private static boolean isTrial(byte[] request) throws IOException {
    return !Tunnel.carries(request) && Remote.isTrial(request);
  }

  private void run(Store store, byte[] request, OutputStream reply)
      throws IOException, InterruptedException {
    // This throws if the store's mount has dropped, where the other JVM would find an empty store.
    var _ = store.has(Secret.OBJECT);
    boolean trial = isTrial(request);
    long heap = Math.clamp(Runtime.getRuntime().maxMemory() / 2, 256 << 20, MOST_HEAP_BYTES);
    List<String> options =
        List.of("-Xmx" + (heap >> 20) + "m", trial ? "-XX:+UseParallelGC" : "-XX:+UseSerialGC");
    Path folder = Files.createTempDirectory(FileTrees.createPrivate(folders), "");
    try {
      List<String> file = List.of(Files.write(folder.resolve("request"), request).toString());
      ProcessBuilder other = SideProcess.of(QueryProcess.class, file, options, store.url(), folder);
      int exit = relay((trial ? SideProcess.lowly(other) : other).start(), trial, reply);
      if (Files.exists(folder.resolve(FAILURE))) {
        throw new IOException(Files.readString(folder.resolve(FAILURE)));
      } else if (exit != 0) {
        throw new IOException(
            (trial
                    ? "the trial's process on the node exited with %s. It has a heap of %s; if it"
                        + " needs more, leave out --on-node"
                    : "the query's process on the node exited with %s. It has a heap of %s")
                .formatted(exit, Plurals.ofBytes(heap)));
      }
    } finally {
      FileTrees.delete(folder);
    }
  }

  private static int relay(Process process, boolean trial, OutputStream reply)
      throws IOException, InterruptedException {
    if (!trial) {
      var _ =
          process
              .onExit()
              .orTimeout(LONGEST_MINUTES, TimeUnit.MINUTES)
              .exceptionally(_ -> process.destroyForcibly());
    }
    Thread watcher = WATCHERS.newThread(() -> endWithItsCaller(process, reply));
    try {
      watcher.start();
      byte[] buffer = new byte[1 << 16];
      for (int read; (read = process.getInputStream().read(buffer)) >= 0; ) {
        synchronized (reply) {
          reply.write(buffer, 0, read);
          reply.flush();
        }
      }
      return process.waitFor();
    } finally {
      process.destroyForcibly().waitFor();
      watcher.join();
    }
  }

  /** A process may write nothing for minutes, but even an empty flush throws once nobody reads. */
  private static void endWithItsCaller(Process process, OutputStream reply) {
    try {
      while (!process.waitFor(LOOK_EVERY)) {
        synchronized (reply) {
          reply.flush();
        }
      }
    } catch (IOException | InterruptedException _) {
      process.destroyForcibly();
    }
  }

  /** The other JVM. */
  public static void main(String[] args) throws IOException {
    int exit = Exit.FAILED;
    try (Store store = SideProcess.begin()) {
      byte[] request = Files.readAllBytes(Path.of(args[0]));
      var reply = new FileOutputStream(FileDescriptor.out);
      if (!isTrial(request)) {
        Confined.always(call -> giveUp(call, Tunnel.carries(request), reply));
      } else if (!Remote.allowsIo(request)) {
        Confined.alwaysToReading(call -> giveUpTrial(call, reply));
      }
      if (Tunnel.carries(request)) {
        Console.readCaptures(store, URI.create(new String(request, UTF_8)), Tunnel.replyOn(reply));
      } else {
        Remote.serve(store, request, reply);
      }
      exit = Exit.OK;
    } catch (IOException e) {
      Files.writeString(
          Path.of(args[0]).resolveSibling(FAILURE),
          e.getMessage() == null ? e.toString() : e.getMessage());
    } finally {
      System.exit(exit); // The pipeline's code may have left threads.
    }
  }

  private static synchronized void giveUpTrial(String call, OutputStream reply) {
    try {
      Remote.refuse(CannotVerify.ofRefused(call), reply);
    } finally {
      Runtime.getRuntime().halt(Exit.OK);
    }
  }

  /**
   * The code may catch a refusal, and then nothing that follows is right. A client reads itself.
   */
  private static synchronized void giveUp(String call, boolean page, OutputStream reply) {
    int exit = Exit.FAILED;
    try {
      if (page) {
        Console.refuseToRun(call, Tunnel.replyOn(reply));
        exit = Exit.OK;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Runtime.getRuntime().halt(exit);
    }
  }
}

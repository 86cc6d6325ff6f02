package dev.reprise.cli;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cluster.node.Node;
import dev.reprise.cluster.node.NodeFolder;
import dev.reprise.history.remote.Remote;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.store.FileTrees;
import dev.reprise.store.Store;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * A node's service for clients. It runs their trials one at a time, each in a {@link SideProcess}.
 */
final class TrialProcess implements Node.Service {
  private static final long MOST_HEAP_BYTES = 2L << 30;

  private final Path folder;
  private final Semaphore turn = new Semaphore(1);

  TrialProcess(Path dir) {
    this.folder = new NodeFolder(dir).trial();
  }

  @Override
  public void serve(Store store, byte[] request, OutputStream reply) throws Exception {
    if (!Remote.isTrial(request)) {
      Remote.serve(store, request, reply);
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

  private void run(Store store, byte[] request, OutputStream reply)
      throws IOException, InterruptedException {
    FileTrees.delete(folder);
    Path file = Files.write(FileTrees.createPrivate(folder).resolve("request"), request);
    long heap = Math.clamp(Runtime.getRuntime().maxMemory() / 2, 256 << 20, MOST_HEAP_BYTES);
    List<String> options = List.of("-Xmx" + (heap >> 20) + "m", "-XX:+UseParallelGC");
    Process process =
        SideProcess.of(TrialProcess.class, List.of(file.toString()), options, store.url(), folder)
            .start();
    try {
      byte[] buffer = new byte[1 << 16];
      for (int read; (read = process.getInputStream().read(buffer)) >= 0; ) {
        reply.write(buffer, 0, read);
        reply.flush();
      }
      if (process.waitFor() != 0) {
        throw new IOException(
            "the trial's process on the node exited with %s. It has a heap of %s; if it needs more, leave out --on-node"
                .formatted(process.exitValue(), Plurals.ofBytes(heap)));
      }
    } finally {
      process.destroyForcibly().waitFor();
      FileTrees.delete(folder);
    }
  }

  /** The other JVM. */
  public static void main(String[] args) {
    int exit = Exit.FAILED;
    try (Store store = SideProcess.begin()) {
      Remote.serve(
          store, Files.readAllBytes(Path.of(args[0])), new FileOutputStream(FileDescriptor.out));
      exit = Exit.OK;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      System.exit(exit); // The pipeline's code may have left threads.
    }
  }
}

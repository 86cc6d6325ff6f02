package dev.reprise.cli.sql;

import dev.reprise.cli.terminal.Harmless;
import dev.reprise.cli.terminal.StatusText;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.InputDiscard;
import dev.reprise.client.Job;
import dev.reprise.cluster.node.Node;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.sql.compile.CompiledScript;
import dev.reprise.store.FileTrees;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Crash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cluster of one node within this process. Its store is a temporary folder, and it records
 * nothing.
 */
final class EmbeddedNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EmbeddedNode.class);

  /** A job that is held up for this long says why, and goes on waiting. */
  private static final Duration QUIET_DELAY = Duration.ofMinutes(1);

  private static final Duration LOOK_EVERY = Duration.ofMillis(20);

  private final Path dir = Files.createTempDirectory("reprise-sql-");
  private final Store store;
  private final Node node;
  private int names;
  private volatile boolean cancelled;
  private boolean closed;
  private volatile @Nullable Job running;

  EmbeddedNode() throws IOException {
    String url = dir.resolve("store").toString();
    node = Node.start(Node.Options.local(url, dir.resolve("node")));
    store = Stores.open(url);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** A name for a temporary file or folder. */
  Path newPath() {
    return dir.resolve("query-" + ++names);
  }

  /**
   * Returns once the pipeline has finished, or {@link #cancel} is called, and throws if it fails.
   */
  void run(CompiledScript script, Map<String, String> outputs)
      throws IOException, InterruptedException {
    // An output folder takes each pipeline's name only once.
    String name = "sql-" + UUID.randomUUID().toString().substring(0, 8);
    Duration epoch = script.settings().epoch();
    var job =
        new Job(
            name,
            script.jar(),
            Map.of(),
            script.inputs(),
            outputs,
            Math.max(1, script.settings().parallelism()),
            epoch.isZero() ? Duration.ofSeconds(2) : epoch,
            List.of());
    cancelled = false;
    try (var client = ClusterClient.connect(store)) {
      PipelineStatus status = client.submit(job);
      running = job;
      boolean toldOfShortRows = false;
      Instant quietUntil = Instant.now().plus(QUIET_DELAY);
      while (status.state() != PipelineStatus.State.FINISHED) {
        if (cancelled || (status.problem() != null && !status.delayed())) {
          Crash crash = client.cancel(name).crash();
          // A reader such as head closes the pipe once it has seen enough.
          if (cancelled || String.valueOf(status.problem()).endsWith("IOException: Broken pipe")) {
            return;
          }
          throw new IOException(
              status.problem()
                  + (crash == null
                      ? ""
                      : crash
                              .exception()
                              .lines()
                              .skip(1)
                              .map(it -> "\n  " + it)
                              .collect(Collectors.joining())
                          + "\n  on "
                          + crash.event()));
        }
        if (status.delayed() && Instant.now().isAfter(quietUntil)) {
          LOG.error("The job is held up: {}", status.problem());
        }
        if (!status.delayed() || Instant.now().isAfter(quietUntil)) {
          quietUntil = Instant.now().plus(QUIET_DELAY);
        }
        Thread.sleep(LOOK_EVERY);
        status = client.status(name);
        // An endless query must say so too, and need not say it again.
        if (!toldOfShortRows
            && status.shortRows() != null
            && status.state() != PipelineStatus.State.FINISHED) {
          toldOfShortRows = true;
          Terminal.note("So far, " + Harmless.entry(StatusText.of(status.shortRows())));
        }
      }
      if (status.shortRows() != null) {
        Terminal.note(Harmless.entry(StatusText.of(status.shortRows())));
      }
    } finally {
      discardInputs();
    }
  }

  /** Nothing can carry on from a job that has ended here, so its inputs need keep nothing. */
  private synchronized void discardInputs() {
    Job job = running;
    running = null;
    if (job != null) {
      InputDiscard.of(job).forEach(Terminal::note);
    }
  }

  void cancel() {
    cancelled = true;
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      node.close();
      discardInputs();
      try {
        store.close();
        FileTrees.delete(dir);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}

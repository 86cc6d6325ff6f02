package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.Harmless;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.PipelineStatus;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(
    name = "wait",
    description = {
      "Wait until a pipeline has ended.",
      "It outlives any failover, and exits with 0 only if the pipeline has finished."
    })
public final class WaitCommand extends ControlCommand {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(2);

  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    return await(client, name);
  }

  @Override
  int exitCode(PipelineStatus status) {
    return exitCodeOnceEnded(status);
  }

  static int exitCodeOnceEnded(PipelineStatus status) {
    return status.state() == PipelineStatus.State.FINISHED ? Exit.OK : Exit.FAILED;
  }

  /** A pipeline that keeps failing never ends, so this says what is wrong while it waits. */
  static PipelineStatus await(ClusterClient client, String name) throws IOException {
    Thread.startVirtualThread(() -> tellOfProblems(client, name));
    return client.await(name);
  }

  private static void tellOfProblems(ClusterClient client, String name) {
    String told = null;
    try {
      while (true) {
        Thread.sleep(LOOK_EVERY);
        String problem = problem(client, name);
        if (problem != null && !problem.equals(told)) {
          Terminal.note("still waiting: " + problem);
          told = problem;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static @Nullable String problem(ClusterClient client, String name) {
    try {
      PipelineStatus status = client.status(name);
      return status.problem() == null ? null : problem(status);
    } catch (IOException | IllegalArgumentException e) {
      return e.getMessage();
    }
  }

  /** What is said of a pipeline that has a problem. */
  public static String problem(PipelineStatus status) {
    String event = status.crash() == null ? null : status.crash().event();
    return Harmless.entry(String.valueOf(status.problem()))
        + (status.state() == PipelineStatus.State.RESTARTING && event != null
            ? "\n  the last crash was on " + Harmless.entry(event)
            : "");
  }
}

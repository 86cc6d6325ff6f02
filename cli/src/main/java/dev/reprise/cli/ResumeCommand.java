package dev.reprise.cli;

import dev.reprise.cluster.client.ClusterClient;
import dev.reprise.cluster.control.PipelineStatus;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "resume", description = "Carry on with a stopped pipeline.")
final class ResumeCommand extends ControlCommand {
  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    return client.resume(name);
  }
}

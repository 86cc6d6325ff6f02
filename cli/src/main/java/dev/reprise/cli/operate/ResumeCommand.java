package dev.reprise.cli.operate;

import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.PipelineStatus;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "resume", description = "Carry on with a stopped pipeline.")
public final class ResumeCommand extends ControlCommand {
  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    return client.resume(name);
  }
}

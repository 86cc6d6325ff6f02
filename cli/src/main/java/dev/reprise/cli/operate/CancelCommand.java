package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.PipelineStatus;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "cancel",
    description = {
      "Stop a pipeline for good.",
      "Its committed output is published, and its captures stay until they expire."
    })
public final class CancelCommand extends ControlCommand {
  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    PipelineStatus status = client.cancel(name);
    if (status.published() < status.epoch()) {
      Terminal.note(
          "%s is cancelled, but has yet to publish its last output; `reprise wait %s` waits for that"
              .formatted(name, name));
    } else if (status.state() == PipelineStatus.State.ENDING) {
      Terminal.note(
          "%s is cancelled, but has yet to tell its input how far it read; `reprise wait %s` waits for that"
              .formatted(name, name));
    }
    client.leftBehindBy(name).forEach(Terminal::note);
    return status;
  }
}

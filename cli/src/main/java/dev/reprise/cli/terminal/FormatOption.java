package dev.reprise.cli.terminal;

import dev.reprise.protocol.PipelineStatus;
import picocli.CommandLine.Option;

/** The choice between text for people and JSON for programs. */
public final class FormatOption {
  @Option(names = "--json", description = "Print one JSON object a line.")
  public boolean json;

  public String of(Object result) {
    return json ? Terminal.json(result) : Harmless.lines(result.toString());
  }

  public String of(PipelineStatus status) {
    return json ? Terminal.json(status) : StatusText.of(status);
  }
}

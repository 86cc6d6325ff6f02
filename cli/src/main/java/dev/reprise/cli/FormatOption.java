package dev.reprise.cli;

import dev.reprise.cluster.control.PipelineStatus;
import picocli.CommandLine.Option;

/** The choice between text for people and JSON for programs. */
final class FormatOption {
  @Option(names = "--json", description = "Print one JSON object a line.")
  boolean json;

  String of(Object result) {
    return json ? Terminal.json(result) : result.toString();
  }

  String of(PipelineStatus status) {
    return json ? Terminal.json(status) : StatusText.of(status);
  }
}

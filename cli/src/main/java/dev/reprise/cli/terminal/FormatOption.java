package dev.reprise.cli.terminal;

import dev.reprise.client.HostedLibrary;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.Store;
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

  /** Prints which fixes the pipeline's jar lacks, if any. That takes two reads of the store. */
  public void adviseOnJar(Store store, PipelineStatus status) {
    String advice =
        json || status.submission() == null
            ? null
            : HostedLibrary.adviceOn(store, status.submission());
    if (advice != null) {
      Terminal.print(Harmless.lines("fixes     " + advice));
    }
  }
}

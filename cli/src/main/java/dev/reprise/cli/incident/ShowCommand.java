package dev.reprise.cli.incident;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.incident.show.Listing;
import dev.reprise.replay.CannotVerify;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "show",
    description = {
      "Print a bundle as JSON: what it holds, the starting state, and each event with production's"
          + " outputs.",
      "It needs none of the pipeline's classes, and never runs the bundle's code."
    },
    footer = {
      "",
      "Examples:",
      "  reprise show incident.bundle | less",
      "  reprise show incident.bundle --key HG0000012345GB",
      "  reprise show incident.bundle --json | jq -c 'select(.kind == \"timer\")'"
    })
public final class ShowCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A bundle from fetch or keep.")
  Path bundle;

  @Option(
      names = "--key",
      paramLabel = "K",
      description = "Only this key: a string as it is, anything else as JSON.")
  @Nullable String key;

  @Mixin FormatOption format;

  @Override
  public Integer call() throws CannotVerify {
    Listing.show(
        bundle, key, json -> Terminal.print(format.json ? json.toString() : json.toPrettyString()));
    return Exit.OK;
  }
}

package dev.reprise.cli;

import dev.reprise.replay.Finder;
import dev.reprise.store.Store;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "find",
    description = {
      "Find output lines, and the ids to fetch them by.",
      "Exits with 1 if no line matches. The cluster may be down."
    },
    footer = {
      "",
      "Examples:",
      "  reprise find eta --match HG0000012345GB",
      "  reprise find eta --match '\"scan_id\":41,' --at 03:00"
    })
final class FindCommand extends PipelineCommand {
  @Option(
      names = "--match",
      required = true,
      paramLabel = "TEXT",
      description = "Text that the line contains, letter for letter.")
  String text;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "Roughly when the line was written: 03:00, '20m ago' or 2027-01-04T03:00:00Z.")
  @Nullable Instant at;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Stop after this many lines. Default: ${DEFAULT-VALUE}.")
  int limit = 100;

  @Mixin FormatOption format;
  @Mixin NearStoreOption near;

  @Override
  int run(Store store) throws Exception {
    var found = new AtomicBoolean();
    var summary =
        near.remote(store, name)
            .find(
                new Finder.Query(text, at, limit),
                match -> {
                  found.set(true);
                  Terminal.print(format.of(match));
                });
    Terminal.note(summary);
    return found.get() ? Exit.OK : Exit.NOT_FOUND;
  }
}

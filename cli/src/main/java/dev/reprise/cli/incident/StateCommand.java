package dev.reprise.cli.incident;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.PipelineCommand;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.incident.search.StoredState;
import dev.reprise.store.Store;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "state",
    description = {
      "Show what keys hold, now or at the end of an earlier epoch.",
      "It reads the epoch's snapshot, and runs no code. The cluster may be down."
    },
    synopsisSubcommandLabel = "(get | scan)",
    subcommands = {StateCommand.Get.class, StateCommand.Scan.class},
    footer = {
      "",
      "Examples:",
      "  reprise state get eta HG0000012345GB",
      "  reprise state get eta D0007 --operator estimate --at 03:00",
      "  reprise state scan eta --operator estimate --epoch 12 --json"
    })
public final class StateCommand {
  /** What the two have in common, which is the choice of a snapshot. */
  abstract static class Reading extends PipelineCommand {
    @Option(
        names = "--operator",
        paramLabel = "OP",
        description = "Only this operator. Default: all.")
    @Nullable String operator;

    @Option(
        names = "--epoch",
        paramLabel = "N",
        description = "At this epoch's end. Default: the newest.")
    @Nullable Long epoch;

    @Option(
        names = "--at",
        paramLabel = "TIME",
        description = "As last committed at that time: 03:00, '20m ago' or 2027-01-04T03:00:00Z.")
    @Nullable Instant at;

    @Mixin FormatOption format;

    /** Prints rows, and returns how many. */
    abstract long print(StoredState state) throws Exception;

    @Override
    protected final int run(Store store) throws Exception {
      if (epoch != null && at != null) {
        throw new IllegalArgumentException("give --epoch or --at, not both");
      }
      StoredState state = StoredState.open(store, name, epoch, at);
      boolean found = print(state) > 0;
      Terminal.note(
          "%s at the end of epoch %d, which committed at %s."
              .formatted(
                  found ? "That is the state" : "There was no such state",
                  state.epoch().number(),
                  Instant.ofEpochMilli(state.epoch().commitMillis())));
      return found ? Exit.OK : Exit.NOT_FOUND;
    }
  }

  @Command(
      name = "get",
      description = "Show one key's state and timer. Exits with 1 if it has neither.",
      footer = {"", "Example:", "  reprise state get eta HG0000012345GB"})
  static final class Get extends Reading {
    @Parameters(
        index = "1",
        paramLabel = "KEY",
        description = "A string as it is, anything else as JSON.")
    String key;

    @Override
    long print(StoredState state) throws Exception {
      List<StoredState.Row> rows = state.get(operator, key);
      rows.forEach(row -> Terminal.print(format.of(row)));
      return rows.size();
    }
  }

  @Command(
      name = "scan",
      description = "Show every key's state and timer, one to a line, in no useful order.",
      footer = {"", "Example:", "  reprise state scan eta --operator estimate --json"})
  static final class Scan extends Reading {
    @Option(names = "--limit", paramLabel = "N", description = "Stop after N keys. Default: never.")
    long limit = Long.MAX_VALUE;

    private long printed;

    @Override
    long print(StoredState state) throws Exception {
      if (limit < 1) {
        throw new IllegalArgumentException("the limit must be 1 or more");
      }
      state.scan(
          operator,
          row -> {
            Terminal.print(format.of(row));
            return ++printed < limit;
          });
      return printed;
    }
  }
}

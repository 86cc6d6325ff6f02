package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.Harmless;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.protocol.access.AccessLog;
import dev.reprise.store.Store;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "access-log",
    description = "Show who fetched or changed what, and who was refused.",
    footer = {"", "Example:", "  reprise access-log eta --since '7d ago'"})
public final class AccessLogCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "NAME",
      description = "The pipeline. Default: all, and the cluster.")
  @Nullable String name;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Where to start. Default: a day ago.")
  Instant since = Instant.now().minus(Duration.ofDays(1));

  @Mixin StoreOption storeOption;
  @Mixin FormatOption format;

  @Override
  public Integer call() throws IOException {
    try (Store store = storeOption.open()) {
      for (AccessLog.Line line : AccessLog.since(store, since.toEpochMilli())) {
        if (name == null || name.equals(line.pipeline())) {
          Terminal.print(format.json ? Terminal.json(line) : Harmless.entry(line.toString()));
        }
      }
    }
    return Exit.OK;
  }
}

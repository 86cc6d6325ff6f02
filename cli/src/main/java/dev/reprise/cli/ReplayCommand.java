package dev.reprise.cli;

import dev.reprise.replay.Replay;
import dev.reprise.replay.Verdict;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replay",
    description = {
      "Run a bundle, and compare its output with production's.",
      "Exits with 0 if identical, 1 if diverged, and 3 if it cannot verify. It needs no cluster and"
          + " no store, and runs the code in the bundle: replay only bundles that you trust."
    },
    footer = {
      "",
      "Examples:",
      "  reprise replay incident.bundle --print",
      "  reprise replay incident.bundle --code target/fixed.jar"
    })
final class ReplayCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A bundle from fetch.")
  Path bundle;

  @Option(
      names = "--code",
      paramLabel = "JAR",
      description = "Run this code instead of production's.")
  @Nullable Path code;

  @Option(
      names = "--print",
      description =
          "Write the output to standard output as the sink wrote it, and the verdict to standard"
              + " error.")
  boolean print;

  @Mixin FormatOption format;

  @Override
  public Integer call() throws IOException {
    var lines = new BufferedOutputStream(Terminal.RESULTS, 1 << 16);
    Verdict verdict = Replay.run(bundle, code, print ? lines : null);
    lines.flush();
    if (print) {
      Terminal.note(format.of(verdict));
    } else {
      Terminal.print(format.of(verdict));
    }
    return verdict.exitCode();
  }
}

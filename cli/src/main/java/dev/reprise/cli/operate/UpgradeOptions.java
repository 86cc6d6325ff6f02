package dev.reprise.cli.operate;

import dev.reprise.cli.sql.PipelineFile;
import dev.reprise.cli.terminal.Pairs;
import dev.reprise.client.CodeFiles;
import dev.reprise.client.ScriptUrls;
import dev.reprise.client.Upgrade;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code upgrade} and {@code fork} may change. All else stays as it is. */
final class UpgradeOptions {
  @Option(
      names = "--in",
      paramLabel = "NAME=URL",
      description = "A new input, or an input's new options.")
  List<String> inputs = new ArrayList<>();

  @Option(
      names = "--out",
      paramLabel = "NAME=URL",
      description = "A new output, or an output's new place.")
  List<String> outputs = new ArrayList<>();

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A new or changed parameter.")
  List<String> parameters = new ArrayList<>();

  @Option(names = "--unset", paramLabel = "KEY", description = "A parameter to remove.")
  List<String> unset = new ArrayList<>();

  @Option(names = "--parallelism", paramLabel = "N", description = "Tasks for each operator.")
  int parallelism;

  @Option(
      names = "--freshness",
      paramLabel = "TIME",
      description = "How soon after its input output is to be published.")
  @Nullable Duration freshness;

  @Option(
      names = "--epoch",
      paramLabel = "TIME",
      converter = EpochTime.class,
      description = "Time between commits, or auto.")
  @Nullable Duration epoch;

  @Option(
      names = "--capture",
      paramLabel = "all|none|OP,OP",
      description = "The operators to record.")
  @Nullable String capture;

  @Option(
      names = "--drop",
      paramLabel = "OP",
      description = "Let go of the state of an operator that the new code lacks.")
  List<String> dropped = new ArrayList<>();

  @Option(
      names = "--keep-state",
      paramLabel = "OP",
      description =
          "Keep an operator's state, though its keys or the order of its aggregates have changed,"
              + " or can't be tried.")
  List<String> kept = new ArrayList<>();

  @Option(
      names = "--from-epoch",
      paramLabel = "N",
      description = "Go back to the start of a listed epoch, and read the input again from there.")
  @Nullable Long fromEpoch;

  @Option(
      names = "--republish",
      description = "Allow output that was committed to be written again to the same place.")
  boolean republish;

  /** A jar or a script, with the URLs that it would have after that version. */
  PipelineFile code(Path file, Submission running, boolean forks) throws IOException {
    PipelineFile code = PipelineFile.of(file, CodeFiles.planVersionAfter(running));
    ScriptUrls.refuseGuesses(
        running,
        code.script(),
        forks,
        new GivenUrls(Pairs.of("--in", inputs), Pairs.of("--out", outputs)));
    return code.after(running, forks);
  }

  interface Request {
    PipelineStatus send(Upgrade change) throws IOException;
  }

  /** Sends the change, and then says what in a new jar could keep it from replaying. */
  PipelineStatus send(@Nullable PipelineFile code, Request request) throws IOException {
    PipelineStatus status = request.send(change(code));
    if (code != null) {
      CheckCommand.warn(code.jar());
    }
    return status;
  }

  /** A script's parallelism and epoch are not taken again, since commands may have changed them. */
  private Upgrade change(@Nullable PipelineFile code) {
    if (fromEpoch != null && fromEpoch < 1) {
      throw new IllegalArgumentException("epochs are counted from 1");
    }
    return new Upgrade(
        code == null ? null : code.jar(),
        Pairs.of("--set", parameters),
        PipelineFile.overridden(code == null ? Map.of() : code.inputs(), Pairs.of("--in", inputs)),
        PipelineFile.overridden(
            code == null ? Map.of() : code.outputs(), Pairs.of("--out", outputs)),
        parallelism,
        EpochTime.beside(freshness, epoch),
        was -> capture == null ? was : SubmitCommand.operators(capture),
        dropped,
        fromEpoch == null ? 0 : fromEpoch,
        republish,
        List.of(),
        kept,
        freshness,
        unset,
        null,
        code == null ? null : code.script());
  }
}

package dev.reprise.cli.incident;

import dev.reprise.cli.sql.PipelineFile;
import dev.reprise.cli.terminal.AnswersOption;
import dev.reprise.history.Trial;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code try} and {@code repair} run, and from when. */
final class SubjectOptions {
  @Option(
      names = "--code",
      paramLabel = "JAR",
      description = "The new code, or a script. Default: the jar that each epoch ran.")
  @Nullable Path code;

  @Mixin AnswersOption answers;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description =
          "Start with the epoch of this time, and take the state before it as right: 03:00, '2h"
              + " ago' or 2027-01-04T03:00:00Z.")
  @Nullable Instant from;

  @Option(names = "--from-epoch", paramLabel = "N", description = "The same, by its number.")
  @Nullable Long fromEpoch;

  /** A script is compiled only once, since its jar then takes its place. */
  @Nullable Path jar() throws IOException {
    code = PipelineFile.jarOf(code);
    return code;
  }

  Trial.Subject subject() throws IOException {
    return new Trial.Subject(jar(), answers.read());
  }
}

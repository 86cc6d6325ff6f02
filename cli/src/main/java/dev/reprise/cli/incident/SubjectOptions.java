package dev.reprise.cli.incident;

import dev.reprise.cli.sql.PipelineFile;
import dev.reprise.cli.terminal.AnswersOption;
import dev.reprise.client.CodeFiles;
import dev.reprise.history.Trial;
import dev.reprise.store.manifest.CodeFile;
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

  private @Nullable PipelineFile compiled;

  /** A script is compiled only once. */
  @Nullable Path jar() throws IOException {
    if (compiled == null && code != null) {
      compiled = PipelineFile.of(code);
    }
    return compiled == null ? null : compiled.jar();
  }

  Trial.Subject subject() throws IOException {
    return new Trial.Subject(jar(), answers.read());
  }

  /** The same, with the name and digest of the jar or script that was given. */
  Trial.Subject subjectWithFile() throws IOException {
    Path jar = jar();
    if (compiled == null) {
      return subject();
    }
    CodeFile script = compiled.script();
    return new Trial.Subject(
        jar, answers.read(), script != null ? script : CodeFiles.ofJar(compiled.jar()));
  }
}

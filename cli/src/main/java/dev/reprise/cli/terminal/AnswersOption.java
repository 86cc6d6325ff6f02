package dev.reprise.cli.terminal;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that answers lookups which a fix makes and production did not. */
public final class AnswersOption {
  @Option(
      names = "--answers",
      paramLabel = "FILE",
      description =
          "For lookups that production did not make, lines such as"
              + " {\"lookup\":\"rates\",\"question\":\"EUR\",\"answer\":1.17}.")
  public @Nullable Path file;
}

package dev.reprise.cli;

import dev.reprise.replay.Keeper;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "keep",
    description = {
      "Turn a bundle into a JUnit test.",
      "Adds the test, a small bundle and the fixed code's output, as approved output, to a Maven"
          + " project."
    },
    footer = {
      "",
      "Example:",
      "  reprise keep incident.bundle --code target/fixed.jar --project . --name skewed-eta"
    })
final class KeepCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A bundle from fetch.")
  Path bundle;

  @Option(
      names = "--code",
      required = true,
      paramLabel = "FIXED.jar",
      description = "The fixed code.")
  Path code;

  @Option(
      names = "--project",
      required = true,
      paramLabel = "DIR",
      description = "The pipeline's project.")
  Path project;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Names the test and its files. Default: the bundle's name.")
  @Nullable String name;

  @Override
  public Integer call() throws Exception {
    Terminal.print(Keeper.keep(bundle, code, project, name));
    return Exit.OK;
  }
}

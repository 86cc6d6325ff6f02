package dev.reprise.cli.operate;

import dev.reprise.cli.sql.PipelineFile;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.effects.code.CodeCheck;
import dev.reprise.effects.code.Finding;
import dev.reprise.engine.graph.PipelineChoice;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.replay.bundle.Plurals;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description = {
      "Report code that may not replay, with its line and the remedy.",
      "Exits 1 if it finds any. @Replayable(\"why\") on a class, method or field suppresses"
          + " findings. Libraries are left out."
    },
    footer = {"", "Example:", "  reprise check target/eta.jar"})
public final class CheckCommand implements Callable<Integer> {
  private static final int FOUND = 1;
  private static final int SHOWN_AT_SUBMIT = 10;

  @Parameters(paramLabel = "JAR", description = "The pipeline's jar, or a script.")
  Path jar;

  @Option(
      names = "--include",
      paramLabel = "PACKAGE",
      description = "Check this package too, beside those of the pipeline's own organisation.")
  List<String> packages = new ArrayList<>();

  @Mixin FormatOption format;

  @Override
  public Integer call() throws IOException {
    List<Finding> findings = findings(PipelineFile.of(jar).jar(), packages);
    findings.forEach(finding -> Terminal.print(format.of(finding)));
    Terminal.note(jar + ": " + Plurals.of(findings.size(), "finding"));
    return findings.isEmpty() ? Exit.OK : FOUND;
  }

  private static List<Finding> findings(Path jar, List<String> packages) throws IOException {
    try (PipelineCode code = PipelineCode.load(jar)) {
      return PipelineChoice.classesOf(code.get()).stream()
          .flatMap(it -> CodeCheck.of(it, packages).stream())
          .distinct()
          .toList();
    }
  }

  /** Such code still runs exactly once, so it is not refused. */
  static void warn(Path jar) throws IOException {
    List<Finding> findings = findings(jar, List.of());
    if (!findings.isEmpty()) {
      Terminal.note(
          "warning: incidents may not replay (%s; `reprise check %s` lists all):"
              .formatted(Plurals.of(findings.size(), "finding"), jar));
      findings.stream().limit(SHOWN_AT_SUBMIT).forEach(finding -> Terminal.note("  " + finding));
    }
  }
}

package dev.reprise.cli.sql;

import dev.reprise.cli.terminal.Exit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sql",
    description = {
      "Run SQL in this process, with no cluster, and print the rows.",
      "Each query or INSERT runs to the end of its input before the next begins. With no script, it"
          + " reads statements from standard input, and at a terminal Ctrl-C then ends only the"
          + " query."
    },
    footer = {
      "",
      "Examples:",
      "  reprise sql job.sql",
      "  reprise sql tables.sql --final -e 'SELECT buyer, COUNT(*) FROM orders GROUP BY buyer'"
    })
public final class SqlCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SCRIPT", description = "Scripts, which are run in order.")
  List<Path> scripts = new ArrayList<>();

  @Option(
      names = {"-e", "--execute"},
      paramLabel = "SQL",
      description = "Statements to run after the scripts.")
  List<String> statements = new ArrayList<>();

  @Option(
      names = {"-i", "--interactive"},
      description = "Then read more statements from standard input.")
  boolean interactive;

  @Option(
      names = "--final",
      description =
          "Print only the rows that a query has once its input has ended, sorted as text.")
  boolean onlyFinalRows;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var shell = new SqlShell(onlyFinalRows)) {
      for (Path script : scripts) {
        shell.run(script + ": ", ScriptJars.read(script));
      }
      for (String text : statements) {
        shell.run("", text);
      }
      if (interactive || (scripts.isEmpty() && statements.isEmpty())) {
        shell.readStandardInput();
      }
    }
    return Exit.OK;
  }
}

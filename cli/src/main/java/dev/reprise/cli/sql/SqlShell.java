package dev.reprise.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.cli.terminal.Terminal;
import dev.reprise.sql.compile.CompiledScript;
import dev.reprise.sql.compile.SqlCompiler;
import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.SqlSession;
import dev.reprise.sql.plan.functions.FunctionCatalog;
import dev.reprise.sql.plan.syntax.ScriptParser;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.syntax.Statement;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import sun.misc.Signal;

/** Runs statements one after another, in one session. */
final class SqlShell implements AutoCloseable {
  private final FunctionCatalog functions = new FunctionCatalog();
  private final SqlSession session = new SqlSession(functions);
  private final boolean onlyFinalRows;
  private final EmbeddedNode node;

  SqlShell(boolean onlyFinalRows) throws IOException {
    this.onlyFinalRows = onlyFinalRows;
    this.node = new EmbeddedNode();
  }

  /** {@code prefix} names the script in a refusal. */
  void run(String prefix, String script) throws IOException, InterruptedException {
    try {
      for (Statement statement : ScriptParser.parse(script)) {
        run(statement);
      }
    } catch (SqlRefused e) {
      throw ScriptJars.quoting(prefix, script, e);
    }
  }

  private void run(Statement statement) throws IOException, InterruptedException {
    List<InsertPlan> inserts = session.take(statement);
    if (statement instanceof Statement.Show show) {
      session.names(show.kind()).forEach(Terminal::print);
    } else if (statement instanceof Statement.Describe describe) {
      session.describe(describe).forEach(Terminal::print);
    } else if (statement instanceof Statement.Explain) {
      Terminal.print(SqlCompiler.explain(inserts));
    } else if (!inserts.isEmpty()) {
      CompiledScript compiled = SqlCompiler.compile(inserts, functions, node.newPath());
      boolean query = statement instanceof Statement.Select;
      if (query) {
        Terminal.note((onlyFinalRows ? "" : "op") + inserts.getFirst().target().columnNames());
      }
      if (query && onlyFinalRows) {
        Path changes = Files.createDirectory(node.newPath());
        node.run(compiled, Map.of(SqlSession.RESULT, changes.toString()));
        printFinalRows(changes);
      } else {
        node.run(compiled, compiled.outputs());
      }
    }
  }

  /** Each line of the folder's files is +I or -D, and then a row. */
  private static void printFinalRows(Path changes) throws IOException {
    Map<String, Long> counts = new TreeMap<>();
    try (var files = Files.newDirectoryStream(changes, "*.txt")) {
      for (Path file : files) {
        try (Stream<String> lines = Files.lines(file)) {
          lines.forEach(line ->
              counts.merge(
                  line.substring(2),
                  line.startsWith("+") ? 1L : -1L,
                  (a, b) -> a + b == 0 ? null : a + b));
        }
      }
    }
    counts.forEach((row, count) -> LongStream.range(0, count).forEach(_ -> Terminal.print(row)));
  }

  /** At a terminal, a statement that fails does not end the session. */
  @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again if there is no terminal.
  void readStandardInput() throws IOException, InterruptedException {
    Console console = System.console();
    if (console == null || !console.isTerminal()) {
      run("", new String(System.in.readAllBytes(), UTF_8));
      return;
    }
    var interrupted = new AtomicBoolean();
    Signal.handle(
        new Signal("INT"),
        _ -> {
          interrupted.set(true);
          node.cancel();
        });
    Terminal.note(
        "End each statement with a semicolon. Ctrl-C ends a query, and Ctrl-D the session.");
    String typed = "";
    for (String line; (line = console.readLine(typed.isEmpty() ? "sql> " : "...> ")) != null; ) {
      typed = (interrupted.getAndSet(false) ? "" : typed) + line + "\n";
      if (typed.strip().matches("(?i)(quit|exit);?")) {
        return;
      } else if (ScriptParser.isComplete(typed)) {
        try {
          run("", typed);
        } catch (IllegalArgumentException | IOException e) {
          Terminal.note(String.valueOf(e.getMessage()));
        }
        typed = "";
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (functions) {
      node.close();
    }
  }
}

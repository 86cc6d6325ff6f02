package dev.reprise.sql.compile;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.SqlSession;
import dev.reprise.sql.plan.functions.FunctionCatalog;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.ScriptParser;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.syntax.Statement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Compiles scripts. Each method throws {@link SqlRefused} for one that is wrong or not supported.
 */
public final class SqlCompiler {
  private SqlCompiler() {}

  /**
   * Writes one pipeline that runs all of a script's INSERTs. A bare SELECT is printed, as the
   * output {@code result}.
   */
  public static CompiledScript compile(String script, Path jar) throws IOException {
    return compile(script, jar, PlanRule.CURRENT);
  }

  /** Compiles a script by the rules of a plan version, unless the script sets another. */
  public static CompiledScript compile(String script, Path jar, int planVersion)
      throws IOException {
    try (var functions = new FunctionCatalog()) {
      var session = new SqlSession(functions, planVersion);
      List<InsertPlan> inserts = new ArrayList<>();
      for (Statement statement : ScriptParser.parse(script)) {
        List<InsertPlan> planned = session.take(statement);
        inserts.addAll(statement instanceof Statement.Explain ? List.of() : planned);
      }
      if (inserts.isEmpty()) {
        throw new SqlRefused(Place.UNKNOWN, "the script has no INSERT or SELECT to run");
      }
      return compile(inserts, functions, jar);
    }
  }

  public static CompiledScript compile(
      List<InsertPlan> inserts, FunctionCatalog functions, Path jar) throws IOException {
    var translator = new Translator(inserts);
    ScriptJar.write(translator, functions.jars(), jar);
    return new CompiledScript(
        jar,
        translator.outline.inputs,
        translator.outline.outputs,
        translator.outline.keyedChanges,
        translator.outline.filters,
        translator.settings());
  }

  /** The jars that a script names. None of their code is run. */
  public static List<Path> jarsOf(String script) throws IOException {
    try (var functions = new FunctionCatalog()) {
      for (Statement statement : ScriptParser.parse(script)) {
        switch (statement) {
          case Statement.AddJar it -> functions.addJar(it.path());
          case Statement.CreateFunction it -> it.jars().forEach(functions::addJar);
          default -> {}
        }
      }
      return functions.jars();
    }
  }

  /** Lists the inputs, operators and outputs that the INSERTs become. */
  public static String explain(List<InsertPlan> inserts) {
    return new Translator(inserts).outline.toString();
  }
}

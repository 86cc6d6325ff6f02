package dev.reprise.cli.sql;

import static java.util.stream.Collectors.joining;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.client.CodeFiles;
import dev.reprise.client.ScriptUrls;
import dev.reprise.replay.InputPlaces;
import dev.reprise.sql.compile.CompiledScript;
import dev.reprise.sql.compile.SqlCompiler;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.store.manifest.CodeFile;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Compiles scripts into jars that last as long as the command. */
final class ScriptJars {
  private ScriptJars() {}

  static PipelineFile compile(Path script, int planVersion) throws IOException {
    String text = read(script);
    // The jar is named for its script, since messages name the jar.
    Path folder = Files.createTempDirectory("reprise-sql-");
    Path jar = folder.resolve(script.getFileName() + ".jar");
    folder.toFile().deleteOnExit();
    jar.toFile().deleteOnExit();
    try {
      CompiledScript compiled = SqlCompiler.compile(text, jar, planVersion);
      Duration epoch = compiled.settings().epoch();
      return new PipelineFile(
          jar,
          compiled.inputs(),
          compiled.outputs(),
          compiled.keyedChanges(),
          compiled.settings().parallelism(),
          epoch.isZero() ? null : epoch,
          digest(script)
              .withPlanVersion(PlanRule.toStore(compiled.settings().planVersion()))
              .withFilters(
                  compiled.filters().stream()
                      .map(it ->
                          new CodeFile.Filter(it.input(), it.output(), it.choice(), it.answered()))
                      .toList())
              .withRelative(InputPlaces.relativeAmong(compiled.inputs()))
              .withUrls(ScriptUrls.storable(compiled.inputs(), compiled.outputs())));
    } catch (SqlRefused e) {
      throw quoting(script + ": ", text, e);
    }
  }

  static CodeFile digest(Path script) throws IOException {
    String text = read(script);
    try {
      return CodeFiles.ofScript(script, SqlCompiler.jarsOf(text));
    } catch (SqlRefused e) {
      throw quoting(script + ": ", text, e);
    }
  }

  static String read(Path script) throws IOException {
    try {
      return Files.readString(script);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(script + " is not text in UTF-8", e);
    }
  }

  /** Adds the line of the script that is refused, with a mark under the place. */
  static IllegalArgumentException quoting(String prefix, String script, SqlRefused refusal) {
    Place place = refusal.place();
    String quoted =
        script
            .lines()
            .skip(Math.max(0, place.line() - 1))
            .limit(Math.min(1, place.line()))
            .map(line ->
                "\n  "
                    + withoutPassword(line).replace('\t', ' ')
                    + "\n "
                    + " ".repeat(place.column())
                    + "^")
            .collect(joining());
    return new IllegalArgumentException(prefix + refusal.getMessage() + quoted, refusal);
  }

  private static String withoutPassword(String line) {
    return line.replaceFirst("(?i)(password'?\\s*=)(?!\\s*'?\\$\\{).*", "$1 ...");
  }
}

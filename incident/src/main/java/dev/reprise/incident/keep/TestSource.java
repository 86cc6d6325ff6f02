package dev.reprise.incident.keep;

import static java.util.stream.Collectors.joining;

import dev.reprise.replay.bundle.Contents;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import javax.lang.model.SourceVersion;
import org.jspecify.annotations.Nullable;

/**
 * The Java source of a kept test.
 *
 * @param name has only letters, digits, '-' and '_'
 * @param definition the pipeline's class, in whose package the test goes
 * @param script the path in the project of the script that the class was compiled from, if it was
 * @param premise which real run the approved lines are of
 * @param causes the ids of the events just after which the state is approved
 */
record TestSource(
    String name,
    Class<?> definition,
    @Nullable String script,
    Contents contents,
    String premise,
    boolean byState,
    List<String> causes,
    @Nullable SecondStep second,
    @Nullable Path answersFile,
    Map<String, String> parameters) {
  private static final List<String> IMPORTED = List.of("Incident", "DisplayName", "Test");
  private static final Pattern WORD = Pattern.compile("(?:^|[-_]+)(.?)");

  TestSource {
    String type = definition.getCanonicalName();
    if (type == null || !SourceVersion.isName(type)) {
      throw new IllegalArgumentException("Java can't name the class " + definition.getName());
    }
  }

  String className() {
    return WORD.matcher(name).replaceAll(word -> word.group(1).toUpperCase(Locale.ROOT)) + "Test";
  }

  String path() {
    String folder = definition.getPackageName().replace('.', '/');
    return "src/test/java/" + (folder.isEmpty() ? "" : folder + "/") + className() + ".java";
  }

  String bundle() {
    return "incidents/" + name + ".bundle";
  }

  String approved() {
    return "incidents/" + name + ".approved.jsonl";
  }

  String secondBundle() {
    return "incidents/" + name + ".line.bundle";
  }

  String secondApproved() {
    return "incidents/" + name + ".line.approved.jsonl";
  }

  String answers() {
    return "incidents/" + name + ".answers.jsonl";
  }

  String text() {
    String scope = contents.scope();
    String inPackage = definition.getPackageName();
    return """
    %simport dev.reprise.junit.Incident;
    %simport org.junit.jupiter.api.DisplayName;
    import org.junit.jupiter.api.Test;

    /**
     * Replays a production incident, %s.
     * Run with -D%s=true to approve a change in its output.
     */
    class %s {
      @Test
      @DisplayName(%s)
      void givesTheApprovedOutput() {
    %s%s  }
    }
    """
        .formatted(
            inPackage.isEmpty() ? "" : "package " + inPackage + ";\n\n",
            script == null ? "" : "import dev.reprise.sql.compile.SqlScript;\n",
            premise,
            Approval.FLAG,
            className(),
            literal(scope.substring(0, Math.min(scope.length(), 200))),
            step(bundle(), causes, byState, approved()),
            second == null
                ? ""
                : "\n"
                    + "    // The very line that was corrected, from the state that the fix had"
                    + " just before it.\n"
                    + step(secondBundle(), List.of(), second.byState(), secondApproved()));
  }

  private String step(String bundle, List<String> watched, boolean withState, String approved) {
    return """
        Incident.resource(%s)%s%s%s
            .replay(%s)
            .%s(%s);
    """
        .formatted(
            literal(bundle),
            answersFile == null ? "" : "\n        .answeringFrom(" + literal(answers()) + ")",
            parameters.entrySet().stream()
                .map(it ->
                    "\n        .set(%s, %s)"
                        .formatted(literal(it.getKey()), literal(it.getValue())))
                .collect(joining()),
            watched.stream()
                .map(id -> "\n        .withStateAfter(" + literal(id) + ")")
                .collect(joining()),
            script == null
                ? definitionName() + ".class"
                : "SqlScript.read(" + literal(script) + ").type()",
            withState ? "assertMatchesApprovedWithState" : "assertMatchesApproved",
            literal(approved));
  }

  /** In full if a class that the test imports would hide the short name. */
  private String definitionName() {
    String inPackage = definition.getPackageName();
    String name =
        definition.getCanonicalName().substring(inPackage.isEmpty() ? 0 : inPackage.length() + 1);
    String outermost = name.replaceFirst("\\..*", "");
    if (outermost.equals(className()) || (inPackage.isEmpty() && IMPORTED.contains(outermost))) {
      throw new IllegalArgumentException(
          "the test can't name the class " + name + ", since it has one of that name itself");
    }
    return IMPORTED.contains(outermost) ? definition.getCanonicalName() : name;
  }

  /**
   * A string literal in printable ASCII. Java reads Unicode escapes before anything else, so the
   * characters that could end the literal or its line never get one.
   */
  static String literal(String text) {
    var literal = new StringBuilder("\"");
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c == '"' || c == '\\') {
        literal.append('\\').append(c);
      } else if (c < ' ') {
        literal.append("\\%03o".formatted((int) c));
      } else if (c > '~') {
        literal.append("\\u%04x".formatted((int) c));
      } else {
        literal.append(c);
      }
    }
    return literal.append('"').toString();
  }
}

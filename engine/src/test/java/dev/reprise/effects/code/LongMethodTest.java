package dev.reprise.effects.code;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.log.Origin;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A method that the JVM accepts still loads, though redirects lengthen it past 32 or 64 KiB. */
@Tag("slow")
class LongMethodTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "1900; name.toUpperCase().strip(); İ",
        "2600; name.toUpperCase().strip(); İ",
        "1950; new String(bytes); i",
        "1100; code < 0 ? java.nio.file.Files.isHidden(null) + name : name; i",
      })
  void itLoadsAndIsRedirected(int cases, String expression, String label, @TempDir Path dir)
      throws Exception {
    var source =
        new StringBuilder(
            """
            public class Tariffs implements java.util.function.IntFunction<String> {
              public String apply(int code) {
                try { return label(code, "i", new byte[] {'i'}); }
                catch (Exception e) { throw new IllegalStateException(e); }
              }
              static String label(int code, String name, byte[] bytes) throws Exception {
                CharSequence text = new StringBuilder();
                if (code >= 0) {
            """);
    for (int i = 0; i < cases; i++) {
      source.append("if (code == %d) text = %s;\n".formatted(1000 + i, expression));
    }
    Path file =
        Files.writeString(dir.resolve("Tariffs.java"), source + "} return text.toString(); } }");
    assertThat(
            requireNonNull(ToolProvider.getSystemJavaCompiler()).run(null, null, null, "" + file))
        .isZero();

    for (boolean confined : new boolean[] {false, true}) {
      try (var loader = new RedirectingLoader(confined, dir.toUri().toURL())) {
        var labels = (IntFunction<?>) loader.loadClass("Tariffs").getConstructor().newInstance();
        assertThat(
                (Object)
                    RedirectsTest.during(new Origin(0, 1, 2, true), 0, () -> labels.apply(1005)))
            .isEqualTo(label);
      }
    }
  }
}

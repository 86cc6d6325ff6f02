package dev.reprise.incident.keep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.replay.bundle.Contents;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A kept test compiles, though the pipeline's class has the name of one that it imports. */
class TestSourceTest {
  /** The test kit depends on this module. So this stands in, and takes only the pipeline. */
  private static final String KIT =
      """
      package dev.reprise.junit;

      public interface Incident {
        static Incident resource(String name) { return null; }
        Incident replay(Class<? extends Runnable> pipeline);
        void assertMatchesApproved(String name);
      }
      """;

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"Incident", "Test", "DisplayName", "Sum"})
  void itNamesThePipelinesClass(String name) throws Exception {
    compile("kit/Incident.java", KIT);
    compile(name + ".java", "package shop; public interface " + name + " extends Runnable {}");
    var contents = new Contents("p", "sum", 0, 1, 1, null, Contents.Cut.SOME_EVENTS, 1, null, null);

    try (var loader = new URLClassLoader(new URL[] {dir.toUri().toURL()})) {
      Class<?> pipeline = loader.loadClass("shop." + name);
      var test =
          new TestSource(
              "total",
              pipeline,
              null,
              contents,
              "as if deployed at epoch 1",
              false,
              List.of(),
              null,
              null,
              Map.of());
      compile(test.path(), test.text());
    }
  }

  private void compile(String path, String text) throws Exception {
    Path file = dir.resolve(path);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
    String classes = dir + File.pathSeparator + System.getProperty("java.class.path");
    var said = new ByteArrayOutputStream();
    int code =
        ToolProvider.getSystemJavaCompiler()
            .run(null, said, said, "-proc:none", "-cp", classes, "-d", "" + dir, "" + file);
    assertThat(code).as("%s", said).isZero();
  }
}

package dev.reprise.sql.compile;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.internal.PlanRule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * A compiled script, for tests.
 *
 * {@snippet :
 * var job = SqlScript.read("src/main/sql/totals.sql");
 * try (var test = TestPipeline.of(job)) { ... }
 * incident.replay(job.type());
 * }
 */
public record SqlScript(Class<? extends PipelineDefinition> type)
    implements Supplier<PipelineDefinition> {
  /**
   * Compiles a file. A relative path starts at the test's working folder, which under Maven is its
   * module's.
   */
  public static SqlScript read(String path) {
    try {
      return of(Files.readString(Path.of(path)));
    } catch (IOException e) {
      throw new UncheckedIOException("can't read the script " + path, e);
    }
  }

  public static SqlScript of(String text) {
    return of(text, PlanRule.CURRENT);
  }

  /** Compiles a script by the rules of a plan version, unless the script sets another. */
  public static SqlScript of(String text, int planVersion) {
    try {
      Path jar = Files.createTempFile("reprise-script-", ".jar");
      jar.toFile().deleteOnExit();
      SqlCompiler.compile(text, jar, planVersion);
      var loader =
          new URLClassLoader(new URL[] {jar.toUri().toURL()}, SqlScript.class.getClassLoader());
      try (var zip = FileSystems.newFileSystem(jar)) {
        String name =
            Files.readString(zip.getPath("META-INF/services", PipelineDefinition.class.getName()));
        return new SqlScript(loader.loadClass(name).asSubclass(PipelineDefinition.class));
      }
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException("can't compile the script: " + e, e);
    }
  }

  @Override
  public PipelineDefinition get() {
    try {
      return type.getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("a function's constructor threw " + e.getCause(), e);
    }
  }
}

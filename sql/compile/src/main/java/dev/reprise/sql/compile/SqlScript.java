package dev.reprise.sql.compile;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.internal.PlanRule;
import dev.reprise.api.internal.Recompiler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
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

  /**
   * Compiles a script as for a new pipeline. If it is given the state of an incident or an upgrade,
   * it takes that state's plan version, unless it sets its own.
   */
  public static SqlScript of(String text) {
    return load(text, PlanRule.CURRENT, jar -> new UnpinnedLoader(jar, text));
  }

  /** Compiles a script by the rules of a plan version, unless the script sets another. */
  public static SqlScript of(String text, int planVersion) {
    return load(
        text, planVersion, jar -> new URLClassLoader(jar, SqlScript.class.getClassLoader()));
  }

  private static final class UnpinnedLoader extends URLClassLoader implements Recompiler {
    private final String text;
    private final Map<Integer, SqlScript> byVersion = new ConcurrentHashMap<>();

    UnpinnedLoader(URL[] jar, String text) {
      super(jar, SqlScript.class.getClassLoader());
      this.text = text;
    }

    @Override
    public Class<? extends PipelineDefinition> compiledAt(int planVersion) {
      return byVersion.computeIfAbsent(planVersion, it -> of(text, it)).type;
    }
  }

  private static SqlScript load(
      String text, int planVersion, Function<URL[], ClassLoader> loaders) {
    try {
      Path jar = Files.createTempFile("reprise-script-", ".jar");
      jar.toFile().deleteOnExit();
      SqlCompiler.compile(text, jar, planVersion);
      ClassLoader loader = loaders.apply(new URL[] {jar.toUri().toURL()});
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

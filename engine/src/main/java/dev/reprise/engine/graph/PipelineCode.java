package dev.reprise.engine.graph;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.effects.Confined;
import dev.reprise.effects.ContextLoader;
import dev.reprise.effects.OwnThreads;
import dev.reprise.effects.Setters;
import dev.reprise.effects.code.RedirectingLoader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline's jar, in a {@link RedirectingLoader} of its own. Each {@link #get} makes a new
 * instance of its definition.
 */
public final class PipelineCode implements Supplier<PipelineDefinition>, AutoCloseable {
  private final Path jar;
  private final boolean confined;
  private final RedirectingLoader loader;
  private final Supplier<PipelineDefinition> definition;

  /** The first is this one itself. */
  private final Map<Map<String, String>, PipelineCode> byParameters = new HashMap<>();

  private @Nullable Boolean maySetDefaults;

  private PipelineCode(
      Path jar,
      boolean confined,
      RedirectingLoader loader,
      Supplier<PipelineDefinition> definition) {
    this.jar = jar;
    this.confined = confined;
    this.loader = loader;
    this.definition = definition;
  }

  public static PipelineCode load(Path jar) throws IOException {
    return load(jar, false);
  }

  /** Loads code with the refusals of a process that it shares with other pipelines. */
  public static PipelineCode onNode(Path jar) throws IOException {
    PipelineCode code = load(jar);
    code.loader.compartment().hasNeighbours = true;
    return code;
  }

  /** As {@link #onNode}, but it is {@link #confined} until {@link #endConfinement}. */
  public static PipelineCode confinedOnNode(Path jar) throws IOException {
    PipelineCode code = confined(jar);
    code.loader.compartment().hasNeighbours = true;
    return code;
  }

  public void endConfinement() {
    loader.endConfinement();
  }

  /** Loads code that can change nothing outside this process; see {@link #refused}. */
  public static PipelineCode confined(Path jar) throws IOException {
    return load(jar, true);
  }

  /** As {@link #confined}, but its loggers may read files and ask about the machine. */
  public static PipelineCode confinedToReading(Path jar) throws IOException {
    PipelineCode code = confined(jar);
    Confined.allowReading(code.loader.compartment());
    return code;
  }

  /** As {@link #confinedToReading}, for code that is only defined and then looked into. */
  public static PipelineCode confinedToInspect(Path jar) throws IOException {
    var loader = new RedirectingLoader(true, jar.toUri().toURL());
    loader.beginInspection();
    Confined.allowReading(loader.compartment());
    return load(jar, true, loader);
  }

  private static PipelineCode load(Path jar, boolean confined) throws IOException {
    if (!Files.exists(jar)) {
      throw new NoSuchFileException(jar.toString());
    }
    return load(jar, confined, new RedirectingLoader(confined, jar.toUri().toURL()));
  }

  private static PipelineCode load(Path jar, boolean confined, RedirectingLoader loader)
      throws IOException {
    try {
      var found = ServiceLoader.load(PipelineDefinition.class, loader).stream().toList();
      if (found.isEmpty()) {
        throw new IllegalArgumentException(
            "%s must be a jar that names a class in META-INF/services/%s, but it names 0"
                .formatted(jar, PipelineDefinition.class.getName()));
      }
      Map<Class<?>, Supplier<PipelineDefinition>> all = new LinkedHashMap<>();
      found.forEach(each -> all.put(each.type(), () -> create(each, loader)));
      return new PipelineCode(
          jar,
          confined,
          loader,
          all.size() > 1 ? () -> new PipelineChoice(all) : () -> create(found.getFirst(), loader));
    } catch (IllegalArgumentException e) {
      loader.close();
      throw e;
    } catch (ServiceConfigurationError | LinkageError e) {
      loader.close();
      throw new IllegalArgumentException(
          "can't load the pipeline that %s names in META-INF/services/%s: %s"
              .formatted(jar, PipelineDefinition.class.getName(), e),
          e);
    }
  }

  @Override
  public PipelineDefinition get() {
    return definition.get();
  }

  /** Whether the jar has a call that sets the default zone or locale. */
  public synchronized boolean maySetDefaults() throws IOException {
    if (maySetDefaults == null) {
      maySetDefaults = Setters.anyIn(jar);
    }
    return maySetDefaults;
  }

  /** As {@link RedirectingLoader#isAsNew}. */
  public boolean isAsNew() {
    return loader.isAsNew();
  }

  /** Loads the jar anew, so that its static fields start afresh. The caller closes that copy. */
  public PipelineCode again() throws IOException {
    return load(jar, confined);
  }

  /**
   * The copy to define with these parameters, which is closed with this one. A definition may keep
   * them in static fields and defaults, where one with other parameters must not find them.
   */
  public synchronized PipelineCode definedWith(Map<String, String> parameters) {
    return byParameters.computeIfAbsent(
        Map.copyOf(parameters),
        _ -> {
          try {
            return byParameters.isEmpty() ? this : again();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private static PipelineDefinition create(
      Supplier<PipelineDefinition> definition, ClassLoader loader) {
    try (var _ = new ContextLoader(loader)) {
      return definition.get();
    } catch (ServiceConfigurationError e) {
      Throwable thrown = Objects.requireNonNullElse(e.getCause(), e);
      if (thrown instanceof ExceptionInInitializerError && thrown.getCause() != null) {
        throw new IllegalArgumentException(
            "the pipeline's constructor threw %s, because of %s"
                .formatted(thrown, thrown.getCause()),
            e);
      }
      throw new IllegalArgumentException("the pipeline's constructor threw " + thrown, e);
    }
  }

  /** The first call that confined code was kept from making. What it did after that is void. */
  public @Nullable String refused() {
    return loader.compartment().refused();
  }

  /** What the code has started, for a process that goes on after closing it. */
  public OwnThreads threads() {
    return loader.compartment().threads;
  }

  @Override
  public synchronized void close() throws IOException {
    try (loader) {
      for (PipelineCode copy : byParameters.values()) {
        if (!copy.equals(this)) {
          copy.close();
        }
      }
    }
  }
}

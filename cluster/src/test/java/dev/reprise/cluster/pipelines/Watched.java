package dev.reprise.cluster.pipelines;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.Properties;

/** {@link Counting}, which also tells a test in the same JVM of each class loader that it is in. */
public final class Watched implements PipelineDefinition {
  /** A system property whose value is a collection of weak references. */
  public static final String LOADERS = "reprise.test.loaders";

  static {
    try {
      // Called directly, it would give this pipeline's own properties.
      var properties = (Properties) System.class.getMethod("getProperties").invoke(null);
      @SuppressWarnings("unchecked")
      var loaders = (Collection<WeakReference<?>>) properties.get(LOADERS);
      loaders.add(new WeakReference<>(Watched.class.getClassLoader()));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("System has lost a method", e);
    }
  }

  @Override
  public void define(Pipeline pipeline) {
    new Counting().define(pipeline);
  }
}

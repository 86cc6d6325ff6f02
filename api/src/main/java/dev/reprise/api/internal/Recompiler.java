package dev.reprise.api.internal;

import dev.reprise.api.PipelineDefinition;
import java.util.function.IntSupplier;

/**
 * The class loader of a script that a test has compiled without choosing its plan version. As in a
 * cluster, such a script takes the version of the state that it is given.
 */
public interface Recompiler {
  Class<? extends PipelineDefinition> compiledAt(int planVersion);

  /** The definition to run on state of a plan version, which is asked for only if it matters. */
  static Class<? extends PipelineDefinition> fitting(
      Class<? extends PipelineDefinition> type, IntSupplier planVersion) {
    if (type.getClassLoader() instanceof Recompiler script) {
      int wanted = planVersion.getAsInt();
      return wanted == PlanRule.CURRENT ? type : script.compiledAt(wanted);
    }
    return type;
  }
}

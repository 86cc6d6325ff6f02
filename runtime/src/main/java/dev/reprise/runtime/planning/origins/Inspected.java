package dev.reprise.runtime.planning.origins;

import dev.reprise.effects.code.RedirectingLoader;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One version of a pipeline, which has just been defined. */
final class Inspected {
  final Class<?> definition;
  final Bytecode code;

  /** The start of its own classes' names, whose static fields {@code define} may fill. */
  final String home;

  /**
   * The classes that {@code define} has loaded. Production may never run the initializer of any
   * other.
   */
  final Set<String> loaded;

  final String parameters;

  /** A digest of the jar's files other than classes. */
  final String resources;

  final Map<Bytecode.Method, MethodOutline> outlines = new HashMap<>();

  private final Map<Bytecode.Method, String> digests = new HashMap<>();
  private @Nullable Defining defining;

  /**
   * The code that ran as the pipeline was defined.
   *
   * @param statics the static fields that it uses, each after its class's name and a dot
   */
  record Defining(String digest, Set<String> statics) {}

  Inspected(Class<?> definition, String parameters, String resources) {
    this.definition = definition;
    this.parameters = parameters;
    this.resources = resources;
    code = new Bytecode(definition.getClassLoader());
    // A sibling package, such as com.example.config, is the pipeline's own too.
    home = definition.getPackageName().replaceFirst("^(\\w+\\.\\w+)\\..*", "$1");
    loaded =
        definition.getClassLoader() instanceof RedirectingLoader loader
            ? loader.inspectedClasses()
            : Set.of();
  }

  String digestOf(Bytecode.Method method) {
    return digests.computeIfAbsent(method, it -> new CodeDigest(this).method(it).finish());
  }

  Defining defining() {
    if (defining == null) {
      defining = CodeDigest.ofDefinition(this);
    }
    return defining;
  }
}

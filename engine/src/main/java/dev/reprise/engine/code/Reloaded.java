package dev.reprise.engine.code;

import dev.reprise.api.PipelineDefinition;
import java.io.IOException;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Enumeration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Loads a test's pipeline a second time, as a node would, if that makes any difference to it. */
public final class Reloaded {
  private static final ClassValue<Optional<Constructor<?>>> CONSTRUCTORS =
      new ClassValue<>() {
        @Override
        protected Optional<Constructor<?>> computeValue(Class<?> type) {
          return isPlain(type) && reachesRedirect(type) ? reload(type) : Optional.empty();
        }
      };

  private Reloaded() {}

  /**
   * Makes redirected instances of the definition's class. A lambda, or an object with fields, can't
   * be made again, so it is used as it is.
   */
  public static Supplier<PipelineDefinition> of(Supplier<PipelineDefinition> code) {
    Constructor<?> constructor = CONSTRUCTORS.get(code.get().getClass()).orElse(null);
    if (constructor == null) {
      return code;
    }
    return () -> {
      try {
        return (PipelineDefinition) constructor.newInstance();
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException("the pipeline's constructor threw " + e.getCause(), e);
      }
    };
  }

  private static boolean isPlain(@Nullable Class<?> type) {
    return type == null
        || (!type.isHidden()
            && Arrays.stream(type.getDeclaredFields())
                .allMatch(field -> Modifier.isStatic(field.getModifiers()))
            && isPlain(type.getSuperclass()));
  }

  private static boolean reachesRedirect(Class<?> definition) {
    var classes = new ClassFiles(definition.getClassLoader());
    Queue<String> waiting = new ArrayDeque<>(List.of(definition.getName().replace('.', '/')));
    Set<String> seen = new HashSet<>(waiting);
    while (!waiting.isEmpty()) {
      ClassModel model = classes.find(waiting.remove());
      if (model == null) {
        continue;
      }
      for (PoolEntry entry : model.constantPool()) {
        if (Rewriter.redirects(entry)) {
          return true;
        }
        // A pipeline that is nested in its test does not use that test merely by naming it.
        ClassEntry other =
            switch (entry) {
              case MemberRefEntry member -> member.owner();
              case ClassEntry named when !isOuter(named, model) -> named;
              default -> null;
            };
        if (other != null && seen.add(other.asInternalName())) {
          waiting.add(other.asInternalName());
        }
      }
    }
    return false;
  }

  private static boolean isOuter(ClassEntry named, ClassModel of) {
    return of.thisClass().asInternalName().startsWith(named.asInternalName() + "$");
  }

  private static Optional<Constructor<?>> reload(Class<?> type) {
    ClassLoader original = type.getClassLoader();
    var loader =
        new RedirectingLoader() {
          @Override
          public @Nullable URL findResource(String name) {
            return original.getResource(name);
          }

          @Override
          public Enumeration<URL> findResources(String name) throws IOException {
            return original.getResources(name);
          }
        };
    try {
      Constructor<?> constructor = loader.loadClass(type.getName()).getDeclaredConstructor();
      constructor.setAccessible(true);
      return Optional.of(constructor);
    } catch (ClassNotFoundException | NoSuchMethodException _) {
      return Optional.empty();
    }
  }
}

package dev.reprise.engine.code;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.engine.effects.ContextLoader;
import java.io.IOException;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Enumeration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Loads a test's pipeline a second time, as a node would, if that makes any difference to it. */
public final class Reloaded {
  private static final ClassValue<Optional<Constructor<?>>> CONSTRUCTORS =
      new ClassValue<>() {
        @Override
        protected Optional<Constructor<?>> computeValue(Class<?> type) {
          return !type.isHidden() && reachesRedirect(type) ? reload(type) : Optional.empty();
        }
      };

  private static final Pattern SIMPLE = Pattern.compile("java\\.(lang|time|math|net)\\.\\w+");

  private Reloaded() {}

  /**
   * Makes redirected copies of definitions. One that can't be copied is used as it is: a lambda, a
   * class without a plain constructor, or an object that holds more than simple values.
   */
  public static Supplier<PipelineDefinition> of(Supplier<PipelineDefinition> code) {
    return () -> {
      PipelineDefinition original = code.get();
      Constructor<?> constructor = CONSTRUCTORS.get(original.getClass()).orElse(null);
      if (constructor == null || original instanceof Record) {
        return original;
      }
      try (var _ = new ContextLoader(constructor.getDeclaringClass().getClassLoader())) {
        return copy(original, constructor);
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException("can't copy the pipeline's definition: " + e, e);
      }
    };
  }

  /** Makes redirected definitions with a class's plain constructor, as a node does. */
  public static Supplier<PipelineDefinition> of(Class<? extends PipelineDefinition> type) {
    return () -> {
      try {
        Constructor<?> constructor = CONSTRUCTORS.get(type).orElse(type.getDeclaredConstructor());
        constructor.setAccessible(true);
        try (var _ = new ContextLoader(constructor.getDeclaringClass().getClassLoader())) {
          return (PipelineDefinition) constructor.newInstance();
        }
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException(
            "can't make a %s with its plain constructor: %s"
                .formatted(type.getName(), Objects.requireNonNullElse(e.getCause(), e)),
            e);
      }
    };
  }

  /**
   * Whether nothing but its plain constructor can have given a definition its fields, so that a new
   * one is as good. A collection that has since been filled counts against that.
   */
  public static boolean isAsConstructed(PipelineDefinition definition) {
    Constructor<?>[] constructors = definition.getClass().getDeclaredConstructors();
    if (CONSTRUCTORS.get(definition.getClass()).isEmpty() || constructors.length > 1) {
      return false;
    }
    try {
      constructors[0].setAccessible(true);
      Object fresh = constructors[0].newInstance();
      for (Class<?> type = fresh.getClass(); type != null; type = type.getSuperclass()) {
        for (Field field : type.getDeclaredFields()) {
          if (!Modifier.isStatic(field.getModifiers()) && !isAsIn(fresh, definition, field)) {
            return false;
          }
        }
      }
      return true;
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("can't copy the pipeline's definition: " + e, e);
    }
  }

  private static boolean isAsIn(Object fresh, Object definition, Field field)
      throws IllegalAccessException {
    field.setAccessible(true);
    Object value = field.get(definition);
    return Objects.deepEquals(value, field.get(fresh))
        || (Modifier.isFinal(field.getModifiers())
            && !(value instanceof Collection || value instanceof Map));
  }

  /** The class that a test's own code knows by the name of one that may have been reloaded. */
  public static Class<?> asSeenBy(Class<?> test, Class<?> type) {
    try {
      return Class.forName(type.getName(), false, test.getClassLoader());
    } catch (ClassNotFoundException _) {
      return type;
    }
  }

  private static PipelineDefinition copy(PipelineDefinition original, Constructor<?> constructor)
      throws ReflectiveOperationException {
    var copy = (PipelineDefinition) constructor.newInstance();
    Class<?> to = copy.getClass();
    for (Class<?> from = original.getClass(); from != Object.class; from = from.getSuperclass()) {
      for (Field field : from.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())) {
          continue;
        }
        Field twin = to.getDeclaredField(field.getName());
        Field.setAccessible(new Field[] {field, twin}, true);
        Object value = field.get(original);
        if (value instanceof Enum<?> constant && twin.getType().isEnum()) {
          Field named = twin.getType().getField(constant.name());
          named.setAccessible(true);
          twin.set(copy, named.get(null));
        } else if (value == null || SIMPLE.matcher(value.getClass().getName()).matches()) {
          twin.set(copy, value);
        } else {
          return original;
        }
      }
      to = Objects.requireNonNull(to.getSuperclass());
    }
    return copy;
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
        new RedirectingLoader(false) {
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

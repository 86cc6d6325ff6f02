package dev.reprise.effects.code;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.effects.ContextLoader;
import java.io.IOException;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.util.ArrayDeque;
import java.util.Enumeration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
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

  private static final ClassValue<Boolean> CHANGES_STATICS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return !type.isHidden() && CodeCheck.changesStatics(type);
        }
      };

  private static final ClassValue<AtomicReference<@Nullable ClassLoader>> WITH_NATIVE_CODE =
      new ClassValue<>() {
        @Override
        protected AtomicReference<@Nullable ClassLoader> computeValue(Class<?> type) {
          return new AtomicReference<>();
        }
      };

  private static final Pattern SIMPLE = Pattern.compile("java\\.(lang|time|math|net)\\.\\w+");

  /** The JDK's classes whose objects may differ though nobody has set them up. */
  private static final Pattern UNCHANGING =
      Pattern.compile(
          "java\\.(time\\..*|util\\.(regex\\.Pattern|UUID|Random)|lang\\.(Object|String|Long|Double))");

  private static final int MOST_DEPTH = 4;

  private Reloaded() {}

  /**
   * Makes redirected copies of definitions. One that can't be copied is used as it is: a lambda, a
   * class without a plain constructor, or an object that holds more than simple values.
   */
  public static Supplier<PipelineDefinition> of(Supplier<PipelineDefinition> code) {
    return of(code, CONSTRUCTORS::get);
  }

  /**
   * As {@link #of(Supplier)}, but if its events change static fields, each copy has its own, as on
   * a node that the task has just moved to.
   */
  public static Supplier<PipelineDefinition> forEachTask(Supplier<PipelineDefinition> code) {
    return of(
        code,
        type ->
            CHANGES_STATICS.get(type) && WITH_NATIVE_CODE.get(type).get() == null
                ? reload(type)
                : CONSTRUCTORS.get(type));
  }

  private static Supplier<PipelineDefinition> of(
      Supplier<PipelineDefinition> code,
      Function<Class<?>, Optional<Constructor<?>>> constructors) {
    return () -> {
      PipelineDefinition original = code.get();
      Constructor<?> constructor = constructors.apply(original.getClass()).orElse(null);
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
    return of(type, CONSTRUCTORS::get);
  }

  private static Supplier<PipelineDefinition> of(
      Class<? extends PipelineDefinition> type,
      Function<Class<?>, Optional<Constructor<?>>> constructors) {
    return () -> {
      try {
        Constructor<?> constructor = constructors.apply(type).orElse(type.getDeclaredConstructor());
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

  /** As {@link #of(Class)}, but with static fields and defaults that nothing else has seen. */
  public static Supplier<PipelineDefinition> afresh(Class<? extends PipelineDefinition> type) {
    Optional<Constructor<?>> own = type.isHidden() ? Optional.empty() : reload(type);
    return of(type, _ -> own);
  }

  /** The same for a definition that {@link #of(Supplier)} would copy. */
  public static Supplier<PipelineDefinition> afresh(PipelineDefinition definition) {
    Class<?> type = definition.getClass();
    Optional<Constructor<?>> own = type.isHidden() ? Optional.empty() : reload(type);
    return of(() -> definition, _ -> own);
  }

  /** A copy whose lambdas tell which methods they call, or null if it can't be copied. */
  @SuppressWarnings("ReferenceEquality")
  public static @Nullable PipelineDefinition toInspect(PipelineDefinition definition) {
    Class<?> type = definition.getClass();
    Optional<Constructor<?>> own = type.isHidden() ? Optional.empty() : reload(type, true);
    PipelineDefinition copy = of(() -> definition, _ -> own).get();
    return copy == definition ? null : copy;
  }

  /**
   * Makes definitions with the first copy of their classes that had native code, or is null if
   * there is none. The JVM lets only one class loader have a library's file.
   */
  public static @Nullable Supplier<PipelineDefinition> withNativeCode(
      Class<? extends PipelineDefinition> type, @Nullable PipelineDefinition setUp) {
    ClassLoader first = WITH_NATIVE_CODE.get(type).get();
    if (first == null) {
      return null;
    }
    return setUp == null
        ? of(type, it -> constructorIn(first, it))
        : of(() -> setUp, it -> constructorIn(first, it));
  }

  /**
   * Whether nothing but its plain constructor can have given a definition its fields, so that a new
   * one is as good. A collection that has since been filled, or an object that has been changed,
   * counts against that.
   */
  public static boolean isAsConstructed(PipelineDefinition definition) {
    Constructor<?>[] constructors = definition.getClass().getDeclaredConstructors();
    if (CONSTRUCTORS.get(definition.getClass()).isEmpty() || constructors.length > 1) {
      return false;
    }
    try {
      constructors[0].setAccessible(true);
      return hasTheFieldsOf(constructors[0].newInstance(), definition, MOST_DEPTH);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("can't copy the pipeline's definition: " + e, e);
    }
  }

  private static boolean hasTheFieldsOf(Object fresh, Object used, int depth)
      throws IllegalAccessException {
    for (Class<?> type = fresh.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())
            && !(field.trySetAccessible() && isAsIn(fresh, used, field, depth))) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean isAsIn(Object fresh, Object used, Field field, int depth)
      throws IllegalAccessException {
    Object value = field.get(used);
    Object own = field.get(fresh);
    if (Objects.deepEquals(value, own)) {
      return true;
    } else if (value == null
        || own == null
        || value.getClass() != own.getClass()
        || value.getClass().isArray()) {
      return false;
    }
    return value.getClass().getModule().isNamed()
        ? Modifier.isFinal(field.getModifiers())
            && UNCHANGING.matcher(value.getClass().getName()).matches()
        : depth > 0 && hasTheFieldsOf(own, value, depth - 1);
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
    return reload(type, false);
  }

  private static Optional<Constructor<?>> reload(Class<?> type, boolean toInspect) {
    ClassLoader original = type.getClassLoader();

    var loader =
        new RedirectingLoader(false) {
          @Override
          protected Class<?> findClass(String name) throws ClassNotFoundException {
            ClassModel model = new ClassFiles(original).find(name.replace('.', '/'));
            if (model != null
                && !toInspect
                && model.methods().stream().anyMatch(it -> it.flags().has(AccessFlag.NATIVE))) {
              WITH_NATIVE_CODE.get(type).compareAndSet(null, this);
            }
            return super.findClass(name);
          }

          @Override
          public @Nullable URL findResource(String name) {
            return original.getResource(name);
          }

          @Override
          public Enumeration<URL> findResources(String name) throws IOException {
            return original.getResources(name);
          }
        };
    if (toInspect) {
      loader.beginInspection();
    }
    return constructorIn(loader, type);
  }

  private static Optional<Constructor<?>> constructorIn(ClassLoader loader, Class<?> type) {
    try {
      Constructor<?> constructor = loader.loadClass(type.getName()).getDeclaredConstructor();
      constructor.setAccessible(true);
      return Optional.of(constructor);
    } catch (ClassNotFoundException | NoSuchMethodException _) {
      return Optional.empty();
    }
  }
}

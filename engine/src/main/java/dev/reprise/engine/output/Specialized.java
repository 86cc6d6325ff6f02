package dev.reprise.engine.output;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives each place in a pipeline its own copy of a class.
 *
 * <p>The JIT keeps one type profile for each call site in a class. Were all map steps to share one
 * class, its calls would see every user function and inline none. With a copy for each step, a
 * stage's decoder, functions and encoders compile into one piece. Tasks of one stage share copies.
 *
 * <p>A template has one constructor and never names its own type, so it is no record and has no
 * lambdas or nested classes.
 */
public final class Specialized {
  private static final ClassValue<Map<String, Constructor<?>>> COPIES =
      new ClassValue<>() {
        @Override
        protected Map<String, Constructor<?>> computeValue(Class<?> definition) {
          return new ConcurrentHashMap<>();
        }
      };

  private final Map<String, Constructor<?>> copies;
  private final String stage;
  private int place;

  /** The copies live as long as the class that defined the pipeline. */
  Specialized(Class<?> definition, String stage) {
    this.copies = COPIES.get(definition);
    this.stage = stage;
  }

  /** Constructs the next place's copy of {@code template}, as an interface that it implements. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  public <T> T create(Class<?> template, @Nullable Object... arguments) {
    String site = stage + "/" + place++ + "/" + template.getName();
    try {
      return (T) copies.computeIfAbsent(site, _ -> copy(template)).newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("can't construct " + site, e);
    }
  }

  private static Constructor<?> copy(Class<?> template) {
    try (InputStream in = template.getResourceAsStream(template.getSimpleName() + ".class")) {
      if (in == null) {
        throw new NoClassDefFoundError(
            template.getName() + " has gone from the class path, as when Reprise is rebuilt");
      }
      Constructor<?> constructor =
          MethodHandles.privateLookupIn(template, MethodHandles.lookup())
              .defineHiddenClass(in.readAllBytes(), true)
              .lookupClass()
              .getDeclaredConstructors()[0];
      constructor.setAccessible(true);
      return constructor;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (IllegalAccessException e) {
      throw new LinkageError("can't copy " + template, e);
    }
  }
}

package dev.reprise.types.forks;

import dev.reprise.types.compiled.CompiledClasses;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the static final fields that a pipeline's functions may read, and initializes no class. */
final class StaticFields {
  private static final int MOST_CLASSES = 300;

  private static final Pattern REPRISES =
      Pattern.compile("dev\\.reprise\\.(api|data|engine|formats|store|types)\\..*");

  /** Those of its own project that a class names, and any whose fields it uses. */
  private static final ClassValue<List<Class<?>>> NAMED =
      new ClassValue<>() {
        @Override
        protected List<Class<?>> computeValue(Class<?> type) {
          Set<String> names = new LinkedHashSet<>();
          List<Class<?>> named = new ArrayList<>();
          for (ClassModel file : CompiledClasses.of(type).stream().toList()) {
            for (PoolEntry entry : file.constantPool()) {
              if (entry instanceof FieldRefEntry it) {
                names.add(nameOf(it.owner()));
              } else if (entry instanceof ClassEntry it
                  && project(nameOf(it)).equals(project(type.getName()))) {
                names.add(nameOf(it));
              }
            }
          }
          for (String name : names) {
            try {
              named.add(Class.forName(name, false, type.getClassLoader()));
            } catch (ClassNotFoundException | LinkageError _) {
              // Then the code can't read its fields either.
            }
          }
          return named;
        }
      };

  private StaticFields() {}

  /** Those of the classes and of what they name in turn, nearest first. */
  static List<Field> near(List<Class<?>> classes) {
    // A library's object that a function captured would lead to all of the library's fields.
    List<String> projects =
        classes.stream()
            .distinct()
            .filter(it -> isFunction(it) && isOwn(hostOf(it)))
            .map(it -> project(hostOf(it).getName()))
            .toList();
    var waiting = new ArrayDeque<Class<?>>();
    classes.stream()
        .distinct()
        .map(StaticFields::hostOf)
        .filter(it -> projects.contains(project(it.getName())))
        .forEach(waiting::add);
    Set<Class<?>> seen = new LinkedHashSet<>();
    while (seen.size() < MOST_CLASSES && !waiting.isEmpty()) {
      Class<?> next = waiting.remove();
      if (isOwn(next) && seen.add(next) && projects.contains(project(next.getName()))) {
        waiting.addAll(NAMED.get(next));
      }
    }
    return seen.stream().flatMap(StaticFields::of).toList();
  }

  private static Class<?> hostOf(Class<?> type) {
    return type.isHidden() ? type.getNestHost() : type;
  }

  private static boolean isFunction(Class<?> type) {
    return type.isHidden()
        || Stream.of(type.getInterfaces())
            .anyMatch(
                it -> it.getPackageName().matches("java\\.util\\.function|dev\\.reprise\\.api"))
        || (type.getSuperclass() != null && isFunction(type.getSuperclass()));
  }

  private static boolean isOwn(Class<?> type) {
    return !type.isArray()
        && !type.isHidden()
        && !CompiledClasses.isJdks(type)
        && !REPRISES.matcher(type.getName()).matches();
  }

  private static Stream<Field> of(Class<?> type) {
    try {
      return Stream.of(type.getDeclaredFields())
          .filter(it -> Modifier.isStatic(it.getModifiers()) && Modifier.isFinal(it.getModifiers()))
          .filter(it -> !it.isSynthetic())
          .filter(it -> !it.getType().isPrimitive() && it.getType() != String.class)
          .filter(Field::trySetAccessible);
    } catch (LinkageError _) {
      return Stream.empty();
    }
  }

  private static String nameOf(ClassEntry entry) {
    return entry.asInternalName().replace('/', '.');
  }

  /** The first two parts of a class's package, such as {@code com.example}. */
  private static String project(String className) {
    List<String> parts = List.of(className.split("\\.", -1));
    return String.join(".", parts.subList(0, Math.min(2, parts.size() - 1)));
  }
}

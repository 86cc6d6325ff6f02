package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.sql.runtime.functions.TimeText;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.time.format.DateTimeFormatter;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All of a node's tasks share a script's classes, so nothing in a static field may change. */
class SharedMemoryTest {
  private static final Set<Class<?>> IMMUTABLE =
      Set.of(
          String.class,
          Boolean.class,
          Character.class,
          Integer.class,
          Long.class,
          Double.class,
          Class.class,
          BigDecimal.class,
          MathContext.class,
          Pattern.class,
          DateTimeFormatter.class,
          ZoneRules.class);

  /** It has a constant of each kind that the compiler writes. */
  private static final String SCRIPT =
      """
      SET 'table.local-time-zone' = 'Europe/Paris';
      CREATE TABLE t (n INT, s STRING, b BYTES, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
        WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
      SELECT COALESCE(b, x'01'), SUM(n * 1.5), COUNT(DISTINCT REGEXP_EXTRACT(s, 'a+')),
        DATE_FORMAT(CAST(window_end AS TIMESTAMP_LTZ(3)), 'HH')
      FROM TABLE(HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '1' HOUR, INTERVAL '2' HOUR))
      WHERE n IN (1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31, 33)
      GROUP BY window_start, window_end, b;
      """;

  private final List<String> changeable = new ArrayList<>();
  private final List<Class<?>> constants = new ArrayList<>();

  @Test
  void nothingInAStaticFieldOfAScriptOrItsRuntimeCanChange(@TempDir Path dir) throws Exception {
    Path jar = SqlCompiler.compile(SCRIPT, dir.resolve("script.jar")).jar();
    try (var code = PipelineCode.load(jar);
        var zip = new ZipFile(jar.toFile())) {
      ClassLoader loader = code.get().getClass().getClassLoader();
      for (String file : zip.stream().map(ZipEntry::getName).toList()) {
        if (file.endsWith(".class")) {
          walkStatics(loader.loadClass(file.replace(".class", "").replace('/', '.')));
        }
      }
    }
    assertThat(changeable).isEmpty();
    assertThat(constants)
        .extracting(Class::getSimpleName)
        .contains("TimeFormat", "ZoneRules", "Set", "BigDecimal", "WindowCuts", "StateField");
  }

  private void walkStatics(Class<?> type) throws IllegalAccessException {
    for (Field field : type.getDeclaredFields()) {
      // The synthetic ones are javac's tables for enums.
      if (Modifier.isStatic(field.getModifiers()) && !field.isSynthetic()) {
        constants.add(field.getType());
        walk(type.getSimpleName(), field, null);
      }
    }
  }

  private void walk(String owner, Field field, Object holder) throws IllegalAccessException {
    String path = owner + "." + field.getName();
    if (!Modifier.isFinal(field.getModifiers())) {
      changeable.add(path);
    }
    field.setAccessible(true);
    walk(path, field.get(holder));
  }

  private void walk(String path, Object value) throws IllegalAccessException {
    if (value == null || IMMUTABLE.contains(value.getClass())) {
      return;
    }
    Class<?> type = value.getClass();
    if (type.getName().startsWith("java.util.ImmutableCollections$")) {
      List<Object> parts = new ArrayList<>();
      if (value instanceof Map<?, ?> map) {
        parts.addAll(map.keySet());
        parts.addAll(map.values());
      } else {
        parts.addAll((Collection<?>) value);
      }
      for (Object part : parts) {
        walk(path + "[]", part);
      }
      return;
    }
    for (; !type.isArray() && !type.getModule().isNamed(); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          walk(path, field, value);
        }
      }
    }
    if (!(value instanceof Enum<?>) && type != Object.class && type != Record.class) {
      changeable.add(path);
    }
  }

  @Test
  void aScriptThatRelease050CompiledRemembersNoTime() throws Exception {
    try (var code = PipelineCode.load(Path.of("src/test/resources/compiled-by-0.5.0.jar"))) {
      Class<?> texts = code.get().getClass().getClassLoader().loadClass(TimeText.class.getName());
      Object shared = accessible(texts, "TO_SECONDS").get(null);
      // Another task has stored its text, and not yet the time that the text stands for.
      accessible(shared.getClass(), "last").set(shared, "2026-01-01 00:00:00");
      assertThat(texts.getMethod("ofTimestamp", long.class, int.class).invoke(null, 250_000L, 3))
          .isEqualTo("1970-01-01 00:00:00.250");
    }
  }

  private static Field accessible(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}

package dev.reprise.effects.code;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.PipelineDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packs a class such as {@link LibraryHabits} as a pipeline's jar, and calls the loaded copy. */
final class HabitsJar {
  private HabitsJar() {}

  static Path pack(Path dir, Class<?> habits, Map<Class<?>, Class<?>> services) throws IOException {
    Path jar = dir.resolve("libraries.jar");
    String folder = habits.getPackageName().replace('.', '/');
    try (var out = new JarOutputStream(Files.newOutputStream(jar));
        var classes =
            Files.newDirectoryStream(
                Path.of("target/test-classes", folder), habits.getSimpleName() + "{,$*}.class")) {
      for (Path file : classes) {
        out.putNextEntry(new JarEntry(folder + "/" + file.getFileName()));
        Files.copy(file, out);
      }
      var all = new HashMap<>(services);
      all.put(PipelineDefinition.class, habits);
      for (var service : all.entrySet()) {
        out.putNextEntry(new JarEntry("META-INF/services/" + service.getKey().getName()));
        out.write(service.getValue().getName().getBytes(UTF_8));
      }
    }
    return jar;
  }

  @SuppressWarnings("unchecked")
  static <T> Object call(PipelineDefinition habits, String what, T with) {
    return ((BiFunction<String, T, Object>) habits).apply(what, with);
  }
}

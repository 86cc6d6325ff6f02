package dev.reprise.effects.code.org.slf4j;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.BiFunction;
import java.util.jar.JarFile;

/** Opens a file, from a package like that of a logger which a jar has moved. */
public final class LoggerHabits implements PipelineDefinition, BiFunction<String, Path, Object> {
  @Override
  public void define(Pipeline pipeline) {}

  @Override
  public Object apply(String way, Path file) {
    try (var _ = open(way, file)) {
      return "opened";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Closeable open(String way, Path file) throws IOException {
    return switch (way) {
      case "stream" -> Files.newInputStream(file, StandardOpenOption.READ);
      case "jar" -> new JarFile(file.toFile());
      case "jar with a mode" ->
          new JarFile(file.toFile(), true, JarFile.OPEN_READ, Runtime.version());
      case "output stream" -> new FileOutputStream(file.toFile());
      case "channel" -> Files.newOutputStream(file);
      case "delete" -> {
        var _ = file.toFile().delete();
        yield () -> {};
      }
      case "deleting stream" -> Files.newInputStream(file, StandardOpenOption.DELETE_ON_CLOSE);
      default -> new JarFile(file.toFile(), true, JarFile.OPEN_READ | JarFile.OPEN_DELETE);
    };
  }
}

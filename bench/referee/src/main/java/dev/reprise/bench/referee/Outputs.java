package dev.reprise.bench.referee;

import dev.reprise.bench.referee.JsonLines.Chunk;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output folders of a run.
 *
 * @param end if there is one, the run is under way until it completes. Each file is then deleted
 *     once it has been read, so that the output need not fit anywhere
 */
record Outputs(Path folder, @Nullable Future<?> end) {
  private static final long POLL_NANOS = 100_000_000;

  /** Gives every committed byte of each named output to its reader, in parallel. */
  void read(Map<String, Consumer<Chunk>> readers) {
    boolean last;
    do {
      last = end == null || end.isDone();
      for (var reader : readers.entrySet()) {
        // Jet's files end in .tmp until they are committed. One that is left at the end is read.
        List<Path> all = committed(folder.resolve(reader.getKey()).toFile()).toList();
        List<Path> files =
            last ? all : all.stream().filter(file -> !file.toString().endsWith(".tmp")).toList();
        files.stream().flatMap(file -> Chunk.split(file).stream()).toList().parallelStream()
            .forEach(reader.getValue());
        if (end != null) {
          files.parallelStream().forEach(Outputs::delete);
        }
      }
      LockSupport.parkNanos(last ? 0 : POLL_NANOS);
    } while (!last);
  }

  private static Stream<Path> committed(File entry) {
    if (entry.isFile()) {
      return Stream.of(entry.toPath());
    }
    File[] entries = entry.listFiles((_, name) -> !name.startsWith(".") && !name.startsWith("_"));
    return entries == null ? Stream.empty() : Stream.of(entries).flatMap(Outputs::committed);
  }

  private static void delete(Path file) {
    try {
      Files.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.reprise.bench.referee;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a checker has learned by reading an input, as named tables. An index that is saved in the
 * input's folder is mapped, so that any number of checks share one reading and one copy of it.
 */
final class InputIndex {
  private static final String FOLDER = "_index";
  private static final int LAYOUT = 1;

  private final @Nullable Path folder;
  private final Map<String, Rows> tables = new HashMap<>();

  private InputIndex(@Nullable Path folder) {
    this.folder = folder;
  }

  /** The saved index if there is one, or else one that {@code reader} fills in memory. */
  static InputIndex of(Path input, BiConsumer<Path, InputIndex> reader) {
    Path saved = input.resolve(FOLDER);
    if (!Files.exists(saved)) {
      var index = new InputIndex(null);
      reader.accept(input, index);
      return index;
    }
    try {
      if (!Files.readString(saved.resolve("stamp")).equals(stamp(input))) {
        throw new IllegalArgumentException(
            saved + " is not of today's input and checker; delete it");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new InputIndex(saved);
  }

  /** Saves an index, unless there is one. It appears whole or not at all. */
  static void save(Path input, BiConsumer<Path, InputIndex> reader) throws IOException {
    if (Files.exists(input.resolve(FOLDER))) {
      return;
    }
    Path draft = Files.createTempDirectory(input, FOLDER);
    try {
      Files.writeString(draft.resolve("stamp"), stamp(input));
      reader.accept(input, new InputIndex(draft));
      Files.move(draft, input.resolve(FOLDER));
    } finally {
      if (Files.exists(draft)) {
        Folders.delete(draft);
      }
    }
  }

  Rows create(String name, long count, int width) {
    if (folder == null) {
      return tables.computeIfAbsent(name, _ -> Rows.inMemory(count, width));
    }
    try (var file = FileChannel.open(folder.resolve(name), CREATE_NEW, READ, WRITE)) {
      return new Rows(file.map(MapMode.READ_WRITE, 0, count * width, Arena.global()), width);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Rows open(String name, int width) {
    if (folder == null) {
      return Objects.requireNonNull(tables.get(name), name);
    }
    try (var file = FileChannel.open(folder.resolve(name))) {
      return new Rows(file.map(MapMode.READ_ONLY, 0, file.size(), Arena.global()), width);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String stamp(Path input) {
    return Folders.partitions(input).stream()
        .map(Path::toFile)
        .map(file -> file.length() + " " + file.lastModified())
        .collect(joining("\n", LAYOUT + "\n", "\n"));
  }
}

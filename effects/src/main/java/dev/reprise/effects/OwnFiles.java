package dev.reprise.effects;

import java.io.File;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The temporary files and folders that one copy of a pipeline's code has to itself. */
final class OwnFiles {
  private static final Set<OpenOption> READING =
      Set.of(StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS);

  private final Set<Path> roots = ConcurrentHashMap.newKeySet();

  /** Adds a {@link File} or a {@link Path}, with all that is below it. */
  void add(Object made) {
    roots.add(normal(made instanceof File file ? file.toPath() : (Path) made));
  }

  /**
   * Whether a call of the JDK's classes for files can change only those that are the code's.
   *
   * @param call as in {@code java.io.File.delete}
   * @param operands its receiver, if it has one, and its arguments
   */
  boolean covers(String call, @Nullable Object[] operands) {
    if (opensToRead(call, operands)) {
      return true;
    }
    boolean copies = call.equals("java.nio.file.Files.copy");
    List<Path> named = new ArrayList<>();
    try {
      if (call.endsWith(".<init>") && operands.length > 0 && operands[0] instanceof String name) {
        named.add(Path.of(name));
      }
      for (Object operand : Arrays.asList(operands).subList(copies ? 1 : 0, operands.length)) {
        switch (operand) {
          case File file -> named.add(file.toPath());
          case Path path -> named.add(path);
          case null, default -> {}
        }
      }
    } catch (InvalidPathException _) {
      return false;
    }
    return named.isEmpty() ? copies || makesTemporary(call) : named.stream().allMatch(this::has);
  }

  private static boolean opensToRead(String call, @Nullable Object[] operands) {
    return switch (call) {
      case "java.io.RandomAccessFile.<init>" -> "r".equals(operands[1]);
      case "java.nio.channels.FileChannel.open", "java.nio.file.Files.newByteChannel" ->
          operands[1] instanceof OpenOption[] options
              ? READING.containsAll(Arrays.asList(options))
              : operands[1] instanceof Set<?> set && READING.containsAll(set);
      default -> false;
    };
  }

  static boolean makesTemporary(String call) {
    return call.endsWith(".createTempFile") || call.endsWith(".createTempDirectory");
  }

  private boolean has(Path file) {
    for (Path at = normal(file); at != null; at = at.getParent()) {
      if (roots.contains(at)) {
        return true;
      }
    }
    return false;
  }

  private static Path normal(Path path) {
    return path.toAbsolutePath().normalize();
  }
}

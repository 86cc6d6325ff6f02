package dev.reprise.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Tells a jar that was merely built again from one with other code. */
final class JarClasses {
  /** What differs from one build to the next. */
  private static final Pattern BUILD_NOTES = Pattern.compile("META-INF/(MANIFEST\\.MF|maven/.*)");

  private JarClasses() {}

  /** Whether both have the same classes and resources. */
  static boolean areSame(Path one, Path other) throws IOException {
    try (var first = new ZipFile(one.toFile());
        var second = new ZipFile(other.toFile())) {
      List<String> names = names(first);
      if (!names.equals(names(second))) {
        return false;
      }
      for (String name : names) {
        if (!Arrays.equals(read(first, name), read(second, name))) {
          return false;
        }
      }
      return true;
    }
  }

  private static List<String> names(ZipFile jar) {
    return jar.stream()
        .map(ZipEntry::getName)
        .filter(name -> !name.endsWith("/"))
        .filter(name -> !BUILD_NOTES.matcher(name).matches())
        .sorted()
        .toList();
  }

  private static byte[] read(ZipFile jar, String name) throws IOException {
    try (InputStream in = jar.getInputStream(jar.getEntry(name))) {
      return in.readAllBytes();
    }
  }
}

package dev.reprise.effects.code;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.constant.ClassDesc;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A pipeline's classes as they were compiled, by names such as {@code com/example/Scan}. */
final class ClassFiles {
  private final ClassLoader loader;
  private final Map<String, Optional<ClassModel>> parsed = new HashMap<>();

  ClassFiles(ClassLoader loader) {
    this.loader = loader;
  }

  static String nameOf(ClassDesc type) {
    String descriptor = type.descriptorString();
    return type.isClassOrInterface()
        ? descriptor.substring(1, descriptor.length() - 1)
        : descriptor;
  }

  /** Null for a class that is missing, or the JDK's, or Reprise's. */
  @Nullable ClassModel find(String name) {
    return parsed.computeIfAbsent(name, this::parse).orElse(null);
  }

  private Optional<ClassModel> parse(String name) {
    String file = name + ".class";
    if (RedirectingLoader.isShared(name.replace('/', '.'))
        || name.startsWith("java/")
        || ClassLoader.getPlatformClassLoader().getResource(file) != null) {
      return Optional.empty();
    }
    try (InputStream in = loader.getResourceAsStream(file)) {
      return in == null ? Optional.empty() : Optional.of(ClassFile.of().parse(in.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

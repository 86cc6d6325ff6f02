package dev.reprise.engine.task;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.effects.code.RedirectingLoader;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** Whether a pipeline's code can ask for the watermark, which must be known before it does. */
public final class WatermarkUse {
  /** The method's name as a class file has it: a tag, a length, and the text. */
  private static final String NAME = "\1\0\11watermark";

  private static final ClassValue<WatermarkUse> BY_DEFINITION =
      new ClassValue<>() {
        @Override
        protected WatermarkUse computeValue(Class<?> definition) {
          return new WatermarkUse();
        }
      };

  private @Nullable Boolean possible;

  private WatermarkUse() {}

  /** False only for a pipeline in whose jar no class names the method. */
  public static boolean possibleIn(Class<?> definition) {
    WatermarkUse use = BY_DEFINITION.get(definition);
    synchronized (use) { // A node's tasks all ask at once, and one reads the jar.
      if (use.possible == null) {
        use.possible = search(definition);
      }
      return use.possible;
    }
  }

  private static boolean search(Class<?> definition) {
    if (!(definition.getClassLoader() instanceof RedirectingLoader loader)) {
      return true;
    }
    try {
      for (URL jar : loader.getURLs()) {
        if (isNamedIn(Path.of(jar.toURI()))) {
          return true;
        }
      }
      return false;
    } catch (IOException | URISyntaxException _) {
      return true; // Such as for a folder of classes. It costs only speed.
    }
  }

  private static boolean isNamedIn(Path jar) throws IOException {
    try (var zip = new ZipFile(jar.toFile())) {
      for (ZipEntry entry : zip.stream().filter(it -> it.getName().endsWith(".class")).toList()) {
        try (InputStream in = zip.getInputStream(entry)) {
          if (new String(in.readAllBytes(), ISO_8859_1).contains(NAME)) {
            return true;
          }
        }
      }
    }
    return false;
  }
}

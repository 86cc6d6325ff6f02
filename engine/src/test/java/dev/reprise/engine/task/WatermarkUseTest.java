package dev.reprise.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.KeyState;
import dev.reprise.effects.code.RedirectingLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ToLongFunction;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatermarkUseTest {
  static final class Blind {
    static final ToLongFunction<KeyState<?>> READ = KeyState::time;
  }

  static final class Helper {
    static final ToLongFunction<KeyState<?>> READ = KeyState::watermark;
  }

  @TempDir Path dir;

  private boolean possibleIn(Class<?>... classes) throws Exception {
    Path jar = dir.resolve(classes.length + ".jar");
    try (var zip = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (Class<?> each : classes) {
        String file = each.getName().replace('.', '/') + ".class";
        zip.putNextEntry(new ZipEntry(file));
        try (var in = each.getClassLoader().getResourceAsStream(file)) {
          in.transferTo(zip);
        }
      }
    }
    try (var loader = new RedirectingLoader(false, jar.toUri().toURL())) {
      return WatermarkUse.possibleIn(loader.loadClass(classes[0].getName()));
    }
  }

  @Test
  void aCallAnywhereInTheJarCountsBeforeItHasRun() throws Exception {
    assertThat(possibleIn(Blind.class)).isFalse();
    assertThat(possibleIn(Blind.class, Helper.class)).isTrue();
    assertThat(WatermarkUse.possibleIn(Blind.class)).isTrue();
  }
}

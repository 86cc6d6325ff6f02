package dev.reprise.effects.code;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RedirectingLoaderTest {
  @Test
  void closingOneLoaderOfAJarLeavesAnothersResourceReadable(@TempDir Path folder)
      throws IOException {
    URL url = jarIn(folder).toUri().toURL();
    try (var loader = new RedirectingLoader(false, url);
        var in = requireNonNull(loader.getResourceAsStream("resource"))) {
      try (var other = new RedirectingLoader(false, url)) {
        requireNonNull(other.getResourceAsStream("resource")).close();
      }
      assertThat(in.readAllBytes()).containsExactly(1, 2, 3);
    }
  }

  @Test
  void aJarThatIsDeletedOnceItIsOpenKeepsItsResources(@TempDir Path folder) throws IOException {
    Path jar = jarIn(folder);
    try (var loader = new RedirectingLoader(false, jar.toUri().toURL())) {
      assertThat(loader.getResourceAsStream("absent")).isNull();
      assertThat(
              requireNonNull(loader.getResource("resource"))
                  .openConnection()
                  .getClass()
                  .getModule())
          .isEqualTo(URL.class.getModule());
      Files.delete(jar);
      assertThat(loader.getResourceAsStream("resource")).hasBinaryContent(new byte[] {1, 2, 3});
      assertThat(requireNonNull(loader.getResource("resource")).openStream())
          .hasBinaryContent(new byte[] {1, 2, 3});
      assertThat(loader.getResources("resource").nextElement().openStream())
          .hasBinaryContent(new byte[] {1, 2, 3});
    }
  }

  private static Path jarIn(Path folder) throws IOException {
    Path jar = folder.resolve("code.jar");
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      out.putNextEntry(new JarEntry("resource"));
      out.write(new byte[] {1, 2, 3});
    }
    return jar;
  }
}

package dev.reprise.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.Connector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PluginsTest {
  private static final ClassLoader CODE = PluginsTest.class.getClassLoader();

  @TempDir Path added;
  @TempDir Path supplied;

  public static final class Pigeon implements Connector {
    @Override
    public String scheme() {
      return "pigeon";
    }
  }

  @Test
  void aPluginAddsASchemeAndSeesOnlyTheApi() throws Exception {
    install(supplied.resolve("post"), Pigeon.class.getName());

    ClassLoader loader = find("pigeon").getClass().getClassLoader();

    assertThat(loader).isInstanceOf(PluginLoader.class);
    for (String hidden : new String[] {Plugins.class.getName(), "org.slf4j.Logger"}) {
      assertThatThrownBy(() -> loader.loadClass(hidden)).isInstanceOf(ClassNotFoundException.class);
    }
    assertThat(find("owl")).isNull();
  }

  @Test
  void anOperatorsPluginReplacesASuppliedOne() throws Exception {
    install(supplied.resolve("a"), Pigeon.class.getName());
    install(added.resolve("z"), Pigeon.class.getName());

    assertThat(find("pigeon").getClass().getClassLoader().getName()).endsWith("/z");
  }

  @Test
  void aBrokenPluginIsNamedAndSparesTheOthers() throws Exception {
    install(added.resolve("torn"), "no.such.Class");
    install(supplied.resolve("post"), Pigeon.class.getName());

    assertThat(find("pigeon")).isNotNull();
    assertThatThrownBy(() -> find("owl")).hasMessageContainingAll("torn", "no.such.Class");
  }

  private Connector find(String scheme) throws IOException {
    return new Plugins(added, supplied)
        .find(Connector.class, CODE, it -> it.scheme().equals(scheme));
  }

  /** The jar has its own copy of the API, as a careless build would give it. */
  private static void install(Path folder, String service) throws IOException {
    Files.createDirectories(folder);
    try (var jar = new ZipOutputStream(Files.newOutputStream(folder.resolve("plugin.jar")))) {
      jar.putNextEntry(new ZipEntry("META-INF/services/" + Connector.class.getName()));
      jar.write(service.getBytes(UTF_8));
      for (Class<?> type : new Class<?>[] {Pigeon.class, Connector.class}) {
        String name = type.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new ZipEntry(name));
        try (var bytes = CODE.getResourceAsStream(name)) {
          bytes.transferTo(jar);
        }
      }
    }
  }
}

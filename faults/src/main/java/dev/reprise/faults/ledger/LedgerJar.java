package dev.reprise.faults.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Connector;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packs {@link Ledger} as a user would submit it. */
public final class LedgerJar {
  private LedgerJar() {}

  public static Path write(Path jar) throws IOException {
    return write(jar, Ledger.class);
  }

  /** Packs another pipeline, and any connectors that are nested in it. */
  public static Path write(Path jar, Class<? extends PipelineDefinition> definition)
      throws IOException {
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      out.putNextEntry(new JarEntry("META-INF/services/" + PipelineDefinition.class.getName()));
      out.write(definition.getName().getBytes(UTF_8));
      out.putNextEntry(new JarEntry("META-INF/services/" + Connector.class.getName()));
      for (Class<?> type : definition.getNestMembers()) {
        if (Connector.class.isAssignableFrom(type)) {
          out.write((type.getName() + "\n").getBytes(UTF_8));
        }
      }
      for (Class<?> type : definition.getNestMembers()) {
        String file = type.getName().replace('.', '/') + ".class";
        out.putNextEntry(new JarEntry(file));
        try (InputStream in = requireNonNull(type.getResourceAsStream("/" + file))) {
          in.transferTo(out);
        }
      }
    }
    return jar;
  }
}

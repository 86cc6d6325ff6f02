package dev.reprise.runtime.connect;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Tells whether a jar's sinks could read any output. One that logs its epochs and drops them acts
 * just like one that skips them after a restore, but can lose nothing if no code in its jar reads.
 */
final class SinkCode {
  /** A call names the type, a script the method, and a manifest may name more jars. */
  private static final List<String> SIGNS =
      List.of(Sink.Part.class.getName().replace('.', '/'), "readInto", "Class-Path:");

  /** What lies beyond this in an entry is data, and might not fit the heap. */
  private static final int CODE_BYTES = 8 << 20;

  private SinkCode() {}

  static boolean mayRead(URLClassLoader code) throws IOException {
    for (URL url : code.getURLs()) {
      try (var jar = new ZipFile(Path.of(URI.create(url.toString())).toFile())) {
        for (ZipEntry entry : jar.stream().toList()) {
          try (InputStream in = jar.getInputStream(entry)) {
            String content = new String(in.readNBytes(CODE_BYTES), ISO_8859_1);
            if (SIGNS.stream().anyMatch(content::contains)) {
              return true;
            }
          }
        }
      }
    }
    return false;
  }
}

package dev.reprise.faults.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes a file searchable, whatever its format. */
final class Unpacked {
  private static final String ZSTD_MAGIC = "(\u00b5/\u00fd";

  private Unpacked() {}

  /** The file's bytes, followed by those of each zstd frame in it. */
  static String text(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    String raw = new String(bytes, ISO_8859_1);
    var unpacked = new ByteArrayOutputStream();
    for (int at = raw.indexOf(ZSTD_MAGIC); at >= 0; at = raw.indexOf(ZSTD_MAGIC, at + 1)) {
      try (var in = new ZstdInputStream(new ByteArrayInputStream(bytes, at, bytes.length - at))) {
        for (int next = in.read(); next >= 0; next = in.read()) {
          unpacked.write(next);
        }
      } catch (IOException pastTheFrame) {
        // What follows a frame is not zstd.
      }
    }
    return raw + unpacked.toString(ISO_8859_1);
  }
}

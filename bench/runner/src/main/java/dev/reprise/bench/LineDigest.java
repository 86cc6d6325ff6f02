package dev.reprise.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.record.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LongSummaryStatistics;

/** Sums up an output folder so that neither the order of its lines nor its files matter. */
final class LineDigest {
  private LineDigest() {}

  /** The number of lines, and the sum of their hashes. */
  static String of(Path folder) throws IOException {
    var hashes = new LongSummaryStatistics();
    try (var files = Files.newDirectoryStream(folder, "[!._]*")) {
      for (Path file : files) {
        try (var lines = Files.lines(file)) {
          lines
              .map(line -> line.getBytes(UTF_8))
              .forEach(line -> hashes.accept(Keys.hash(line, 0, line.length)));
        }
      }
    }
    return hashes.getCount() + ":" + Long.toHexString(hashes.getSum());
  }
}

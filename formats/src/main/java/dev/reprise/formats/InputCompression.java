package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.data.bytes.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** How an input file is compressed, which its name says. */
public enum InputCompression {
  GZIP,
  ZSTD,
  BZIP2;

  private static final String GZIP_START = "\037\213\010";
  private static final String ZSTD_START = "(\265/\375";

  private static final int TAR_WORD_AT = 257;

  /** What no file of text starts with. */
  private static final Map<String, String> SIGNATURES =
      Map.of(
          GZIP_START,
          "compressed with gzip: end its name in .gz",
          ZSTD_START,
          "compressed with zstd: end its name in .zst",
          "BZh91AY&SY",
          "compressed with bzip2: end its name in .bz2",
          "\3757zXZ",
          "compressed with xz: expand it, or use gzip, zstd or bzip2",
          "x\234",
          "compressed with deflate: expand it, or use gzip, zstd or bzip2",
          "PK\003\004",
          "a zip archive or a spreadsheet: unpack it, or save it as text",
          "PAR1\025",
          "Parquet: end its name in .parquet, or add format=parquet to the input's URL",
          "Obj\001",
          "an Avro container: read it with Format.avro()");

  /** Null for a file that is not compressed. */
  public static @Nullable InputCompression ofName(String file) {
    return switch (file.substring(Math.max(0, file.lastIndexOf('.'))).toLowerCase(Locale.ROOT)) {
      case ".gz", ".gzip" -> GZIP;
      case ".zst", ".zstd" -> ZSTD;
      case ".bz2" -> BZIP2;
      default -> null;
    };
  }

  /** The compression that a file's first bytes show, if it is one of these. */
  public static @Nullable InputCompression ofStart(Bytes start) {
    String text = textOf(start);
    return text.startsWith(GZIP_START)
        ? GZIP
        : text.startsWith(ZSTD_START)
            ? ZSTD
            : text.matches("(?s)BZh[1-9](1AY&SY|\027rE8P\220)") ? BZIP2 : null;
  }

  private static String textOf(Bytes start) {
    return new String(start.array(), start.from(), Math.min(10, start.length()), ISO_8859_1);
  }

  /** What a file that should be text is instead and what to do about it, or null. */
  public static @Nullable String notText(Bytes start) {
    if (isTar(start)) {
      return "a tar archive: unpack it";
    }
    String text = textOf(start);
    return SIGNATURES.keySet().stream()
        .filter(text::startsWith)
        .map(SIGNATURES::get)
        .findAny()
        .orElse(null);
  }

  /** Its first file's header has this word at a fixed place, and ends it with a zero byte. */
  private static boolean isTar(Bytes start) {
    return start.length() >= TAR_WORD_AT + 8
        && new String(start.array(), start.from() + TAR_WORD_AT, 8, ISO_8859_1)
            .matches("ustar(\00000|  \000)");
  }

  /** The stream fails on a file that is cut short or has anything after its last part. */
  public InputStream expand(InputStream file) throws IOException {
    return switch (this) {
      case GZIP ->
          GzipCompressorInputStream.builder()
              .setInputStream(file)
              .setDecompressConcatenated(true)
              .get();
      case ZSTD -> new ZstdFrames(file);
      case BZIP2 -> new BZip2CompressorInputStream(file, true);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

package dev.reprise.formats;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.reprise.store.Checked;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.avro.file.CodecFactory;

/**
 * How an output folder's files are compressed. Each level is the fastest, as tasks share its CPU.
 */
public enum Compression {
  NONE(""),
  ZSTD(".zst"),
  GZIP(".gz");

  private static final int LEVEL = 1;
  private static final int PIECE_BYTES = 128 << 10;

  private final String extension;

  Compression(String extension) {
    this.extension = extension;
  }

  /** What follows the format's own in a file's name. */
  public String extension() {
    return extension;
  }

  /** Returns a whole file with this content. The buffers' positions stay. */
  public ByteBuffer apply(ByteBuffer... content) throws IOException {
    if (this == NONE && content.length == 1) {
      return content[0];
    }
    var file = new FileBytes((int) (Checked.length(content) / 4));
    try (OutputStream out = around(file)) {
      var piece = new byte[PIECE_BYTES];
      for (ByteBuffer buffer : content) {
        for (int at = buffer.position(); at < buffer.limit(); at += PIECE_BYTES) {
          int length = Math.min(PIECE_BYTES, buffer.limit() - at);
          buffer.get(at, piece, 0, length);
          out.write(piece, 0, length);
        }
      }
    }
    return file.all();
  }

  /** Compresses what is written to it. */
  public OutputStream around(OutputStream file) throws IOException {
    return switch (this) {
      case NONE -> file;
      case ZSTD -> new ZstdOutputStreamNoFinalizer(file, LEVEL).setChecksum(true);
      case GZIP ->
          new GZIPOutputStream(file, PIECE_BYTES) {
            {
              def.setLevel(LEVEL);
            }
          };
    };
  }

  /** The content of such a file, which is expanded to {@code limit} bytes at most. */
  public byte[] expand(byte[] file, int limit) throws IOException {
    if (this == NONE) {
      return file;
    }
    var bytes = new ByteArrayInputStream(file);
    try (InputStream in =
        this == ZSTD ? new ZstdInputStreamNoFinalizer(bytes) : new GZIPInputStream(bytes)) {
      return in.readNBytes(limit);
    }
  }

  CodecFactory avroCodec() {
    return switch (this) {
      case NONE -> CodecFactory.nullCodec();
      case ZSTD -> CodecFactory.zstandardCodec(LEVEL, true);
      case GZIP -> CodecFactory.deflateCodec(LEVEL);
    };
  }

  private static final class FileBytes extends ByteArrayOutputStream {
    FileBytes(int expected) {
      super(expected);
    }

    ByteBuffer all() {
      return ByteBuffer.wrap(buf, 0, count);
    }
  }
}

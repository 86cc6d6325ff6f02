package dev.reprise.history.lines;

import dev.reprise.replay.Scratch;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A temporary file that is written, closed and then read. It exists only if it has any bytes. */
final class Spool implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;

  private final Path file;
  private @Nullable DataOutputStream out;
  private boolean exists;

  Spool(Scratch scratch) {
    this.file = scratch.file(".spool");
  }

  DataOutputStream out() throws IOException {
    if (out == null) {
      out =
          new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES));
      exists = true;
    }
    return out;
  }

  DataInputStream open() throws IOException {
    return new DataInputStream(
        exists
            ? new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES)
            : InputStream.nullInputStream());
  }

  void delete() throws IOException {
    Files.deleteIfExists(file);
  }

  @Override
  public void close() throws IOException {
    try (var _ = out) {
      out = null;
    }
  }
}

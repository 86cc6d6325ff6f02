package dev.reprise.plugins.postgres;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Lines that wait in a temporary file. All are added before any is taken. */
final class SpooledLines implements Closeable {
  private static final int PIECE_BYTES = 256 << 10;

  private final Path folder;
  private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
  private volatile @Nullable FileChannel file;
  private long written;
  private long left;
  private @Nullable DataInputStream in;

  SpooledLines(Path folder) {
    this.folder = folder;
  }

  /** It keeps the line, but returns false if its disk takes no more. */
  boolean add(byte[] line) {
    unwritten.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(line.length).array());
    unwritten.writeBytes(line);
    left++;
    try {
      if (unwritten.size() >= PIECE_BYTES) {
        write();
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private void write() throws IOException {
    FileChannel to = file;
    if (to == null) {
      Path made = Files.createTempFile(folder, "reprise-", ".changes");
      file = to = FileChannel.open(made, READ, WRITE, DELETE_ON_CLOSE);
    }
    for (var piece = ByteBuffer.wrap(unwritten.toByteArray()); piece.hasRemaining(); ) {
      to.write(piece, written + piece.position());
    }
    written += unwritten.size();
    unwritten.reset();
  }

  boolean isEmpty() {
    return left == 0;
  }

  byte[] take() throws IOException {
    if (in == null) {
      FileChannel from = file;
      InputStream first =
          from == null
              ? InputStream.nullInputStream()
              : Channels.newInputStream(from.truncate(written));
      var all = new SequenceInputStream(first, new ByteArrayInputStream(unwritten.toByteArray()));
      in = new DataInputStream(new BufferedInputStream(all, PIECE_BYTES));
    }
    var line = new byte[in.readInt()];
    in.readFully(line);
    left--;
    return line;
  }

  @Override
  public void close() throws IOException {
    FileChannel open = file;
    if (open != null) {
      open.close();
    }
  }
}

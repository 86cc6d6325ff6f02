package dev.reprise.connect.ledger;

import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;

/** A length that a file has had, and a checksum of the bytes before it. Growing keeps both true. */
public record FileEnd(long length, int crc32c) {
  public static final FileEnd UNKNOWN = new FileEnd(0, 0);

  private static final int BYTES = 4096;

  /** Unknown if the file is shorter by now, or has gone. */
  public static FileEnd of(Store folder, String name, long length) throws IOException {
    try {
      return read(folder, name, length);
    } catch (NoSuchFileException _) {
      return UNKNOWN;
    }
  }

  private static FileEnd read(Store folder, String name, long length) throws IOException {
    var last = ByteBuffer.allocate((int) Math.min(length, BYTES));
    return folder.read(name, length - last.capacity(), last) == last.capacity()
        ? new FileEnd(length, Checked.crc32c(last.array()))
        : UNKNOWN;
  }

  public boolean isKnown() {
    return length > 0;
  }

  public boolean isMissingFrom(Store folder, String name) throws IOException {
    return isKnown() && !read(folder, name, length).equals(this);
  }
}

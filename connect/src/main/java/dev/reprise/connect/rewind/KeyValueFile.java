package dev.reprise.connect.rewind;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/**
 * A temporary file of values, which is written and then read. It has no name, so no kill leaves it
 * behind.
 */
final class KeyValueFile implements Closeable {
  private final FileChannel file;
  private final DataOutputStream out;
  private long count;

  KeyValueFile() throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile("reprise-", ".rows"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
  }

  void add(KeyValue value) throws IOException {
    value.write(out);
    byte[] row = requireNonNullElse(value.row(), "").getBytes(UTF_8);
    out.writeInt(row.length);
    out.write(row);
    count++;
  }

  long count() {
    return count;
  }

  synchronized void forEach(KeyValue.Taker taker) throws IOException {
    out.flush();
    var in =
        new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))));
    for (long left = count; left > 0; left--) {
      KeyValue value = requireNonNull(KeyValue.read(in));
      var row = new String(in.readNBytes(in.readInt()), UTF_8);
      taker.take(row.isEmpty() ? value : value.ofRow(row));
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}

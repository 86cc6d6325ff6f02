package dev.reprise.plugins.lake.parquet;

import dev.reprise.api.connect.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.SeekableInputStream;

/** A folder's file, as Parquet's library reads it. */
record StoredInput(FileFormat.StoredFile file) implements InputFile {
  @Override
  public long getLength() {
    return file.length();
  }

  @Override
  public SeekableInputStream newStream() {
    return new Stream();
  }

  /** The library starts its complaints with this. */
  @Override
  public String toString() {
    return "it";
  }

  private final class Stream extends SeekableInputStream {
    private long position;

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void seek(long to) {
      position = to;
    }

    @Override
    public void readFully(ByteBuffer into) throws IOException {
      int length = into.remaining();
      file.read(position, into.slice());
      into.position(into.limit());
      position += length;
    }

    @Override
    public void readFully(byte[] into) throws IOException {
      readFully(ByteBuffer.wrap(into));
    }

    @Override
    public void readFully(byte[] into, int from, int length) throws IOException {
      readFully(ByteBuffer.wrap(into, from, length));
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
      if (position >= file.length()) {
        return -1;
      }
      int length = (int) Math.min(into.remaining(), file.length() - position);
      readFully(into.slice(into.position(), length));
      into.position(into.position() + length);
      return length;
    }

    @Override
    public int read(byte[] into, int from, int length) throws IOException {
      return read(ByteBuffer.wrap(into, from, length));
    }

    @Override
    public int read() throws IOException {
      var one = ByteBuffer.allocate(1);
      return read(one) < 0 ? -1 : one.get(0) & 0xFF;
    }
  }
}

package dev.reprise.plugins.lake.iceberg;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * A file in a directory. Unlike Iceberg's own, it is synced when it is closed, before a commit
 * names it.
 */
record LocalFile(String location, Path path) implements InputFile, OutputFile {
  @Override
  public long getLength() {
    return path.toFile().length();
  }

  @Override
  public SeekableInputStream newStream() {
    return org.apache.iceberg.Files.localInput(path.toFile()).newStream();
  }

  @Override
  public boolean exists() {
    return Files.exists(path);
  }

  @Override
  public InputFile toInputFile() {
    return this;
  }

  void delete() {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public PositionOutputStream createOrOverwrite() {
    delete();
    return create();
  }

  @Override
  public PositionOutputStream create() {
    try {
      Files.createDirectories(path.getParent());
      return new Synced(FileChannel.open(path, CREATE_NEW, WRITE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Synced extends PositionOutputStream {
    private final FileChannel file;
    private final OutputStream out;
    private long position;
    private boolean closed;

    Synced(FileChannel file) {
      this.file = file;
      this.out = new BufferedOutputStream(Channels.newOutputStream(file));
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void write(int value) throws IOException {
      out.write(value);
      position++;
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      out.write(bytes, from, length);
      position += length;
    }

    /** Any folder above it may be new, and another writer may have made it. */
    @Override
    public void close() throws IOException {
      if (closed) {
        return;
      }
      closed = true;
      try (file) {
        out.flush();
        file.force(true);
      }
      for (Path folder = path.getParent();
          folder != null && Files.isWritable(folder);
          folder = folder.getParent()) {
        try (var open = FileChannel.open(folder)) {
          open.force(true);
        }
      }
    }
  }
}

package dev.reprise.connect.source;

import dev.reprise.api.connect.Source;
import dev.reprise.formats.InputCompression;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The expanded bytes of a compressed file. Damage shows only at the file's own checksums, which
 * follow the records that they cover, so it is expanded once to its end before any are given out.
 */
final class CompressedFile {
  private static final Logger LOG = LoggerFactory.getLogger(CompressedFile.class);
  private static final int READ_BYTES = 64 << 10;
  private static final int CHECKED_AT_ONCE = 8 << 20;

  final InputCompression compression;
  private final FolderSource source;
  private final String name;
  private PlannedEnd planned;
  private @Nullable InputStream expanded;
  private boolean checked;

  /** Whether it was the folder that failed, which says nothing against the file. */
  boolean unreachable;

  CompressedFile(FolderSource source, Source.Partition file, InputCompression compression) {
    this.source = source;
    this.name = file.name();
    this.planned = PlannedEnd.of(file);
    this.compression = compression;
  }

  /** Checks a piece, unless all has been, and returns whether all has now. */
  boolean isChecked() throws IOException {
    if (checked) {
      return true;
    }
    if (expanded == null) {
      planned = reach(this::endNow);
    }
    try {
      byte[] scratch = source.buffer(READ_BYTES);
      for (int done = 0; done < CHECKED_AT_ONCE && !checked; done += READ_BYTES) {
        checked = read(scratch, 0, READ_BYTES) < READ_BYTES;
      }
    } catch (IOException e) {
      if (unreachable || reach(() -> source.lister.length(name)) <= planned.length()) {
        throw e;
      }
      LOG.info("{} in {} was not whole at submission, and has grown", name, source.folder.url());
      rewind();
      planned = reach(() -> planned.moved(source, name));
    }
    if (checked) {
      rewind();
    }
    return checked;
  }

  private PlannedEnd endNow() throws IOException {
    source.lister.checkNotPrivate(name);
    return planned.hasMoved(planned.look(source.folder, name))
        ? planned.moved(source, name)
        : planned;
  }

  /** Returns less than {@code length} only at the end. */
  int read(byte[] into, int from, int length) throws IOException {
    if (expanded == null) {
      source.decompressors.opened(name, this);
      expanded = compression.expand(new BufferedInputStream(new Stored(), READ_BYTES));
    }
    return expanded.readNBytes(into, from, length);
  }

  private void rewind() throws IOException {
    InputStream was = expanded;
    expanded = null;
    if (was != null) {
      was.close();
    }
  }

  /** A read after this starts from the beginning again. */
  void close() throws IOException {
    source.decompressors.closed(name);
    rewind();
  }

  private interface Call<T> {
    T get() throws IOException;
  }

  private <T> T reach(Call<T> call) throws IOException {
    try {
      return call.get();
    } catch (IOException e) {
      unreachable = !(e instanceof NoSuchFileException);
      throw e;
    }
  }

  /** The file, up to its planned end. */
  private final class Stored extends InputStream {
    private final Lookahead ahead = new Lookahead(source.folder, name);
    private long at;

    @Override
    public int read() throws IOException {
      var one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int first, int length) throws IOException {
      if (at == planned.length()) {
        return -1;
      }
      var room = ByteBuffer.wrap(into, first, (int) Math.min(length, planned.length() - at));
      int got = reach(() -> ahead.read(at, room, source.pieceBytes()));
      if (got == 0 && length > 0) {
        throw new IOException("it is shorter than when the pipeline was submitted");
      }
      at += got;
      return got;
    }
  }
}

package dev.reprise.connect.source;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Status;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rest of a log that has been given a name that is not input. It goes by the file's id,
 * since the next rotation may give that name to another. {@link RotatedLogs} says where the file
 * is.
 */
final class RotatedFile implements Source.Reader {
  /** Its partition's. */
  final String name;

  ReadSoFar read;
  long linesRead;
  boolean gone;

  private final FolderSource source;
  private final SeenFiles seen;
  private final HalfRecord half;

  /** Null until a listing has shown where the file is. */
  private @Nullable At at;

  RotatedFile(FolderSource source, SeenFiles seen, String name, ReadSoFar read, long linesRead) {
    this.source = source;
    this.seen = seen;
    this.half = new HalfRecord(name);
    this.name = name;
    this.read = read.withAll(false);
    this.linesRead = linesRead;
  }

  FileId id() {
    return read.traits().id();
  }

  /** Null has it wait. */
  void isAt(@Nullable String path) {
    if (path == null) {
      at = readsRemains() ? at : null;
    } else if (at == null || !at.name.equals(path)) {
      at = new At(path);
    }
  }

  boolean readsRemains() {
    return at != null && at.readsRemains();
  }

  /** Whether a log that has left the folder has more to be read there. */
  boolean goesOnIn(@Nullable Remains rest) {
    long length = rest == null || source.lost.contains(name) ? 0 : rest.lengthIfBeyond(read);
    if (length == 0 || (at != null && at.readsRemains() && at.lengthSeen == length)) {
      return false;
    }
    read = read.with(read.traits().with(length, read.traits().modifiedMillis()));
    if (!readsRemains()) {
      at = new At(name);
      at.readFrom(rest);
    }
    return true;
  }

  @Override
  public Cursor cursor() {
    return read.cursor();
  }

  @Override
  public Status read(int maxLines, Source.Receiver into) throws IOException {
    At reader = at;
    if (gone || reader == null) {
      return gone ? Status.GONE : Status.WAITING;
    }
    reader.read = read;
    reader.linesRead = linesRead;
    try {
      Status status = reader.read(maxLines, into);
      long now = System.nanoTime();
      if (reader.read.offset() > read.offset()) {
        half.wholeAt = now;
        seen.saw(name, reader.read);
      }
      read = reader.read;
      return half.note(reader, status, now);
    } catch (IOException e) {
      if (reader.isStillThere()) {
        throw e;
      }
      at = null;
      return Status.WAITING;
    }
  }

  /** Reads it under one name. */
  final class At extends FileReader {
    private At(String path) {
      super(RotatedFile.this.source, path, RotatedFile.this.cursor());
    }

    private boolean isStillThere() throws IOException {
      try {
        return readsRemains() || source.lister.entryNow(name).id().equals(id());
      } catch (NoSuchFileException _) {
        return false;
      }
    }

    @Override
    public Status read(int maxLines, Source.Receiver into) throws IOException {
      return readLines(maxLines, into);
    }

    @Override
    long left(int ask) {
      return Long.MAX_VALUE;
    }

    @Override
    int take(byte[] buffer, int got, boolean toTheEnd, int maxLines, Source.Receiver into)
        throws IOException {
      boolean framable = framed == null || framed.readHeader(Long.MAX_VALUE);
      if (!isStillThere()) {
        throw new NoSuchFileException(name);
      }
      return framable ? pass(buffer, got, false, maxLines, into) : 0;
    }
  }
}

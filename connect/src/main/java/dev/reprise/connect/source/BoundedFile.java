package dev.reprise.connect.source;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Status;
import dev.reprise.data.record.Records;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file of a bounded folder, which is read as far as it went at submission. */
final class BoundedFile extends FileReader {
  private static final Logger LOG = LoggerFactory.getLogger(BoundedFile.class);

  private static final int PIECE_BYTES = 64 << 10;

  private PlannedEnd planned;

  /** Whether the file goes on after its planned end. */
  private boolean grown;

  /** Whether its last line is still being written. Half is no record: 12 in place of 1234. */
  private boolean halfLine;

  BoundedFile(FolderSource source, Source.Partition file, Cursor from) {
    super(source, file.name(), from);
    this.planned = PlannedEnd.of(file);
  }

  /** A file that nobody wrote to between its first line and its last is not read twice. */
  @Override
  public Status read(int maxLines, Source.Receiver into) throws IOException {
    linesRead = into.recordsBefore();
    try {
      if (read.offset() == 0) {
        checkedVersion = source.version(name);
        read = read.with(checkedVersion, false);
      }
      source.holdUps.remove(name);
      Status status = readLines(maxLines, into);
      if (status == Status.CAUGHT_UP) { // It has become shorter.
        planned = planned.moved(source, name);
      }
      if (status != Status.ENDED) {
        return Status.MORE;
      }
      checkAll(0);
    } catch (Unfinished _) {
      source.holdUps.put(
          name,
          "the last line of %s in %s is still being written, and is read once it has its line feed. To go on without it, add %s"
              .formatted(name, folder.url(), FolderSource.lostOption(name)));
      return Status.WAITING;
    } catch (Changed e) {
      if (!source.lost.contains(name)) {
        throw e;
      }
      source.goOnWithout(name, "no longer has what was read of it");
    } catch (NoSuchFileException _) {
      source.goOnWithout(name, "was deleted before all of it had been read");
    }
    source.ended(name);
    return Status.ENDED;
  }

  @Override
  long left(int ask) throws IOException {
    if (planned.length() - read.offset() <= ask) {
      PlannedEnd.Now now = planned.look(folder, name);
      if (planned.hasMoved(now)) {
        planned = planned.moved(source, name);
        LOG.info("{} in {} has been edited, so it is read to its new end", name, folder.url());
        now = planned.look(folder, name);
      }
      if (isInALine(now)) {
        planned = PlannedEnd.of(PlannedEnd.plan(folder, name, endOfLine()));
        now = planned.look(folder, name);
      }
      grown = now.next() >= 0;
      halfLine = isInALine(now);
      if (halfLine && !source.lost.contains(name)) {
        throw new Unfinished();
      }
    }
    return Math.max(0, planned.length() - read.offset());
  }

  private static final class Unfinished extends IOException {
    private static final long serialVersionUID = 1;
  }

  private boolean isInALine(PlannedEnd.Now end) {
    return end.last() >= 0
        && end.next() >= 0
        && isText()
        && end.last() != '\n'
        && end.next() != '\n'
        && end.next() != '\r'
        && read.offset() != planned.length();
  }

  /**
   * Where the line ends that has the planned end, or that place if it has yet to. An object is
   * whole.
   */
  private long endOfLine() throws IOException {
    byte[] piece = new byte[PIECE_BYTES];
    for (long at = planned.length(); ; at += piece.length) {
      int got = folder.read(name, at, ByteBuffer.wrap(piece));
      for (int i = 0; i < got; i++) {
        if (piece[i] == '\n') {
          return at + i + 1;
        }
      }
      if (got < piece.length) {
        return source.remote ? at + got : planned.length();
      }
    }
  }

  @Override
  int take(byte[] buffer, int got, boolean toTheEnd, int maxLines, Source.Receiver into)
      throws IOException {
    boolean last = toTheEnd && read.offset() + got == planned.length();
    if (!last || !grown || !isText()) {
      return pass(buffer, got, last, maxLines, into);
    }
    int whole = halfLine ? endOfLastLine(buffer, got) : got;
    if (whole == 0) {
      LOG.warn("The last line of {} in {} was half written, and is left out", name, folder.url());
      return got;
    }
    if (framed == null) {
      return pass(buffer, whole, true, maxLines, into);
    }
    int end = pass(buffer, whole, false, maxLines, into);
    return end > 0 ? end : takeOpenRow(whole, into);
  }

  /** A row is open at the planned end. Either its quote has since been closed, or it is a stray. */
  private int takeOpenRow(int whole, Source.Receiver into) throws IOException {
    int room = Math.clamp(source.lister.length(name) - read.offset(), whole, Records.MAX_BYTES);
    byte[] buffer = source.buffer(START + room);
    int got = fill(buffer, room);
    int end = pass(buffer, got, false, 1, into);
    return end > 0 ? end : pass(buffer, Math.min(got, whole), true, 1, into);
  }
}

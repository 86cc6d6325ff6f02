package dev.reprise.connect.source;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Status;
import dev.reprise.formats.InputCompression;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range's files one after another, in order of name. Its cursor's offset counts the files
 * that it has begun, and its note has the last of them with that file's own cursor.
 */
final class FileRangeReader implements Source.Reader {
  /** In place of the offset in a file that has been read to its end. */
  private static final long DONE = -1;

  private final FolderSource source;
  private final FileRange range;
  private @Nullable NavigableMap<String, PlannedEnd> ends;
  private long begun;
  private String file = "";
  private Cursor inFile = new Cursor(DONE, "");
  private long recordsBeforeFile;
  private Source.@Nullable Reader reader;

  FileRangeReader(FolderSource source, FileRange range, Cursor from) {
    this.source = source;
    this.range = range;
    begun = from.offset();
    if (begun > 0) {
      String[] nameAndRest = from.note().split("//", 2);
      String[] rest = nameAndRest[1].split(" ", 3);
      file = nameAndRest[0];
      recordsBeforeFile = Long.parseLong(rest[0]);
      inFile = new Cursor(Long.parseLong(rest[1]), rest[2]);
    }
  }

  @Override
  public Cursor cursor() {
    Cursor at = reader == null ? inFile : reader.cursor();
    return begun == 0
        ? Cursor.START
        : new Cursor(begun, file + "//" + recordsBeforeFile + " " + at.offset() + " " + at.note());
  }

  @Override
  public Status read(int limit, Source.Receiver into) throws IOException {
    if (ends == null) {
      FolderListing listing = source.wholeListing();
      if (listing == null) {
        return Status.WAITING;
      }
      ends = range.membersIn(listing, source);
      if (ends == null) {
        throw source.missing(
            range.name(),
            "are no longer the %d files that they were when the pipeline was submitted, so one may be missing, or longer"
                .formatted(range.files()));
      }
    }
    if (reader == null) {
      Map.Entry<String, PlannedEnd> next =
          inFile.offset() == DONE ? ends.higherEntry(file) : ends.ceilingEntry(file);
      if (next == null) {
        ends.clear();
        return Status.ENDED;
      }
      if (!next.getKey().equals(file)) {
        begun++;
        file = next.getKey();
        inFile = Cursor.START;
        recordsBeforeFile = into.recordsBefore();
      }
      reader = source.open(next.getValue().asPartition(file), inFile);
    }
    Status status = reader.read(limit, into);
    // An open file of rows or a decompressor takes megabytes.
    boolean costly = source.choices.hasRows(file) || InputCompression.ofName(file) != null;
    source.mustGoOn = costly && status == Status.MORE ? range.name() : null;
    if (status != Status.ENDED) {
      return status;
    }
    reader = null;
    inFile = new Cursor(DONE, "");
    return Status.MORE;
  }

  /** Says which file has the records that it last gave. */
  String place() {
    return "%s, which starts at line %d of ".formatted(file, recordsBeforeFile + 1);
  }

  @Override
  public boolean isOrdered() {
    return source.choices.ordered();
  }
}

package dev.reprise.connect.ledger;

import static java.util.Objects.requireNonNull;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Varints;
import dev.reprise.formats.framing.Framing;
import dev.reprise.store.Checked;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Short checksums of a file up to many lengths, which tell a shorter file from a part of it. There
 * is a mark at the end of the header and of each of the first 64 records, and then marks are a
 * sixteenth apart. A mark leaves its line's end out, since an object's last line needs none.
 *
 * <p>The bytes alone decide the marks, however they are cut into reads. So marks that differ prove
 * that two files do. Equal ones prove nothing.
 *
 * @param covered how many of the file's bytes it has been given
 * @param next the least length that the next mark may have
 */
public record Trail(long covered, long next, String marks, RowMarks rows) {
  public static final Trail NONE = new Trail(0, 0, "", RowMarks.NONE);

  /** Bytes that end inside a record must be followed in their array by so many more of the file. */
  public static final int LOOKAHEAD_BYTES = Varints.MAX_BYTES;

  /** As {@code covered}, says that {@code marks} has the {@link Milestones} of release 0.4.0. */
  private static final long MILESTONES = -1;

  private static final int CLOSE_MARKS = 1 + 64;
  static final int SPACING = 16;
  private static final int MARK_CHARS = 3;

  /** Keeps the line feed that follows a carriage return from having a mark too. */
  private static final int LINE_END_BYTES = 2;

  /** The trail in a cursor's note, which has it after a slash. */
  public static Trail inNote(String note) {
    int slash = note.indexOf('/');
    if (slash < 0) {
      return NONE;
    }
    String[] parts = note.substring(slash + 1).split("[,:]", -1);
    RowMarks rows = parts.length > 3 ? new RowMarks(parts[3], parts[4]) : RowMarks.NONE;
    return note.contains(",")
        ? new Trail(Long.parseLong(parts[0]), Long.parseLong(parts[1]), parts[2], rows)
        : new Trail(MILESTONES, 0, parts[1], rows);
  }

  public String note() {
    return equals(NONE) ? "" : "/" + covered + "," + next + "," + marks + rows.note();
  }

  /** Empty unless release 0.4.0 made it. */
  public String milestones() {
    return covered == MILESTONES ? marks : "";
  }

  public int count() {
    return covered == MILESTONES ? 0 : marks.length() / MARK_CHARS;
  }

  public String first(int count) {
    return marks.substring(0, count * MARK_CHARS);
  }

  public boolean contradicts(Trail other) {
    return !marks.regionMatches(0, other.marks, 0, Math.min(count(), other.count()) * MARK_CHARS);
  }

  public static boolean isLineEnd(byte each) {
    return each == '\n' || each == '\r';
  }

  /**
   * Moves on over the bytes that follow those which it covers.
   *
   * @param crc32c of those which it covers
   * @param framing null for JSON Lines. It has read the header, if the file has blocks
   * @param isObject whether the file's last line needs no line feed
   */
  public Trail plus(int crc32c, Bytes bytes, @Nullable Framing framing, boolean isObject)
      throws IOException {
    long end = covered + bytes.length();
    boolean isText = framing == null || framing.isLines();
    boolean marksRows = isObject && isText && count() < CLOSE_MARKS;
    if (next > end && !marksRows) {
      return new Trail(end, next, marks, rows);
    }
    var marker = new Marker(crc32c, bytes);
    long at = isText ? marker.lines(marksRows) : marker.records(requireNonNull(framing));
    RowMarks more = marker.allRows;
    if (marksRows) {
      long last = marker.made() < CLOSE_MARKS ? end : more.endOfLines(CLOSE_MARKS);
      more = more.withSumsOf(bytes, covered, crc32c, last);
    }
    return new Trail(end, covered + at, marker.all.toString(), more);
  }

  /** Takes it that a line ends here with no line feed, as an object's last may. */
  public Trail withLineEnded(int crc32c) {
    return next > covered || count() >= CLOSE_MARKS
        ? this
        : new Trail(
            covered,
            covered + LINE_END_BYTES,
            marks + mark(crc32c),
            rows.withLineEndingAt(covered));
  }

  /** Whether an object that ends here, inside a line, may be the start of the other's. */
  public boolean mayBeCutFrom(Trail other) {
    return !contradicts(other)
        && other.rows.sums().startsWith(rows.sums())
        && other.rows.endOfLines(count() + 1) > covered;
  }

  /** A CRC is linear, so its own top bits are often equal for records that are much alike. */
  static String mark(int crc32c) {
    byte[] bytes = ByteBuffer.allocate(Integer.BYTES).putInt(crc32c * 0x9E3779B9).array();
    return Base64.getUrlEncoder().encodeToString(bytes).substring(0, MARK_CHARS);
  }

  /** Adds the marks of one piece. Places count from its start, and each way returns the next. */
  private final class Marker {
    final StringBuilder all = new StringBuilder(marks);
    RowMarks allRows = rows;
    private final Bytes bytes;
    private int crc32c;
    private int summed;

    Marker(int crc32c, Bytes bytes) {
      this.crc32c = crc32c;
      this.bytes = bytes;
    }

    long lines(boolean marksRows) {
      long at = next - covered;
      while (at < bytes.length()) {
        if (isLineEnd(bytes.array()[bytes.from() + (int) at])) {
          if (marksRows && made() < CLOSE_MARKS) {
            allRows = allRows.withLineEndingAt(covered + at);
          }
          add((int) at);
          at += LINE_END_BYTES + (made() < CLOSE_MARKS ? 0 : (covered + at) / SPACING);
        } else {
          at++;
        }
      }
      return at;
    }

    /** A piece that ends at a mark leaves it to the next piece to say where the next mark is. */
    long records(Framing framing) throws IOException {
      long at = next - covered;
      while (at <= bytes.length()) {
        if (at > 0) {
          add((int) at);
        }
        if (at == bytes.length()) {
          break;
        }
        at += Math.max(1, gapAfter((int) at, framing));
      }
      return at;
    }

    private long gapAfter(int at, Framing framing) throws IOException {
      if (framing.hasBlocks() && made() < 2) {
        // The second mark shows that a file has more than its header.
        return made() == 0 ? framing.bytesBeforeBlocks() : 1;
      }
      return !framing.hasBlocks() && made() < CLOSE_MARKS
          ? framing.lengthOfFirst(new Bytes(bytes.array(), bytes.from() + at, bytes.array().length))
          : (covered + at) / SPACING;
    }

    private int made() {
      return all.length() / MARK_CHARS;
    }

    private void add(int at) {
      int piece = Checked.crc32c(bytes.array(), bytes.from() + summed, at - summed);
      crc32c = Checked.concatenate(crc32c, piece, at - summed);
      summed = at;
      all.append(mark(crc32c));
    }
  }
}

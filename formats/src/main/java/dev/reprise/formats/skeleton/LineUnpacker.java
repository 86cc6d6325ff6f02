package dev.reprise.formats.skeleton;

import static dev.reprise.data.bytes.Digits.NIBBLES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Digits;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.json.DecimalText;
import dev.reprise.data.record.MessageLines;
import dev.reprise.formats.fields.FieldUnpacker;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives back the exact bytes of {@link PackedLines}. It keeps definitions from entry to entry. */
public final class LineUnpacker {
  private static final int MAX_SCALE = 18;
  private static final int MAX_PIECE_BYTES = 1 << 16;
  private static final int TRUSTED_BYTES = 1 << 20;
  private static final long FIRST_DAY = LocalDate.of(0, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final Template NO_TEXT = new Template("");
  private static final Alphabet[] ALPHABETS = Alphabet.values();
  private static final int NO_HOLE = -1;

  /** Some text, and then a hole. {@code detail} is its slot, alphabet or first piece. */
  private record Blank(Template template, int hole, int detail) {}

  /** Room that was left for text that comes again later. */
  private record Repeat(int to, int from, int count) {}

  private final List<Repeat> repeats = new ArrayList<>();
  private Blank[] @Nullable [] pieces = {};
  private byte[] @Nullable [] words = {};
  private final long[] slots = new long[PackedLines.SLOTS];
  private final long[] message = new long[2];
  private final ByteReader in = new ByteReader();
  private final FieldUnpacker values = new FieldUnpacker();
  private int length;
  private ByteWriter out = new ByteWriter(0);

  /**
   * Returns the lines in an array of their own, and leaves {@code head} after what it read.
   *
   * @throws Malformed if they are not lines of the stated length
   */
  public Bytes unpack(ByteReader head, Bytes rows) {
    length = below(head.readVarint(), PackedLines.MAX_BYTES + 1);
    for (long number = head.readVarint(); number != 0; number = head.readVarint()) {
      define(below(number, PackedLines.MAX_DEFINITIONS), head);
    }
    Arrays.fill(slots, 0);
    Arrays.fill(message, 0);
    repeats.clear();
    in.reset(Arrays.copyOfRange(rows.array(), rows.from(), rows.to() + 8), 0, rows.length());
    out = new ByteWriter(Math.min(length, TRUSTED_BYTES) + 2 * LineCursor.PADDING);
    while (in.remaining() > 0) {
      int code = below(in.readVarint(), PackedLines.MAX_DEFINITIONS);
      switch (code) {
        case PackedLines.VERBATIM -> verbatim(in.readVarint());
        case PackedLines.FORGET -> Arrays.fill(slots, 0);
        case PackedLines.MESSAGE -> messages();
        default -> piece(code, 0);
      }
    }
    check(out.size() == length);
    for (Repeat repeat : repeats.reversed()) {
      System.arraycopy(out.array(), repeat.from, out.array(), repeat.to, repeat.count);
    }
    return Bytes.of(out);
  }

  private void define(int number, ByteReader head) {
    int from = head.skip(head.readVarint());
    int index = (number - 1) / 2;
    if (number == PackingSteps.numberOfPiece(index)) {
      check(head.position() - from <= MAX_PIECE_BYTES);
      pieces = index < pieces.length ? pieces : Arrays.copyOf(pieces, 2 * index + 1);
      pieces[index] = blanks(new ByteReader().reset(head.array(), from, head.position()));
    } else {
      words = index < words.length ? words : Arrays.copyOf(words, 2 * index + 1);
      words[index] = Arrays.copyOfRange(head.array(), from, head.position());
    }
  }

  private static Blank[] blanks(ByteReader holes) {
    List<Blank> blanks = new ArrayList<>();
    while (holes.remaining() > 0) {
      int hole = below(holes.readByte(), PackedLines.CLOSE + 1);
      if (hole == PackedLines.TEMPLATE) {
        int from = holes.skip(holes.readVarint());
        check(holes.position() > from);
        String text = new String(holes.array(), from, holes.position() - from, ISO_8859_1);
        blanks.add(new Blank(new Template(text), NO_HOLE, 0));
        continue;
      }
      int detail =
          switch (hole) {
            case PackedLines.DELTA, PackedLines.TIME -> below(holes.readByte(), PackedLines.SLOTS);
            case PackedLines.TEXT -> below(holes.readByte(), ALPHABETS.length);
            case PackedLines.NESTED -> below(holes.readVarint(), PackedLines.MAX_DEFINITIONS);
            default -> 0;
          };
      boolean afterText = !blanks.isEmpty() && blanks.getLast().hole == NO_HOLE;
      blanks.add(new Blank(afterText ? blanks.removeLast().template : NO_TEXT, hole, detail));
    }
    return blanks.toArray(Blank[]::new);
  }

  /** Returns whether the piece closes its object or array. */
  private boolean piece(int code, int depth) {
    int start = out.size();
    check(code >= PackedLines.FIRST_PIECE && depth <= PackedLines.MAX_DEPTH);
    for (Blank blank : defined(pieces, code - PackedLines.FIRST_PIECE)) {
      template(blank.template);
      switch (blank.hole) {
        case PackedLines.UNSIGNED -> DecimalText.write(in.readVarint(), out);
        case PackedLines.SIGNED -> DecimalText.write(in.readZigzag(), out);
        case PackedLines.DELTA -> DecimalText.write(next(slots, blank.detail), out);
        case PackedLines.DECIMAL -> decimal();
        case PackedLines.FLAG -> flag();
        case PackedLines.TEXT -> text(ALPHABETS[blank.detail]);
        case PackedLines.TIME -> time(blank.detail);
        case PackedLines.NESTED -> nested(blank.detail, depth + 1);
        default -> {}
      }
      check(out.size() <= length);
      if (blank.hole == PackedLines.CLOSE) {
        check(out.size() > start); // Or pieces that imply one another could run for ever.
        return true;
      }
    }
    return false;
  }

  private void nested(int first, int depth) {
    for (boolean closed = first != 0 && piece(first, depth); !closed; ) {
      closed = piece(below(in.readVarint(), PackedLines.MAX_DEFINITIONS), depth);
    }
  }

  private void flag() {
    boolean flag = below(in.readByte(), 2) == 1;
    out.writeLowBytes(flag ? MatchingSteps.TRUE : MatchingSteps.FALSE, flag ? 4 : 5);
  }

  private void text(Alphabet alphabet) {
    long head = in.readVarint();
    if ((head & 1) == 0) {
      out.write(defined(words, below(head >>> 1, PackedLines.MAX_DEFINITIONS)));
    } else if ((head & 2) == 0) {
      copy(head >>> 2);
    } else {
      int count = below(head >>> 2, length + 1);
      int from = in.skip((3 * count + 3) >>> 2);
      byte[] to = out.reserve(count + 8);
      for (int at = 0; at < count; at += 8, from += 6) {
        long kept = Long.expand(LittleEndian.getLong(in.array(), from), Alphabet.KEPT);
        LittleEndian.putLong(to, out.size() + at, alphabet.restore(kept));
      }
      out.size(out.size() + count);
    }
  }

  private long next(long[] last, int slot) {
    last[slot] += in.readZigzag();
    return last[slot];
  }

  private void copy(long count) {
    out.writeFew(in.array(), in.skip(count), (int) count);
  }

  private void template(Template template) {
    int start = out.size();
    out.writeFew(template.bytes, 0, template.length);
    if (template.packedBytes == 0) {
      return;
    }
    long bit = 8L * in.skip(template.packedBytes);
    byte[] to = out.reserve(8);
    for (int word : template.marked) {
      long marks = template.marks[word];
      long nibbles = LittleEndian.getLong(in.array(), (int) (bit >>> 3)) >>> (bit & 7);
      long digits = Digits.hex(Long.expand(nibbles, marks & NIBBLES), template.letters);
      LittleEndian.putLong(to, start + 8 * word, template.fixed[word] | (digits & marks));
      bit += Long.bitCount(marks) >>> 1;
    }
  }

  private void decimal() {
    int head = below(in.readByte(), 2 * MAX_SCALE + 2);
    long digits = in.readVarint();
    check(digits >= 0);
    if ((head & 1) != 0) {
      out.writeByte('-');
    }
    DecimalText.write(digits, head >>> 1, out);
  }

  private void time(int slot) {
    int head = below(in.readByte(), 2 * PackedLines.SPACED);
    long seconds = next(slots, slot);
    long day = Math.floorDiv(seconds, 86_400);
    int digits = below(head & PackedLines.FRACTION_DIGITS, 10);
    check(day >= FIRST_DAY && day <= LAST_DAY);
    DecimalText.writeDateAndTime(seconds, (head & PackedLines.SPACED) == 0 ? 'T' : ' ', out);
    if (digits > 0) {
      out.writeByte('.');
      DecimalText.writePadded(
          below(in.readVarint(), (int) MatchingSteps.POWERS[digits]), digits, out);
    }
    int zone = head & PackedLines.ZONE;
    if (zone == PackedLines.UTC) {
      out.writeByte('Z');
    } else if (zone != 0) {
      int minutes = below(in.readVarint(), 24 * 60);
      out.writeByte(zone == PackedLines.EAST ? '+' : '-');
      DecimalText.writePadded(minutes / 60, 2, out);
      out.writeByte(':');
      DecimalText.writePadded(minutes % 60, 2, out);
    }
  }

  private void messages() {
    message[0] += in.readZigzag();
    message[1] += in.readZigzag();
    while (message()) {
      message[0]++;
    }
  }

  /** Returns whether the next one's fields follow at once. */
  private boolean message() {
    out.writeByte(MessageLines.MARK);
    for (long number : message) {
      MessageLines.writeNumber(number, out);
    }
    while (true) {
      long head = in.readVarint();
      int kind = (int) head & 3;
      boolean repeated = kind == PackedLines.NULL_FIELD && head >>> 3 != 0;
      if (kind == PackedLines.OPEN_FIELD && (head & PackedLines.LAST_FIELD) != 0) {
        packedValue((head >>> 3 & 3) == PackedLines.BINARY_FIELD);
        return (head & PackedLines.FOLLOWED) != 0;
      }
      if (kind != PackedLines.NULL_FIELD || repeated) {
        out.writeByte(kind == PackedLines.BINARY_FIELD ? '#' : '=');
      }
      if (kind == PackedLines.OPEN_FIELD) {
        return false;
      }
      if (kind == PackedLines.BINARY_FIELD) {
        int from = in.skip(head >>> 3);
        out.write(Base64.getEncoder().encode(Arrays.copyOfRange(in.array(), from, in.position())));
      } else if (repeated) {
        leaveRoom(below(head >>> 3, length - out.size() + 1));
      } else {
        copy(head >>> 3);
      }
      boolean last = (head & PackedLines.LAST_FIELD) != 0;
      out.writeByte(last ? '\n' : '\t');
      if (last) {
        return false;
      }
    }
  }

  private void packedValue(boolean binary) {
    byte[] value = values.unpack(in).toArray();
    out.writeByte(binary ? '#' : '=');
    out.write(binary ? Base64.getEncoder().encode(value) : value);
    out.writeByte('\n');
    check(out.size() <= length);
  }

  private void verbatim(long count) {
    if (count != 0) {
      copy(count);
      return;
    }
    Bytes line = values.unpack(in);
    out.write(line.array(), line.from(), line.length());
    check(out.size() <= length);
  }

  private void leaveRoom(int count) {
    int distance = below(in.readVarint(), length - out.size() - 2 * count + 1);
    repeats.add(new Repeat(out.size(), out.size() + count + distance, count));
    out.reserve(count);
    out.size(out.size() + count);
  }

  private static <T> T defined(@Nullable T[] all, int index) {
    T found = index < all.length ? all[index] : null;
    if (found == null) {
      throw new Malformed("a log's packed lines use what it has not defined");
    }
    return found;
  }

  private static int below(long number, int bound) {
    check(number >= 0 && number < bound);
    return (int) number;
  }

  private static void check(boolean sound) {
    if (!sound) {
      throw new Malformed("a log's packed lines are damaged");
    }
  }
}

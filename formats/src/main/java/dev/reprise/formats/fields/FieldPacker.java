package dev.reprise.formats.fields;

import static dev.reprise.formats.fields.FieldPattern.STEP;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Unchecked;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Packs one task's records as this package draws them, for as long as that pays. */
public final class FieldPacker {
  static final int MAX_RECORD_BYTES = 1 << 14;

  /** A task that reads less is not busy, so its log is compressed, which needs whole bytes. */
  private static final int LEAST_READ_BYTES = 4 << 10;

  /** Packing is judged after so many bytes. If it did not pay, it rests for 64 times as many. */
  private static final int TRIAL_BYTES = 256 << 10;

  private static final int REST_BYTES = 64 * TRIAL_BYTES;
  private static final FieldPlace[] NO_PLACES = {};

  private final @Nullable Syntax syntax;

  /** The bytes by which a record names its schema in a registry. */
  private final int headerBytes;

  private @Nullable FieldPlace[] places = NO_PLACES;
  private boolean on;
  private long restBytes;
  private long triedBytes;
  private long savedBytes;
  private long triedFields;

  // The bits being written: where their last whole byte ends, and the rest.
  private byte[] packed = {};
  private long next;
  private long pending;
  private int pendingBits;

  public FieldPacker(Format<?> format) {
    syntax = Syntax.of(format);
    headerBytes =
        switch (format instanceof Format.Messages<?, ?> messages ? messages.value() : format) {
          case Format.RegistryAvro _ -> 5;
          case Format.RegistryProtobuf _ -> 6;
          default -> 0;
        };
  }

  /** Precedes each read of so many bytes. */
  public void begin(int readBytes) {
    if (triedBytes >= TRIAL_BYTES) {
      boolean paid = savedBytes >= triedBytes / 4 && savedBytes >= 2 * triedFields;
      restBytes = paid ? 0 : REST_BYTES;
      triedBytes = 0;
      savedBytes = 0;
      triedFields = 0;
    }
    on = syntax != null && readBytes >= LEAST_READ_BYTES && restBytes == 0;
    restBytes = Math.max(0, restBytes - readBytes);
  }

  /** Whether this read's records are to be packed. */
  public boolean isOn() {
    return on;
  }

  /** Makes the records from here on independent of those before. */
  public void forget() {
    places = NO_PLACES;
  }

  /** Whether {@link #pack} takes a record of the read that is so long. */
  public boolean takes(int bytes) {
    return on && bytes > 0 && bytes <= MAX_RECORD_BYTES;
  }

  /** Appends a record, which its reader must be given unless {@link #forget} follows. */
  public void pack(byte[] record, int from, int to, ByteWriter out) {
    boolean roomy = to <= record.length - Syntax.LOOK_AHEAD;
    byte[] padded = roomy ? record : Arrays.copyOfRange(record, from, to + Syntax.LOOK_AHEAD);
    packFields(padded, roomy ? from : 0, roomy ? to : to - from, out);
  }

  private void packFields(byte[] record, int from, int to, ByteWriter out) {
    Syntax fields = Objects.requireNonNull(syntax);
    // At worst each byte is a field, and takes a number, a key and itself.
    packed = out.reserve(3 * (to - from) + 2 * Long.BYTES);
    next = out.size();
    pending = places.length == 0 ? 1 : 0;
    pendingBits = 1;
    if (places.length == 0) {
      places = new FieldPlace[FieldPlace.COUNT];
    }
    int count = 0;
    for (int at = from, field = -headerBytes, place = 0; at < to; count++) {
      field = field == 0 ? fields.field(record, at, to) : field;
      int length = Math.abs(field);
      int text = ~(field >> 31) & FieldPlace.TEXT;
      if (length > FieldPlace.MAX_FIELD_BYTES || length > to - at) {
        length = Math.min(FieldPlace.MAX_FIELD_BYTES, to - at);
        field -= Integer.signum(field) * length;
      } else {
        field = 0;
      }
      int key = length | text | (length == to - at ? FieldPlace.LAST : 0);
      write(FieldPlace.of(places, place), key, record, at);
      place = FieldPlace.after(place, key);
      at += length;
    }
    int end = (int) next + (pendingBits + 7) / 8;
    triedFields += count;
    triedBytes += to - from;
    savedBytes += to - from - (end - out.size());
    out.size(end);
  }

  /** Most fields fit their pattern, so each is written in that hope while it is compared. */
  private void write(FieldPlace place, int key, byte[] record, int from) {
    FieldPattern pattern = place.byKey[key];
    if (pattern != null) {
      byte[] to = packed;
      long bits = pending | (long) pattern.number << pendingBits;
      int used = pendingBits + place.numberBits;
      long end = next;
      long differing = 0;
      for (long at = from; ; at += STEP, pattern = pattern.rest) {
        Unchecked.putLong(to, end, bits);
        end += used >>> 3;
        bits >>>= used & 56;
        used &= 7;
        if (pattern == null) {
          break;
        }
        long word = pattern.word(record, at);
        differing |= (word & pattern.constant) ^ pattern.values;
        bits |= Long.compress(word, pattern.varying) << used;
        used += pattern.varyingBits;
      }
      if (differing == 0) {
        next = end;
        pending = bits;
        pendingBits = used;
        return;
      }
    }
    writeMisfit(place, key, record, from);
  }

  private void writeMisfit(FieldPlace place, int key, byte[] record, int from) {
    put((long) key << place.numberBits, place.numberBits + Byte.SIZE);
    for (int at = 0, length = key & FieldPlace.LENGTH; at < length; at += STEP) {
      int bytes = Math.min(STEP, length - at);
      put(LittleEndian.getPartialLong(record, from + at, bytes), Byte.SIZE * bytes);
    }
    place.learn(key, record, from);
  }

  private void put(long bits, int count) {
    long all = pending | bits << pendingBits;
    int used = pendingBits + count;
    Unchecked.putLong(packed, next, all);
    next += used >>> 3;
    pending = all >>> (used & 56);
    pendingBits = used & 7;
  }
}

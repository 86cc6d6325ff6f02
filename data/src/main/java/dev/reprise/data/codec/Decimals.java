package dev.reprise.data.codec;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Unchecked;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * Avro's big-decimal. Most amounts fit in one word, and then need no {@link BigInteger}.
 *
 * <pre>
 * length of the rest | length of the digits | the digits, highest byte first | scale
 * </pre>
 */
public final class Decimals {
  /** What {@link #digits} returns for a number that has too many. */
  public static final long TOO_MANY = Long.MIN_VALUE;

  private static final int MAX_WORD_DIGIT_BYTES = 5;

  private Decimals() {}

  /** The unscaled value, if it has at most 18 digits and a scale from 0 to 63. */
  public static long digits(BigDecimal value) {
    int scale = value.scale();
    return scale >>> 6 != 0 || value.precision() > 18
        ? TOO_MANY
        : value.scaleByPowerOfTen(scale).longValue();
  }

  /** All of a number's bytes in one word, or 0 if they don't fit. */
  public static long word(BigDecimal value) {
    long digits = digits(value);
    int bytes = (72 - Long.numberOfLeadingZeros(digits ^ (digits >> 63))) >>> 3;
    if (bytes > MAX_WORD_DIGIT_BYTES) {
      return 0;
    }
    long highestFirst = Long.reverseBytes(digits) >>> (-8 * bytes);
    return head(bytes) | highestFirst << 16 | (2L * value.scale()) << (16 + 8 * bytes);
  }

  /** Both lengths. */
  private static long head(int digitBytes) {
    return (2L * (digitBytes + 2)) | (2L * digitBytes) << 8;
  }

  /** How many bytes of such a word are used. */
  public static int width(long word) {
    return (((int) word & 0xFF) >>> 1) + 1;
  }

  static void write(BigDecimal value, ByteWriter out) {
    long word = word(value);
    if (word != 0) {
      out.writeLowBytes(word, width(word));
    } else {
      writeAny(value, out);
    }
  }

  private static void writeAny(BigDecimal value, ByteWriter out) {
    var body = new ByteWriter();
    Scalars.writeBytes(value.unscaledValue().toByteArray(), body);
    body.writeZigzag(value.scale());
    Scalars.writeBytes(body.toArray(), out);
  }

  static BigDecimal read(ByteReader in) {
    int at = in.position();
    long word = at <= in.array().length - Long.BYTES ? Unchecked.getLong(in.array(), at) : 0;
    int bytes = ((int) word >>> 9) & 7;
    int scale = (int) (word >>> (16 + 8 * bytes)) & 0xFF;
    if (bytes == 0
        || bytes > MAX_WORD_DIGIT_BYTES
        || (word & 0xFFFF) != head(bytes)
        || (scale & 0x81) != 0) {
      return readAny(in);
    }
    in.advanceTo(at + bytes + 3);
    return BigDecimal.valueOf(Long.reverseBytes(word >>> 16) >> (-8 * bytes), scale >>> 1);
  }

  private static BigDecimal readAny(ByteReader in) {
    var body = new ByteReader(Scalars.readBytes(in));
    byte[] unscaled = Scalars.readBytes(body);
    if (unscaled.length == 0) {
      throw new Malformed("a decimal has no digits");
    }
    return new BigDecimal(new BigInteger(unscaled), Scalars.readInt(body));
  }
}

package dev.reprise.data.codec;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Unchecked;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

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

  private static final long LIMIT = 1_000_000_000_000_000_000L;

  /**
   * A number's unscaled value, or the least long if that does not hold it. The JVM shows this only
   * under {@code --add-opens java.base/java.math=ALL-UNNAMED}, as nodes run.
   */
  private static final @Nullable VarHandle COMPACT = compact();

  private static final int MOST_PLAIN_PLACES = 10_000;

  private Decimals() {}

  /** A number's text, which has an exponent only if it would otherwise have thousands of zeros. */
  public static String plain(BigDecimal number) {
    return Math.abs((long) number.scale()) > MOST_PLAIN_PLACES
        ? number.toString()
        : number.toPlainString();
  }

  private static @Nullable VarHandle compact() {
    try {
      return MethodHandles.privateLookupIn(BigDecimal.class, MethodHandles.lookup())
          .findVarHandle(BigDecimal.class, "intCompact", long.class);
    } catch (ReflectiveOperationException _) {
      return null;
    }
  }

  /** The unscaled value, if it has at most 18 digits and a scale from 0 to 63. */
  public static long digits(BigDecimal value) {
    int scale = value.scale();
    if (COMPACT == null) {
      return scale >>> 6 != 0 || value.precision() > 18
          ? TOO_MANY
          : value.scaleByPowerOfTen(scale).longValue();
    }
    long digits = (long) COMPACT.get(value);
    return scale >>> 6 == 0 && digits > -LIMIT && digits < LIMIT ? digits : TOO_MANY;
  }

  /** All of a number's bytes in one word, or 0 if they don't fit. */
  public static long word(BigDecimal value) {
    return word(digits(value), value.scale());
  }

  static long word(long digits, int scale) {
    int bytes = (72 - Long.numberOfLeadingZeros(digits ^ (digits >> 63))) >>> 3;
    if (bytes > MAX_WORD_DIGIT_BYTES) {
      return 0;
    }
    long highestFirst = Long.reverseBytes(digits) >>> (-8 * bytes);
    return head(bytes) | highestFirst << 16 | (2L * scale) << (16 + 8 * bytes);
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
    if (!isIn(word)) {
      return readAny(in);
    }
    in.advanceTo(at + width(word));
    return of(word);
  }

  /** Whether a word starts with all of a number's bytes. */
  static boolean isIn(long word) {
    int bytes = ((int) word >>> 9) & 7;
    return bytes != 0
        && bytes <= MAX_WORD_DIGIT_BYTES
        && (word & 0xFFFF) == head(bytes)
        && ((word >>> (16 + 8 * bytes)) & 0x81) == 0;
  }

  static BigDecimal of(long word) {
    return BigDecimal.valueOf(digitsIn(word), scaleIn(word));
  }

  static long digitsIn(long word) {
    return Long.reverseBytes(word >>> 16) >> (-8 * (((int) word >>> 9) & 7));
  }

  static int scaleIn(long word) {
    return (int) (word >>> (17 + 8 * (((int) word >>> 9) & 7))) & 0x3F;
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

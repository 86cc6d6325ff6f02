package dev.reprise.sql.runtime.values;

import dev.reprise.sql.runtime.ScriptRow;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets a SHA-256 digest stand for a value that is too long to be a key of state, which has at most
 * 64 KiB.
 */
public final class LongValues {
  private static final int LONGEST_TEXT = 1000;
  private static final int MOST_ROW_BYTES = 32_000;
  private static final int MOST_NUMBER_BYTES = 24;
  private static final long ODD_CONSTANT = 0x9E3779B97F4A7C15L;

  private LongValues() {}

  /** The text itself, if it is short. Different texts give different results. */
  public static String shortened(String text) {
    return text.length() <= LONGEST_TEXT && !text.startsWith("\0") ? text : "\0" + digest(text);
  }

  public static boolean isLong(Object row) {
    return mostBytes(row) > MOST_ROW_BYTES;
  }

  private static long mostBytes(@Nullable Object value) {
    long bytes = MOST_NUMBER_BYTES;
    if (value instanceof String text) {
      bytes += 3L * text.length();
    } else if (value instanceof byte[] array) {
      bytes += array.length;
    } else if (value != null && !(value instanceof Number)) {
      for (Object part : parts(value)) {
        bytes += mostBytes(part);
      }
    }
    return bytes;
  }

  /** Equal for equal values of one type. */
  public static String digest(@Nullable Object value) {
    String text =
        switch (value) {
          case null -> "";
          case byte[] bytes -> "=" + HexFormat.of().formatHex(bytes);
          case Map<?, ?> _ ->
              parts(value).stream().map(LongValues::digest).sorted().toList().toString();
          case ScriptRow _, List<?> _, Map.Entry<?, ?> _ ->
              parts(value).stream().map(LongValues::digest).toList().toString();
          default -> "=" + value;
        };
    ByteBuffer chars = ByteBuffer.allocate(2 * text.length());
    chars.asCharBuffer().put(text);
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(chars.array()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A cheaper {@link #digest}, of 64 bits. */
  public static long fingerprint(@Nullable Object value) {
    return switch (value) {
      case null -> 1;
      case byte[] bytes -> fingerprint(HexFormat.of().formatHex(bytes));
      case Map<?, ?> _ -> parts(value).stream().mapToLong(LongValues::fingerprint).sum();
      case ScriptRow _, List<?> _, Map.Entry<?, ?> _ ->
          parts(value).stream().mapToLong(LongValues::fingerprint).reduce(2, LongValues::mix);
      default -> value.toString().chars().asLongStream().reduce(3, LongValues::mix);
    };
  }

  private static long mix(long hash, long next) {
    long product = (hash * ODD_CONSTANT + next) * ODD_CONSTANT;
    return product ^ (product >>> 32);
  }

  private static Collection<?> parts(Object value) {
    return switch (value) {
      case ScriptRow row -> row.all();
      case List<?> list -> list;
      case Map<?, ?> map -> map.entrySet();
      case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
      default -> List.of();
    };
  }
}

package dev.reprise.formats.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.codec.Decimals;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Folders such as {@code day=2027-01-31/depot=LDS/}, as Hive and Spark spell them. They put an
 * empty text in the folder for nulls, and Spark refuses a table that has {@code depot=/}. So the
 * file's own name tells the two apart: {@code .empty-1-3.} says that the first and third folders
 * above it stand for empty texts.
 */
public final class PartitionPath {
  private static final String DEFAULT = "__HIVE_DEFAULT_PARTITION__";

  /** The second is that of Flink's filesystem connector. */
  private static final List<String> NULLS = List.of(DEFAULT, "__DEFAULT_PARTITION__");

  private static final String ESCAPED = "\"#%'*/:=?\\\u007F{[]^";
  private static final Pattern ESCAPE = Pattern.compile("(?:%\\p{XDigit}{2})++");
  private static final String EMPTY = ".empty";
  private static final Pattern EMPTY_LEVELS =
      Pattern.compile(Pattern.quote(EMPTY) + "((?:-[0-9]+)+)(?:\\.\\w+)*$");
  private static final int LONGEST_NAME_BYTES = 255;

  private PartitionPath() {}

  /** The path of a file whose rows have these values, without its extension. */
  public static String of(
      List<String> columns, List<? extends @Nullable Object> values, String file) {
    var path = new StringBuilder();
    var emptyLevels = new StringJoiner("-", EMPTY + "-", "").setEmptyValue("");
    for (int i = 0; i < columns.size(); i++) {
      String folder = folder(columns.get(i), values.get(i));
      if (folder.getBytes(UTF_8).length > LONGEST_NAME_BYTES) {
        throw new IllegalArgumentException(
            "a value of '%s' is too long for a folder's name; redirect the output to a folder that is not partitioned by it"
                .formatted(columns.get(i)));
      }
      path.append(folder).append('/');
      if ("".equals(values.get(i))) {
        emptyLevels.add(Integer.toString(columns.size() - i));
      }
    }
    return path + file + emptyLevels;
  }

  /** Whether a folder's name can have all of the value. */
  static boolean canName(String column, @Nullable Object value) {
    return folder(column, value).getBytes(UTF_8).length <= LONGEST_NAME_BYTES
        && (!(value instanceof String text) || UTF_8.newEncoder().canEncode(text));
  }

  /** Any value of so many bytes of UTF-8 fits, though each may take three once it is escaped. */
  static int bytesThatFit(String column) {
    return (LONGEST_NAME_BYTES - "=".length()) / 3 - column.getBytes(UTF_8).length;
  }

  private static String folder(String column, @Nullable Object value) {
    if (value == null || value.equals("")) {
      return escape(column) + "=" + DEFAULT;
    }
    String text = escape(text(value));
    return escape(column) + "=" + (NULLS.contains(text) ? "%5F" + text.substring(1) : text);
  }

  private static String text(Object value) {
    return switch (value) {
      case BigDecimal number -> Decimals.plain(number);
      case LocalDateTime time ->
          DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time).replace('T', ' ');
      default -> value.toString();
    };
  }

  /** The columns and values in the folders of a file's path. */
  public static Map<String, @Nullable String> valuesIn(String file) {
    Map<String, @Nullable String> values = new LinkedHashMap<>();
    String[] names = file.split("/", -1);
    int last = names.length - 1;
    Matcher note = EMPTY_LEVELS.matcher(names[last]);
    List<String> emptyLevels = note.find() ? List.of(note.group(1).split("-", -1)) : List.of();
    for (int i = 0; i < last; i++) {
      String[] pair = names[i].split("=", 2);
      if (pair.length == 2) {
        String ofDefault = emptyLevels.contains(Integer.toString(last - i)) ? "" : null;
        values.put(unescape(pair[0]), NULLS.contains(pair[1]) ? ofDefault : unescape(pair[1]));
      }
    }
    return values;
  }

  private static String escape(String text) {
    var escaped = new StringBuilder();
    for (int i = 0; i < text.length(); i++) {
      char each = text.charAt(i);
      if (each < ' ' || ESCAPED.indexOf(each) >= 0) {
        escaped.append('%').append(HexFormat.of().withUpperCase().toHexDigits((byte) each));
      } else {
        escaped.append(each);
      }
    }
    return new String(escaped.toString().getBytes(UTF_8), UTF_8); // A name has no half of a pair.
  }

  private static String unescape(String text) {
    return ESCAPE.matcher(text).replaceAll(it -> Matcher.quoteReplacement(decode(it.group())));
  }

  /** Most writers escape the bytes of UTF-8. To Hive, an escape is a character of Latin-1. */
  private static String decode(String escapes) {
    byte[] bytes = HexFormat.of().withPrefix("%").parseHex(escapes);
    String text = new String(bytes, UTF_8);
    return Arrays.equals(text.getBytes(UTF_8), bytes) ? text : new String(bytes, ISO_8859_1);
  }
}

package dev.reprise.connect.rolling;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Folders such as {@code day=2027-01-31/depot=LDS/}, as Hive, Spark and Flink spell them. */
public final class PartitionPath {
  /** Stands for a null, and for an empty text. */
  private static final String DEFAULT = "__HIVE_DEFAULT_PARTITION__";

  private static final String ESCAPED = "\"#%'*/:=?\\\u007F{[]^";
  private static final Pattern ESCAPE = Pattern.compile("%([0-7]\\p{XDigit})");
  private static final int LONGEST_NAME_BYTES = 255;

  private PartitionPath() {}

  /** The folders for these values, each with its slash. */
  static String of(List<String> columns, List<? extends @Nullable Object> values) {
    var path = new StringBuilder();
    for (int i = 0; i < columns.size(); i++) {
      String text = text(values.get(i));
      String folder = escape(columns.get(i)) + "=" + (text.isEmpty() ? DEFAULT : escape(text));
      if (folder.getBytes(UTF_8).length > LONGEST_NAME_BYTES) {
        throw new IllegalArgumentException(
            "a value of '%s' is too long for a folder's name; redirect the output to a folder that is not partitioned by it"
                .formatted(columns.get(i)));
      }
      path.append(folder).append('/');
    }
    return path.toString();
  }

  private static String text(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case BigDecimal number -> number.toPlainString();
      case LocalDateTime time ->
          DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time).replace('T', ' ');
      default -> value.toString();
    };
  }

  /** The columns and values in the folders of a file's path. */
  public static Map<String, @Nullable String> valuesIn(String file) {
    Map<String, @Nullable String> values = new LinkedHashMap<>();
    for (String folder : file.substring(0, file.lastIndexOf('/') + 1).split("/", -1)) {
      String[] pair = folder.split("=", 2);
      if (pair.length == 2) {
        values.put(unescape(pair[0]), pair[1].equals(DEFAULT) ? null : unescape(pair[1]));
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
    return ESCAPE
        .matcher(text)
        .replaceAll(it ->
            Matcher.quoteReplacement(Character.toString(HexFormat.fromHexDigits(it.group(1)))));
  }
}

package dev.reprise.sql.runtime.tables;

import java.text.Normalizer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells a sound value that is written in another form from a damaged one. An input has all of its
 * values in that form, so taking them for NULL would lose the column.
 */
public final class OtherForms {
  private static final String MONTH = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\\.?";
  private static final String CLOCK =
      "([01]?\\d|2[0-3]):[0-5]\\d(:[0-5]\\d([.,]\\d+)?)?( ?[ap]m)?("
          + " ?(z|utc|[a-z]{2,4}t|[a-z]+/[a-z_]+|[-+]\\d\\d(:?\\d\\d)?))?";
  private static final Pattern TIME =
      Pattern.compile(
          String.join(
              "|",
              "\\d{4}-(0?[1-9]|1[0-2])-(0?[1-9]|[12]\\d|3[01])([ t]" + CLOCK + ")?",
              "(((0?[1-9]|[12]\\d|3[01])[-/.]){2}(\\d\\d){1,2}|\\d{4}[/.]\\d\\d?[/.]\\d\\d?)(,?[ t]"
                  + CLOCK
                  + ")?",
              "((mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?(\\d\\d?[- /]"
                  + MONTH
                  + "|"
                  + MONTH
                  + " +\\d\\d?),?[- /]\\d\\d.*",
              "\\d{5,19}(\\.\\d+)?",
              CLOCK),
          Pattern.CASE_INSENSITIVE);
  private static final Pattern NO_SUCH_DAY =
      Pattern.compile("\\d{4}-(02-(29|3.)|(0[469]|11)-31).*");

  private static final String AMOUNT =
      "(\\d{1,3}([,.' \u00a0\u202f]\\d{3})+|\\p{Nd}+)([.,]\\p{Nd}+)?";
  private static final Pattern NUMBER =
      Pattern.compile("[-+\u2212]?%s|%1$s-|\\(%1$s\\)".formatted(AMOUNT));
  private static final Pattern PLAIN_NUMBER = Pattern.compile("[-+]?\\d+(\\.\\d+)?");

  private OtherForms() {}

  /** Returns the date or time that was read from a text. If none was, the text must be damaged. */
  public static <T> @Nullable T time(@Nullable T read, String text) {
    if (read == null
        && TIME.matcher(plain(text)).matches()
        && !NO_SUCH_DAY.matcher(text.strip()).matches()) {
      throw refusal(text, "a date or a time");
    }
    return read;
  }

  /** The same for a number. */
  public static <T> @Nullable T number(@Nullable T read, String text) {
    if (read == null
        && NUMBER.matcher(plain(text)).matches()
        && !PLAIN_NUMBER.matcher(text.strip()).matches()) {
      throw refusal(text, "a number");
    }
    return read;
  }

  /** The text with plain digits and signs in place of full-width ones. */
  private static String plain(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFKC).strip();
  }

  private static Misdeclared refusal(String text, String kind) {
    return new Misdeclared(
        "'%s' is %s in another form than its column's type has; declare the column as STRING, and convert it in the query"
            .formatted(text, kind));
  }

  /** A whole number's text, less any spaces around it and any fraction of zeros. */
  public static String whole(String text) {
    return text.indexOf('.') < 0 ? text.trim() : text.trim().replaceFirst("\\.0+$", "");
  }
}

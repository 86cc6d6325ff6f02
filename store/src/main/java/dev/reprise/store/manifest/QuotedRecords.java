package dev.reprise.store.manifest;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cuts from the text of a failure all that may quote a record. */
public final class QuotedRecords {
  /** In a text, what the pipeline's code or its sink threw comes after one of these. */
  public static final String TASK_FAILED = "] failed: ";

  public static final String PUBLISH = "publish its output";

  public static final String HIDDEN = "(the role captures sees more)";

  private static final Pattern BEFORE_A_QUOTE =
      Pattern.compile(Pattern.quote(TASK_FAILED) + "|" + PUBLISH + ": ");
  private static final Pattern CLASS = Pattern.compile("[a-z][\\w.]*\\.[A-Z][\\w$]*(?=:|\\n|$)");

  private QuotedRecords() {}

  /** For a problem, or the reason for a restart. */
  public static String cutFrom(String text) {
    Matcher start = BEFORE_A_QUOTE.matcher(text);
    return start.find()
        ? text.substring(0, start.end()) + classOf(text.substring(start.end()))
        : text;
  }

  static boolean mayBeIn(Entry entry) {
    return entry instanceof Entry.Crashed
        || (entry instanceof Entry.AttemptStarted it && it.reason().contains(TASK_FAILED));
  }

  static String classOf(String exception) {
    Matcher name = CLASS.matcher(exception);
    return name.lookingAt() ? name.group() + " " + HIDDEN : HIDDEN;
  }
}

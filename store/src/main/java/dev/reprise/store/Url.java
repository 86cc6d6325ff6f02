package dev.reprise.store;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parts of the URL of a store, an input or an output: {@code SCHEME://PLACE[?QUERY]}. A place
 * may list servers or refer to secrets, so {@link java.net.URI} can't parse it.
 */
public record Url(String scheme, String place, @Nullable String query) {
  private static final Pattern WHOLE =
      Pattern.compile("([a-zA-Z][a-zA-Z0-9+.-]*)://([^?]*)(?:\\?(.*))?", Pattern.DOTALL);

  /** A scheme that has lost a slash or its colon, or has a character that none may have. */
  private static final Pattern LIKE_A_SCHEME =
      Pattern.compile("[^/?]*:/|[a-zA-Z]\\w*:|(?i:s3|kafka|file);?//");

  /** Returns null for any text that does not have that form. */
  public static @Nullable Url parse(String text) {
    Matcher parts = WHOLE.matcher(text);
    return parts.matches() ? new Url(parts.group(1), parts.group(2), parts.group(3)) : null;
  }

  /**
   * Whether what a user typed is a path, and not a URL.
   *
   * @param what names it in the error
   * @throws IllegalArgumentException if it is neither, as a mistyped URL is
   */
  public static boolean isPath(String text, String what) {
    if (text.startsWith("file:") || parse(text) != null) {
      return false;
    }
    Matcher start = LIKE_A_SCHEME.matcher(text);
    if (start.lookingAt()) {
      throw new IllegalArgumentException(
          "%s starts with %s, but a URL starts with a scheme of letters, digits, +, - and dots, and then ://; if it is a path, start it with ./"
              .formatted(what, start.group()));
    }
    return true;
  }
}

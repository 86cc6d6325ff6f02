package dev.reprise.sql.runtime.functions;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A path of members and indexes into JSON, such as {@code $.stops[0]['hops left']}. */
public final class JsonPath {
  private static final Pattern ROOT = Pattern.compile("(?i)\\s*(?:(?:(lax)|strict)\\s+)?\\$");
  private static final Pattern STEP =
      Pattern.compile("\\.([^.\\[*(\\s]+)|\\.?\\['([^'\\\\]*)']|\\.?\\[(\\d{1,9})]");

  /** A member's name is a String, and an index is an Integer. */
  private final List<Object> steps;

  private final boolean lax;

  private JsonPath(List<Object> steps, boolean lax) {
    this.lax = lax;
    this.steps = steps;
  }

  public static JsonPath of(String path) {
    List<Object> steps = new ArrayList<>();
    Matcher matcher = ROOT.matcher(path);
    boolean valid = matcher.lookingAt();
    boolean lax = valid && matcher.group(1) != null;
    while (valid && matcher.end() < path.length()) {
      valid = matcher.region(matcher.end(), path.length()).usePattern(STEP).lookingAt();
      if (valid) {
        steps.add(
            matcher.group(3) != null
                ? Integer.valueOf(matcher.group(3))
                : matcher.group(matcher.group(1) != null ? 1 : 2));
      }
    }
    if (!valid) {
      throw new IllegalArgumentException(
          "the JSON path '" + path + "' may only have .name, ['name'] and [index] after its $");
    }
    return new JsonPath(List.copyOf(steps), lax);
  }

  boolean isLax() {
    return lax;
  }

  /**
   * The part of the text's {@link JsonTree} at this path, or null if it has none or is not JSON.
   */
  @Nullable Object find(String text) {
    Object value;
    try {
      value = JsonTree.parseFirst(text);
    } catch (IllegalArgumentException notJson) {
      return null;
    }
    for (Object step : steps) {
      value =
          switch (value) {
            case Map<?, ?> object -> object.get(step);
            case List<?> array when step instanceof Integer index && index < array.size() ->
                array.get(index);
            case null, default -> null;
          };
    }
    return value;
  }
}

package dev.reprise.sql.runtime.functions;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads values out of JSON text. */
public final class JsonFunctions {
  private JsonFunctions() {}

  /** NULL unless the text is JSON, and has a string, a number or a boolean at the path. */
  @SqlFunction("JSON_VALUE(STRING, STRING) STRING")
  public static @Nullable String value(String text, JsonPath path) {
    return switch (path.find(text)) {
      case String string -> string;
      case JsonTree.Atom atom -> atom.canonical();
      case null, default -> null;
    };
  }

  /** Whether the text is JSON, and has anything but null at the path. */
  @SqlFunction("JSON_EXISTS(STRING, STRING) BOOLEAN")
  public static boolean exists(String text, JsonPath path) {
    return path.find(text) != null;
  }

  /** When JSON_QUERY puts what it finds in an array. */
  public enum Wrapper {
    WITHOUT_ARRAY,
    WITH_CONDITIONAL_ARRAY,
    WITH_UNCONDITIONAL_ARRAY
  }

  /** NULL unless what is at the path is an object or an array, once it is wrapped. */
  @SqlFunction("JSON_QUERY(STRING, STRING, SYMBOL) STRING")
  public static @Nullable String query(String text, JsonPath path, Wrapper wrapper) {
    Object found = path.find(text);
    if (found != null
        && (wrapper == Wrapper.WITH_UNCONDITIONAL_ARRAY
            || (wrapper == Wrapper.WITH_CONDITIONAL_ARRAY && !(found instanceof List)))) {
      found = List.of(found);
    }
    return found instanceof List || found instanceof Map ? JsonWriter.sorted(found) : null;
  }

  /** Whether ON EMPTY applies if this path finds nothing. Otherwise ON ERROR does. */
  @SqlFunction("JSON PATH IS LAX(STRING) BOOLEAN")
  public static boolean isLax(JsonPath path) {
    return path.isLax();
  }

  /** What ERROR ON EMPTY and ERROR ON ERROR do. */
  public static String fail(String path) {
    throw new IllegalArgumentException("the JSON has no fitting value at '" + path + "'");
  }

  @SqlFunction("IS JSON VALUE(STRING) BOOLEAN")
  public static boolean isJson(@Nullable String text) {
    try {
      JsonTree.parseFirst(text == null ? "" : text);
      return true;
    } catch (IllegalArgumentException notJson) {
      return false;
    }
  }

  @SqlFunction("IS JSON OBJECT(STRING) BOOLEAN")
  public static boolean isObject(@Nullable String text) {
    return text != null && text.stripLeading().startsWith("{") && isJson(text);
  }

  @SqlFunction("IS JSON ARRAY(STRING) BOOLEAN")
  public static boolean isArray(@Nullable String text) {
    return text != null && text.stripLeading().startsWith("[") && isJson(text);
  }

  @SqlFunction("IS JSON SCALAR(STRING) BOOLEAN")
  public static boolean isScalar(@Nullable String text) {
    return !isObject(text) && !isArray(text) && isJson(text);
  }
}

package dev.reprise.sql.runtime.functions;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Reads values out of JSON text. */
public final class JsonFunctions {
  private JsonFunctions() {}

  /** NULL unless the text is JSON, and has a string, a number or a boolean at the path. */
  @SqlFunction("JSON_VALUE(STRING, STRING) STRING")
  public static @Nullable String value(String text, JsonPath path) {
    return switch (path.find(text)) {
      case String string -> string;
      case JsonTree.Atom(String atom) ->
          Character.isLetter(atom.charAt(0)) ? atom : new BigDecimal(atom).toString();
      case null, default -> null;
    };
  }

  /** Whether the text is JSON, and has anything but null at the path. */
  @SqlFunction("JSON_EXISTS(STRING, STRING) BOOLEAN")
  public static boolean exists(String text, JsonPath path) {
    return path.find(text) != null;
  }
}

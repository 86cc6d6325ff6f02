package dev.reprise.data.json;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an object that has none of a record's fields, but seems to carry the record inside it, as
 * the envelopes of Kafka Connect, Debezium and SNS do. It would otherwise be a record of nulls.
 */
public final class WrapperCheck {
  private static final Pattern NAME = Pattern.compile("\"([^\"\\\\]{1,200})\"\\s*+:");
  private static final Set<String> CONNECT = Set.of("schema", "payload");

  private WrapperCheck() {}

  /** The error for a record whose field {@code inner} was found within {@code outer}. */
  public static BadLine found(String outer, String inner) {
    return new BadLine(
        ("it has none of the record's fields, but \"%s\" has \"%s\" inside it; if it is a wrapper,"
                + " read a record that has the field \"%1$s\", and map that")
            .formatted(JsonInput.abbreviated(outer), JsonInput.abbreviated(inner)));
  }

  /**
   * Looks again at a valid object in which no field was known, and leaves the cursor where it was.
   *
   * @param start its opening brace, or the comma after the name of its case
   */
  static void refuse(JsonInput in, int start, MemberNames names) {
    if (in.hasOldRules() || !hasInnerBrace(in, start)) {
      return;
    }
    int end = in.position();
    in.position(start);
    Set<String> outers = new HashSet<>();
    BadLine problem = null;
    for (boolean more = in.reopenObject(); more; more = in.moreInObject()) {
      String outer = JsonStrings.readString(in);
      in.expect(':', "':'");
      String inner = knownInside(in, names);
      if (inner != null && problem == null) {
        problem = found(outer, inner);
      }
      outers.add(outer);
    }
    in.position(end);
    if (outers.equals(CONNECT)) {
      throw new BadLine(
          "it is Kafka Connect's wrapper of \"schema\" and \"payload\"; read a record that has the"
              + " field \"payload\", and map that, or set schemas.enable=false in the converter");
    }
    if (problem != null) {
      throw problem;
    }
  }

  private static boolean hasInnerBrace(JsonInput in, int start) {
    byte[] array = in.array();
    int at = start + 1;
    while (at < in.position() && array[at] != '{') {
      at++;
    }
    return at < in.position();
  }

  /** Passes over a value, and returns a field's name that is in it or in the JSON that it holds. */
  private static @Nullable String knownInside(JsonInput in, MemberNames names) {
    int first = in.peek();
    if (first == '"') {
      String text = JsonStrings.readString(in);
      return text.startsWith("{") ? knownIn(text, names) : null;
    }
    int start = in.position();
    in.skipValue();
    return first == '{' || first == '[' ? knownIn(in.textFrom(start), names) : null;
  }

  private static @Nullable String knownIn(String json, MemberNames names) {
    for (Matcher name = NAME.matcher(json); name.find(); ) {
      if (names.find(name.group(1)) != MemberNames.UNKNOWN
          || names.spelling().find(name.group(1)) != FieldSpelling.NONE) {
        return name.group(1);
      }
    }
    return null;
  }
}

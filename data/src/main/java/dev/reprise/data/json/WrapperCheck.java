package dev.reprise.data.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an object that has few or none of a record's fields, but seems to carry the record inside
 * it, as the envelopes of Kafka Connect, Debezium and SNS do. It would otherwise be a record of
 * nulls.
 */
public final class WrapperCheck {
  private static final Pattern NAME = Pattern.compile("\"([^\"\\\\]{1,200})\"\\s*+:");
  private static final Set<String> CONNECT = Set.of("schema", "payload");

  /** Under another name, an object with the record's fields may as well be its parent. */
  private static final Set<String> CARRIERS =
      Set.of("data", "payload", "detail", "body", "message", "after", "before", "fulldocument");

  private WrapperCheck() {}

  /** Whether envelopes have their contents in a field of this name. */
  public static boolean isCarrier(String name) {
    return CARRIERS.contains(name.toLowerCase(Locale.ROOT));
  }

  /**
   * Refuses an envelope that shares some names with the record: one whose unknown carrier has at
   * least as many of the record's fields as it has itself, and one that it lacks.
   *
   * @param own the indexes of the fields that the envelope has, and likewise {@code carried}
   */
  public static @Nullable BadLine ofEnvelope(
      BitSet own, String carrier, BitSet carried, IntFunction<String> names) {
    int lacking = carried.stream().filter(it -> !own.get(it)).findFirst().orElse(-1);
    return lacking < 0 || carried.cardinality() < own.cardinality()
        ? null
        : new BadLine(
            ("it lacks \"%s\", which \"%s\" has inside it; if it is a wrapper, read a record that"
                    + " has the field \"%2$s\", and map that. If not, add that field to the record")
                .formatted(names.apply(lacking), carrier));
  }

  /** Asks {@link #ofEnvelope} of a valid object, as {@link #refuse} looks at one. */
  static void refuseEnvelope(JsonInput in, int start, MemberNames names) {
    if (!in.follows(JsonRule.DECODING)) {
      return;
    }
    int end = in.position();
    Map<String, String> carriers = new LinkedHashMap<>();
    in.position(start);
    BitSet own = fieldsOf(in, names, carriers);
    in.position(end);
    carriers.forEach((carrier, json) -> {
      byte[] bytes = json.replace('\n', '\r').getBytes(UTF_8);
      var inner = new JsonInput(in.rules);
      inner.resetToCopy(bytes, 0, bytes.length);
      BitSet carried;
      try {
        carried = fieldsOf(inner, names, new HashMap<>());
      } catch (BadLine _) {
        return; // It is text that only starts as JSON does.
      }
      BadLine problem = ofEnvelope(own, carrier, carried, names::get);
      if (problem != null) {
        throw problem;
      }
    });
  }

  /** The record's fields that an object has. It notes each unknown carrier that has an object. */
  private static BitSet fieldsOf(JsonInput in, MemberNames names, Map<String, String> carriers) {
    var fields = new BitSet();
    for (boolean more = in.reopenObject(); more; more = in.moreInObject()) {
      String name = JsonStrings.readString(in);
      in.expect(':', "':'");
      int first = in.peek();
      int start = in.position();
      in.skipValue();
      int field = names.spelling().find(name);
      field = field == FieldSpelling.NONE ? names.find(name) : field;
      if (field >= 0 && !name.equals(JsonLines.CASE_FIELD)) {
        fields.set(field);
      } else if (isCarrier(name) && first == '{') {
        carriers.put(name, in.textFrom(start));
      } else if (isCarrier(name) && first == '"' && in.array()[start + 1] == '{') {
        in.position(start);
        carriers.put(name, JsonStrings.readString(in));
      }
    }
    return fields;
  }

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

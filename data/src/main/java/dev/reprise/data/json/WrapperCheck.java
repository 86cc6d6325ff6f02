package dev.reprise.data.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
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

  /** The usual names for an envelope's contents. */
  private static final Set<String> CARRIERS =
      Set.of("data", "payload", "detail", "body", "message", "after", "before", "fulldocument");

  /** The usual names of what an envelope says of its contents. */
  private static final Pattern LABEL =
      Pattern.compile(
          "event.*|type|kind|source|op|action|topic|subject|(spec|schema)?version|meta(data)?"
              + "|headers|(correlation|trace|message)id|occurredat|timestamp");

  private WrapperCheck() {}

  /**
   * The names in an object.
   *
   * @param known the indexes of the record's fields that it has
   */
  public record Contents(BitSet known, Set<String> unknown) {}

  /**
   * Refuses an envelope that shares some names with the record: one whose unknown carrier has at
   * least as many of the record's fields as it has itself, and one that it lacks. Unless the
   * carrier's name gives it away, it must lack more than it has, and have a label that the carrier
   * lacks, since a record may also hold a fuller object that is like it.
   */
  public static @Nullable BadLine ofEnvelope(
      Contents outer, String carrier, Contents inner, MemberNames names) {
    int own = outer.known.cardinality();
    int[] lacking = inner.known.stream().filter(it -> !outer.known.get(it)).toArray();
    boolean envelope =
        isCarrier(carrier, names)
            ? lacking.length > 0 && inner.known.cardinality() >= own
            : lacking.length > own
                && outer.unknown.stream()
                    .filter(it -> LABEL.matcher(FieldSpelling.plain(it)).matches())
                    .anyMatch(it -> !it.equals(carrier) && !inner.unknown.contains(it));
    return envelope
        ? new BadLine(
            ("it lacks \"%s\", which \"%s\" has inside it; if it is a wrapper, read a record that"
                    + " has the field \"%2$s\", and map that. If not, add that field to the record")
                .formatted(names.get(lacking[0]), JsonInput.abbreviated(carrier)))
        : null;
  }

  /** Whether envelopes have their contents in a field of this name. */
  public static boolean isCarrier(String name, MemberNames names) {
    String plain = FieldSpelling.plain(name);
    return CARRIERS.contains(plain) || plain.equals(names.owner);
  }

  /** Whether an object that has so many of the fields may be an envelope with any carrier. */
  public static boolean hasFew(int own, MemberNames names) {
    return own * 2 < names.size();
  }

  /** Asks {@link #ofEnvelope} of a valid object, as {@link #refuse} looks at one. */
  static void refuseEnvelope(JsonInput in, int start, MemberNames names) {
    if (in.plainOnly || !in.follows(JsonRule.DECODING) || !hasInnerBrace(in, start)) {
      return;
    }
    int end = in.position();
    Map<String, Integer> objects = new LinkedHashMap<>();
    in.position(start);
    Contents outer = contentsOf(in, names, objects);
    boolean few = hasFew(outer.known.cardinality(), names);
    objects.forEach((carrier, at) -> {
      Contents inner = few || isCarrier(carrier, names) ? inside(in, at, names) : null;
      BadLine problem = inner == null ? null : ofEnvelope(outer, carrier, inner, names);
      if (problem != null) {
        throw problem;
      }
    });
    in.position(end);
  }

  /** Null for text that only starts as JSON does. */
  private static @Nullable Contents inside(JsonInput in, int at, MemberNames names) {
    in.position(at);
    if (in.peek() == '{') {
      return contentsOf(in, names, new HashMap<>());
    }
    byte[] bytes = JsonStrings.readString(in).replace('\n', '\r').getBytes(UTF_8);
    var text = new JsonInput(in.rules);
    text.resetToCopy(bytes, 0, bytes.length);
    try {
      return contentsOf(text, names, new HashMap<>());
    } catch (BadLine _) {
      return null;
    }
  }

  /** It also notes where each unknown field has an object, or text that starts as one. */
  private static Contents contentsOf(
      JsonInput in, MemberNames names, Map<String, Integer> objects) {
    var contents = new Contents(new BitSet(), new HashSet<>());
    for (boolean more = in.reopenObject(); more; more = in.moreInObject()) {
      String name = JsonStrings.readString(in);
      in.expect(':', "':'");
      int first = in.peek();
      int start = in.position();
      in.skipValue();
      if (name.equals(JsonLines.CASE_FIELD)) {
        continue;
      }
      int field = names.find(name);
      field = field == MemberNames.UNKNOWN ? names.spelling().find(name) : field;
      if (field >= 0) {
        contents.known.set(field);
      } else {
        contents.unknown.add(name);
        if (first == '{' || (first == '"' && in.array()[start + 1] == '{')) {
          objects.put(name, start);
        }
      }
    }
    return contents;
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
    if (in.plainOnly || in.hasOldRules() || !hasInnerBrace(in, start)) {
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

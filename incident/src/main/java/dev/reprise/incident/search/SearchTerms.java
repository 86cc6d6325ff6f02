package dev.reprise.incident.search;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.replay.describe.CsvTrees;
import dev.reprise.replay.describe.MessageTrees;
import dev.reprise.replay.describe.Trees;
import dev.reprise.store.manifest.Encoding;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a line or record must have to match: some text, and fields with given values. */
public final class SearchTerms {
  private static final int PIECE_BYTES = 16 << 10;

  /** Small, since the match after another is often near it. */
  private static final int FIRST_PIECE_BYTES = 512;

  /** Characters that no writer of JSON escapes. */
  private static final Pattern PLAIN = Pattern.compile("[\\w .:@-]+");

  /** How a part of a message starts whose text can't be seen until it is decoded. */
  private static final String BASE64 = "\t#";

  private static final Comparator<JsonNode> BY_VALUE = SearchTerms::compare;

  /** Text that is pasted may bring spaces that don't break, or that have no width. */
  private static final Pattern BLANK_ENDS =
      Pattern.compile("^[\\s\\p{Z}\\p{Cf}]+|[\\s\\p{Z}\\p{Cf}]+$");

  /** A value that a field must have. Its name is found at any depth, or is a path. */
  public record Field(String name, String value) {
    static List<Field> of(Map<String, String> values) {
      return values.entrySet().stream().map(it -> new Field(it.getKey(), it.getValue())).toList();
    }
  }

  private final String text;

  /** The other spelling that the text may have, or the text again. */
  private final String escaped;

  private final List<Field> fields;

  /** Bytes that every match has, as Latin-1, which lets the JDK's vectorised search find them. */
  private final String bytes;

  public SearchTerms(String text, Map<String, String> fields) {
    this(text, false, Field.of(fields));
  }

  /** With {@code orEscaped}, the text also matches as a string of JSON would hold it. */
  SearchTerms(String text, boolean orEscaped, List<Field> fields) {
    this.text = text;
    this.escaped =
        orEscaped ? new String(JsonStringEncoder.getInstance().quoteAsString(text)) : text;
    this.fields = fields;
    String longest =
        Stream.concat(
                escaped.equals(text) ? Stream.of(text) : plainPieces(text),
                fields.stream().map(Field::value).flatMap(SearchTerms::piecesOf))
            .max(Comparator.comparingInt(String::length))
            .orElse("");
    this.bytes = new String(longest.getBytes(UTF_8), ISO_8859_1);
  }

  public static String withoutBlankEnds(String pasted) {
    return BLANK_ENDS.matcher(pasted).replaceAll("");
  }

  private static Stream<String> plainPieces(String typed) {
    return PLAIN.matcher(typed).results().map(MatchResult::group);
  }

  /** Texts that a line has if a field of it has this value, however that is spelt. */
  private static Stream<String> piecesOf(String typed) {
    Optional<String> ofTime = SpeltTimes.steadyPart(typed);
    if (ofTime.isPresent()) {
      return ofTime.stream();
    }
    JsonNode value = Trees.of(typed);
    if (value.isNumber()) {
      return Stream.of(steadyDigits(value.decimalValue())).filter(typed::contains);
    }
    return plainPieces(typed)
        .filter(it -> !value.isContainerNode() || it.chars().noneMatch(Character::isDigit));
  }

  /** The digits that stand together both in {@code 1250.0} and in {@code 1.25E3}. */
  private static String steadyDigits(BigDecimal number) {
    BigDecimal bare = number.stripTrailingZeros();
    String digits = bare.unscaledValue().abs().toString();
    return digits.substring(bare.scale() > 0 ? Math.max(1, digits.length() - bare.scale()) : 1);
  }

  /**
   * Why this may be in a source's or an output's records and yet not be seen, or null if it would.
   *
   * @param encoding null for JSON
   */
  @Nullable String cannotRead(@Nullable Encoding encoding, boolean input) {
    return switch (encoding) {
      case null -> null;
      case Encoding.Lines _ -> fields.isEmpty() ? null : "is text, whose lines may have no fields";
      case Encoding.Csv _ -> fields.isEmpty() ? null : "is CSV whose fields have no names here";
      case Encoding.Avro _, Encoding.Protobuf _, Encoding.Registered _ when !input -> null;
      default -> text.isEmpty() && fields.isEmpty() ? null : "is binary";
    };
  }

  public boolean matches(String line) {
    return matches(line, MessageTrees::decoded);
  }

  /** {@code parser} finds a line's fields. */
  boolean matches(String line, Function<String, JsonNode> parser) {
    if (!hasText(line)) {
      return false;
    }
    JsonNode tree = fields.isEmpty() ? TextNode.valueOf(line) : parser.apply(line);
    return fields.stream()
        .allMatch(field ->
            Trees.fields(tree, field.name()).stream().anyMatch(it -> has(it, field.value())));
  }

  private boolean hasText(String line) {
    return holdsText(line) || (line.contains(BASE64) && holdsText(MessageTrees.text(line)));
  }

  private boolean holdsText(String whole) {
    return whole.contains(text) || whole.contains(escaped);
  }

  /**
   * Whether a line that may have the fields' values is not JSON, so that its fields can't be seen.
   */
  boolean cannotTell(String line) {
    if (fields.isEmpty()
        || !hasText(line)
        || !fields.stream().map(Field::value).allMatch(MessageTrees.text(line)::contains)) {
      return false;
    }
    JsonNode tree = MessageTrees.decoded(line);
    return (MessageTrees.isMessage(line) ? tree.path("value") : tree).isTextual();
  }

  private static boolean has(JsonNode value, String typed) {
    return typed.equals(value.textValue())
        || (value.isTextual() && SpeltTimes.areEqual(typed, value.textValue()))
        || value.equals(BY_VALUE, Trees.of(typed))
        || (value.isArray() && value.valueStream().anyMatch(it -> has(it, typed)));
  }

  private static int compare(JsonNode found, JsonNode wanted) {
    JsonNode value = found instanceof CsvTrees.Cell ? Trees.of(found.textValue()) : found;
    return value.isNumber() && wanted.isNumber()
        ? value.decimalValue().compareTo(wanted.decimalValue())
        : found.equals(wanted) ? 0 : 1;
  }

  /** Where the next possible match is, or -1. It goes by pieces that stay in the cache. */
  int indexOf(byte[] array, int from, int to) {
    for (int start = from, size = FIRST_PIECE_BYTES;
        start < to;
        start += size, size = PIECE_BYTES) {
      var piece = new String(array, start, Math.min(size + bytes.length(), to - start), ISO_8859_1);
      int at = piece.indexOf(bytes);
      int hidden = piece.indexOf(BASE64, 0, at < 0 ? piece.length() : at);
      if (hidden >= 0 || at >= 0) {
        return start + (hidden >= 0 ? hidden : at);
      }
    }
    return -1;
  }
}

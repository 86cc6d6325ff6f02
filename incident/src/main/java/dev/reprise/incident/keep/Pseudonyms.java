package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.data.codec.Kind;
import dev.reprise.replay.describe.Trees;
import dev.reprise.store.Json;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives each value of some fields a random stand-in of the same shape: digits for digits, and
 * letters for letters. A text is replaced wherever it stands, so that copies and keys still match.
 * A number is replaced only in the named fields, as a whole key, where a state has a copy, and if
 * it is long also in texts.
 */
final class Pseudonyms {
  /** A shorter text turns up by chance, so it is replaced only where it is a word. */
  static final int TELLING_LENGTH = 5;

  /** What joins a word of a script that has spaces, or a number, a date or a time. */
  private static final Pattern IN_A_WORD =
      Pattern.compile("[\\p{Lu}\\p{Ll}\\p{Nd}]{2}|\\d[-:./]\\d");

  private static final Pattern DIGITS = Pattern.compile("\\d{" + TELLING_LENGTH + ",}");

  /** A shorter number in a text is more likely a count or an amount than an account or a phone. */
  private static final int LONG_DIGITS = 7;

  private static final Pattern LONG_NUMBER = Pattern.compile("\\d{" + LONG_DIGITS + ",}");

  /** As many as a decimal of SQL has. A longer number is found only where it stands alone. */
  private static final int MOST_INNER_DIGITS = 38;

  private static final int TRIES = 1000;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final List<String> names;
  private final MapFields maps;
  private final Set<String> met = new HashSet<>();

  private final Map<String, String> standIns = new HashMap<>();

  /** Longest first, since one may hold another. */
  private final Set<String> texts =
      new TreeSet<>(
          Comparator.comparingInt(String::length)
              .reversed()
              .thenComparing(Comparator.naturalOrder()));

  private final Set<String> numbers = new HashSet<>();

  /** Those of the numbers that are another's {@link #twinOf}, with that other. */
  private final Map<String, String> twins = new HashMap<>();

  /** The numbers that are replaced under any name. */
  private final Set<String> copied = new HashSet<>();

  /** What may be a field's name or a map's key within the named fields, as no class has it. */
  private final Set<String> undeclared = new TreeSet<>();

  Pseudonyms(List<String> names) {
    this(names, new MapFields());
  }

  Pseudonyms(List<String> names, MapFields maps) {
    this.names = names;
    this.maps = maps;
  }

  /** One for the same fields, which has noted nothing. */
  Pseudonyms blank() {
    return new Pseudonyms(names, maps);
  }

  /** One that replaces some more values, and the others by the same stand-ins. */
  Pseudonyms and(List<JsonNode> values) {
    Pseudonyms more = blank();
    more.standIns.putAll(standIns);
    more.texts.addAll(texts);
    more.numbers.addAll(numbers);
    more.twins.putAll(twins);
    more.copied.addAll(copied);
    values.forEach(more::noteAnywhere);
    return more;
  }

  Stream<JsonNode> undeclaredKeys() {
    return undeclared.stream().map(TextNode::valueOf);
  }

  /** Whether a value whose field is unknown could be one of the named fields', or made of one. */
  boolean mayBeOne(JsonNode value) {
    return value.isTextual()
        ? !maps.isOfTheCode(value.textValue())
        : numbers.stream().anyMatch(it -> it.length() == value.asText().length());
  }

  /** Notes the named fields' values. All must be noted before any is replaced. */
  void note(JsonNode tree) {
    note(tree, _ -> true);
  }

  void note(JsonNode tree, Predicate<String> wanted) {
    for (String name : names) {
      for (JsonNode value : Trees.fields(tree, name)) {
        met.add(name);
        noteAll(value, maps.keysOf(name), wanted);
      }
    }
  }

  /** The outermost objects are maps, with keys of these kinds. */
  private void noteAll(JsonNode value, List<Kind> keys, Predicate<String> wanted) {
    if (value.isTextual() && wanted.test(value.textValue())) {
      texts.add(value.textValue());
    } else if (value.isNumber() && wanted.test(value.asText())) {
      noteNumber(value.asText());
    }
    if (value.isArray()) {
      value.forEach(it -> noteAll(it, keys, wanted));
    }
    for (var field : value.properties()) {
      String key = field.getKey();
      if (maps.isData(key, keys) && wanted.test(key)) {
        texts.add(key);
        if (MapFields.isNumber(key, keys)) {
          noteNumber(key);
        }
      } else if (keys.isEmpty() && !maps.isOfTheCode(key) && wanted.test(key)) {
        undeclared.add(key);
      }
      noteAll(
          field.getValue(),
          keys.isEmpty() ? maps.keysOf(key) : keys.subList(1, keys.size()),
          wanted);
    }
  }

  /** Protobuf's large unsigned numbers are negative once the code has copied them. */
  private void noteNumber(String number) {
    if (numbers.add(number)) {
      String twin = twinOf(number);
      if (Math.min(number.length(), twin.length()) >= TELLING_LENGTH && numbers.add(twin)) {
        twins.put(twin, number);
      }
    }
  }

  /** The same bits, as an unsigned number if it is negative, and the reverse. Or else itself. */
  private static String twinOf(String number) {
    if (!number.matches("-?[0-9]{1,20}")) {
      return number;
    }
    var value = new BigInteger(number);
    if (value.signum() < 0) {
      return value.bitLength() < Integer.SIZE
          ? Integer.toUnsignedString(value.intValue())
          : value.bitLength() < Long.SIZE ? Long.toUnsignedString(value.longValue()) : number;
    }
    return switch (value.bitLength()) {
      case Integer.SIZE -> Integer.toString(value.intValue());
      case Long.SIZE -> Long.toString(value.longValue());
      default -> number;
    };
  }

  /** Notes a value that stands under another name. One that holds a noted text needs no more. */
  void noteAnywhere(JsonNode value) {
    if (value.isNumber() && value.asText().length() >= TELLING_LENGTH) {
      copied.add(value.asText());
      noteNumber(value.asText());
    } else if (value.isTextual() && !isIn(value)) {
      texts.add(value.textValue());
      if (value.textValue().matches("[1-9][0-9]{4,}")) {
        numbers.add(value.textValue()); // A map's key must still be a number.
      }
    }
  }

  /** Whether a text or a number is, or holds, a noted value, and hardly by chance. */
  boolean isIn(JsonNode value) {
    String text = value.asText();
    return value.isNumber()
        ? text.length() >= TELLING_LENGTH && numbers.contains(text)
        : (!text.isEmpty() && isNoted(text)) || holdsAText(text);
  }

  /** Whether a value that should have been replaced is in a tree, under any name. */
  boolean isLeftIn(JsonNode tree) {
    if (tree.isValueNode()) {
      return (tree.isTextual() || (copied.contains(tree.asText()) && isIn(tree)))
          && !replace(tree).equals(tree);
    }
    return tree.valueStream().anyMatch(this::isLeftIn)
        || tree.propertyStream().anyMatch(it -> isLeftIn(TextNode.valueOf(it.getKey())));
  }

  /** Refuses a name that nothing noted had: it is probably misspelt, and would hide nothing. */
  void checkAllMet() {
    for (String name : names) {
      if (!met.contains(name)) {
        throw new IllegalArgumentException(
            "the test's events have no field called '%s'; `reprise show` prints a bundle's fields"
                .formatted(name));
      }
    }
  }

  JsonNode replaceKey(JsonNode key) {
    return replace(key, key.isNumber() && numbers.contains(key.asText()));
  }

  JsonNode replace(JsonNode tree) {
    return replace(tree, false);
  }

  private JsonNode replace(JsonNode tree, boolean named) {
    if (tree.isTextual()) {
      return TextNode.valueOf(replace(tree.textValue()));
    } else if (tree.isNumber() && (named ? numbers : copied).contains(tree.asText())) {
      return Trees.of(standIn(tree.asText()));
    } else if (tree.isArray()) {
      ArrayNode array = Json.MAPPER.createArrayNode();
      tree.forEach(item -> array.add(replace(item, named)));
      return array;
    } else if (tree.isObject()) {
      ObjectNode object = Json.MAPPER.createObjectNode();
      for (var field : tree.properties()) {
        String name = field.getKey();
        boolean isNamed =
            named
                || names.stream()
                    .anyMatch(it ->
                        Trees.sameName(name, it)
                            || Trees.sameName(name, it.substring(it.lastIndexOf('.') + 1)));
        object.set(
            isNoted(name) ? standIn(name) : EscapedText.edit(name, this::replaceLongNumbers),
            replace(field.getValue(), isNamed));
      }
      return object;
    }
    return tree;
  }

  /** A number is a text where it is a map's key, or a cell of CSV. */
  private boolean isNoted(String text) {
    return texts.contains(text) || (text.length() >= TELLING_LENGTH && numbers.contains(text));
  }

  String replace(String text) {
    return isNoted(text)
        ? standIn(text)
        : EscapedText.edit(EscapedText.edit(text, this::replaceTexts), this::replaceLongNumbers);
  }

  private String replaceTexts(String text) {
    var replaced = new StringBuilder();
    List<String> held = texts.stream().filter(text::contains).toList();
    for (int at = 0; at < text.length(); ) {
      int start = at;
      String found = held.stream().filter(it -> standsAt(it, text, start)).findFirst().orElse(null);
      replaced.append(found == null ? text.substring(at, at + 1) : standIn(found));
      at += found == null ? 1 : found.length();
    }
    return replaced.toString();
  }

  /** For a message's key or header, which may hold a number under no name or any. */
  String replaceNumbers(String text) {
    return numbers.contains(text)
        ? standIn(text)
        : DIGITS
            .matcher(text)
            .replaceAll(it -> numbers.contains(it.group()) ? standIn(it.group()) : it.group());
  }

  private String replaceLongNumbers(String text) {
    return LONG_NUMBER.matcher(text).replaceAll(it -> replaceWithinDigits(it.group()));
  }

  /** A number may be padded, or follow a country's code. The longest goes first. */
  private String replaceWithinDigits(String run) {
    for (int length = run.length();
        length >= LONG_DIGITS;
        length = Math.min(length - 1, MOST_INNER_DIGITS)) {
      for (int at = 0; at + length <= run.length(); at++) {
        String part = run.substring(at, at + length);
        if (numbers.contains(part)) {
          return replaceWithinDigits(run.substring(0, at))
              + standIn(part)
              + replaceWithinDigits(run.substring(at + length));
        }
      }
    }
    return run;
  }

  boolean hasANumberIn(String text) {
    return !EscapedText.edit(text, this::replaceLongNumbers).equals(text);
  }

  private boolean holdsAText(String text) {
    return texts.stream()
        .filter(text::contains)
        .anyMatch(it -> IntStream.range(0, text.length()).anyMatch(at -> standsAt(it, text, at)));
  }

  private static boolean standsAt(String value, String text, int at) {
    return text.startsWith(value, at)
        && (value.length() >= TELLING_LENGTH
            || (value.codePoints().anyMatch(Character::isLetterOrDigit)
                && !isInAWord(text, at)
                && !isInAWord(text, at + value.length())));
  }

  private static boolean isInAWord(String text, int place) {
    Matcher joined = IN_A_WORD.matcher(text);
    return IntStream.range(Math.max(0, place - 2), place)
        .anyMatch(from -> joined.region(from, text.length()).lookingAt() && joined.end() > place);
  }

  /** Whether a value that was noted here is one that {@code originals} should have replaced. */
  boolean sharesAValueWith(Pseudonyms originals) {
    return Stream.concat(
            texts.stream().filter(originals.texts::contains),
            numbers.stream().filter(originals.numbers::contains))
        .anyMatch(it -> !originals.standIn(it).equals(it));
  }

  /** Whether any of the texts is still in some bytes. */
  boolean leaks(byte[] bytes) {
    String raw = new String(bytes, ISO_8859_1);
    Set<String> readings = EscapedText.readings(new String(bytes, UTF_8));
    return telling(texts).stream()
        .anyMatch(it ->
            !standIn(it).equals(it)
                && (readings.stream().anyMatch(reading -> reading.contains(it))
                    || raw.contains(new String(it.getBytes(UTF_8), ISO_8859_1))));
  }

  private static List<String> telling(Set<String> values) {
    return values.stream().filter(it -> it.length() >= TELLING_LENGTH).toList();
  }

  private String standIn(String value) {
    String noted = twins.get(value);
    if (noted != null) {
      return twinOf(standIn(noted));
    }
    return standIns.computeIfAbsent(
        value,
        _ -> {
          if (value.codePoints().noneMatch(Character::isLetterOrDigit)) {
            return value;
          }
          for (int i = 0; i < TRIES; i++) {
            String drawn = numbers.contains(value) ? drawNumber(value) : draw(value);
            // Its type may be a byte or a short. If it is not, those may be too few.
            if ((i > TRIES / 2 || bitsFor(drawn) <= bitsFor(value))
                && !texts.contains(drawn)
                && (i > TRIES / 2 || !holdsAText(drawn))
                && !numbers.contains(drawn)
                && !standIns.containsValue(drawn)) {
              return drawn;
            }
          }
          throw new IllegalArgumentException(
              "these fields' values are too short for each to have a pseudonym");
        });
  }

  /** The size of a byte or a short, if the value fits one. */
  private static int bitsFor(String value) {
    int number = value.matches("-?[0-9]{1,5}") ? Integer.parseInt(value) : Integer.MAX_VALUE;
    return number == (byte) number
        ? Byte.SIZE
        : number == (short) number ? Short.SIZE : Integer.SIZE;
  }

  /** Keeps the sign, the exponent and the length, and fits any type that the value did. */
  private String drawNumber(String value) {
    Matcher parts = Pattern.compile("(-?)(\\d)([\\d.]*)(.*)").matcher(value);
    if (!parts.matches()) {
      return draw(value);
    }
    if (value.matches("1[0-9]{19}")) {
      return "1" + RANDOM.nextInt(8) + draw(value.substring(2)); // It may be a uint64.
    }
    int digits = parts.group(3).length() + 1;
    int first = Integer.parseInt(parts.group(2));
    // Those of 10 or 19 digits may be near the top of an int or a long.
    int lead =
        digits == 10 || digits == 19 ? 1 : first == 0 && digits > 1 ? 0 : 1 + RANDOM.nextInt(9);
    return parts.group(1) + lead + draw(parts.group(3)) + parts.group(4);
  }

  /** Hexadecimal stays hexadecimal, so that a UUID is still one. */
  private String draw(String value) {
    int letters = value.matches("[0-9a-fA-F-]{8,}") ? 6 : 26;
    var drawn = new StringBuilder();
    value
        .codePoints()
        .map(it ->
            Character.isDigit(it)
                ? '0' + RANDOM.nextInt(10)
                : !Character.isLetter(it)
                    ? it
                    : (Character.isUpperCase(it) ? 'A' : 'a') + RANDOM.nextInt(letters))
        .forEach(drawn::appendCodePoint);
    return drawn.toString();
  }
}

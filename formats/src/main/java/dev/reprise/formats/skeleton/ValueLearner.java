package dev.reprise.formats.skeleton;

import static dev.reprise.formats.skeleton.PackedLines.DIGIT;
import static dev.reprise.formats.skeleton.PackedLines.LOWER_HEX;
import static dev.reprise.formats.skeleton.PackedLines.UPPER_HEX;

import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.MemberNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds what the sampled values of each field share, and gathers the strings that recur. */
final class ValueLearner {
  /** Fixed text, a hole, and more fixed text. */
  record Guess(String before, Hole hole, String after) {
    Guess(Hole hole) {
      this("", hole, "");
    }

    static Guess quoted(Hole hole) {
      return new Guess("\"", hole, "\"");
    }

    static Guess fixed(String template) {
      return new Guess(template, new Hole.None(), "");
    }
  }

  /** What fewer values have in common may well be chance. */
  private static final int LEAST_VALUES = 16;

  private static final int MAX_FIXED_BYTES = 64;
  private static final int LEAST_RECURRENCES = 3;

  /** How often a word must come in all the fields that are looked up, taken together. */
  private static final int LEAST_POOLED = 2;

  /** The share of a field's values that must recur for a search among the words to be quick. */
  private static final double NEARLY_ALL = 0.9;

  /**
   * A search that often fails takes longer than logging so many bytes, mostly since the CPU can't
   * guess its outcome.
   */
  private static final int SEARCH_BYTES = 16;

  private static final int MAX_WORDS = 2000;
  private static final int MAX_WORD_BYTES = 1000;

  private final List<String> words = new ArrayList<>();
  private final Map<Class<?>, Hole> enums = new HashMap<>();
  private final Map<String, Integer> recurrences = new HashMap<>();
  private int slots;

  /** Enums' constants come first, and then the commonest words, whose numbers take one byte. */
  Vocabulary vocabulary() {
    List<String> all = new ArrayList<>(words);
    recurrences.entrySet().stream()
        .filter(word -> word.getValue() >= LEAST_POOLED && word.getKey().length() <= MAX_WORD_BYTES)
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(MAX_WORDS)
        .forEach(word -> all.add(word.getKey()));
    return Vocabulary.of(all);
  }

  /** {@code held} is what the values are read as, if anything. */
  Guess guess(Token.Sort sort, List<String> texts, @Nullable TargetType held) {
    return switch (sort) {
      case NULL -> Guess.fixed("null");
      case FLAG -> new Guess(new Hole.Flag());
      case NUMBER -> new Guess(number(texts, held));
      case TIME -> Guess.quoted(new Hole.Time(slot()));
      case LOWER_UUID -> Guess.quoted(new Hole.Uuid(Template.ofUuid(LOWER_HEX)));
      case UPPER_UUID -> Guess.quoted(new Hole.Uuid(Template.ofUuid(UPPER_HEX)));
      case STRING -> string(texts, held);
      default -> new Guess(new Hole.Any());
    };
  }

  private int slot() {
    return slots++ % PackedLines.SLOTS;
  }

  private Hole number(List<String> texts, @Nullable TargetType held) {
    boolean fractional =
        held != null && List.of(Kind.FLOAT, Kind.DOUBLE, Kind.DECIMAL).contains(held.kind());
    Hole whole = fractional ? null : whole(texts, 0, 0);
    return whole == null ? new Hole.Fraction() : whole;
  }

  /** Null unless each text, less some bytes at each end, is a long as Java prints it. */
  private @Nullable Hole whole(List<String> texts, int before, int after) {
    long previous = 0;
    int plainBits = 0;
    int deltaBits = 0;
    boolean negative = false;
    boolean small = true;
    for (String text : texts) {
      String digits = text.substring(before, text.length() - after);
      long value;
      try {
        value = Long.parseLong(digits);
      } catch (NumberFormatException _) {
        return null;
      }
      if (!Long.toString(value).equals(digits)) {
        return null;
      }
      negative |= value < 0;
      small &= digits.length() == 1;
      plainBits += Long.SIZE - Long.numberOfLeadingZeros(Math.abs(value));
      deltaBits += Long.SIZE - Long.numberOfLeadingZeros(Math.abs(value - previous));
      previous = value;
    }
    if (deltaBits + 3 * texts.size() < plainBits) {
      return new Hole.Whole(Hole.Coding.DELTA, slot());
    }
    return new Hole.Whole(
        small ? Hole.Coding.SMALL : negative ? Hole.Coding.SIGNED : Hole.Coding.UNSIGNED, 0);
  }

  private Guess string(List<String> texts, @Nullable TargetType held) {
    Hole constant = held != null && held.kind() == Kind.ENUM ? constant(held) : null;
    if (constant != null) {
      return Guess.quoted(constant);
    }
    Map<String, Integer> counts = new HashMap<>();
    texts.forEach(text -> counts.merge(text, 1, Integer::sum));
    String first = texts.getFirst();
    boolean enough = texts.size() >= LEAST_VALUES;
    if (enough && counts.size() == 1 && first.length() <= MAX_FIXED_BYTES) {
      return Guess.fixed(first);
    }
    List<String> distinct = List.copyOf(counts.keySet());
    double recurring =
        counts.values().stream().filter(n -> n >= LEAST_RECURRENCES).mapToInt(n -> n).sum()
            / (double) texts.size();
    Guess shaped = enough ? shaped(texts, distinct, recurring > NEARLY_ALL) : null;
    if (shaped != null) {
      return shaped;
    }
    String start = enough ? commonStart(distinct) : "\"";
    long spared =
        texts.stream()
            .filter(it -> counts.getOrDefault(it, 0) >= LEAST_RECURRENCES)
            .mapToLong(it -> it.length() - start.length())
            .sum();
    if (recurring > NEARLY_ALL
        || (recurring > 0.25 && spared > (long) SEARCH_BYTES * texts.size())) {
      counts.forEach(
          (text, n) -> recurrences.merge(text.substring(1, text.length() - 1), n, Integer::sum));
      int longest = distinct.stream().mapToInt(it -> it.length() - 2).max().orElse(0);
      return Guess.quoted(new Hole.Text(Math.ceilDiv(longest, 8) * 8, alphabet(distinct, 1)));
    }
    return new Guess(start, new Hole.Text(-1, alphabet(distinct, start.length())), "\"");
  }

  /** One that has most of the strings, from an index on. */
  private static Alphabet alphabet(List<String> texts, int from) {
    for (Alphabet alphabet : List.of(Alphabet.LOWER, Alphabet.UPPER)) {
      long fitting =
          texts.stream().filter(it -> it.chars().skip(from).allMatch(alphabet::has)).count();
      if (fitting * 10 >= texts.size() * 9L) {
        return alphabet;
      }
    }
    return Alphabet.ANY;
  }

  /** A guess that packs digits, if there is one that would be shorter than a word's number. */
  private @Nullable Guess shaped(List<String> texts, List<String> distinct, boolean recurs) {
    String digits = distinct.size() == 1 ? null : template(distinct, DIGIT);
    if (digits != null && digits.length() <= MAX_FIXED_BYTES) {
      return recurs && Template.markCount(digits) > 6 ? null : Guess.fixed(digits);
    }
    if (recurs) {
      return null;
    }
    for (char mark : new char[] {LOWER_HEX, UPPER_HEX}) {
      String hex = template(distinct, mark);
      if (hex != null && hex.length() <= LineCursor.MAX_HEX_BYTES && isPlain(hex)) {
        return Guess.quoted(new Hole.Hex(new Template(hex.substring(1, hex.length() - 1))));
      }
    }
    String start = commonStart(distinct);
    Hole number = whole(texts, start.length(), 1);
    return number == null ? null : new Guess(start, number, "\"");
  }

  /**
   * Null unless the strings have one length, no escapes, and differ only in digits. Digits beside
   * one that varies are marked too, as a counter will come to change them.
   */
  private static @Nullable String template(List<String> texts, char mark) {
    String first = texts.getFirst();
    char[] template = first.toCharArray();
    for (String text : texts) {
      if (text.length() != first.length() || text.indexOf('\\') >= 0) {
        return null;
      }
      for (int i = 0; i < template.length; i++) {
        if (text.charAt(i) != first.charAt(i)) {
          if (!isDigit(text.charAt(i), mark) || !isDigit(first.charAt(i), mark)) {
            return null;
          }
          template[i] = mark;
        }
      }
    }
    for (int i = template.length - 2; i >= 0; i--) {
      template[i] = template[i + 1] == mark && isDigit(template[i], mark) ? mark : template[i];
    }
    for (int i = 1; i < template.length; i++) {
      template[i] = template[i - 1] == mark && isDigit(template[i], mark) ? mark : template[i];
    }
    return new String(template);
  }

  private static boolean isDigit(char c, char mark) {
    char a = mark == LOWER_HEX ? 'a' : 'A';
    return (c >= '0' && c <= '9') || (mark != DIGIT && c >= a && c < a + 6);
  }

  /** The opening quote and the plain text that follows it in every string, up to any digits. */
  private static String commonStart(List<String> texts) {
    String first = texts.getFirst();
    int length = 1;
    while (length < Math.min(first.length() - 1, MAX_FIXED_BYTES)
        && isPlain(first.substring(length, length + 1))
        && allHave(texts, length, first.charAt(length))) {
      length++;
    }
    while (Character.isDigit(first.charAt(length - 1))) {
      length--;
    }
    return first.substring(0, length);
  }

  private static boolean allHave(List<String> texts, int at, char c) {
    return texts.stream().allMatch(text -> text.charAt(at) == c);
  }

  /** Whether a template has no escape, and only ASCII. */
  static boolean isPlain(String template) {
    return template.chars().allMatch(c -> c < 0x80 && c != '\\');
  }

  /** Null for an enum with too many constants, or with one that JSON does not write plainly. */
  private @Nullable Hole constant(TargetType held) {
    List<String> names = held.shape().members().stream().map(Shape.Member::jsonName).toList();
    if (!enums.containsKey(held.raw())
        && words.size() + names.size() <= MAX_WORDS
        && names.stream().allMatch(name -> name.matches("[ -~&&[^\"\\\\]]*"))) {
      enums.put(held.raw(), new Hole.Constant(new MemberNames(names), words.size()));
      words.addAll(names);
    }
    return enums.get(held.raw());
  }
}

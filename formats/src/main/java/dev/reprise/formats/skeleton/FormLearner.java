package dev.reprise.formats.skeleton;

import dev.reprise.data.codec.Kind;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.MemberNames;
import dev.reprise.formats.skeleton.Form.Item;
import dev.reprise.formats.skeleton.Token.Sort;
import dev.reprise.formats.skeleton.ValueLearner.Guess;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the forms of the sampled objects or arrays at one place in a line, and all within them. */
final class FormLearner {
  /** Among more ways to start an object than this, producers can't be told apart by them. */
  private static final int MAX_OPENINGS = 4;

  private static final int MAX_LEAD_BYTES = 128;
  private static final int MAX_MEMBERS = 1000;

  /** The bounds on a form's code and on all of it, in units of about 25 bytes. */
  private static final int MAX_FORM_WEIGHT = 1000;

  private static final int MAX_WEIGHT = 3000;

  /** Members are alike if their leads, their values' sorts and the names of their cases are. */
  private record Key(String lead, Sort sort, String caseName) {}

  /** What the sample shows of one member. */
  private static final class Seen {
    final Token first;
    final Set<Seen> before = new HashSet<>();
    final Set<Seen> after = new HashSet<>();
    int count;

    Seen(Token first) {
      this.first = first;
    }
  }

  final ValueLearner values = new ValueLearner();
  private final int leastCount;
  private int weight;

  /** Members that the sample has fewer than {@code leastCount} times are left out. */
  FormLearner(int leastCount) {
    this.leastCount = leastCount;
  }

  /** Whether the forms are too many, or too long, to be compiled. */
  boolean isOverweight() {
    return weight > MAX_WEIGHT;
  }

  /** The commonest form comes first. They make {@code wanted} if they can, and else nothing. */
  List<Form> learn(List<Token> sample, @Nullable TargetType wanted) {
    Map<String, List<Token>> byCase = new LinkedHashMap<>();
    boolean sealed = wanted != null && wanted.kind() == Kind.SEALED;
    for (Token token : sample) {
      byCase.computeIfAbsent(sealed ? caseName(token) : "", _ -> new ArrayList<>()).add(token);
    }
    Map<String, TargetType> made = made(byCase, wanted);
    List<Map.Entry<Integer, Form>> forms = new ArrayList<>();
    (made.isEmpty() ? Map.of("", sample) : byCase)
        .forEach((caseName, tokens) -> {
          if (made.isEmpty() || made.containsKey(caseName)) {
            for (List<Token> alike : byOpening(tokens)) {
              Form form = form(alike, made.get(caseName), caseName);
              if (form != null) {
                forms.add(Map.entry(alike.size(), form));
              }
            }
          }
        });
    forms.sort(Map.Entry.comparingByKey(Comparator.reverseOrder()));
    return forms.stream().map(Map.Entry::getValue).toList();
  }

  private static String caseName(Token object) {
    return object.inside().stream()
        .filter(token -> token.name().equals(JsonLines.CASE_FIELD))
        .map(Token::text)
        .findFirst()
        .orElse("");
  }

  /** By the name of its case, what each sort of object makes. Empty if any is beyond our code. */
  private static Map<String, TargetType> made(
      Map<String, List<Token>> byCase, @Nullable TargetType wanted) {
    if (wanted == null) {
      return Map.of();
    }
    Sort sort = byCase.values().iterator().next().getFirst().sort();
    if (sort == Sort.ARRAY || wanted.kind() != Kind.SEALED) {
      boolean fits =
          sort == Sort.ARRAY
              ? wanted.kind() == Kind.LIST && !wanted.raw().isArray()
              : isSmallRecord(wanted) || isMapByName(wanted, byCase.values().iterator().next());
      return fits ? Map.of("", wanted) : Map.of();
    }
    Map<String, TargetType> made = new HashMap<>();
    List<TargetType> cases = wanted.parts();
    for (int i = 0; i < cases.size(); i++) {
      String name = wanted.shape().member(i).jsonName();
      boolean plain = name.matches("[ -~&&[^\"\\\\]]{0," + MAX_LEAD_BYTES + "}");
      if (!plain || (byCase.containsKey('"' + name + '"') && !isSmallRecord(cases.get(i)))) {
        return Map.of();
      }
      if (isSmallRecord(cases.get(i))) {
        made.put('"' + name + '"', cases.get(i));
      }
    }
    return made;
  }

  private static boolean isMapByName(TargetType target, List<Token> objects) {
    return target.kind() == Kind.MAP
        && target.shape().key().kind() == Kind.STRING
        && objects.stream()
            .flatMap(object -> object.inside().stream())
            .allMatch(token -> token.name().chars().allMatch(c -> c < Character.MIN_SURROGATE));
  }

  private static boolean isSmallRecord(TargetType target) {
    return target.kind() == Kind.RECORD && target.shape().memberCount() <= Form.CASE_BIT;
  }

  /** Producers that order or space their fields differently mostly start differently too. */
  private static List<List<Token>> byOpening(List<Token> tokens) {
    Map<String, List<Token>> groups = new LinkedHashMap<>();
    for (Token token : tokens) {
      groups.computeIfAbsent(token.inside().getFirst().lead(), _ -> new ArrayList<>()).add(token);
    }
    return groups.size() > MAX_OPENINGS || tokens.getFirst().sort() == Sort.ARRAY
        ? List.of(tokens)
        : List.copyOf(groups.values());
  }

  private @Nullable Form form(List<Token> sample, @Nullable TargetType made, String caseName) {
    Map<Key, Seen> members = new LinkedHashMap<>();
    Map<Key, List<Token>> byName = new HashMap<>();
    List<String> order = new ArrayList<>();
    Set<String> ordered = new HashSet<>();
    for (Token container : sample) {
      Seen previous = null;
      for (Token token : container.inside()) {
        boolean namesCase = !caseName.isEmpty() && token.name().equals(JsonLines.CASE_FIELD);
        var key = new Key(token.lead(), token.sort(), namesCase ? token.text() : "");
        Seen seen = members.computeIfAbsent(key, _ -> new Seen(token));
        seen.count++;
        byName.computeIfAbsent(nameOf(token), _ -> new ArrayList<>()).add(token);
        if (ordered.add(token.lead())) {
          order.add(previous == null ? 0 : order.indexOf(previous.first.lead()) + 1, token.lead());
        }
        if (previous != null) {
          previous.after.add(seen);
          seen.before.add(previous);
        }
        previous = seen;
        if (members.size() > MAX_MEMBERS) {
          return null;
        }
      }
    }
    List<Seen> kept = new ArrayList<>();
    members.forEach((key, seen) -> {
      if (seen.count >= leastCount
          && key.lead.length() <= MAX_LEAD_BYTES
          && (!seen.first.name().equals(JsonLines.CASE_FIELD) || key.caseName.equals(caseName))) {
        kept.add(seen);
      }
    });
    kept.sort(
        Comparator.<Seen, Boolean>comparing(it -> !it.first.opens())
            .thenComparing(it -> it.first.sort() == Sort.END)
            .thenComparingInt(it -> order.indexOf(it.first.lead()))
            .thenComparing(it -> it.first.sort()));
    if (kept.isEmpty()
        || !kept.getFirst().first.opens()
        || kept.stream().noneMatch(it -> it.first.sort() == Sort.END)) {
      return null;
    }
    List<List<Item>> series = new ArrayList<>();
    var fields = new Fields(made, caseName, byName);
    for (List<Seen> chain : chains(kept)) {
      series.add(chain.stream().map(seen -> fields.item(seen.first)).toList());
    }
    int own = series.stream().flatMap(List::stream).mapToInt(FormLearner::weightOf).sum();
    weight += own > MAX_FORM_WEIGHT ? MAX_WEIGHT + 1 : own;
    long openings =
        kept.stream().map(it -> it.first).filter(Token::opens).map(Token::lead).distinct().count();
    return new Form(made, opening(series), caseName, series, openings > MAX_OPENINGS);
  }

  private static Key nameOf(Token token) {
    return new Key(token.name(), token.sort(), "");
  }

  private static int weightOf(Item item) {
    int marks = Template.markCount(item.before());
    return 4
        + (item.lead().length() + item.before().length()) / MatchingSteps.MAX_TEXT
        + (marks == 0 ? 0 : 2 + item.before().length() / 4);
  }

  /** Joins each member to the one before it, if neither has been seen without the other. */
  private static List<List<Seen>> chains(List<Seen> kept) {
    List<List<Seen>> chains = new ArrayList<>();
    for (Seen first : kept) {
      if (first.before.size() != 1 || follower(first.before.iterator().next(), kept) != first) {
        List<Seen> chain = new ArrayList<>();
        for (Seen next = first; next != null; next = follower(next, kept)) {
          chain.add(next);
        }
        chains.add(chain);
      }
    }
    return chains;
  }

  private static @Nullable Seen follower(Seen seen, List<Seen> kept) {
    Seen next = seen.after.size() == 1 ? seen.after.iterator().next() : null;
    return next != null && next.before.size() == 1 && kept.contains(seen) && kept.contains(next)
        ? next
        : null;
  }

  private static String opening(List<List<Item>> series) {
    List<String> openings =
        series.stream()
            .map(List::getFirst)
            .filter(Item::opens)
            .map(item -> item.lead() + (item.field() == Form.CASE_BIT ? item.before() : ""))
            .distinct()
            .toList();
    return openings.size() == 1 ? openings.getFirst() : openings.getFirst().substring(0, 1);
  }

  /** Learns the values of a form's members. Those that differ only in their leads share that. */
  private final class Fields {
    private final List<TargetType> parts;
    private final @Nullable MemberNames names;
    private final String caseName;
    private final Map<Key, List<Token>> byName;
    private final Map<Key, Guess> guesses = new HashMap<>();

    Fields(@Nullable TargetType made, String caseName, Map<Key, List<Token>> byName) {
      this.parts = made == null ? List.of() : made.parts();
      this.names =
          made != null && made.kind() == Kind.RECORD ? new MemberNames(made.shape()) : null;
      this.caseName = caseName;
      this.byName = byName;
    }

    Item item(Token token) {
      if (token.sort() == Sort.END) {
        return new Item(token.lead(), token.name(), Sort.END, "", new Hole.None(), "", -1, null);
      }
      if (!caseName.isEmpty() && token.name().equals(JsonLines.CASE_FIELD)) {
        return new Item(
            token.lead(),
            token.name(),
            token.sort(),
            caseName,
            new Hole.None(),
            "",
            Form.CASE_BIT,
            null);
      }
      int field = names == null ? -1 : names.find(token.name());
      field = names != null && field < 0 ? names.spelling().find(token.name()) : field;
      int part = names == null ? parts.size() - 1 : field;
      TargetType target = part < 0 ? null : parts.get(part);
      Guess guess =
          guesses.computeIfAbsent(
              nameOf(token),
              key ->
                  guess(
                      byName.getOrDefault(key, List.of()), target == null ? null : target.held()));
      return new Item(
          token.lead(),
          token.name(),
          token.sort(),
          guess.before(),
          guess.hole(),
          guess.after(),
          field,
          target);
    }
  }

  private Guess guess(List<Token> tokens, @Nullable TargetType held) {
    Sort sort = tokens.getFirst().sort();
    if (sort != Sort.OBJECT && sort != Sort.ARRAY) {
      return values.guess(sort, tokens.stream().map(Token::text).toList(), held);
    }
    List<Form> forms = namesAreData(tokens) ? List.of() : learn(tokens, held);
    return new Guess(forms.isEmpty() ? new Hole.Any() : new Hole.Nested(forms));
  }

  /** Whether many of the objects have a name that no other has, as a map keyed by ids does. */
  private static boolean namesAreData(List<Token> objects) {
    Map<String, Integer> counts = new HashMap<>();
    for (Token object : objects) {
      object.inside().forEach(token -> counts.merge(token.name(), 1, Integer::sum));
    }
    long lone = counts.values().stream().filter(count -> count == 1).count();
    return counts.size() > 150
        || (counts.size() > 20 && objects.size() > 1 && lone * 20 > objects.size());
  }
}

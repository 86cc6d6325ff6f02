package dev.reprise.types;

import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Compares two versions of a stored type as they are declared. Their schemas can be equal while
 * their values are not, as those of {@code Timestamp} and {@code Date} are. Only the changes listed
 * here are safe.
 */
public final class TypeChanges {
  private static final String TEXT = "java.lang.String";
  private static final String BYTES = "[B";
  private static final String INSTANT = "java.time.Instant";

  /** Types that have just the values of another. */
  private static final Map<String, String> SAME =
      Map.of(
          "java.lang.CharSequence", TEXT,
          "java.nio.ByteBuffer", BYTES,
          "com.google.protobuf.ByteString", BYTES,
          "java.sql.Timestamp", INSTANT,
          "com.google.protobuf.Timestamp", INSTANT,
          "java.sql.Date", "java.util.Date");

  /** For each type, the others that hold all of its values exactly. */
  private static final Map<String, Set<String>> WIDER =
      Map.of(
          "byte",
          Set.of("short", "int", "long", "float", "double"),
          "short",
          Set.of("int", "long", "float", "double"),
          "int",
          Set.of("long", "double"),
          "float",
          Set.of("double"),
          "java.util.Date",
          Set.of(INSTANT),
          "java.net.URI",
          Set.of(TEXT),
          "java.util.Currency",
          Set.of(TEXT),
          TEXT,
          Set.of(BYTES));

  private final List<String> changes = new ArrayList<>();
  private final Set<List<Object>> compared = new HashSet<>();

  private TypeChanges() {}

  /**
   * Words for each way in which a stored value of one type may not come back whole as the other.
   *
   * @param where what to call the value itself
   * @param isKey whether values are looked up, so that one with a new field would not be found
   */
  public static List<String> between(Class<?> was, Class<?> is, String where, boolean isKey) {
    var found = new TypeChanges();
    found.compare(new TypeGraph(was).root, new TypeGraph(is).root, where, isKey);
    return found.changes;
  }

  private void compare(TypeNode earlier, TypeNode later, String where, boolean inKey) {
    TypeNode was = bare(earlier);
    TypeNode is = bare(later);
    if (was instanceof TypeNode.Named old && is instanceof TypeNode.Named now) {
      compare(old.target(), now.target(), where, inKey);
    } else if (was instanceof TypeNode.Holder old
        && is instanceof TypeNode.Holder now
        && (old.storedAs() == now.storedAs()
            || (old.storedAs() == Set.class && now.storedAs() == List.class))) {
      for (int i = 0; i < old.held().size(); i++) {
        boolean looksUp = i == 0 && now.storedAs() != List.class;
        compare(old.held().get(i), now.held().get(i), where, inKey || looksUp);
      }
    } else if (!holdsAll(nameOf(is), nameOf(was))) {
      changed(where, was, is);
    } else if (was instanceof TypeNode.Converted old && is instanceof TypeNode.Converted now) {
      compare(old.stored(), now.stored(), where, inKey);
    }
  }

  private void changed(String where, TypeNode was, TypeNode is) {
    changes.add(
        "%s was %s, and is now %s, so stored values may be rounded or misread"
            .formatted(where, shown(was), shown(is)));
  }

  /** Without what only says that a value may be missing, or that a list is an array. */
  private static TypeNode bare(TypeNode node) {
    return switch (node) {
      case TypeNode.Holder it when it.storedAs() == Optional.class -> bare(it.held().getFirst());
      case TypeNode.Named it when it.target().structure instanceof TypeGraph.Wrapper ->
          bare(it.target().fields.getFirst());
      case TypeNode.Converted it when it.type().raw().isArray() && converterOf(it).isEmpty() ->
          bare(it.stored());
      case TypeNode.Known it when it.type().raw().isArray() && it.type().raw() != byte[].class -> {
        TypeNode item = new TypeNode.Known(it.type().arguments().getFirst());
        yield new TypeNode.Holder(
            it.type(), List.class, List.of(item), true, List.class, null, false);
      }
      default -> node;
    };
  }

  private static boolean holdsAll(String is, String was) {
    return is.equals(was) || WIDER.getOrDefault(was, Set.of()).contains(is);
  }

  /** A converted value means what its converter says, whatever its class is called. */
  private static String nameOf(TypeNode node) {
    String name = MethodType.methodType(node.type().raw()).unwrap().returnType().getName();
    return converterOf(node).orElse(SAME.getOrDefault(name, name));
  }

  private static String shown(TypeNode node) {
    return node.type().raw().getSimpleName() + converterOf(node).map(" by "::concat).orElse("");
  }

  private static Optional<String> converterOf(TypeNode node) {
    return node instanceof TypeNode.Converted it && it.to() instanceof Conversion.Own own
        ? Optional.of(own.converter().getClass().getSimpleName())
        : Optional.empty();
  }

  private void compare(NamedType was, NamedType is, String where, boolean inKey) {
    if (!compared.add(List.of(was, is, inKey))) {
      return;
    }
    if (!is.cases.isEmpty()) {
      for (NamedType old : was.cases.isEmpty() ? List.of(was) : was.cases) {
        int place = placeOf(asMember(old), is.cases, TypeChanges::asMember);
        if (place < 0) {
          changes.add("%s may hold %s, which is gone".formatted(where, asMember(old).name()));
        } else {
          compare(old, is.cases.get(place), where, inKey);
        }
      }
      return;
    }
    String owner = was.type().getSimpleName() + ".";
    List<NamedType.Member> gained = new ArrayList<>(is.members);
    for (int i = 0; i < was.members.size(); i++) {
      NamedType.Member old = was.members.get(i);
      int place = placeOf(old, is.members, it -> it);
      if (place < 0) {
        changes.add(
            "the field %s is gone, so its stored values would be erased"
                .formatted(owner + old.name()));
      } else if (i < was.fields.size() && place < is.fields.size()) {
        gained.remove(is.members.get(place));
        compare(was.fields.get(i), is.fields.get(place), owner + old.name(), inKey);
      }
    }
    if (inKey && is.structure != null) {
      gained.forEach(it ->
          changes.add(
              "%s is new in a key or a set's element, so those that are stored may not be found"
                  .formatted(owner + it.name())));
    }
  }

  private static NamedType.Member asMember(NamedType option) {
    return new NamedType.Member(option.type().getSimpleName(), option.jsonName, false);
  }

  /** Pairs as stored bytes are paired: by the Java name, or else by the JSON name. */
  private static <T> int placeOf(
      NamedType.Member old, List<T> all, Function<T, NamedType.Member> asMember) {
    int place = all.stream().map(it -> asMember.apply(it).name()).toList().indexOf(old.name());
    return place >= 0
        ? place
        : all.stream().map(it -> inJson(asMember.apply(it))).toList().indexOf(inJson(old));
  }

  private static String inJson(NamedType.Member member) {
    return Objects.requireNonNullElse(member.jsonName(), member.name());
  }
}

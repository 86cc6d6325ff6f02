package dev.reprise.types;

import dev.reprise.types.compiled.Annotations;
import java.lang.classfile.Annotation;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names that Jackson's annotations give one class, and its fields or constants. */
public final class JacksonNaming {
  private final Class<?> type;
  private final Annotations annotations;
  private final Map<String, List<Annotation>> onParameters;

  JacksonNaming(Class<?> type) {
    this.type = type;
    this.annotations = new Annotations(type);
    this.onParameters = annotations.onParameters();
  }

  @Nullable String ofClass() {
    return valueOf(annotations.onClass().stream(), "JsonTypeName");
  }

  @Nullable String ofMember(String member) {
    var all =
        Stream.concat(
            annotations.on(member).stream(), onParameters.getOrDefault(member, List.of()).stream());
    String given = valueOf(all, "JsonProperty", "JsonGetter", "JsonSetter");
    String strategy = valueOf(annotations.onClass().stream(), "JsonNaming");
    return given != null || strategy == null || type.isEnum()
        ? given
        : byStrategy(strategy, member, type);
  }

  /** The name that {@code @JsonNaming} gives a field of this class. */
  public static String byStrategy(String strategy, String member, Class<?> type) {
    return switch (strategy) {
      case "LowerCamelCaseStrategy" -> member;
      case "UpperCamelCaseStrategy" ->
          Character.toUpperCase(member.charAt(0)) + member.substring(1);
      case "LowerCaseStrategy" -> member.toLowerCase(Locale.ROOT);
      case "SnakeCaseStrategy" -> snakeCase(member);
      case "UpperSnakeCaseStrategy" -> snakeCase(member).toUpperCase(Locale.ROOT);
      case "KebabCaseStrategy" -> separated(member, "-");
      case "LowerDotCaseStrategy" -> separated(member, ".");
      default ->
          throw TypeGraph.refusal(
              type.getSimpleName(),
              "its naming strategy, " + strategy + ", is not one of Jackson's own. Use @JsonName");
    };
  }

  private static String snakeCase(String name) {
    return name.replaceFirst("^_", "")
        .replaceAll("(?<=[^\\p{Lu}_])(?=\\p{Lu})", "_")
        .toLowerCase(Locale.ROOT);
  }

  private static String separated(String name, String separator) {
    return name.replaceAll("(?<=\\P{Lu})(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\P{Lu})", separator)
        .toLowerCase(Locale.ROOT);
  }

  /** Refuses a name on a parameter or a method that belongs to no field. */
  void checkAllUsed(Set<String> names) {
    Stream.concat(
            onParameters.values().stream().flatMap(List::stream), annotations.onMethods().stream())
        .map(it -> valueOf(Stream.of(it), "JsonProperty", "JsonGetter", "JsonSetter"))
        .filter(it -> it != null && !names.contains(it))
        .findFirst()
        .ifPresent(name -> {
          throw TypeGraph.refusal(
              type.getSimpleName(),
              "Jackson's name \""
                  + name
                  + "\" is not that of any field. Put the annotation on the field");
        });
  }

  private static @Nullable String valueOf(Stream<Annotation> all, String... names) {
    return all.filter(it -> List.of(names).contains(Annotations.nameOf(it)))
        .map(it -> Annotations.valueOf(it, "value"))
        .filter(it -> it != null && !it.isEmpty())
        .findFirst()
        .orElse(null);
  }
}

package dev.reprise.formats;

import static dev.reprise.types.compiled.Annotations.nameOf;

import dev.reprise.api.Format;
import dev.reprise.api.JsonName;
import dev.reprise.data.codec.Schemas;
import dev.reprise.data.json.FieldSpelling;
import dev.reprise.data.json.JsonLines;
import dev.reprise.types.JacksonNaming;
import dev.reprise.types.NamedType;
import dev.reprise.types.TypeGraph;
import dev.reprise.types.compiled.Annotations;
import dev.reprise.types.compiled.AutoDetection;
import dev.reprise.types.compiled.Property;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationValue;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a type whose annotations ask another library, such as Jackson, Gson or JSON-B, to hide,
 * rename or rewrite a part of it. Reprise's formats obey only some of Jackson's names, and can't
 * tell whether the rest are meant for this input or output.
 */
public final class ForeignAnnotations {
  /** These decide whether, or as what, a value is written. */
  private static final Set<String> HIDING =
      names(
          "JsonIgnore JsonIgnoreType JsonIncludeProperties JsonView JsonFilter JsonBackReference"
              + " JsonSerialize JsonValue JsonAdapter JsonbTransient JsonbTypeSerializer"
              + " JsonbTypeAdapter JsonbVisibility AvroIgnore CsvIgnore");

  /** These keep a value from being read. */
  private static final Set<String> IGNORING =
      names("JsonIgnore JsonIgnoreType JsonBackReference JsonbTransient AvroIgnore CsvIgnore");

  /** These do both. Others of their name are for databases, and hide nothing. */
  private static final Set<String> TRANSIENT =
      names("Lkotlinx/serialization/Transient; Ljava/beans/Transient;");

  /** These put a value's parts among those of the object around it. */
  private static final Set<String> FLATTENING = names("JsonUnwrapped JsonAnyGetter");

  /** These decide where a value is read from, or how. */
  private static final Set<String> REDIRECTING =
      names(
          "JsonAlias JsonUnwrapped JsonAnySetter JsonDeserialize JsonAdapter JsonbTypeDeserializer"
              + " JsonbTypeAdapter AvroAlias JsonNames");

  /** These may give a name, and some can hide too. */
  private static final Set<String> NAMING =
      names(
          "JsonProperty JsonGetter JsonSetter SerializedName JsonbProperty Json JSONField Expose"
              + " AvroName CsvBindByName SerialName");

  private final boolean output;
  private final String where;

  private final boolean onlyHiding;

  private ForeignAnnotations(boolean output, String name, boolean onlyHiding) {
    this.onlyHiding = onlyHiding;
    this.output = output;
    this.where = (output ? "the output " : "the input ") + name;
  }

  private static Set<String> names(String spaced) {
    return Set.of(spaced.split(" "));
  }

  /** Throws {@link IllegalArgumentException}, naming the annotation and what it is on. */
  public static void refuse(Format<?> format, Class<?> type, boolean output, String name) {
    new ForeignAnnotations(output, name, false).visit(format, type);
  }

  /** What {@link #refuse} would say of an annotation that hides a part of an output, or null. */
  public static @Nullable String hiddenIn(Format<?> format, Class<?> type, String name) {
    try {
      new ForeignAnnotations(true, name, true).visit(format, type);
      return null;
    } catch (IllegalArgumentException refusal) {
      return refusal.getMessage();
    }
  }

  private void visit(Format<?> format, Class<?> type) {
    switch (format) {
      case Format.Messages<?, ?> it -> visit(it.value(), it.valueType());
      case Format.Enveloped<?> it -> visit(it.value(), type);
      case Format.TableRows<?> it -> visit(it.value(), type);
      case Format.Mended<?> it -> visit(it.format(), type);
      case Format.Converted<?, ?> it -> visit(it.value(), it.valueType());
      case Format.Text _, Format.Protobuf _, Format.RegistryProtobuf _, Format.Custom<?> _ -> {}
      default ->
          visit(
              type, !onlyHiding && (format instanceof Format.Json || format instanceof Format.Csv));
    }
  }

  /** Only text has the names of cases, and Avro's fields go by their Java names. */
  private void visit(Class<?> root, boolean text) {
    for (NamedType type : new TypeGraph(root).namedTypes()) {
      var annotations = new Annotations(type.type());
      String name = type.type().getSimpleName();
      List<Annotation> onClass = withBundled(annotations, annotations.onClass().stream());
      onClass.forEach(it -> check(it, name, null, ""));
      withBundled(annotations, annotations.onMethods().stream()).stream()
          .filter(it -> nameOf(it).equals("JsonValue"))
          .forEach(it -> check(it, name, null, ""));
      Map<String, List<Annotation>> onParameters = annotations.onParameters();
      for (NamedType.Member member : type.members()) {
        String usual = type.type().isEnum() ? member.name() : Schemas.snakeCase(member.name());
        String jsonName = Objects.requireNonNullElse(member.jsonName(), usual);
        String place = name + "." + member.name();
        Property property = annotations.property(member.name(), output);
        List<Annotation> own =
            withBundled(
                annotations,
                Stream.concat(
                    property.annotations().stream(),
                    onParameters.getOrDefault(member.name(), List.of()).stream()));
        own.forEach(it -> check(it, place, member, jsonName));
        if (output ? !type.type().isEnum() : isSetByMembers(type, member)) {
          checkDetected(onClass, own, property, place);
        }
        if (!output && !member.hasJsonName()) {
          checkSettable(
              onClass,
              own,
              annotations.onField(member.name()),
              place,
              List.of(member.name(), jsonName));
        }
        if (text && member.jsonName() == null && !type.type().isEnum() && !isNamed(own)) {
          checkStrategy(onClass, type, member.name(), jsonName);
        }
      }
      if (text && output) {
        type.cases().forEach(option -> checkCase(onClass, name, option));
      }
    }
  }

  private static List<Annotation> withBundled(Annotations annotations, Stream<Annotation> some) {
    return some.flatMap(it -> annotations.withBundled(it).stream()).toList();
  }

  private static boolean isNamed(List<Annotation> own) {
    return own.stream().anyMatch(it -> NAMING.contains(nameOf(it)) && has(it, "value"));
  }

  private static boolean isSetByMembers(NamedType type, NamedType.Member member) {
    return !type.type().isEnum() && !type.type().isRecord() && !member.hasJsonName();
  }

  private void checkDetected(
      List<Annotation> onClass, List<Annotation> own, Property property, String place) {
    boolean shown = own.stream().anyMatch(Property::shows) || (!output && isMarked(own));
    if (!shown
        && AutoDetection.among(onClass).filter(it -> it.hides(property, output)).isPresent()) {
      throw output ? published("JsonAutoDetect", place) : set("JsonAutoDetect", place);
    }
  }

  private IllegalArgumentException published(String annotation, String place) {
    return refusal(annotation, place, "would publish it all the same. Map to a record without it");
  }

  private IllegalArgumentException set(String annotation, String place) {
    return refusal(
        annotation,
        place,
        "would set it all the same. Read a record without it, or give it @JsonName if it may");
  }

  /** Refuses a field that the other library would not let the input set. */
  private void checkSettable(
      List<Annotation> onClass,
      List<Annotation> own,
      List<Annotation> onField,
      String place,
      List<String> names) {
    // An ignored getter beside a marked setter is how a field is made write-only.
    boolean marked =
        isMarked(own)
            && !(isMarked(onField) && onField.stream().anyMatch(ForeignAnnotations::ignores));
    Stream.concat(
            own.stream().filter(it -> isUnread(it) || (!marked && ignores(it))),
            onClass.stream().filter(it -> ignores(it) || leavesOut(it, names)))
        .findFirst()
        .ifPresent(it -> {
          throw set(nameOf(it), place);
        });
  }

  private static boolean isMarked(List<Annotation> some) {
    return some.stream().anyMatch(it -> nameOf(it).matches("JsonProperty|JsonSetter"));
  }

  private static boolean ignores(Annotation annotation) {
    return (IGNORING.contains(nameOf(annotation))
            || TRANSIENT.contains(annotation.className().stringValue()))
        && !"false".equals(Annotations.valueOf(annotation, "value"));
  }

  private static boolean isUnread(Annotation annotation) {
    return NAMING.contains(nameOf(annotation))
        && ("READ_ONLY".equals(Annotations.valueOf(annotation, "access"))
            || "false".equals(Annotations.valueOf(annotation, "deserialize"))
            || "true".equals(Annotations.valueOf(annotation, "ignore")));
  }

  private static boolean leavesOut(Annotation annotation, List<String> names) {
    boolean listed = !Collections.disjoint(names, strings(annotation, "value"));
    return switch (nameOf(annotation)) {
      case "JsonIgnoreProperties" ->
          listed && !"true".equals(Annotations.valueOf(annotation, "allowSetters"));
      case "JsonIncludeProperties" -> !listed && has(annotation, "value");
      case "JSONType" ->
          !Collections.disjoint(names, strings(annotation, "ignores"))
              || (has(annotation, "includes")
                  && Collections.disjoint(names, strings(annotation, "includes")));
      default -> false;
    };
  }

  private static List<String> strings(Annotation annotation, String element) {
    return Annotations.itemsOf(annotation, element).stream()
        .map(it -> it instanceof AnnotationValue.OfString text ? text.stringValue() : "")
        .toList();
  }

  private void checkStrategy(List<Annotation> onClass, NamedType type, String field, String ours) {
    for (Annotation annotation : onClass) {
      String strategy = Annotations.valueOf(annotation, "value");
      if (nameOf(annotation).equals("JsonNaming") && strategy != null) {
        String theirs = JacksonNaming.byStrategy(strategy, field, type.type());
        if (output
            ? !theirs.equals(ours)
            : !FieldSpelling.plain(theirs).equals(FieldSpelling.plain(ours))) {
          throw otherName("JsonNaming", type.type().getSimpleName(), ours);
        }
      }
    }
  }

  /** An input that names its cases otherwise is a bad record, but an output would go unnoticed. */
  private void checkCase(List<Annotation> onSealed, String sealed, NamedType option) {
    String place = option.type().getSimpleName();
    String ours = Objects.requireNonNullElse(option.jsonName(), place);
    if (option.type().isAnnotationPresent(JsonName.class)) {
      return;
    }
    var annotations = new Annotations(option.type());
    for (Annotation it : withBundled(annotations, annotations.onClass().stream())) {
      if (nameOf(it).matches("JsonTypeName|SerialName") && differs(it, "value", ours)) {
        throw otherName(nameOf(it), place, ours);
      }
    }
    for (Annotation it : onSealed) {
      if (nameOf(it).equals("JsonSubTypes")
          && Annotations.itemsOf(it, "value").stream()
              .anyMatch(item ->
                  item instanceof AnnotationValue.OfAnnotation entry
                      && place.equals(Annotations.valueOf(entry.annotation(), "value"))
                      && differs(entry.annotation(), "name", ours))) {
        throw otherName("JsonSubTypes", sealed, ours);
      }
      if (nameOf(it).equals("JsonTypeInfo")
          && (differs(it, "property", JsonLines.CASE_FIELD)
              || differs(it, "include", "PROPERTY")
              || !String.valueOf(Annotations.valueOf(it, "use")).endsWith("NAME"))) {
        throw refusal(
            "JsonTypeInfo",
            sealed,
            "would have \"@type\":\"%s\". Map to a record that has what you publish, or give each case @JsonName"
                .formatted(ours));
      }
    }
  }

  private static boolean differs(Annotation annotation, String element, String ours) {
    String theirs = Annotations.valueOf(annotation, element);
    return theirs != null && !theirs.isEmpty() && !theirs.equals(ours);
  }

  private void check(
      Annotation annotation, String place, NamedType.@Nullable Member member, String jsonName) {
    String name = nameOf(annotation);
    if (output && hides(annotation)) {
      throw published(name, place);
    }
    if (onlyHiding || member == null || member.hasJsonName()) {
      return;
    }
    if (output
        && FLATTENING.contains(name)
        && !"false".equals(Annotations.valueOf(annotation, "enabled"))) {
      throw refusal(name, place, "would have it in a field of its own. Map to a flat record");
    }
    boolean renames =
        NAMING.contains(name)
            && Stream.of("value", "name", "column")
                .map(element -> Annotations.valueOf(annotation, element))
                .anyMatch(it ->
                    it != null
                        && !it.isEmpty()
                        && !it.equals(jsonName)
                        && (output || !it.equals(member.name())));
    if (renames
        || (!output
            && (REDIRECTING.contains(name)
                || has(annotation, "alternate")
                || hasOwnSerializer(annotation)))) {
      throw otherName(name, place, jsonName);
    }
  }

  private IllegalArgumentException otherName(String annotation, String place, String ours) {
    return refusal(
        annotation,
        place,
        "would use the name \"%s\". Say which name you mean with @JsonName%s"
            .formatted(
                ours,
                Set.of("JsonProperty", "JsonNaming", "JsonTypeName").contains(annotation)
                    ? ", or put @JacksonNames on the class to have Jackson's names obeyed"
                    : ""));
  }

  private static boolean hasOwnSerializer(Annotation annotation) {
    return nameOf(annotation).equals("Serializable") && has(annotation, "with");
  }

  private static boolean hides(Annotation annotation) {
    String name = nameOf(annotation);
    if (NAMING.contains(name)) {
      return "WRITE_ONLY".equals(Annotations.valueOf(annotation, "access"))
          || "false".equals(Annotations.valueOf(annotation, "serialize"))
          || has(annotation, "serializeUsing")
          || "true".equals(Annotations.valueOf(annotation, "ignore"));
    }
    if (name.equals("JsonIdentityReference")) {
      return "true".equals(Annotations.valueOf(annotation, "alwaysAsId"));
    }
    if (name.equals("JsonInclude")) {
      return Stream.of("value", "content")
          .anyMatch(it -> "CUSTOM".equals(Annotations.valueOf(annotation, it)));
    }
    if (name.equals("JSONType")) {
      return Stream.of("ignores", "includes", "serializer", "serialzeFilters")
          .anyMatch(it -> has(annotation, it));
    }
    return name.equals("JsonIgnoreProperties")
        ? has(annotation, "value")
            && !"true".equals(Annotations.valueOf(annotation, "allowGetters"))
        : ignores(annotation)
            || hasOwnSerializer(annotation)
            || (HIDING.contains(name) && !"false".equals(Annotations.valueOf(annotation, "value")));
  }

  private IllegalArgumentException refusal(String annotation, String place, String rest) {
    return new IllegalArgumentException(
        "%s has @%s, which Reprise does not obey, so %s %s."
            .formatted(place, annotation, where, rest));
  }

  private static boolean has(Annotation annotation, String element) {
    return Annotations.valueOf(annotation, element) != null;
  }
}

package dev.reprise.data.codec;

import dev.reprise.api.JsonName;
import dev.reprise.api.internal.ShownAs;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.avro.JsonProperties;
import org.apache.avro.Schema;
import org.apache.avro.Schema.Field;
import org.jspecify.annotations.Nullable;

/**
 * Derives a class's Avro schema, and refuses classes that have none. Where several kinds share an
 * Avro type, a property tells them apart. A nullable is a union with null first, except that null
 * follows a sealed type's cases, so that even one case can be told from a plain record.
 */
public final class Schemas {
  public static final String JSON_NAME = "jsonName";
  static final String JSON_NAMES = "jsonNames";
  static final String SHOWN_AS = "shownAs";
  private static final Pattern BETWEEN_WORDS =
      Pattern.compile("(?<=[\\p{Ll}\\d])(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll}{2})");
  private static final Pattern NOT_IN_AVRO_NAMES = Pattern.compile("[^\\p{L}\\d_]|^(?=\\d)");
  private static final String KIND = "kind";
  private static final String SUPPORTED =
      "Use a record, a class with fields, an enum, a sealed type, a primitive, String, an array, a"
          + " collection, Optional, UUID, BigDecimal or a type of java.time, or give it a Converter"
          + " with @StoredAs";

  private final Map<Class<?>, Schema> named = new HashMap<>();
  private int entryTypes;

  private Schemas() {}

  static Schema derive(Class<?> type) {
    return new Schemas().ofClass(type, type.getSimpleName());
  }

  static List<Schema> deriveTogether(List<? extends Class<?>> types) {
    var schemas = new Schemas();
    return types.stream().map(type -> schemas.ofClass(type, type.getSimpleName())).toList();
  }

  static Kind kindOf(Schema schema) {
    String marked = schema.getProp(KIND);
    if (marked != null) {
      return Kind.valueOf(marked);
    }
    return switch (schema.getType()) {
      case ARRAY -> Kind.LIST;
      case UNION -> schema.isNullable() ? Kind.NULLABLE : Kind.SEALED;
      default -> Kind.valueOf(schema.getType().name());
    };
  }

  static String displayName(Schema schema) {
    Kind kind = kindOf(schema);
    return kind.isScalar() ? kind.name().toLowerCase(Locale.ROOT) : schema.getName();
  }

  /** Turns {@code hopsLeft} into {@code hops_left}, and {@code httpURLPath} into three words. */
  public static String snakeCase(String name) {
    return BETWEEN_WORDS.matcher(name).replaceAll("_").toLowerCase(Locale.ROOT);
  }

  /** A sealed interface's records and enums, in the order of their union's branches. */
  public static List<Class<?>> cases(Class<?> sealed) {
    return leaves(sealed).distinct().sorted(Comparator.comparing(Class::getName)).toList();
  }

  private static Stream<Class<?>> leaves(Class<?> type) {
    return type.isInterface() && type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Schemas::leaves)
        : Stream.of(type);
  }

  private Schema of(AnnotatedType annotated, String where) {
    Schema schema;
    if (annotated instanceof AnnotatedParameterizedType generic) {
      schema = ofGeneric(generic, where);
    } else if (annotated.getType() instanceof Class<?> type) {
      schema = ofClass(type, where);
      ShownAs shown = annotated.getAnnotation(ShownAs.class);
      if (shown != null) {
        schema = Schema.create(schema.getType());
        schema.addProp(SHOWN_AS, shown.value().name());
      }
    } else {
      throw refusal(where, annotated.getType().getTypeName() + " is not one definite type");
    }
    boolean primitive = annotated.getType() instanceof Class<?> type && type.isPrimitive();
    // "@Nullable byte[]" annotates the element, but can only mean the array.
    boolean marked =
        isNullable(annotated)
            || (annotated instanceof AnnotatedArrayType array
                && isNullable(array.getAnnotatedGenericComponentType()));
    return marked && !primitive ? nullable(schema, where) : schema;
  }

  private static boolean isNullable(AnnotatedElement element) {
    // By name, because a pipeline's class loader may have its own copy of the annotation.
    return Arrays.stream(element.getAnnotations())
        .anyMatch(annotation -> annotation.annotationType().getSimpleName().equals("Nullable"));
  }

  private Schema ofGeneric(AnnotatedParameterizedType generic, String where) {
    var raw = (Class<?>) ((ParameterizedType) generic.getType()).getRawType();
    AnnotatedType[] arguments = generic.getAnnotatedActualTypeArguments();
    if (raw == Optional.class) {
      return nullable(of(arguments[0], where), where);
    }
    if (raw != List.class && raw != Set.class && raw != Map.class) {
      return ofClass(raw, where);
    }
    Schema first = of(arguments[0], where);
    if (takesNoBytes(arguments[0].getType(), 0)) {
      // Otherwise a few damaged bytes could stand for any number of elements.
      throw refusal(where, "its elements have no fields, so keep a count instead");
    }
    if (raw != Map.class) {
      return raw == List.class
          ? Schema.createArray(first)
          : marked(Schema.createArray(first), Kind.SET);
    }
    Schema value = of(arguments[1], where);
    if (kindOf(first) == Kind.STRING) {
      return Schema.createMap(value);
    }
    List<Field> entry = List.of(new Field("key", first), new Field("value", value));
    String name = "Entry" + ++entryTypes;
    return marked(
        Schema.createArray(Schema.createRecord(name, null, "java.util.Map", false, entry)),
        Kind.MAP);
  }

  private static boolean takesNoBytes(Type type, int depth) {
    return type instanceof Class<?> record
        && record.isRecord()
        && depth < Shape.MAX_DEPTH
        && Arrays.stream(record.getRecordComponents())
            .allMatch(component -> takesNoBytes(component.getType(), depth + 1));
  }

  private Schema ofClass(Class<?> type, String where) {
    Schema known = named.get(type);
    if (known != null) {
      return known;
    }
    Kind scalar = Kind.ofScalar(type);
    Schema schema;
    if (scalar != null) {
      schema = ofScalar(scalar);
    } else if (type == List.class
        || type == Set.class
        || type == Map.class
        || type == Optional.class) {
      throw refusal(
          where,
          "a bare "
              + type.getSimpleName()
              + " doesn't say what it holds. Make it a record's component, with type arguments");
    } else if (type.isArray() && type.componentType().isPrimitive()) {
      return Schema.createArray(ofClass(type.componentType(), where));
    } else if (type.isEnum()) {
      schema = ofEnum(type);
    } else if (!type.isRecord() && !(type.isInterface() && type.isSealed())) {
      throw refusal(where, type.getTypeName() + " is not supported. " + SUPPORTED);
    } else if (type.getTypeParameters().length > 0) {
      throw refusal(
          where, type.getTypeName() + " has type parameters. Make it a field, with type arguments");
    } else {
      schema = type.isRecord() ? ofRecord(type) : ofSealed(type, where);
    }
    named.put(type, schema);
    return schema;
  }

  private static Schema ofScalar(Kind kind) {
    return switch (kind) {
      case BYTE, SHORT, CHAR -> marked(Schema.create(Schema.Type.INT), kind);
      case INSTANT -> time("Instant", kind);
      case DURATION -> time("Duration", kind);
      case UUID -> logical(Schema.createFixed("UUID", null, "java.util", 16), "uuid", kind);
      case DECIMAL, BIG_INTEGER -> logical(Schema.create(Schema.Type.BYTES), "big-decimal", kind);
      default ->
          kind.isCalendar()
              ? marked(CalendarScalars.schema(kind), kind)
              : Schema.create(Schema.Type.valueOf(kind.name()));
    };
  }

  /** Avro's own timestamps can't hold both the range and the precision of Java's. */
  private static Schema time(String name, Kind kind) {
    List<Field> fields =
        List.of(
            new Field("seconds", Schema.create(Schema.Type.LONG)),
            new Field("nanos", Schema.create(Schema.Type.INT)));
    return marked(Schema.createRecord(name, null, "java.time", false, fields), kind);
  }

  private static Schema logical(Schema schema, String logicalType, Kind kind) {
    schema.addProp("logicalType", logicalType);
    return marked(schema, kind);
  }

  private static Schema marked(Schema schema, Kind kind) {
    schema.addProp(KIND, kind.name());
    return schema;
  }

  private Schema ofRecord(Class<?> type) {
    Schema schema = Schema.createRecord(fullName(type), null, null, false);
    nameInJson(schema, type, type.getSimpleName(), simpleName(type));
    named.put(type, schema);
    var fields = new ArrayList<Field>();
    var jsonNames = new HashSet<String>();
    for (RecordComponent component : type.getRecordComponents()) {
      String where = where(component);
      Schema held = of(component.getAnnotatedType(), where);
      if (isNullable(component.getAccessor())
          && !held.isNullable()
          && !component.getType().isPrimitive()) {
        held = nullable(held, where);
      }
      String name = avroName(component.getName());
      var field = new Field(name, held, null, defaultOf(held));
      String jsonName =
          nameInJson(field, component, snakeCase(component.getName()), snakeCase(name));
      if (jsonName.equals("@type")) {
        throw refusal(where, "the JSON name \"@type\" is kept for the case of a sealed type");
      }
      claim(jsonNames, jsonName, where);
      fields.add(field);
    }
    schema.setFields(fields);
    return schema;
  }

  /**
   * What a field holds in data that was written before the field was added. Numbers have the types
   * that parsing gives them, so that a stored schema equals its original.
   */
  private static @Nullable Object defaultOf(Schema schema) {
    return switch (kindOf(schema)) {
      case BOOLEAN -> false;
      case BYTE, SHORT, CHAR, INT, LONG -> 0;
      case FLOAT, DOUBLE -> 0d;
      case STRING, BYTES -> "";
      case LIST, SET, MAP -> schema.getType() == Schema.Type.MAP ? Map.of() : List.of();
      case NULLABLE -> JsonProperties.NULL_VALUE;
      default -> null;
    };
  }

  private static Schema ofEnum(Class<?> type) {
    var symbols = new ArrayList<String>();
    var chosen = new TreeMap<String, String>();
    var jsonNames = new HashSet<String>();
    for (Object constant : type.getEnumConstants()) {
      String name = ((Enum<?>) constant).name();
      String jsonName;
      try {
        JsonName annotation = type.getDeclaredField(name).getAnnotation(JsonName.class);
        jsonName = annotation == null ? name : annotation.value();
      } catch (NoSuchFieldException e) {
        throw new LinkageError(type.getName() + " has no field for its constant " + name, e);
      }
      claim(jsonNames, jsonName, type.getSimpleName() + "." + name);
      symbols.add(avroName(name));
      if (!jsonName.equals(symbols.getLast())) {
        chosen.put(symbols.getLast(), jsonName);
      }
    }
    Schema schema = Schema.createEnum(fullName(type), null, null, symbols);
    nameInJson(schema, type, type.getSimpleName(), simpleName(type));
    if (!chosen.isEmpty()) {
      schema.addProp(JSON_NAMES, chosen);
    }
    return schema;
  }

  private Schema ofSealed(Class<?> type, String where) {
    var branches = new ArrayList<Schema>();
    var jsonNames = new HashSet<String>();
    for (Class<?> option : cases(type)) {
      Schema branch = ofClass(option, where);
      String chosen = branch.getProp(JSON_NAME);
      claim(jsonNames, chosen == null ? branch.getName() : chosen, option.getName());
      branches.add(branch);
    }
    return Schema.createUnion(branches);
  }

  private static Schema nullable(Schema held, String where) {
    if (held.isNullable()) {
      throw refusal(where, "it can be absent in two ways. Use either Optional or @Nullable, once");
    }
    Schema absent = Schema.create(Schema.Type.NULL);
    return held.isUnion()
        ? Schema.createUnion(Stream.concat(held.getTypes().stream(), Stream.of(absent)).toList())
        : Schema.createUnion(absent, held);
  }

  /** Returns an element's JSON name, and stores it unless it follows from the Avro name. */
  private static String nameInJson(
      JsonProperties target, AnnotatedElement element, String usual, String implied) {
    JsonName annotation = element.getAnnotation(JsonName.class);
    String name = annotation == null ? usual : annotation.value();
    if (annotation != null || !name.equals(implied)) {
      target.addProp(JSON_NAME, name);
    }
    return name;
  }

  private static void claim(Set<String> taken, String jsonName, String where) {
    if (!taken.add(jsonName)) {
      throw refusal(
          where, "its JSON name \"" + jsonName + "\" is taken. Choose one with @JsonName");
    }
  }

  public static String where(RecordComponent component) {
    return component.getDeclaringRecord().getSimpleName() + "." + component.getName();
  }

  private static String fullName(Class<?> type) {
    var name = new StringBuilder();
    String outer =
        type.getName().substring(0, type.getName().length() - type.getSimpleName().length());
    for (String part : outer.split("[.$]", -1)) {
      if (!part.isEmpty()) {
        name.append(avroName(part)).append('.');
      }
    }
    return name + simpleName(type);
  }

  private static String simpleName(Class<?> type) {
    return avroName(type.getSimpleName());
  }

  private static String avroName(String javaName) {
    return NOT_IN_AVRO_NAMES.matcher(javaName).replaceAll("_");
  }

  private static IllegalArgumentException refusal(String where, String reason) {
    return new IllegalArgumentException("Can't encode " + where + ": " + reason + ".");
  }
}

package dev.reprise.flink;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Serializable;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How the objects of one class are written as text, and made again. */
final class ClassLayout {
  enum Kind {
    /** Its name and one string. */
    SCALAR,
    ARRAY,
    COLLECTION,
    MAP,
    OPTIONAL,
    /** Its fields, as Flink's own serializers take them. */
    FIELDS,
    /**
     * Java's serialization, for a class whose fields can't be read or are not all that it holds.
     */
    SERIAL,
    /** It can't be written. */
    UNFIT
  }

  record Scalar(Function<Object, String> print, Function<String, Object> parse) {}

  /** The JDK's classes, beside {@link TypeShape#isConstant}'s, that nothing can change. */
  private static final Pattern UNCHANGEABLE =
      Pattern.compile(
          "java\\.(time\\..*|lang\\.Class|net\\.URI|util\\.(Locale|Currency|regex\\.Pattern"
              + "|Collections\\$Empty.*|ImmutableCollections.*))");

  /** The JDK's collections that can't be constructed, and yet show no other. */
  private static final Pattern SELF_CONTAINED =
      Pattern.compile("java\\.util\\.(Arrays\\$ArrayList|Collections\\$(Singleton.*|CopiesList))");

  static final String AVRO_RECORD = "org.apache.avro.specific.SpecificRecordBase";

  private static final Map<Class<?>, Function<String, Object>> PARSERS =
      Map.ofEntries(
          Map.entry(Character.class, text -> text.charAt(0)),
          Map.entry(StringBuilder.class, StringBuilder::new),
          Map.entry(BigDecimal.class, BigDecimal::new),
          Map.entry(BigInteger.class, BigInteger::new),
          Map.entry(UUID.class, UUID::fromString),
          Map.entry(Instant.class, Instant::parse),
          Map.entry(Duration.class, Duration::parse),
          Map.entry(LocalDate.class, LocalDate::parse),
          Map.entry(LocalTime.class, LocalTime::parse),
          Map.entry(LocalDateTime.class, LocalDateTime::parse),
          Map.entry(OffsetDateTime.class, OffsetDateTime::parse),
          Map.entry(ZonedDateTime.class, ZonedDateTime::parse));

  private static final Map<Class<?>, Supplier<Object>> COMMON =
      Map.of(
          ArrayList.class,
          ArrayList::new,
          HashMap.class,
          HashMap::new,
          LinkedHashMap.class,
          LinkedHashMap::new,
          HashSet.class,
          HashSet::new);

  private static final ClassValue<ClassLayout> ALL =
      new ClassValue<>() {
        @Override
        protected ClassLayout computeValue(Class<?> type) {
          return new ClassLayout(type);
        }
      };

  final Class<?> type;
  final Kind kind;

  /** What the text calls it. An array has a star after its element's name. */
  final String name;

  final @Nullable Scalar scalar;

  /** In order of name, since the JVM promises no other. */
  final Map<String, Field> fields = new LinkedHashMap<>();

  /**
   * Whether it matters which of two equal objects is meant. If not, they may be one in a task and
   * two in its replay, so the text must not tell.
   */
  final boolean hasIdentity;

  /** Whether it shows another collection, as a key set does, and would come back as a copy. */
  final boolean isView;

  /** Whether it is a list that shows an array. */
  final boolean showsArray;

  /** Whether it can change, and a view could show it or something that it hides. */
  final boolean mayBeViewed;

  /** Whether its hash is made of its fields or its elements, as far as can be told. */
  final boolean hashesData;

  /** Whether it has a transient field that nothing here would store. */
  final boolean losesFields;

  final @Nullable OwnSerializer serializer;

  private final @Nullable Supplier<Object> blank;

  private ClassLayout(Class<?> type) {
    this.type = type;
    scalar = scalarOf(type);
    kind = scalar != null ? Kind.SCALAR : kindOf(type);
    Class<?> named =
        switch (kind) {
          case COLLECTION, MAP -> remadeAs(type);
          case SCALAR ->
              ByteBuffer.class.isAssignableFrom(type) ? ByteBuffer.class : declaring(type);
          default -> type;
        };
    name = named.getTypeName().replace("[]", "*");
    if (kind == Kind.FIELDS) {
      Map<String, Field> sorted = new TreeMap<>();
      for (Field field : instanceFields(type).filter(it -> !isTransient(it)).toList()) {
        field.setAccessible(true);
        String key = field.getName();
        while (sorted.putIfAbsent(key, field) != null) {
          key = "super." + key;
        }
      }
      fields.putAll(sorted);
    }
    hasIdentity = !isValue(type, Set.of());
    isView =
        isJdks(type)
            && hasIdentity
            && (kind == Kind.COLLECTION || kind == Kind.MAP)
            && named != type
            && !SELF_CONTAINED.matcher(type.getName()).matches();
    showsArray = type.getName().equals("java.util.Arrays$ArrayList");
    mayBeViewed =
        hasIdentity
            && (kind == Kind.SERIAL
                || Stream.of(Collection.class, Map.class, Object[].class)
                    .anyMatch(it -> it.isAssignableFrom(type)));
    hashesData =
        (kind == Kind.FIELDS || kind == Kind.COLLECTION || kind == Kind.SCALAR)
            && lineage(type)
                .takeWhile(it -> it != Object.class && it != Enum.class)
                .anyMatch(it -> declares(it, Set.of("hashCode")));
    losesFields =
        (kind == Kind.FIELDS || kind == Kind.SERIAL)
            && !isProtobuf(type)
            && !isAvro(type)
            && instanceFields(type)
                .filter(ClassLayout::isTransient)
                .map(Field::getDeclaringClass)
                .anyMatch(it -> !isJdks(it) && (kind == Kind.FIELDS || !hasOwnSerialForm(it)));
    serializer = scalar != null || isJdks(type) ? null : OwnSerializer.ofClass(type);
    blank = kind == Kind.FIELDS && !type.isRecord() ? blankMaker(type) : COMMON.get(type);
  }

  static ClassLayout of(Class<?> type) {
    return ALL.get(type);
  }

  /** Whether it is a collection or a map that comes back as its own class. */
  boolean isRemadeAsItself() {
    return (kind == Kind.COLLECTION || kind == Kind.MAP) && name.equals(type.getName());
  }

  /** The values of an object's fields, or the elements of an array. */
  List<@Nullable Object> partsOf(Object value) {
    List<@Nullable Object> parts = new ArrayList<>();
    for (int i = 0; kind == Kind.ARRAY && i < Array.getLength(value); i++) {
      parts.add(Array.get(value, i));
    }
    fields.values().forEach(field -> parts.add(valueOf(field, value)));
    return parts;
  }

  static @Nullable Object valueOf(Field field, Object holder) {
    try {
      return field.get(holder);
    } catch (IllegalAccessException e) {
      throw new LinkageError(field.toString(), e);
    }
  }

  private static boolean isValue(Class<?> type, Set<Class<?>> outer) {
    if (type.isPrimitive() || TypeShape.isConstant(declaring(type)) || isProtobuf(type)) {
      return true;
    } else if (isJdks(type) || type.isArray() || outer.contains(type)) {
      return UNCHANGEABLE.matcher(type.getName()).matches();
    }
    Set<Class<?>> inside = new HashSet<>(outer);
    inside.add(type);
    return isAvroSchema(type)
        || (lineage(type).anyMatch(it -> !isJdks(it) && declares(it, Set.of("equals")))
            && instanceFields(type)
                .allMatch(
                    it -> Modifier.isFinal(it.getModifiers()) && isValue(it.getType(), inside)));
  }

  boolean hasBlank() {
    return blank != null;
  }

  /** An object whose fields or elements are yet to be given. */
  Object blank() {
    return Objects.requireNonNull(blank).get();
  }

  /** An object whose fields have these values, by name. */
  Object make(Map<String, @Nullable Object> given) throws ReflectiveOperationException {
    if (!type.isRecord()) {
      Object made = blank();
      for (Map.Entry<String, Field> field : fields.entrySet()) {
        field.getValue().set(made, given.get(field.getKey()));
      }
      return made;
    }
    RecordComponent[] parts = type.getRecordComponents();
    Constructor<?> canonical =
        type.getDeclaredConstructor(
            Stream.of(parts).map(RecordComponent::getType).toArray(Class<?>[]::new));
    canonical.setAccessible(true);
    return canonical.newInstance(
        Stream.of(parts)
            .map(it ->
                given.getOrDefault(it.getName(), Array.get(Array.newInstance(it.getType(), 1), 0)))
            .toArray());
  }

  /** A constructor runs only if it may have a transient field to fill. */
  private static Supplier<Object> blankMaker(Class<?> type) {
    Constructor<?> bare = bareConstructor(type);
    if (bare != null && instanceFields(type).anyMatch(ClassLayout::isTransient)) {
      bare.setAccessible(true);
      return () -> UserCode.get(bare::newInstance);
    }
    Class<?> unsafe = UserCode.get(() -> Class.forName("sun.misc.Unsafe"));
    MethodHandle allocate =
        UserCode.get(() ->
            MethodHandles.publicLookup()
                .findVirtual(
                    unsafe, "allocateInstance", MethodType.methodType(Object.class, Class.class))
                .bindTo(UserCode.field(unsafe, "theUnsafe", null))
                .bindTo(type));
    return () -> {
      try {
        return (Object) allocate.invokeExact();
      } catch (Throwable e) {
        throw new IllegalStateException("can't make a " + type.getName(), e);
      }
    };
  }

  @SuppressWarnings({"unchecked", "rawtypes", "JavaUtilDate"})
  private static @Nullable Scalar scalarOf(Class<?> type) {
    if (PARSERS.containsKey(type)) {
      return new Scalar(Object::toString, PARSERS.get(type));
    } else if (Enum.class.isAssignableFrom(type)) {
      return new Scalar(
          it -> ((Enum<?>) it).name(), text -> Enum.valueOf((Class) declaring(type), text));
    } else if (type == byte[].class) {
      return new Scalar(
          it -> Base64.getEncoder().encodeToString((byte[]) it), Base64.getDecoder()::decode);
    } else if (ByteBuffer.class.isAssignableFrom(type)) {
      return new Scalar(
          it ->
              US_ASCII.decode(Base64.getEncoder().encode(((ByteBuffer) it).duplicate())).toString(),
          text -> ByteBuffer.wrap(Base64.getDecoder().decode(text)));
    } else if (type == Date.class) {
      return new Scalar(
          it -> ((Date) it).toInstant().toString(), text -> Date.from(Instant.parse(text)));
    } else if (type == Timestamp.class) {
      return new Scalar(
          it -> ((Timestamp) it).toInstant().toString(),
          text -> Timestamp.from(Instant.parse(text)));
    } else if (type.getName().equals("org.apache.avro.util.Utf8")) {
      return new Scalar(
          Object::toString,
          text -> UserCode.get(() -> type.getConstructor(String.class).newInstance(text)));
    }
    return null;
  }

  /** A constant with a body has a class of its own. */
  private static Class<?> declaring(Class<?> type) {
    return Enum.class.isAssignableFrom(type) && !type.isEnum() ? type.getSuperclass() : type;
  }

  private static Kind kindOf(Class<?> type) {
    if (type.isArray()) {
      return Kind.ARRAY;
    } else if (type == Optional.class) {
      return Kind.OPTIONAL;
    }
    boolean hidden =
        isJdks(type)
            || instanceFields(type)
                .anyMatch(it -> isJdks(it.getDeclaringClass()) && !holdsNothing(it));
    boolean onlyElements =
        (hidden
                && instanceFields(type)
                    .allMatch(it -> it.isSynthetic() || isJdks(it.getDeclaringClass()))
                && !hasOwnRules(type))
            || type.getName().startsWith("org.apache.avro.generic.GenericData$");
    if (onlyElements && Map.class.isAssignableFrom(type)) {
      return Kind.MAP;
    } else if (onlyElements && Collection.class.isAssignableFrom(type)) {
      return Kind.COLLECTION;
    }
    boolean serial = Serializable.class.isAssignableFrom(type);
    if (!hidden && !type.isHidden() && !(serial && needsSerialForm(type))) {
      return Kind.FIELDS;
    }
    return serial ? Kind.SERIAL : Kind.UNFIT;
  }

  /** Whether a collection that was made again from its elements would behave otherwise. */
  private static boolean hasOwnRules(Class<?> type) {
    Class<?> remade = remadeAs(type);
    return type == EnumMap.class
        || EnumSet.class.isAssignableFrom(type)
        || BlockingQueue.class.isAssignableFrom(type)
        || type.getName()
            .matches("java.util.Collections.(SetFromMap|Synchronized(Sorted|Navigable)?Map)")
        || (Serializable.class.isAssignableFrom(type)
            && lineage(type)
                .takeWhile(it -> it != remade && !isJdks(it))
                .flatMap(it -> Stream.of(it.getDeclaredMethods()))
                .anyMatch(it -> !it.isSynthetic()));
  }

  /** The fields of the JDK's abstract collections hold nothing of their own. */
  private static boolean holdsNothing(Field field) {
    return field.getDeclaringClass() == AbstractMap.class
        || field.getDeclaringClass() == AbstractList.class;
  }

  private static boolean needsSerialForm(Class<?> type) {
    return isProtobuf(type)
        || isAvroSchema(type)
        || lineage(type).anyMatch(it -> declares(it, Set.of("readResolve")))
        || (lineage(type).anyMatch(ClassLayout::hasOwnSerialForm)
            && instanceFields(type).anyMatch(ClassLayout::isTransient));
  }

  /** A collection that can't be constructed comes back as the usual one of its kind. */
  private static Class<?> remadeAs(Class<?> type) {
    for (Class<?> each : lineage(type).toList()) {
      Constructor<?> bare = bareConstructor(each);
      if (bare != null
          && !each.isAnonymousClass()
          && !Modifier.isAbstract(each.getModifiers())
          && each != Object.class
          && (!isJdks(each) || Modifier.isPublic(each.getModifiers() & bare.getModifiers()))) {
        return each;
      }
    }
    return Stream.of(
            Map.entry(SortedMap.class, TreeMap.class),
            Map.entry(Map.class, LinkedHashMap.class),
            Map.entry(SortedSet.class, TreeSet.class),
            Map.entry(Set.class, LinkedHashSet.class),
            Map.entry(Queue.class, LinkedList.class))
        .filter(it -> it.getKey().isAssignableFrom(type))
        .<Class<?>>map(Map.Entry::getValue)
        .findFirst()
        .orElse(ArrayList.class);
  }

  private static @Nullable Constructor<?> bareConstructor(Class<?> type) {
    return Stream.of(type.getDeclaredConstructors())
        .filter(it -> it.getParameterCount() == 0)
        .findAny()
        .orElse(null);
  }

  static boolean isJdks(Class<?> type) {
    return type.getModule().isNamed();
  }

  static boolean isAvro(Class<?> type) {
    return lineage(type).anyMatch(it -> it.getName().equals(AVRO_RECORD))
        || type.getName().startsWith("org.apache.avro.generic.Generic");
  }

  private static boolean isAvroSchema(Class<?> type) {
    return type.getName().startsWith("org.apache.avro.Schema$");
  }

  static boolean isProtobuf(Class<?> type) {
    return !Modifier.isAbstract(type.getModifiers())
        && lineage(type).anyMatch(it -> it.getName().equals("com.google.protobuf.AbstractMessage"));
  }

  /** Avro's classes have one, but their fields are all that they hold. */
  static boolean hasOwnSerialForm(Class<?> type) {
    return declares(type, Set.of("writeObject", "writeReplace", "writeExternal")) && !isAvro(type);
  }

  private static boolean declares(Class<?> type, Set<String> methods) {
    return Stream.of(type.getDeclaredMethods()).map(Method::getName).anyMatch(methods::contains);
  }

  private static boolean isTransient(Field field) {
    return Modifier.isTransient(field.getModifiers());
  }

  private static Stream<Field> instanceFields(Class<?> type) {
    return lineage(type)
        .flatMap(it -> Stream.of(it.getDeclaredFields()))
        .filter(it -> !Modifier.isStatic(it.getModifiers()));
  }

  /** The class and its superclasses. */
  static Stream<Class<?>> lineage(Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass);
  }
}

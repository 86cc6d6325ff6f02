package dev.reprise.flink;

import java.io.IOException;
import java.io.InvalidClassException;
import java.io.Serializable;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes an object of what {@link ObjectTextWriter} wrote. Fields go by name, so a class may have
 * gained or lost some.
 */
final class ObjectTextReader {
  private static final String ENDS_A_WORD = "{[(,=:)]}";

  private final String text;
  private final ClassLoader classes;
  private final boolean keepsOrderOfAccess;
  private final Map<String, Object> shared = new HashMap<>();

  /** The numbers of the shared objects whose texts have begun and not ended. */
  private final Set<String> unfinished = new HashSet<>();

  private boolean hasCycle;

  /** In a cycle, an element may lack the fields that its hash or its rank needs until the end. */
  private final List<Runnable> fillings = new ArrayList<>();

  private int at;

  private ObjectTextReader(String text, ClassLoader classes, boolean keepsOrderOfAccess) {
    this.text = text;
    this.classes = classes;
    this.keepsOrderOfAccess = keepsOrderOfAccess;
  }

  static @Nullable Object read(String text, ClassLoader classes) {
    return new ObjectTextReader(text, classes, true).readAll();
  }

  /** On its way from one function to the next, Flink has every map forget its order of access. */
  static @Nullable Object readRecord(String text, ClassLoader classes) {
    return new ObjectTextReader(text, classes, false).readAll();
  }

  private @Nullable Object readAll() {
    try {
      Object value = read();
      fillFrom(0);
      return value;
    } catch (ReflectiveOperationException | IOException e) {
      throw new IllegalStateException("a stored object no longer fits the job's classes: " + e, e);
    }
  }

  private @Nullable Object read() throws ReflectiveOperationException, IOException {
    return switch (text.charAt(at)) {
      case '\'' -> string();
      case '@' -> {
        String number = word().substring(1);
        hasCycle |= unfinished.contains(number);
        yield Objects.requireNonNull(shared.get(number));
      }
      case '&' -> {
        String number = fieldName().substring(1);
        unfinished.add(number);
        Object object = made(number, readObject(word(), number));
        unfinished.remove(number);
        yield object;
      }
      default -> {
        String word = word();
        yield isNext("{[(") ? readObject(word, null) : literal(word);
      }
    };
  }

  private Object readObject(String name, @Nullable String number)
      throws ReflectiveOperationException, IOException {
    if (name.equals(Serializable.class.getName())) {
      int waiting = fillings.size();
      var form = new SerialForm(scalar(), elements());
      fillFrom(waiting);
      return form.toObject(classes);
    }
    if (name.startsWith(ObjectTextWriter.BY_CLASS)) {
      OwnSerializer own = ClassLayout.of(classNamed(name.substring(1))).serializer;
      if (own == null) {
        throw new InvalidClassException(name.substring(1), "it no longer has its serializer");
      }
      return own.read(scalar());
    }
    ClassLayout layout = ClassLayout.of(classNamed(name));
    return switch (layout.kind) {
      case SCALAR -> Objects.requireNonNull(layout.scalar).parse().apply(scalar());
      case FIELDS ->
          layout.type.isRecord()
              ? record(layout.type)
              : fields(made(number, layout.blank()), layout);
      case ARRAY -> array(made(number, Array.newInstance(layout.type.componentType(), length())));
      case OPTIONAL -> elements().stream().findFirst();
      case COLLECTION -> collection(made(number, empty(layout.type)));
      case MAP -> map(made(number, empty(layout.type)));
      case SERIAL, UNFIT -> throw new InvalidClassException(name, "its fields can't be set now");
    };
  }

  /** Lets what follows refer to an object, which may still be empty. */
  private Object made(@Nullable String number, Object object) {
    if (number != null) {
      shared.put(number, object);
    }
    return object;
  }

  private void fill(Object holder, Runnable filling) {
    if (!hasCycle || holder instanceof List) {
      filling.run();
    } else {
      fillings.add(filling);
    }
  }

  private void fillFrom(int first) {
    if (first < fillings.size()) {
      List<Runnable> due = fillings.subList(first, fillings.size());
      due.forEach(Runnable::run);
      due.clear();
    }
  }

  private static @Nullable Object literal(String word) {
    String digits = word.substring(0, word.length() - 1);
    return switch (word.charAt(word.length() - 1)) {
      case 'l' -> null;
      case 'e' -> Boolean.valueOf(word);
      case 'L' -> Long.valueOf(digits);
      case 'D' -> Double.valueOf(digits);
      case 'F' -> Float.valueOf(digits);
      case 'S' -> Short.valueOf(digits);
      case 'B' -> Byte.valueOf(digits);
      default -> Integer.valueOf(word);
    };
  }

  private Class<?> classNamed(String name) throws ClassNotFoundException {
    if (name.endsWith("*")) {
      return classNamed(name.substring(0, name.length() - 1)).arrayType();
    }
    Class<?> primitive = Class.forPrimitiveName(name);
    return primitive != null ? primitive : Class.forName(name, false, classes);
  }

  private Object fields(Object object, ClassLayout layout)
      throws ReflectiveOperationException, IOException {
    for (at++; hasMore(); ) {
      Field field = layout.fields.get(fieldName());
      Object value = read();
      if (field != null) {
        field.set(object, value);
      }
    }
    return object;
  }

  private Object record(Class<?> type) throws ReflectiveOperationException, IOException {
    int waiting = fillings.size();
    Map<String, @Nullable Object> given = new HashMap<>();
    for (at++; hasMore(); ) {
      given.put(fieldName(), read());
    }
    fillFrom(waiting);
    Object made = ClassLayout.of(type).make(given);
    return made instanceof BufferParts buffer ? buffer.toBuffer() : made;
  }

  private int length() {
    at++;
    return Integer.parseInt(fieldName());
  }

  private Object array(Object array) throws ReflectiveOperationException, IOException {
    at++;
    for (int i = 0; hasMore(); i++) {
      Array.set(array, i, read());
    }
    return array;
  }

  private Object empty(Class<?> type) throws ReflectiveOperationException, IOException {
    Object order = null;
    if (isNext("(")) {
      at++;
      order = read();
      at++;
    }
    if (order instanceof Boolean) {
      return new LinkedHashMap<>(16, 0.75f, keepsOrderOfAccess);
    }
    Constructor<?> constructor =
        order == null || !ClassLayout.isJdks(type)
            ? type.getDeclaredConstructor()
            : type.getConstructor(Comparator.class);
    constructor.trySetAccessible();
    return constructor.getParameterCount() == 0
        ? constructor.newInstance()
        : constructor.newInstance(order);
  }

  /** The elements of a list, or the keys and values of a map by turns. */
  private List<@Nullable Object> elements() throws ReflectiveOperationException, IOException {
    List<@Nullable Object> all = new ArrayList<>();
    for (at++; hasMore(); ) {
      all.add(read());
    }
    return all;
  }

  @SuppressWarnings("unchecked")
  private Object collection(Object empty) throws ReflectiveOperationException, IOException {
    List<@Nullable Object> all = elements();
    fill(empty, () -> all.forEach(((Collection<@Nullable Object>) empty)::add));
    return empty;
  }

  @SuppressWarnings("unchecked")
  private Object map(Object empty) throws ReflectiveOperationException, IOException {
    List<@Nullable Object> all = elements();
    fill(
        empty,
        () -> {
          for (int i = 0; i < all.size(); i += 2) {
            ((Map<@Nullable Object, @Nullable Object>) empty).put(all.get(i), all.get(i + 1));
          }
        });
    return empty;
  }

  private boolean isNext(String any) {
    return at < text.length() && any.indexOf(text.charAt(at)) >= 0;
  }

  /** Passes the sign before the next element, or the bracket after the last. */
  private boolean hasMore() {
    char next = text.charAt(at);
    boolean ends = next == ']' || next == '}';
    at += ends || next == ',' || next == '=' ? 1 : 0;
    return !ends;
  }

  private String fieldName() {
    String name = word();
    at++;
    return name;
  }

  private String word() {
    int start = at;
    while (at < text.length() && !endsAWord(text.charAt(at))) {
      at++;
    }
    return text.substring(start, at);
  }

  private static boolean endsAWord(char next) {
    return (next < 'a' || next > 'z') && ENDS_A_WORD.indexOf(next) >= 0;
  }

  private String scalar() {
    at++;
    String value = string();
    at++;
    return value;
  }

  private String string() {
    StringBuilder escaped = null;
    int start = ++at;
    for (; text.charAt(at) != '\''; at++) {
      if (text.charAt(at) == '\\') {
        escaped = (escaped == null ? new StringBuilder() : escaped).append(text, start, at);
        start = ++at;
      }
    }
    String rest = text.substring(start, at++);
    return escaped == null ? rest : escaped.append(rest).toString();
  }
}

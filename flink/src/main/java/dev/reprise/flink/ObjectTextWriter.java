package dev.reprise.flink;

import java.io.IOException;
import java.io.Serializable;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;

/**
 * Writes any object as a text that depends on its data alone, and that people can read in a trace.
 *
 * <pre>
 * null  true  7  7L  7S  7B  0.5D  0.5F  'it\'s'
 * java.math.BigDecimal('1.50')           a scalar
 * #com.example.Sketch('BASE64')          what its {@link OwnSerializer} wrote
 * java.io.Serializable('BASE64')[PARTS]  a {@link SerialForm}
 * com.example.Order{id:7L,note:null}     an object's fields
 * java.util.ArrayList[1,2]  int*(2)[1,2] a collection, or an array with its length
 * java.util.TreeMap(COMPARATOR)['a'=1]   a map, with {@link CollectionOrder#ruleOf} if it has one
 * &amp;1:com.example.Link{next:@1}           an object that is met again, and a later meeting
 * </pre>
 */
final class ObjectTextWriter {
  static final int DEEPEST = 250;

  /** Precedes the name of a class whose own serializer wrote the object. */
  static final String BY_CLASS = "#";

  private final StringBuilder out = new StringBuilder();
  private final boolean asKey;
  private int depth;

  /** The innermost field that is being written, for a refusal to name. */
  private @Nullable Field field;

  /** Those of the part that is being written, if Flink would leave it to Kryo. */
  private @Nullable SharedObjects objects;

  /** The shared objects that a reader could make only after what is now being written. */
  private final List<Object> unmade = new ArrayList<>();

  /** If this text is only for sorting by, the shared objects in it that have no number yet. */
  private @Nullable Set<Object> sketched;

  private boolean insideSketched;

  /** The first object met that a view could show, and whether there is a second. */
  private @Nullable Object firstHolder;

  private boolean hasMoreHolders;

  /** A view that Flink would leave to Kryo, which fails on it. */
  private record View(ClassLayout layout, @Nullable Field field) {}

  private @Nullable View view;

  /** Whether there is a view that Flink's own serializers would copy. */
  private boolean copiesView;

  private boolean usesSerializers = true;
  private boolean losesFields;

  private ObjectTextWriter(boolean asKey) {
    this.asKey = asKey;
  }

  static String textOf(@Nullable Object value, Sharing sharing) {
    return new ObjectTextWriter(false).text(value, sharing);
  }

  /** The text of a value in state, where a view would stop following what it shows. */
  static String stateOf(@Nullable Object value, Sharing sharing) {
    var writer = new ObjectTextWriter(false);
    String text = writer.text(value, sharing);
    if (writer.copiesView && writer.hasMoreHolders) {
      StaleViews.refuseIn(Objects.requireNonNull(value));
    }
    return text;
  }

  /** Whether a text of its fields, and of theirs, has all that the value holds. */
  static boolean hasAllOf(Object value) {
    var writer = new ObjectTextWriter(false);
    writer.usesSerializers = false;
    try {
      writer.text(value, Sharing.KRYO);
      return !writer.losesFields;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  static String keyByFields(Object key) {
    var writer = new ObjectTextWriter(true);
    writer.usesSerializers = false;
    return writer.text(key, Sharing.NONE);
  }

  /** Gives equal collections one text, whatever their class and order. */
  static String keyOf(@Nullable Object key) {
    return new ObjectTextWriter(true).text(key, Sharing.NONE);
  }

  private String text(@Nullable Object value, Sharing sharing) {
    write(value, sharing);
    if (view != null && hasMoreHolders) {
      // Nothing tells which collection a view shows, so it is safe only as the value's only one.
      throw StaleViews.refusal(view.layout.type, view.field);
    }
    return out.toString();
  }

  private void write(@Nullable Object value, Sharing declared) {
    switch (value) {
      case null -> out.append("null");
      case RowNames _ when declared == Sharing.NONE -> out.append("null");
      case Row it when (asKey || declared.rowNames != null) && RowNames.isMarked(it) ->
          write(RowNames.byName(it), declared);
      case String it -> quote(it);
      case Long it -> out.append(it.longValue()).append('L');
      case Integer it -> out.append(it.intValue());
      case Double it -> out.append(it.doubleValue()).append('D');
      case Boolean it -> out.append(it.booleanValue());
      case Float it -> out.append(it.floatValue()).append('F');
      case Short it -> out.append(it.intValue()).append('S');
      case Byte it -> out.append(it.intValue()).append('B');
      default -> {
        ClassLayout layout = ClassLayout.of(value.getClass());
        if (++depth > DEEPEST) {
          throw refusal(
              "a %s that holds itself, or lies over %d deep,".formatted(layout.name, DEEPEST),
              "make the field that leads there transient");
        }
        Sharing sharing = declared.forClass(layout.type);
        if (objects == null && sharing == Sharing.KRYO) {
          writeKeepingReferences(value, layout);
        } else if (objects != null && layout.hasIdentity) {
          writeOnce(value, layout, objects);
        } else {
          writeObject(value, layout, sharing);
        }
        depth--;
      }
    }
  }

  private void writeKeepingReferences(Object value, ClassLayout layout) {
    var found = new SharedObjects();
    objects = found;
    int start = out.length();
    do {
      out.setLength(start);
      writeOnce(value, layout, found);
    } while (found.again());
    objects = null;
  }

  @SuppressWarnings("ReferenceEquality")
  private void writeOnce(Object value, ClassLayout layout, SharedObjects found) {
    Integer number = found.numberOf(value);
    if (number != null) {
      if (unmade.stream().anyMatch(it -> it == value)) {
        throw refusal(
            "a reference back to the %s around it".formatted(layout.name), "make it transient");
      }
      out.append('@').append(number);
    } else if (sketched != null && found.isShared(value)) {
      out.append('&');
      if (!insideSketched) {
        sketched.add(value);
        insideSketched = true;
        writeObject(value, layout, Sharing.KRYO);
        insideSketched = false;
      }
    } else if (sketched != null || found.meet(value)) {
      if (found.isShared(value)) {
        out.append('&').append(found.number(value)).append(':');
      }
      writeObject(value, layout, Sharing.KRYO);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void noteHolder(Object value, ClassLayout layout) {
    firstHolder = firstHolder == null ? value : firstHolder;
    hasMoreHolders |= firstHolder != value;
    if (layout.isView && objects != null && view == null) {
      view = new View(layout, field);
    }
    copiesView |= layout.isView || layout.showsArray;
  }

  private void writeObject(Object value, ClassLayout layout, Sharing sharing) {
    String bytes =
        layout.serializer == null || !usesSerializers
            ? null
            : layout.serializer.writeIfNeeded(value, asKey);
    if (bytes != null) {
      writeScalar(BY_CLASS + layout.type.getName(), bytes);
      return;
    }
    losesFields |= layout.losesFields;
    if (layout.mayBeViewed) {
      noteHolder(value, layout);
    }
    switch (layout.kind) {
      case SCALAR -> {
        if (value instanceof ByteBuffer buffer && sharing != Sharing.NONE) {
          write(BufferParts.of(buffer), sharing);
        } else {
          writeScalar(layout.name, Objects.requireNonNull(layout.scalar).print().apply(value));
        }
      }
      case SERIAL -> beforeMaking(value, () -> writeSerial(value, sharing));
      case FIELDS -> {
        if (layout.type.isRecord()) {
          beforeMaking(value, () -> writeFields(value, layout, sharing));
        } else {
          writeFields(value, layout, sharing);
        }
      }
      case ARRAY -> {
        int length = Array.getLength(value);
        out.append(layout.name).append('(').append(length).append(")[");
        for (int i = 0; i < length; i++) {
          write(Array.get(value, i), sharing.element(i));
          out.append(',');
        }
        close(']');
      }
      case OPTIONAL -> {
        out.append(layout.name);
        beforeMaking(value, () -> writeElements(((Optional<?>) value).stream().toList(), sharing));
      }
      case COLLECTION, MAP -> {
        out.append(asKey ? nameAsKey(value, layout) : layout.name);
        Object rule = CollectionOrder.ruleOf(value, layout);
        if (rule != null && !(asKey && rule instanceof Boolean)) {
          out.append('(');
          beforeMaking(value, () -> write(rule, sharing.part("comparator")));
          out.append(')');
        }
        writeElements(value, sharing);
      }
      case UNFIT ->
          throw layout.type.isHidden()
              ? refusal("a lambda, such as a comparator,", "write it as a class")
              : refusal("a " + layout.name, "make the field that holds it transient");
    }
  }

  private void beforeMaking(Object value, UserCode.Action parts) {
    unmade.add(value);
    UserCode.run(parts);
    unmade.removeLast();
  }

  private void writeFields(Object value, ClassLayout layout, Sharing sharing) {
    Field outer = field;
    out.append(layout.name).append('{');
    for (Map.Entry<String, Field> each : layout.fields.entrySet()) {
      field = each.getValue();
      out.append(each.getKey()).append(':');
      write(ClassLayout.valueOf(each.getValue(), value), sharing.part(each.getKey()));
      out.append(',');
    }
    close('}');
    field = outer;
  }

  private void writeSerial(Object value, Sharing sharing) throws IOException {
    SerialForm form = SerialForm.of(value, this::belongsInText);
    writeScalar(Serializable.class.getName(), form.base64());
    writeElements(form.parts(), sharing);
  }

  private boolean belongsInText(Object part) {
    ClassLayout layout = ClassLayout.of(part.getClass());
    losesFields |= layout.losesFields;
    return !(part instanceof Serializable)
        || layout.serializer != null
        || layout.isRemadeAsItself()
        || (objects != null
            && layout.hasIdentity
            && (objects.isShared(part) || (sketched == null && !objects.meet(part))));
  }

  private static String nameAsKey(Object value, ClassLayout layout) {
    return switch (value) {
      case SortedMap<?, ?> _, SortedSet<?> _, Queue<?> _ -> layout.name;
      case Map<?, ?> _ -> LinkedHashMap.class.getName();
      case Set<?> _ -> LinkedHashSet.class.getName();
      default -> ArrayList.class.getName();
    };
  }

  private void writeScalar(String name, String text) {
    out.append(name).append('(');
    quote(text);
    out.append(')');
  }

  private void writeElements(Object holder, Sharing sharing) {
    out.append('[');
    boolean isMap = holder instanceof Map;
    Collection<?> elements = isMap ? ((Map<?, ?>) holder).entrySet() : (Collection<?>) holder;
    boolean unordered = !CollectionOrder.isRepeatable(holder, asKey);
    if (unordered && objects != null && objects.areKnown() && sketched == null) {
      // An element's text depends on what was written before it, so they are sorted first.
      elements = sortedBySketch(elements, isMap);
      unordered = false;
    }
    List<String> texts = new ArrayList<>();
    for (Object element : elements) {
      int start = out.length();
      writeElement(element, isMap, sharing);
      if (unordered) {
        texts.add(out.substring(start));
        out.setLength(start);
      }
    }
    texts.sort(null);
    texts.forEach(out::append);
    close(']');
  }

  private void writeElement(@Nullable Object element, boolean isEntry, Sharing sharing) {
    if (isEntry && element instanceof Map.Entry<?, ?> entry) {
      write(entry.getKey(), sharing.part(Sharing.KEY));
      out.append('=');
      write(entry.getValue(), sharing.part(Sharing.ELEMENT));
    } else {
      write(element, sharing.part(Sharing.ELEMENT));
    }
    out.append(',');
  }

  private List<?> sortedBySketch(Collection<?> elements, boolean areEntries) {
    record Sketch(@Nullable Object element, String text, Set<Object> shared) {}
    List<Sketch> sketches = new ArrayList<>();
    for (Object element : elements) {
      var writer = new ObjectTextWriter(false);
      Set<Object> shared = SharedObjects.identitySet();
      writer.usesSerializers = usesSerializers;
      writer.objects = objects;
      writer.sketched = shared;
      writer.depth = depth;
      writer.field = field;
      writer.writeElement(element, areEntries, Sharing.KRYO);
      sketches.add(new Sketch(element, writer.out.toString(), shared));
    }
    sketches.sort(Comparator.comparing(Sketch::text));
    for (int i = 1; i < sketches.size(); i++) {
      Sketch one = sketches.get(i - 1);
      Sketch other = sketches.get(i);
      if (one.text.equals(other.text)
          && (one.shared.size() > 1 || !one.shared.equals(other.shared))) {
        throw refusal(
            "a hashed collection whose elements look alike and are also held elsewhere,",
            "make it a LinkedHashSet or a LinkedHashMap, whose order a replay can repeat");
      }
    }
    return sketches.stream().map(Sketch::element).toList();
  }

  private IllegalArgumentException refusal(String what, String remedy) {
    return NotHosted.in(field, what, remedy);
  }

  private void close(char bracket) {
    if (out.charAt(out.length() - 1) == ',') {
      out.setLength(out.length() - 1);
    }
    out.append(bracket);
  }

  private void quote(String text) {
    out.append('\'').append(text.replace("\\", "\\\\").replace("'", "\\'")).append('\'');
  }
}

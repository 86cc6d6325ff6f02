package dev.reprise.engine.values;

import static dev.reprise.data.codec.ClassMaker.call;
import static java.lang.invoke.MethodType.methodType;

import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.codec.ClassMaker;
import dev.reprise.data.record.Rule;
import dev.reprise.types.MapInKeyOrder;
import dev.reprise.types.Mutability;
import dev.reprise.types.ProtobufClasses;
import dev.reprise.types.ShallowCopies;
import dev.reprise.types.compiled.CompiledClasses;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the reader for a class. One is generated for each class of a pipeline or its libraries. */
final class PartReaders {
  /** Reads a value that nothing can change, and whose {@code equals} compares it. */
  static final PartReader FIXED = (_, _) -> {};

  /** Reads an object whose changes can't be seen. */
  static final PartReader OPAQUE =
      (_, _) -> {
        throw new Notes.Incomplete(false);
      };

  /**
   * Two makings of one of the JDK's objects may differ in fields that mean nothing, like hashes.
   */
  private record Incomparable(PartReader fields) implements PartReader {
    @Override
    public void readVariables(Object part, Notes notes) {
      fields.readVariables(part, notes);
    }

    @Override
    public void readConstants(Object part, Notes notes) {
      throw new Notes.Incomplete(false);
    }
  }

  private static final int PART = 1;
  private static final int NOTES = 2;
  private static final int SNAPSHOT = 2;

  /** The JDK's packages whose objects have all their state in their fields. */
  private static final Set<String> PLAIN =
      Set.of(
          "java.util",
          "java.util.concurrent",
          "java.util.concurrent.atomic",
          "java.util.concurrent.locks",
          "java.util.regex",
          "java.util.stream");

  private static final Map<Integer, PartReaders> BY_RULES = new ConcurrentHashMap<>();

  private final boolean seesAvroFixed;
  private final Set<String> plainPackages;
  private final ClassValue<PartReader> all =
      new ClassValue<>() {
        @Override
        protected PartReader computeValue(Class<?> type) {
          PartReader stock = StockReaders.of(type);
          if (stock != null) {
            return stock;
          }
          try {
            return !isFixed(type) && !ProtobufClasses.isImmutable(type) ? generate(type) : FIXED;
          } catch (RuntimeException | LinkageError _) {
            return OPAQUE; // A library's class may have fields whose classes are not in the jar.
          }
        }
      };

  PartReaders(int rules, boolean mayReadJdksFields) {
    seesAvroFixed = Rule.HIDDEN_CHANGES.isIn(rules);
    plainPackages = new HashSet<>();
    if (mayReadJdksFields && Rule.WIDER_WITNESS.isIn(rules)) {
      plainPackages.addAll(PLAIN);
    }
    if (mayReadJdksFields && Rule.WITNESSED_CALENDARS.isIn(rules)) {
      plainPackages.add("sun.util.calendar");
    }
  }

  static PartReaders forRules(int rules) {
    return BY_RULES.computeIfAbsent(rules, it -> new PartReaders(it, Unchecked.ALLOWED));
  }

  PartReader of(Object part) {
    Class<?> type = part.getClass();
    if (type == MapInKeyOrder.class) {
      return StockReaders.MAP_IN_KEY_ORDER;
    } else if (type == ArrayList.class) {
      return StockReaders.ARRAY_LIST;
    }
    return isCommonFixed(part) ? FIXED : all.get(type);
  }

  /** Tells the commonest fixed values without a look-up. */
  static boolean isCommonFixed(@Nullable Object part) {
    return part instanceof String
        || part instanceof Long
        || part instanceof Integer
        || part instanceof Double;
  }

  private PartReader generate(Class<?> type) {
    List<Field> fields =
        Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
            .flatMap(it -> Stream.of(it.getDeclaredFields()))
            .filter(it -> !Modifier.isStatic(it.getModifiers()) && !isCache(it))
            .toList();
    List<String> inJdk =
        Stream.concat(Stream.of(type), fields.stream().map(Field::getDeclaringClass))
            .filter(CompiledClasses::isJdks)
            .map(Class::getPackageName)
            .toList();
    if (!plainPackages.containsAll(inJdk)) {
      return OPAQUE;
    }
    // A lambda's name can't be part of another class's.
    var maker = new ClassMaker(MethodHandles.lookup(), type.isHidden() ? Object.class : type);
    maker.implement(
        PartReader.class,
        "readVariables",
        code -> {
          for (Field field : fields) {
            if (!isFinal(field)) {
              pass(maker, code, field, noteOf(field));
            }
            if (!isFixed(field.getType())) {
              pass(maker, code, field, holdsFixed(field) ? "followHolderOfFixed" : "follow");
            }
          }
          code.return_();
        });
    if (!inJdk.isEmpty()) {
      return new Incomparable((PartReader) maker.make(PartReader.class));
    }
    maker.implement(
        PartReader.class,
        "readConstants",
        code -> {
          fields.stream()
              .filter(PartReaders::isFinal)
              .forEach(field -> pass(maker, code, field, noteOf(field)));
          code.return_();
        });
    if (type.isRecord()) {
      return (PartReader) maker.make(PartReader.Frozen.class);
    }
    if (type.isHidden() || !fields.stream().allMatch(it -> isFixed(it.getType()))) {
      return (PartReader) maker.make(PartReader.class);
    }
    maker.implement(
        FlatReader.class,
        "snapshot",
        code -> {
          maker.invoke(code, ShallowCopies.of(type, fields), () -> code.aload(PART));
          code.areturn();
        });
    maker.implement(FlatReader.class, "matches", code -> compare(maker, code, fields));
    return (PartReader) maker.make(FlatReader.class);
  }

  private static void compare(ClassMaker maker, CodeBuilder code, List<Field> fields) {
    Label changed = code.newLabel();
    for (Field field : fields) {
      for (int object : List.of(PART, SNAPSHOT)) {
        push(maker, code, field, object);
        if (carrier(field) == double.class) {
          call(code, Double.class, "doubleToRawLongBits");
        }
      }
      if (carrier(field) == Object.class) {
        code.if_acmpne(changed);
      } else {
        code.lcmp().ifne(changed);
      }
    }
    code.iconst_1().ireturn().labelBinding(changed).iconst_0().ireturn();
  }

  /** Generates a call of a method of {@link Notes} with a field's value. */
  private static void pass(ClassMaker maker, CodeBuilder code, Field field, String method) {
    push(maker, code.aload(NOTES), field, PART);
    call(code, Notes.class, method);
  }

  /** Pushes a field of the object in a local, as its carrier. */
  private static void push(ClassMaker maker, CodeBuilder code, Field field, int object) {
    MethodHandle getter;
    try {
      getter =
          field.trySetAccessible()
              ? MethodHandles.lookup().unreflectGetter(field)
              : Unchecked.getter(field);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
    maker.invoke(
        code,
        MethodHandles.explicitCastArguments(getter, methodType(carrier(field), Object.class)),
        () -> code.aload(object));
  }

  private static Class<?> carrier(Field field) {
    Class<?> type = field.getType();
    if (type == double.class || type == float.class) {
      return double.class;
    }
    return type.isPrimitive() ? long.class : Object.class;
  }

  private static String noteOf(Field field) {
    Class<?> carrier = carrier(field);
    return carrier == Object.class ? "reference" : carrier == long.class ? "number" : "fraction";
  }

  /** Any reading of one of Avro's strings, even an output's, may fill these from its bytes. */
  private static boolean isCache(Field field) {
    return field.getDeclaringClass().getName().equals("org.apache.avro.util.Utf8")
        && List.of("string", "hash").contains(field.getName());
  }

  private static boolean isFinal(Field field) {
    return Modifier.isFinal(field.getModifiers());
  }

  /** Whether a field is declared as a collection of fixed values, such as a list of strings. */
  private boolean holdsFixed(Field field) {
    return field.getGenericType() instanceof ParameterizedType it
        && Stream.of(it.getActualTypeArguments()).allMatch(this::isFixed);
  }

  private boolean isFixed(Type declared) {
    return declared instanceof Class<?> it
        && (it.isPrimitive() || !Mutability.of(it, seesAvroFixed).asMade());
  }
}

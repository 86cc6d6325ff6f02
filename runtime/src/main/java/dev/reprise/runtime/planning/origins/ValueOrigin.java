package dev.reprise.runtime.planning.origins;

import java.lang.constant.ClassDesc;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where a value comes from. Two versions whose origins are equal make one value of one record. */
sealed interface ValueOrigin {
  /** The JDK's classes whose objects can't change, and whose methods only compute. */
  Pattern CONSTANTS =
      Pattern.compile(
          "Ljava/(lang/(String|Long|Integer|Short|Byte|Character|Boolean|Double|Float|Math|StrictMath)"
              + "|math/\\w+|util/(UUID|Locale)|time/(?!Clock|InstantSource)\\w+"
              + "|time/temporal/Chrono(Unit|Field));");

  enum Mark implements ValueOrigin {
    /** It depends on a branch, on state, or on code that was not followed. */
    UNKNOWN,
    NULL,
    /** The function's emitter. */
    OUT
  }

  /**
   * An expression over an input's fields, or the name of a value that some code computes.
   *
   * @param copied whether it has no operation but the reading of fields
   */
  record Named(String text, boolean copied) implements ValueOrigin {
    Named(String text) {
      this(text, true);
    }
  }

  /** An object that the code has made. */
  record Made(Class<?> type, Map<String, ValueOrigin> fields) implements ValueOrigin {
    Made with(String field, ValueOrigin value) {
      Map<String, ValueOrigin> all = new TreeMap<>(fields);
      all.put(field, value);
      return new Made(type, all);
    }
  }

  /** An object that exists once the pipeline is defined, as a function does. */
  final class Held implements ValueOrigin {
    final Object value;

    Held(Object value) {
      this.value = value;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Its own equals is the pipeline's code.
    public boolean equals(Object other) {
      return other instanceof Held it && it.value == value;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(value);
    }
  }

  static boolean isConstant(ClassDesc type) {
    return type.isPrimitive() || CONSTANTS.matcher(type.descriptorString()).matches();
  }

  /** Whether a value of this type can change with no field of the pipeline's being set. */
  static boolean mayChange(ClassDesc type) {
    return type.isArray()
        || (!isConstant(type)
            && type.descriptorString().startsWith("Ljava/")
            && !type.displayName().equals("Object"));
  }

  /** The result of an operation that depends on its operands alone. */
  static ValueOrigin computed(String operation, List<ValueOrigin> operands) {
    var text = new StringBuilder(operation);
    for (ValueOrigin each : operands) {
      if (!(each instanceof Named(String own, _))) {
        return Mark.UNKNOWN;
      }
      text.append('(').append(own.length()).append(':').append(own).append(')');
    }
    return new Named(text.length() > 500 ? CodeDigest.of(text.toString()) : text.toString(), false);
  }

  /** A field of a value, or the value in some role. */
  static ValueOrigin partOf(ValueOrigin whole, String name) {
    return switch (whole) {
      case Named it when computed(name, List.of(it)) instanceof Named part ->
          new Named(part.text, it.copied);
      case Made it -> {
        Map<String, ValueOrigin> fields = new TreeMap<>(it.fields);
        fields.replaceAll((_, field) -> partOf(field, name));
        yield new Made(it.type, fields);
      }
      default -> whole;
    };
  }

  static boolean isCopied(ValueOrigin origin) {
    return origin instanceof Made made
        ? made.fields.values().stream().allMatch(ValueOrigin::isCopied)
        : origin instanceof Named named && named.copied;
  }

  /** What is known of a value that may be either. */
  static ValueOrigin either(ValueOrigin one, ValueOrigin other) {
    if (one.equals(other) || (one instanceof Made && other == Mark.NULL)) {
      return one;
    } else if (one == Mark.NULL && other instanceof Made) {
      return other;
    } else if (one instanceof Made first
        && other instanceof Made second
        && first.type.equals(second.type)) {
      Map<String, ValueOrigin> fields = new TreeMap<>();
      first.fields.keySet().forEach(name -> fields.put(name, Mark.UNKNOWN));
      second.fields.forEach((name, it) ->
          fields.put(name, either(first.fields.getOrDefault(name, Mark.UNKNOWN), it)));
      return new Made(first.type, fields);
    }
    return Mark.UNKNOWN;
  }

  /** Names each part that is unknown after its place in a result, whose name says who made it. */
  static ValueOrigin settled(ValueOrigin origin, String name) {
    return switch (origin) {
      case Named _ -> origin;
      case Made made -> {
        Map<String, ValueOrigin> fields = new TreeMap<>();
        made.fields.forEach((field, it) -> fields.put(field, settled(it, name + "." + field)));
        yield new Made(made.type, fields);
      }
      case Mark _, Held _ -> new Named(name, false);
    };
  }

  /** A case of a sealed type is stored by its name. Any other class may be renamed. */
  private static @Nullable String caseOf(Class<?> type) {
    return Bytecode.lineage(type).stream().anyMatch(it -> it.isSealed() && !Bytecode.isJdks(it))
        ? type.getSimpleName()
        : null;
  }

  /** Whether two versions' settled origins agree, but for fields that only one has. */
  static boolean agree(ValueOrigin was, ValueOrigin is) {
    return (was instanceof Made old && is instanceof Made now)
        ? Objects.equals(caseOf(old.type), caseOf(now.type))
            && old.fields.entrySet().stream()
                .allMatch(
                    it -> agree(it.getValue(), now.fields.getOrDefault(it.getKey(), it.getValue())))
        : was.equals(is);
  }
}

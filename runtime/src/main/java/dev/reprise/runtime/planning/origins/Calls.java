package dev.reprise.runtime.planning.origins;

import static dev.reprise.runtime.planning.origins.ValueOrigin.Mark.UNKNOWN;

import dev.reprise.api.Lookup;
import dev.reprise.runtime.planning.origins.Bytecode.Method;
import dev.reprise.runtime.planning.origins.ValueOrigin.Held;
import dev.reprise.runtime.planning.origins.ValueOrigin.Made;
import dev.reprise.runtime.planning.origins.ValueOrigin.Mark;
import dev.reprise.runtime.planning.origins.ValueOrigin.Named;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives the origins of what one of a pipeline's functions returns or emits. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class Calls {
  private static final int DEEPEST = 12;
  private static final int MOST_STEPS = 200_000;

  private final Inspected version;
  private final Bytecode code;
  private final Set<String> written;

  /** By class, or under no name if that is not known. */
  private final Map<String, ValueOrigin> emitted = new TreeMap<>();

  private int depth;
  private int steps;

  /**
   * @param written the fields that the function, or any before it, may set in an existing object
   */
  Calls(Inspected version, Set<String> written) {
    this.version = version;
    this.code = version.code;
    this.written = new HashSet<>(written);
  }

  /** The origins of the function's results, by class. It emits them if it is given an emitter. */
  Map<String, ValueOrigin> resultsOf(Object function, Class<?> kind, List<ValueOrigin> arguments) {
    var only =
        Stream.of(kind.getMethods())
            .filter(it -> Modifier.isAbstract(it.getModifiers()))
            .findAny()
            .orElseThrow();
    var type =
        MethodTypeDesc.of(
            Bytecode.describe(only.getReturnType()),
            Stream.of(only.getParameterTypes()).map(Bytecode::describe).toList());
    ValueOrigin result =
        call(kind, only.getName(), type, withFirst(new Held(function), arguments), true);
    if (result != null && !arguments.contains(Mark.OUT)) {
      emit(result);
    }
    // A record that is unknown may be sent in place of any other.
    return steps > MOST_STEPS || emitted.get("") == UNKNOWN ? Map.of("", UNKNOWN) : emitted;
  }

  private static List<ValueOrigin> withFirst(ValueOrigin first, List<ValueOrigin> rest) {
    return Stream.concat(Stream.of(first), rest.stream()).toList();
  }

  boolean spend() {
    return ++steps <= MOST_STEPS;
  }

  void giveUp() {
    steps = MOST_STEPS + 1;
  }

  /** A constructor has set a field of another object, which the digest does not expect. */
  void noteWritten(String field) {
    if (written.add(field)) {
      giveUp();
    }
  }

  private void emit(ValueOrigin record) {
    emitted.merge(
        record instanceof Made it ? it.type().getName() : "", record, ValueOrigin::either);
  }

  /** An emitter that goes where it can't be followed may be given anything. */
  void lose(ValueOrigin value) {
    if (value == Mark.OUT) {
      emit(UNKNOWN);
    }
  }

  ValueOrigin either(ValueOrigin one, ValueOrigin other) {
    if (!one.equals(other)) {
      lose(one);
      lose(other);
    }
    return ValueOrigin.either(one, other);
  }

  static ValueOrigin constant(Object value) {
    return new Named(value.getClass().getSimpleName() + " " + value);
  }

  static ValueOrigin blank(@Nullable Class<?> type) {
    return type == null || Bytecode.isJdks(type) ? UNKNOWN : new Made(type, Map.of());
  }

  private ValueOrigin held(@Nullable Object value) {
    return value == null
        ? Mark.NULL
        : CodeDigest.isConstant(value) ? constant(value) : new Held(value);
  }

  /** A call of a method handle in code of {@code user}. */
  @Nullable ValueOrigin call(
      Class<?> user, DirectMethodHandleDesc target, List<ValueOrigin> arguments) {
    Class<?> owner = Bytecode.load(user, target.owner());
    boolean makes = target.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR;
    return call(
        owner,
        target.methodName(),
        MethodTypeDesc.ofDescriptor(target.lookupDescriptor()),
        makes ? withFirst(blank(owner), arguments) : arguments,
        target.kind().name().endsWith("VIRTUAL"));
  }

  /** Returns null if the call never returns, and for a constructor what it makes. */
  @Nullable ValueOrigin call(
      @Nullable Class<?> owner,
      String name,
      MethodTypeDesc type,
      List<ValueOrigin> arguments,
      boolean virtual) {
    ValueOrigin receiver = virtual ? arguments.getFirst() : UNKNOWN;
    if (receiver == Mark.OUT && name.equals("emit")) {
      emit(arguments.getLast());
      return UNKNOWN;
    } else if (receiver instanceof Held held && isCopier(held.value)) {
      return arguments.getLast();
    } else if (receiver instanceof Held held
        && held.value instanceof Lookup
        && name.equals("get")) {
      return ValueOrigin.computed(
          new CodeDigest(version).value(held.value).finish(),
          arguments.subList(1, arguments.size()));
    } else if (receiver instanceof Held held
        && code.lambdaOf(held.value) instanceof Bytecode.Lambda lambda
        && lambda.method().equals(name)) {
      List<ValueOrigin> all = new ArrayList<>();
      lambda.captured().forEach(it -> all.add(held(it)));
      all.addAll(arguments.subList(1, arguments.size()));
      return all.size() == lambda.target().invocationType().parameterCount()
          ? call(lambda.host(), lambda.target(), all)
          : unfollowed(arguments);
    } else if (owner == null) {
      return unfollowed(arguments);
    }
    List<Class<?>> classes =
        switch (receiver) {
          case Made it -> List.of(it.type());
          case Held it -> List.of(it.value.getClass());
          case Named _ -> casesOf(owner);
          case Mark _ when virtual && !Modifier.isFinal(owner.getModifiers()) -> List.of();
          case Mark _ -> List.of(owner);
        };
    ValueOrigin result = classes.isEmpty() ? unfollowed(arguments) : null;
    for (Class<?> each : classes) {
      Method method = code.find(each, name, type);
      // A private method is not overridden, though a subclass may have one of its name.
      Method own = name.startsWith("lambda$") ? code.find(owner, name, type) : method;
      ValueOrigin one = own == null ? ofJdk(owner, name, type, arguments) : enter(own, arguments);
      result = result == null ? one : one == null ? result : either(result, one);
    }
    return result;
  }

  /** Reprise's own unary operators around a function only give it a copy of its argument. */
  private boolean isCopier(Object function) {
    return function instanceof UnaryOperator
        && !code.isInJar(function.getClass())
        && !Bytecode.isJdks(function.getClass());
  }

  /** The classes that a decoded value of this type may have. */
  private static List<Class<?>> casesOf(Class<?> type) {
    if (!type.isSealed() || Bytecode.isJdks(type)) {
      return List.of(type);
    }
    return Stream.concat(
            Stream.<Class<?>>of(type).filter(it -> !Modifier.isAbstract(it.getModifiers())),
            Stream.of(type.getPermittedSubclasses()).flatMap(it -> casesOf(it).stream()))
        .toList();
  }

  private ValueOrigin unfollowed(List<ValueOrigin> arguments) {
    arguments.forEach(this::lose);
    return UNKNOWN;
  }

  private @Nullable ValueOrigin enter(Method method, List<ValueOrigin> arguments) {
    if (depth == DEEPEST
        || (!arguments.isEmpty() && arguments.stream().allMatch(UNKNOWN::equals))) {
      return unfollowed(arguments);
    }
    depth++;
    ValueOrigin result = Follower.follow(this, method, arguments);
    depth--;
    return result == UNKNOWN
            && method.isStatic
            && !arguments.isEmpty()
            && hasOnlyConstants(method.type)
            && arguments.stream().allMatch(Named.class::isInstance)
        ? ValueOrigin.computed(version.digestOf(method), arguments)
        : result;
  }

  private static boolean hasOnlyConstants(MethodTypeDesc type) {
    return type.returnType().descriptorString().charAt(0) != 'V'
        && ValueOrigin.isConstant(type.returnType())
        && type.parameterList().stream()
            .allMatch(it -> ValueOrigin.isConstant(it) || it.displayName().equals("CharSequence"));
  }

  private ValueOrigin ofJdk(
      Class<?> owner, String name, MethodTypeDesc type, List<ValueOrigin> arguments) {
    boolean boxes =
        name.equals("valueOf")
            && type.parameterCount() == 1
            && type.parameterType(0).isPrimitive()
            && owner.getPackageName().equals("java.lang")
            && owner != String.class;
    if (boxes
        || (owner == Objects.class && name.equals("requireNonNull"))
        || (name.equals("<init>") && (owner == Object.class || owner == Record.class))) {
      return arguments.getFirst();
    }
    boolean computes =
        owner.isEnum()
            ? name.equals("name")
            : ValueOrigin.isConstant(Bytecode.describe(owner))
                && !arguments.isEmpty()
                && !name.equals("now");
    if (!computes || !hasOnlyConstants(type)) {
      return unfollowed(arguments);
    }
    String of = owner.isEnum() ? new CodeDigest(version).value(owner).finish() : owner.getName();
    return ValueOrigin.computed(of + "." + name + type.descriptorString(), arguments);
  }

  ValueOrigin staticField(@Nullable Class<?> owner, String name, ClassDesc type) {
    return owner != null && ValueOrigin.isConstant(type)
        ? new Named(new CodeDigest(version).staticField(owner, name, type).finish())
        : UNKNOWN;
  }

  ValueOrigin field(ValueOrigin holder, @Nullable Class<?> owner, String name, ClassDesc type) {
    Field field =
        owner == null
            ? null
            : Bytecode.fieldsOf(owner).stream()
                .filter(it -> it.getName().equals(name))
                .findFirst()
                .orElse(null);
    if (field == null) {
      return UNKNOWN;
    }
    boolean isFinal = Modifier.isFinal(field.getModifiers());
    if (holder instanceof Held held) {
      return isFinal && field.getDeclaringClass().isInstance(held.value)
          ? held(Bytecode.valueOf(field, held.value))
          : UNKNOWN;
    } else if (ValueOrigin.mayChange(type) || (!isFinal && written.contains(name))) {
      return UNKNOWN;
    }
    return holder instanceof Made made
        ? made.fields().getOrDefault(name, UNKNOWN)
        : holder instanceof Named ? ValueOrigin.partOf(holder, name + decodingOf(field)) : UNKNOWN;
  }

  /**
   * What decides a decoded field's value beside its name: annotations, constructors and setters.
   */
  private String decodingOf(Field field) {
    Class<?> owner = field.getDeclaringClass();
    String name = field.getName();
    var digest = new CodeDigest(version).annotations(owner).annotations(field);
    if (owner.isEnum()) {
      return digest.value(owner).finish();
    }
    Stream.of(owner.getDeclaredMethods())
        .filter(it -> it.getName().matches("(?i)(get|set|is)?\\Q" + name + "\\E"))
        .sorted(Comparator.comparing(Object::toString))
        .forEach(digest::annotations);
    Set<String> made = new TreeSet<>();
    for (Method method : code.methodsOf(owner)) {
      if (!CodeDigest.sets(method, Opcode.PUTFIELD, name)) {
        continue;
      } else if (!method.name.equals("<init>")) {
        if (method.type.parameterCount() == 1 && method.name.startsWith("set")) {
          digest.method(method);
        }
        continue;
      }
      List<ValueOrigin> given =
          owner.isRecord()
              ? Stream.of(owner.getRecordComponents())
                  .map(RecordComponent::getName)
                  .<ValueOrigin>map(Named::new)
                  .toList()
              : Collections.nCopies(method.type.parameterCount(), new Named("given"));
      if (enter(method, withFirst(blank(owner), given)) instanceof Made result
          && result.fields().get(name) instanceof Named(String text, _)) {
        made.add(text);
      } else {
        digest.method(method);
      }
    }
    return digest.value(made.toString()).finish();
  }

  /** A key as its codec sees it, with the fields of each of the pipeline's classes. */
  ValueOrigin spelledOut(ValueOrigin value, Class<?> type, int levels) {
    if (ValueOrigin.mayChange(Bytecode.describe(type))) {
      return UNKNOWN;
    } else if (!code.isInJar(type) || type.isEnum() || value == UNKNOWN) {
      return value;
    }
    Class<?> actual = value instanceof Made made ? made.type() : type;
    if (levels == 0 || Modifier.isAbstract(actual.getModifiers())) {
      return UNKNOWN;
    }
    Map<String, ValueOrigin> fields = new TreeMap<>();
    for (Field each : Bytecode.fieldsOf(actual)) {
      ValueOrigin part = field(value, actual, each.getName(), Bytecode.describe(each.getType()));
      fields.put(each.getName(), spelledOut(part, each.getType(), levels - 1));
    }
    return new Made(actual, fields);
  }
}

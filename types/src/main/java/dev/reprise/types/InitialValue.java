package dev.reprise.types;

import dev.reprise.types.compiled.CompiledClasses;
import dev.reprise.types.compiled.KotlinObjects;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a plain class puts in a field that nobody sets. That is asked of its constructor
 * without parameters. Where it has none, no arguments are made up for another: an initializer that
 * is a constant is worked out from the class file.
 */
final class InitialValue {
  /** They read no clock and draw no random value, which only the pipeline's own code records. */
  private static final Pattern CONSTANT_CALLS =
      Pattern.compile(
          "java/util/(concurrent/)?\\w*(List|Set|Map|Queue|Deque)\\..*"
              + "|java/util/(Optional|Collections|Arrays|Currency)\\..*"
              + "|java/(lang|math|time)/\\w+\\.(valueOf|of\\w*)|java/math/\\w+\\.<init>");

  private InitialValue() {}

  /** The constructor without parameters, if there is one. */
  static @Nullable Constructor<?> bare(Class<?> type) {
    return Stream.of(type.getDeclaredConstructors())
        .filter(it -> it.getParameterCount() == 0)
        .findAny()
        .orElse(null);
  }

  /**
   * A handle that gives the value, or null if the class gives the field none. It takes what the
   * {@link #bare} constructor made, or anything if there is none.
   */
  static @Nullable MethodHandle of(Class<?> type, Field field) throws ReflectiveOperationException {
    List<List<Instruction>> initializers = initializers(field);
    if (bare(type) != null) {
      if (isKotlinsZero(field) || KotlinObjects.isConstant(type)) {
        return Handles.getter(field);
      }
      // A primitive's zero is a default only if the class says so.
      return initializers.isEmpty() && !maySet(type, field)
          ? ofBuilder(field)
          : unlessZero(Handles.getter(field), initializers.isEmpty());
    }
    if (isKotlinsZero(field)) {
      return MethodHandles.empty(MethodType.methodType(field.getType(), Object.class));
    }
    MethodHandle built = ofBuilder(field);
    if (built != null) {
      return built;
    }
    Class<?> owner = field.getDeclaringClass();
    // What only some constructors set is theirs, and no default.
    long undelegated =
        CompiledClasses.constructors(owner).stream()
            .filter(it -> !CompiledClasses.delegates(it, owner))
            .count();
    if (initializers.size() < undelegated
        || initializers.stream().map(Object::toString).distinct().count() != 1) {
      return null;
    }
    MethodHandle constant = constant(initializers.getFirst(), field);
    MethodHandle value =
        constant != null
            ? constant
            : MethodHandles.throwException(Object.class, IllegalArgumentException.class)
                .bindTo(
                    new IllegalArgumentException(
                        "its default is no constant, and %s has no constructor without parameters"
                            .formatted(type.getSimpleName())));
    return MethodHandles.dropArguments(value, 0, Object.class);
  }

  /** Lombok moves the initializer of a field with {@code @Builder.Default} to a method. */
  private static @Nullable MethodHandle ofBuilder(Field field) throws IllegalAccessException {
    for (Method method : field.getDeclaringClass().getDeclaredMethods()) {
      if (method.getName().equals("$default$" + field.getName())) {
        return MethodHandles.dropArguments(Handles.of(method), 0, Object.class);
      }
    }
    return null;
  }

  /** Kotlin has every primitive initialized, but compiles no code for a zero or a false. */
  static boolean isKotlinsZero(Field field) {
    return field.getType().isPrimitive()
        && CompiledClasses.isKotlins(field.getDeclaringClass())
        && !isSet(field);
  }

  /** Whether some constructor of its class sets it. */
  static boolean isSet(Field field) {
    return CompiledClasses.constructors(field.getDeclaringClass()).stream()
        .flatMap(it -> CompiledClasses.instructions(it).stream())
        .anyMatch(it -> sets(it, field));
  }

  private static MethodHandle unlessZero(MethodHandle value, boolean zeroIsNone)
      throws ReflectiveOperationException {
    Class<?> type = value.type().returnType();
    if (!type.isPrimitive() || !zeroIsNone) {
      return value;
    }
    Object zero = Array.get(Array.newInstance(type, 1), 0);
    MethodHandle filter =
        Handles.of(InitialValue.class.getDeclaredMethod("unless", Object.class, Object.class));
    return Handles.then(value, filter.bindTo(zero));
  }

  @SuppressWarnings("UnusedMethod")
  private static @Nullable Object unless(Object zero, Object value) {
    return zero.equals(value) ? null : value;
  }

  /** Whether constructing the class without arguments may set the field in some other way. */
  private static boolean maySet(Class<?> type, Field field) {
    return Stream.<Class<?>>iterate(type, it -> !CompiledClasses.isJdks(it), Class::getSuperclass)
        .anyMatch(owner ->
            CompiledClasses.constructors(owner).stream()
                .filter(it -> it.methodTypeSymbol().parameterCount() == 0)
                .flatMap(it -> CompiledClasses.instructions(it).stream())
                .anyMatch(it -> sets(it, field) || passesOn(it, owner)));
  }

  /** Whether it calls the class's own code, or gives its superclass arguments. */
  private static boolean passesOn(Instruction instruction, Class<?> owner) {
    return instruction instanceof InvokeInstruction call
        && call.opcode() != Opcode.INVOKESTATIC
        && (CompiledClasses.isOf(call, owner)
            || (CompiledClasses.isOf(call, owner.getSuperclass())
                && !call.type().equalsString("()V")));
  }

  /** For each constructor that first sets the field with no use of its parameters, that code. */
  private static List<List<Instruction>> initializers(Field field) {
    List<List<Instruction>> found = new ArrayList<>();
    for (MethodModel constructor : CompiledClasses.constructors(field.getDeclaringClass())) {
      List<Instruction> code = CompiledClasses.instructions(constructor);
      int end = 0;
      while (end < code.size() && !sets(code.get(end), field)) {
        end++;
      }
      int start = end;
      while (start > 0 && !(code.get(start - 1) instanceof LoadInstruction)) {
        start--;
      }
      boolean alone =
          end < code.size()
              && start > 0
              && code.get(start - 1) instanceof LoadInstruction load
              && load.slot() == 0;
      if (alone
          && (start < 2 || endsStatement(code.get(start - 2)))
          && !mayBeSkipped(code.subList(0, start), field.getDeclaringClass())) {
        found.add(code.subList(start, end));
      }
    }
    return found;
  }

  /**
   * Initializers follow the call of super, so their own branches precede any later use of a
   * parameter.
   */
  private static boolean mayBeSkipped(List<Instruction> before, Class<?> owner) {
    return before.stream()
        .dropWhile(it ->
            !(it instanceof InvokeInstruction call
                && call.name().equalsString("<init>")
                && (CompiledClasses.isOf(call, owner.getSuperclass())
                    || CompiledClasses.isOf(call, owner))))
        .dropWhile(it -> !(it instanceof LoadInstruction load && load.slot() != 0))
        .map(it -> it.opcode().kind())
        .anyMatch(
            Set.of(Opcode.Kind.BRANCH, Opcode.Kind.TABLE_SWITCH, Opcode.Kind.LOOKUP_SWITCH)
                ::contains);
  }

  private static boolean sets(Instruction instruction, Field field) {
    return instruction instanceof FieldInstruction put
        && put.opcode() == Opcode.PUTFIELD
        && put.name().equalsString(field.getName());
  }

  private static boolean endsStatement(Instruction instruction) {
    return instruction.opcode() == Opcode.PUTFIELD
        || instruction.opcode() == Opcode.POP
        || (instruction instanceof InvokeInstruction call
            && call.typeSymbol().returnType().equals(ConstantDescs.CD_void));
  }

  /** Null if the code does more than make a constant. */
  private static @Nullable MethodHandle constant(List<Instruction> code, Field field)
      throws ReflectiveOperationException {
    Class<?> owner = field.getDeclaringClass();
    List<MethodHandle> stack = new ArrayList<>();
    for (Instruction instruction : code) {
      switch (instruction) {
        case ConstantInstruction it when it.constantValue() instanceof ClassDesc literal -> {
          Class<?> named =
              literal.resolveConstantDesc(MethodHandles.privateLookupIn(owner, Handles.LOOKUP));
          stack.add(MethodHandles.constant(Object.class, named));
        }
        case ConstantInstruction it ->
            stack.add(
                MethodHandles.constant(
                    Object.class, it.opcode() == Opcode.ACONST_NULL ? null : it.constantValue()));
        case FieldInstruction it when it.opcode() == Opcode.GETSTATIC -> {
          Class<?> holder = load(it.owner().asInternalName(), owner);
          Field constant =
              Stream.<Class<?>>iterate(holder, at -> at != null, Class::getSuperclass)
                  .flatMap(at ->
                      Stream.concat(Stream.of(at.getDeclaredFields()), Stream.of(at.getFields())))
                  .filter(each -> it.name().equalsString(each.getName()))
                  .findFirst()
                  .orElseThrow(NoSuchFieldException::new);
          stack.add(Handles.getter(constant));
        }
        case InvokeInstruction it
            when CONSTANT_CALLS.matcher(it.owner().asInternalName() + "." + it.name()).matches()
                && (it.opcode() == Opcode.INVOKESTATIC || it.name().equalsString("<init>")) -> {
          Class<?> holder = load(it.owner().asInternalName(), owner);
          var signature = MethodType.fromMethodDescriptorString(it.type().stringValue(), null);
          MethodHandle call =
              it.opcode() == Opcode.INVOKESTATIC
                  ? Handles.LOOKUP.findStatic(holder, it.name().stringValue(), signature)
                  : Handles.LOOKUP.findConstructor(holder, signature);
          for (int i = signature.parameterCount() - 1; i >= 0; i--) {
            call =
                MethodHandles.collectArguments(
                    call, i, giving(signature.parameterType(i), stack.removeLast()));
          }
          stack.add(call);
        }
        case NewObjectInstruction _ -> {}
        case Instruction it when it.opcode() == Opcode.DUP -> {}
        default -> {
          return null;
        }
      }
    }
    return stack.size() == 1 ? giving(field.getType(), stack.getFirst()) : null;
  }

  /** A class file has an int for each narrower primitive. */
  private static MethodHandle giving(Class<?> type, MethodHandle value) {
    return MethodHandles.explicitCastArguments(value, MethodType.methodType(type));
  }

  private static Class<?> load(String internalName, Class<?> user) throws ClassNotFoundException {
    return Class.forName(internalName.replace('/', '.'), false, user.getClassLoader());
  }
}

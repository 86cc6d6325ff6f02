package dev.reprise.engine.values;

import dev.reprise.types.compiled.CompiledClasses;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves from its bytecode that a lambda only reads the record that it is given.
 *
 * <p>No instruction that it can reach may store anything or make an object. Any object that it can
 * get hold of must be inert, as a string is, or be the record, or lie in one of the fields that it
 * reads of such an object. Which method a call runs depends on those objects' classes, so the proof
 * holds just for the records that pass {@link ExactParts}' test.
 */
public final class ReadingCode {
  private static final int MOST_METHODS = 100;

  private static final Pattern INERT =
      Pattern.compile(
          "\\[?.|Ljava/(lang/(String|Boolean|Character|Byte|Short|Integer|Long|Float|Double|Math)"
              + "|math/\\w+|time/(Instant|Duration|Local\\w+|DayOfWeek|Month)|util/(UUID|Locale));");
  private static final Pattern COLLECTION =
      Pattern.compile("Ljava/util/\\w*(List|Set|Map|Collection);");
  private static final Set<String> LOOK_UPS =
      Set.of("get", "getOrDefault", "contains", "containsKey");
  private static final Set<String> OF_ANY_ENUM =
      Set.of("name()", "ordinal()", "equals(Ljava/lang/Object;)");

  /** The proof has failed. */
  private static final class Unproved extends Exception {
    private static final long serialVersionUID = 1;
  }

  private record Call(Class<?> owner, String name, MethodTypeDesc type) {}

  private final ClassLoader loader;
  private final Set<Call> read = new HashSet<>();
  private final Set<Call> virtualCalls = new LinkedHashSet<>();
  private final Set<Field> fields = new LinkedHashSet<>();
  private final Set<Class<?>> classes = new LinkedHashSet<>();
  private boolean looksUp;

  private ReadingCode(ClassLoader loader) {
    this.loader = loader;
  }

  /**
   * Returns the test of the records that a function is proved to leave alone, or null if it has no
   * proof. It takes one {@code record} and gives a {@code result}.
   */
  public static @Nullable Predicate<Object> proofFor(
      Object function, Class<?> record, Class<?> result) {
    ClassLoader loader = function.getClass().getClassLoader();
    try {
      return loader == null
          ? null
          : new ReadingCode(loader).prove(function.getClass(), record, result);
    } catch (Unproved | ReflectiveOperationException | RuntimeException | LinkageError _) {
      return null;
    }
  }

  private Predicate<Object> prove(Class<?> lambda, Class<?> record, Class<?> result)
      throws Unproved, ReflectiveOperationException {
    require(lambda.isHidden() && lambda.getName().contains("$$Lambda/"));
    for (Field captured : lambda.getDeclaredFields()) {
      require(isInert(captured.getType()));
    }
    List<DirectMethodHandleDesc> bodies = bodiesOf(lambda, record, result);
    require(!bodies.isEmpty());
    for (DirectMethodHandleDesc body : bodies) {
      boolean virtual = body.kind().name().endsWith("VIRTUAL");
      call(
          body.owner(),
          body.methodName(),
          MethodTypeDesc.ofDescriptor(body.lookupDescriptor()),
          virtual);
    }
    addClass(record);
    for (int known = -1; known != read.size() + classes.size(); ) {
      known = read.size() + classes.size();
      followCalls();
    }
    for (Field field : fields) {
      require(classes.stream().anyMatch(field.getDeclaringClass()::isAssignableFrom));
      require(!looksUp || !isCollection(field.getType()) || holdsInert(field));
    }
    Predicate<Object> test = ExactParts.of(record, fields, looksUp);
    require(test != null);
    return Objects.requireNonNull(test);
  }

  /**
   * A lambda's class does not name its body, so this gives each that its host may have given it.
   */
  private List<DirectMethodHandleDesc> bodiesOf(Class<?> lambda, Class<?> record, Class<?> result)
      throws Unproved, ClassNotFoundException {
    String name = lambda.getName();
    Class<?> host = Class.forName(name.substring(0, name.lastIndexOf("$$Lambda/")), false, loader);
    String made = lambda.getInterfaces()[0].descriptorString();
    List<DirectMethodHandleDesc> bodies = new ArrayList<>();
    for (MethodModel method : CompiledClasses.of(host).orElseThrow(Unproved::new).methods()) {
      for (Instruction instruction : CompiledClasses.instructions(method)) {
        if (instruction instanceof InvokeDynamicInstruction site
            && site.typeSymbol().returnType().descriptorString().equals(made)
            && site.typeSymbol().parameterCount() == lambda.getDeclaredFields().length) {
          var type = (MethodTypeDesc) site.bootstrapArgs().get(2);
          if (areRelated(type.parameterType(0), record) && areRelated(type.returnType(), result)) {
            bodies.add((DirectMethodHandleDesc) site.bootstrapArgs().get(1));
          }
        }
      }
    }
    return bodies;
  }

  private boolean areRelated(ClassDesc declared, Class<?> actual) throws ClassNotFoundException {
    if (!declared.isClassOrInterface() || actual.isPrimitive()) {
      return true;
    }
    Class<?> type = load(declared);
    return type.isAssignableFrom(actual) || actual.isAssignableFrom(type);
  }

  /** Reads what each virtual call would run on each class that is known so far. */
  private void followCalls() throws Unproved, ReflectiveOperationException {
    for (Field field : List.copyOf(fields)) {
      if (!isCollection(field.getType())) {
        addClass(field.getType());
      }
    }
    for (Class<?> type : classes) {
      for (Call call : List.copyOf(virtualCalls)) {
        if (call.owner.isAssignableFrom(type)) {
          readDeclarations(new Call(type, call.name, call.type));
        }
      }
    }
  }

  /** The JDK can call no method of such a class's objects but those that a look-up does. */
  private void addClass(Class<?> type) throws Unproved {
    require(!Modifier.isAbstract(type.getModifiers()) && !CompiledClasses.isJdks(type));
    require(
        Stream.of(Collection.class, Map.class, CharSequence.class, Number.class, Enum.class)
            .noneMatch(it -> it.isAssignableFrom(type)));
    classes.add(type);
  }

  private void call(ClassDesc owner, String name, MethodTypeDesc type, boolean virtual)
      throws Unproved, ReflectiveOperationException {
    require(!name.equals("<init>"));
    Class<?> declared = load(owner);
    String descriptor = type.descriptorString();
    if (declared.isEnum()
        && OF_ANY_ENUM.contains(name + descriptor.substring(0, descriptor.indexOf(')') + 1))) {
      return;
    }
    if (!CompiledClasses.isJdks(declared)) {
      require(!Enum.class.isAssignableFrom(declared) && !declared.isInterface());
      var call = new Call(declared, name, type);
      readDeclarations(call);
      if (virtual) {
        virtualCalls.add(call);
      }
    } else if (COLLECTION.matcher(owner.descriptorString()).matches() && virtual) {
      if (!name.equals("size") && !name.equals("isEmpty")) {
        require(LOOK_UPS.contains(name));
        lookUp();
      }
    } else if (declared == Objects.class && name.equals("equals")) {
      lookUp();
    } else {
      require(isInert(owner) && !owner.isArray() && isInert(type.returnType()));
      for (ClassDesc parameter : type.parameterList()) {
        require(
            (isInert(parameter) && !parameter.isArray())
                || name.equals("equals")
                || parameter.descriptorString().equals(CharSequence.class.descriptorString()));
      }
    }
  }

  /** The JDK may compare or hash any object that the code has. */
  private void lookUp() {
    looksUp = true;
    virtualCalls.add(new Call(Object.class, "hashCode", MethodTypeDesc.ofDescriptor("()I")));
    virtualCalls.add(
        new Call(Object.class, "equals", MethodTypeDesc.ofDescriptor("(Ljava/lang/Object;)Z")));
    virtualCalls.add(
        new Call(
            Comparable.class, "compareTo", MethodTypeDesc.ofDescriptor("(Ljava/lang/Object;)I")));
  }

  /** Reads the method in its class and in each above, since access decides which of them runs. */
  private void readDeclarations(Call call) throws Unproved, ReflectiveOperationException {
    if (!read.add(call)) {
      return;
    }
    require(read.size() <= MOST_METHODS);
    boolean found = false;
    Class<?> owner = call.owner;
    for (; !CompiledClasses.isJdks(owner); owner = owner.getSuperclass()) {
      for (MethodModel method : CompiledClasses.of(owner).orElseThrow(Unproved::new).methods()) {
        if (method.methodName().equalsString(call.name)
            && method.methodTypeSymbol().equals(call.type)) {
          require((method.flags().flagsMask() & Modifier.NATIVE) == 0);
          found = true;
          for (Instruction instruction : CompiledClasses.instructions(method)) {
            check(instruction);
          }
        }
      }
    }
    boolean ofObject = owner == Object.class && Set.of("hashCode", "equals").contains(call.name);
    require(
        found || (ofObject && virtualCalls.contains(new Call(Object.class, call.name, call.type))));
  }

  private void check(Instruction instruction) throws Unproved, ReflectiveOperationException {
    switch (instruction) {
      case InvokeInstruction it ->
          call(
              it.owner().asSymbol(),
              it.name().stringValue(),
              it.typeSymbol(),
              it.opcode() == Opcode.INVOKEVIRTUAL || it.opcode() == Opcode.INVOKEINTERFACE);
      case InvokeDynamicInstruction it -> {
        require(it.bootstrapMethod().owner().displayName().equals("StringConcatFactory"));
        require(it.typeSymbol().parameterList().stream().allMatch(ReadingCode::isInert));
      }
      case FieldInstruction it -> {
        require(it.opcode() == Opcode.GETFIELD || it.opcode() == Opcode.GETSTATIC);
        if (!isInert(it.typeSymbol()) && !load(it.typeSymbol()).isEnum()) {
          require(it.opcode() == Opcode.GETFIELD);
          fields.add(field(load(it.owner().asSymbol()), it.name().stringValue()));
        }
      }
      default ->
          require(
              switch (instruction.opcode().kind()) {
                case LOAD, STORE, INCREMENT, BRANCH, LOOKUP_SWITCH, TABLE_SWITCH, RETURN -> true;
                case STACK, CONVERT, OPERATOR, CONSTANT, NOP -> true;
                case ARRAY_LOAD -> instruction.opcode() != Opcode.AALOAD;
                default -> false;
              });
    }
  }

  private static Field field(Class<?> owner, String name) throws Unproved {
    return Stream.<Class<?>>iterate(owner, Objects::nonNull, Class::getSuperclass)
        .flatMap(it -> Stream.of(it.getDeclaredFields()))
        .filter(it -> it.getName().equals(name))
        .findFirst()
        .orElseThrow(Unproved::new);
  }

  private Class<?> load(ClassDesc type) throws ClassNotFoundException {
    String descriptor = type.descriptorString();
    String name = type.isArray() ? descriptor : descriptor.substring(1, descriptor.length() - 1);
    return Class.forName(name.replace('/', '.'), false, loader);
  }

  /** Whether no method of such a value that this class allows runs the pipeline's code. */
  private static boolean isInert(ClassDesc type) {
    return INERT.matcher(type.descriptorString()).matches();
  }

  private static boolean isInert(Class<?> type) {
    return type.isEnum() || INERT.matcher(type.descriptorString()).matches();
  }

  private static boolean holdsInert(Field field) {
    return field.getGenericType() instanceof ParameterizedType generic
        && Stream.of(generic.getActualTypeArguments())
            .allMatch(it -> it instanceof Class<?> held && isInert(held));
  }

  static boolean isCollection(Class<?> type) {
    return COLLECTION.matcher(type.descriptorString()).matches();
  }

  private static void require(boolean holds) throws Unproved {
    if (!holds) {
      throw new Unproved();
    }
  }
}

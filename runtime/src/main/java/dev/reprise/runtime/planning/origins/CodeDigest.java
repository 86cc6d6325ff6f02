package dev.reprise.runtime.planning.origins;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Lookup;
import dev.reprise.api.Pipeline;
import dev.reprise.data.codec.Codec;
import dev.reprise.engine.graph.FusedStep;
import dev.reprise.engine.graph.TableHandle;
import dev.reprise.runtime.planning.origins.Bytecode.Method;
import java.lang.annotation.Annotation;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.nio.Buffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A digest of some functions: the values that they hold, and all the jar's code that they can
 * reach. It leaves out lines and the names of lambdas. An object of the JDK that it can't look into
 * counts by the code that defined the pipeline, since that made it.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class CodeDigest {
  private static final int PLAIN_LEVELS = 4;
  private static final Pattern CHANCE =
      Pattern.compile("nanoTime|currentTimeMillis|now|random(UUID)?|next(Int|Long|Double)");
  private static final Pattern CHANGES =
      Pattern.compile(
          "(add|remove|retain|put|set|replace|compute|poll|offer)\\w*|clear|merge|push|pop|sort|fill"
              + "|reverse|shuffle|swap|rotate");
  private static final Pattern IDENTITY = Pattern.compile("@\\p{XDigit}{4}");

  /** The names of the fields that the code may set outside a constructor. */
  final Set<String> written = new HashSet<>();

  /** Whether the code has a call that may change one of the JDK's collections. */
  boolean mayChangeCollections;

  private final Inspected version;
  private final Bytecode code;
  private final StringBuilder texts = new StringBuilder();
  private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
  private final List<Method> reached = new ArrayList<>();
  private final List<Object> held = new ArrayList<>();

  /** The classes that may have objects, and the signatures that may be called on any. */
  private final Set<Class<?>> met = new LinkedHashSet<>();

  private final Set<String> called = new HashSet<>();

  /** The static fields that the code uses, each after its class's name and a dot. */
  private final Set<String> statics = new HashSet<>();

  /** Whether it leaves out what is only handed to Reprise, which does not run in a definition. */
  private boolean defining;

  CodeDigest(Inspected version) {
    this.version = version;
    this.code = version.code;
  }

  static Inspected.Defining ofDefinition(Inspected version) {
    var all = new CodeDigest(version);
    all.defining = true;
    all.write(version.parameters);
    all.meet(version.definition);
    Bytecode.lineage(version.definition).stream()
        .flatMap(it -> version.code.methodsOf(it).stream())
        .filter(it -> it.name.equals("define"))
        .forEach(all::method);
    return new Inspected.Defining(all.finish(), all.statics);
  }

  /** Stands for what the definition may have put in an object that can't be looked into. */
  private void addDefinition() {
    write(defining ? "" : version.defining().digest());
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static String of(String text) {
    return HexFormat.of().formatHex(sha256().digest(text.getBytes(UTF_8)));
  }

  String finish() {
    int objects = 0;
    int methods = 0;
    do {
      while (objects < held.size() || methods < reached.size()) {
        if (objects < held.size()) {
          addParts(held.get(objects++));
        } else {
          addCode(reached.get(methods++));
        }
      }
      List.copyOf(met).forEach(this::addOverrides);
    } while (methods < reached.size());
    return of(texts.toString());
  }

  private void write(@Nullable Object text) {
    String all = String.valueOf(text);
    texts.append(all.length()).append(':').append(all);
  }

  CodeDigest value(@Nullable Object value) {
    switch (value) {
      case null -> write(null);
      case Class<?> it -> meet(it);
      case Enum<?> it -> {
        meet(it.getDeclaringClass());
        meet(value.getClass()); // A constant may have a body.
        write(it.name());
      }
      case TableHandle<?, ?> it -> write(it.name());
      case Object it when isConstant(it) -> write(it.getClass().getName() + " " + it);
      case Object it when it.getClass().getName().equals("dev.reprise.flink.FlinkJob") ->
          // Its functions may read those, and its other fields lead to the whole graph.
          Bytecode.fieldsOf(it.getClass()).stream()
              .filter(field -> field.getName().equals("parameters"))
              .forEach(field -> value(Bytecode.valueOf(field, it)));
      case Object it when !belongsToTheGraph(it) -> write(number(it, held));
      default -> {}
    }
    return this;
  }

  static boolean isConstant(Object value) {
    return Bytecode.isJdks(value.getClass())
        && !value.getClass().isHidden()
        && ValueOrigin.isConstant(Bytecode.describe(value.getClass()));
  }

  /** Such objects lead to every other function of the pipeline. */
  private boolean belongsToTheGraph(Object value) {
    Class<?> type = value.getClass();
    boolean isTheEngines =
        !type.isArray()
            && !code.isInJar(type)
            && !Bytecode.isJdks(type)
            && !type.isRecord()
            && !type.isHidden()
            && !type.getPackageName().equals(Pipeline.class.getPackageName())
            && !(value instanceof Lookup);
    return isTheEngines
        || value instanceof FusedStep
        || value instanceof Codec
        || value instanceof ClassLoader;
  }

  private <T> int number(T thing, List<T> queue) {
    return numbers.computeIfAbsent(
        thing,
        _ -> {
          queue.add(thing);
          return numbers.size();
        });
  }

  private void addParts(Object value) {
    Class<?> type = value.getClass();
    if (type.isArray()) {
      write(Array.getLength(value));
      for (int i = 0; i < Array.getLength(value); i++) {
        value(Array.get(value, i));
      }
    } else if (Proxy.isProxyClass(type)) {
      value(Proxy.getInvocationHandler(value));
    } else if (Bytecode.isJdks(type)) {
      addJdks(value);
    } else if (code.lambdaOf(value) instanceof Bytecode.Lambda lambda) {
      addHandle(lambda.host(), lambda.target());
      Stream.of(type.getInterfaces()).forEach(this::meet);
      lambda.captured().forEach(this::value);
    } else {
      meet(type);
      try {
        Bytecode.fieldsOf(type).forEach(it -> value(Bytecode.valueOf(it, value)));
      } catch (LinkageError _) {
        write(UUID.randomUUID());
      }
      addElements(value);
    }
  }

  private void addJdks(Object value) {
    Class<?> type = value.getClass();
    write(type.getName());
    if (type.isHidden()) {
      addCaptured(value);
    } else if (value instanceof Comparator<?> it
        && type.getSimpleName().startsWith("ReverseComparator")) {
      value(it.reversed()); // The reverse of a reversed one is the original.
    } else if (value instanceof Pattern it) {
      write(it.flags() + " " + it);
    } else if (value instanceof AtomicReference<?> it) {
      value(it.get());
    } else if (!addElements(value) && type != Object.class) {
      String text = value.toString();
      boolean byIdentity = IDENTITY.matcher(text).find();
      write(byIdentity ? "" : text);
      // A value such as a URI says all in its text, where a formatter leaves out its zone.
      if (byIdentity
          || value instanceof Buffer
          || !(value instanceof Comparable || value instanceof Number || value instanceof Member)) {
        addDefinition();
      }
    }
  }

  /**
   * The JDK's comparators are serializable, and its other functions are in a package that we open.
   */
  private void addCaptured(Object lambda) {
    if (Bytecode.formOf(lambda) instanceof SerializedLambda form) {
      IntStream.range(0, form.getCapturedArgCount()).forEach(it -> value(form.getCapturedArg(it)));
      return;
    }
    for (Field field : lambda.getClass().getDeclaredFields()) {
      value(field.trySetAccessible() ? Bytecode.valueOf(field, lambda) : UUID.randomUUID());
    }
  }

  /** A hash table's order may go by identities, so its plain keys are taken in their own. */
  private static Stream<?> inSteadyOrder(Object whole, Collection<?> keys) {
    boolean unordered = !(whole instanceof SequencedCollection || whole instanceof SequencedMap);
    return unordered && keys.stream().allMatch(CodeDigest::isSimple)
        ? keys.stream()
            .sorted(Comparator.comparing(it -> it instanceof Enum<?> one ? one.name() : "" + it))
        : keys.stream();
  }

  private static boolean isSimple(@Nullable Object value) {
    return value == null || value instanceof Enum || value instanceof Pattern || isConstant(value);
  }

  private boolean addElements(Object value) {
    switch (value) {
      case Set<?> it -> inSteadyOrder(it, it).forEach(this::value);
      case Collection<?> it -> it.forEach(this::value);
      case Map<?, ?> it ->
          inSteadyOrder(it, it.keySet()).toList().forEach(key -> value(key).value(it.get(key)));
      case Optional<?> it -> value(it.orElse(null));
      default -> {
        return false;
      }
    }
    value(
        value instanceof SortedMap<?, ?> map
            ? map.comparator()
            : value instanceof SortedSet<?> set ? set.comparator() : null);
    return true;
  }

  /** Reprise may make its objects as it decodes, so its constructors and annotations count. */
  private void meet(@Nullable Class<?> type) {
    write(type == null ? null : code.nameOf(type));
    if (type == null || !code.isInJar(type) || !met.add(type)) {
      return;
    }
    code.methodsOf(type).stream()
        .filter(it -> it.name.equals("<init>") || (type.isEnum() && it.name.equals("<clinit>")))
        .forEach(this::method);
    try {
      annotations(type);
      for (Field field : Bytecode.fieldsOf(type)) {
        write(field.getName());
        annotations(field);
      }
      if (type.isSealed()) {
        Stream.of(type.getPermittedSubclasses()).forEach(this::meet);
      }
    } catch (LinkageError | TypeNotPresentException e) {
      write(e); // A library may name classes that the jar lacks.
    }
  }

  /** A class that an annotation names, such as a converter, counts whole. */
  CodeDigest annotations(AnnotatedElement element) {
    for (Annotation each : element.getDeclaredAnnotations()) {
      if (each.annotationType().getName().startsWith("kotlin.")) {
        continue; // It describes every member of the class.
      }
      write(each);
      for (var member : each.annotationType().getDeclaredMethods()) {
        try {
          if (member.getReturnType() == Class.class && member.trySetAccessible()) {
            code.methodsOf((Class<?>) member.invoke(each)).forEach(this::method);
          }
        } catch (ReflectiveOperationException e) {
          write(e);
        }
      }
    }
    return this;
  }

  /** The methods that the jar's code calls by name, and those that the JDK or Reprise may. */
  private void addOverrides(Class<?> type) {
    Bytecode.Overrides all = code.overridesOf(type);
    for (Method method : all.methods()) {
      if ((called.contains(method.signature()) || all.outside().contains(method.name))
          && !numbers.containsKey(method)) {
        write(method.name);
        method(method);
      }
    }
  }

  CodeDigest method(Method method) {
    write(
        code.isInJar(method.owner) && !(defining && isOfLibrary(method.owner))
            ? number(method, reached)
            : method.owner.getName() + method.signature());
    return this;
  }

  private boolean isOfLibrary(Class<?> type) {
    return type.getName().startsWith("dev.reprise.") && !type.getName().startsWith(version.home);
  }

  private void addCode(Method method) {
    MethodOutline outline = version.outlines.computeIfAbsent(method, MethodOutline::of);
    texts.append(outline.shape());
    for (MethodOutline.Use use : outline.uses()) {
      if (defining && use.handedOver()) {
        continue;
      }
      switch (use.instruction()) {
        case FieldInstruction it -> addField(method, it, use.owner(), use.type());
        case InvokeInstruction it ->
            addCall(
                use.owner(),
                it.owner().asSymbol(),
                it.name().stringValue(),
                it.typeSymbol(),
                it.opcode() == Opcode.INVOKEVIRTUAL || it.opcode() == Opcode.INVOKEINTERFACE);
        case InvokeDynamicInstruction it -> {
          write(it.bootstrapMethod().methodName());
          for (var argument : it.bootstrapArgs()) {
            if (argument instanceof DirectMethodHandleDesc handle) {
              addHandle(method.owner, handle);
            } else {
              write(argument);
            }
          }
        }
        default -> meet(use.owner());
      }
    }
  }

  private void addHandle(Class<?> user, DirectMethodHandleDesc handle) {
    switch (handle.kind()) {
      case GETTER, SETTER, STATIC_GETTER, STATIC_SETTER -> write(handle);
      case CONSTRUCTOR -> {
        meet(Bytecode.load(user, handle.owner()));
        write(handle.lookupDescriptor());
      }
      default ->
          addCall(
              Bytecode.load(user, handle.owner()),
              handle.owner(),
              handle.methodName(),
              MethodTypeDesc.ofDescriptor(handle.lookupDescriptor()),
              handle.kind().name().endsWith("VIRTUAL")
                  && !handle.methodName().startsWith("lambda$"));
    }
  }

  private void addCall(
      @Nullable Class<?> declared,
      ClassDesc owner,
      String name,
      MethodTypeDesc type,
      boolean virtual) {
    if (virtual) {
      called.add(name + type.descriptorString());
      meet(declared);
    }
    if (!mayChangeCollections
        && declared != null
        && declared.getPackageName().equals("java.util")) {
      mayChangeCollections = CHANGES.matcher(name).matches();
    }
    if (declared == Pipeline.class && name.equals("parameter")) {
      write(version.parameters);
    } else if (name.startsWith("getResource") || name.equals("getBundle")) {
      write(version.resources);
    }
    if (code.find(declared, name, type) instanceof Method found) {
      method(found);
    } else {
      write(owner.descriptorString() + name + type.descriptorString());
    }
  }

  private void addField(
      Method user, FieldInstruction field, @Nullable Class<?> owner, @Nullable Class<?> type) {
    String name = field.name().stringValue();
    if (defining && owner != null && !user.name.equals(ConstantDescs.CLASS_INIT_NAME)) {
      statics.add(owner.getName() + "." + name);
    }
    if (field.opcode() == Opcode.GETSTATIC && owner != null) {
      staticField(owner, name, field.typeSymbol());
    } else {
      write(name);
      meet(owner);
      meet(type); // The JDK may call its toString.
      meetContents(owner, name);
    }
    if (field.opcode() == Opcode.PUTFIELD && !user.name.equals("<init>")) {
      written.add(name);
    }
  }

  /** The JDK may print, hash or compare whatever a field holds, as in an Optional or a list. */
  private void meetContents(@Nullable Class<?> owner, String field) {
    if (owner == null || !code.isInJar(owner)) {
      return;
    }
    try {
      Bytecode.fieldsOf(owner).stream()
          .filter(it -> it.getName().equals(field))
          .flatMap(it -> Bytecode.classesIn(it.getGenericType()))
          .filter(code::isInJar)
          .forEach(this::meet);
    } catch (LinkageError | TypeNotPresentException e) {
      write(e);
    }
  }

  /** Takes its value if that is plain, and otherwise the code that may have set it. */
  CodeDigest staticField(Class<?> owner, String name, ClassDesc type) {
    write(owner.getName() + "." + name);
    if (!code.isInJar(owner) || name.startsWith("$assertions")) {
      return this;
    }
    boolean isOwn = owner.getName().startsWith(version.home);
    boolean known =
        isOwn
            && version.loaded.contains(owner.getName())
            && !name.startsWith("$")
            && !(ValueOrigin.isConstant(type) && startsByChance(owner))
            && addPlainValue(owner, name);
    boolean mayBeFilled = ValueOrigin.mayChange(type) && !name.startsWith("$");
    for (Method method : code.settersOf(owner, name)) {
      boolean initializes = method.name.equals(ConstantDescs.CLASS_INIT_NAME);
      if (!(known && initializes)) {
        method(method);
        mayBeFilled |= !initializes;
      }
    }
    if (isOwn && !known && (mayBeFilled || !isFinal(owner, name))) {
      write(version.parameters);
      if (!defining && version.defining().statics().contains(owner.getName() + "." + name)) {
        addDefinition();
      }
    }
    return this;
  }

  /** It is as {@code define} left it, in a copy of the classes that can have no effects outside. */
  private boolean addPlainValue(Class<?> owner, String name) {
    Object value;
    try {
      value = Bytecode.valueOf(owner.getDeclaredField(name), owner);
    } catch (NoSuchFieldException | LinkageError _) {
      return false;
    }
    boolean plain = isPlain(value, PLAIN_LEVELS);
    if (plain) {
      value(value);
    }
    return plain;
  }

  /** Whether it is only data: constants, in collections and in the pipeline's own objects. */
  private boolean isPlain(@Nullable Object value, int levels) {
    if (value == null || isSimple(value)) {
      return true;
    }
    Class<?> type = value.getClass();
    Stream<?> parts =
        switch (value) {
          case Collection<?> it -> it.stream();
          case Map<?, ?> it -> Stream.concat(it.keySet().stream(), it.values().stream());
          default ->
              code.isInJar(type) && !type.isHidden() && type.getName().startsWith(version.home)
                  ? Bytecode.fieldsOf(type).stream().map(it -> Bytecode.valueOf(it, value))
                  : null;
        };
    return parts != null && levels > 0 && parts.allMatch(it -> isPlain(it, levels - 1));
  }

  /** Whether the class's initializer reads a clock or draws a random value. */
  private boolean startsByChance(Class<?> owner) {
    return code.methodsOf(owner).stream()
        .filter(it -> it.name.equals(ConstantDescs.CLASS_INIT_NAME))
        .flatMap(it -> it.code().stream())
        .anyMatch(
            it -> it instanceof InvokeInstruction call && CHANCE.matcher(call.name()).matches());
  }

  private static boolean isFinal(Class<?> owner, String name) {
    try {
      return Modifier.isFinal(owner.getDeclaredField(name).getModifiers());
    } catch (NoSuchFieldException | LinkageError _) {
      return false;
    }
  }

  static boolean sets(Method method, Opcode put, String field) {
    return method.code().stream()
        .anyMatch(it ->
            it instanceof FieldInstruction set
                && set.opcode() == put
                && set.name().equalsString(field));
  }
}

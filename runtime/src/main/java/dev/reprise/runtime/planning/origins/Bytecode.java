package dev.reprise.runtime.planning.origins;

import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The methods of one version of a pipeline, as they were compiled, and those of Reprise. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class Bytecode {
  /** One method. It has no instructions if it is abstract or native. */
  static final class Method {
    final Class<?> owner;
    final String name;
    final MethodTypeDesc type;
    final boolean isStatic;
    private final String signature;
    private final MethodModel model;
    private final List<Instruction> code = new ArrayList<>();
    private final Map<Label, Integer> places = new HashMap<>();
    private final List<ExceptionCatch> handlers = new ArrayList<>();

    private Method(Class<?> owner, MethodModel model) {
      this.owner = owner;
      this.model = model;
      name = model.methodName().stringValue();
      type = model.methodTypeSymbol();
      signature = name + type.descriptorString();
      isStatic = model.flags().has(AccessFlag.STATIC);
    }

    boolean hasCode() {
      return model.code().isPresent();
    }

    List<Instruction> code() {
      if (code.isEmpty() && model.code().orElse(null) instanceof CodeModel body) {
        for (CodeElement element : body) {
          switch (element) {
            case Instruction it -> code.add(it);
            case LabelTarget it -> places.put(it.label(), code.size());
            case ExceptionCatch it -> handlers.add(it);
            default -> {}
          }
        }
      }
      return code;
    }

    /** Follows {@link #code}, as {@link #placeOf} does. */
    List<ExceptionCatch> handlers() {
      return handlers;
    }

    int placeOf(Label label) {
      return places.getOrDefault(label, code.size());
    }

    String signature() {
      return signature;
    }
  }

  /** A function object, which passes what it has captured and then its arguments to a target. */
  record Lambda(
      Class<?> host,
      String method,
      DirectMethodHandleDesc target,
      List<@Nullable Object> captured) {}

  private final ClassLoader jar;
  private final Map<Class<?>, List<Method>> methods = new HashMap<>();

  // Each digest of a function that uses a library asks the same of thousands of classes.
  private final Map<Class<?>, Map<String, Method>> bySignature = new HashMap<>();
  private final Map<Class<?>, Map<String, List<Method>>> setters = new HashMap<>();
  private final Map<Class<?>, Overrides> overrides = new HashMap<>();

  /**
   * The jar's instance methods that an object of one class has.
   *
   * @param outside the names of those that it has from outside the jar, whence they may be called
   */
  record Overrides(List<Method> methods, Set<String> outside) {}

  Bytecode(ClassLoader jar) {
    this.jar = jar;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isInJar(Class<?> type) {
    return type.getClassLoader() == jar && !type.isArray();
  }

  static boolean isJdks(Class<?> type) {
    return type.getModule().isNamed();
  }

  /** There are none for a class of the JDK or a lambda's. */
  List<Method> methodsOf(Class<?> type) {
    return isJdks(type) || type.isHidden() || type.isArray()
        ? List.of()
        : methods.computeIfAbsent(type, Bytecode::read);
  }

  private static List<Method> read(Class<?> type) {
    String file = type.getName().replace('.', '/') + ".class";
    try (InputStream in = type.getClassLoader().getResourceAsStream(file)) {
      return in == null
          ? List.of()
          : ClassFile.of().parse(in.readAllBytes()).methods().stream()
              .map(it -> new Method(type, it))
              .sorted(Comparator.comparing(Method::signature))
              .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The class, then its superclasses, and then their interfaces. */
  static Set<Class<?>> lineage(Class<?> type) {
    List<Class<?>> all = new ArrayList<>();
    for (Class<?> each = type; each != null; each = each.getSuperclass()) {
      all.add(each);
    }
    for (int i = 0; i < all.size(); i++) {
      all.addAll(List.of(all.get(i).getInterfaces()));
    }
    return new LinkedHashSet<>(all);
  }

  /** The code that a call on that class runs, or null if it is the JDK's or is abstract. */
  @Nullable Method find(@Nullable Class<?> type, String name, MethodTypeDesc signature) {
    return type == null
        ? null
        : bySignature.computeIfAbsent(type, this::index).get(name + signature.descriptorString());
  }

  private Map<String, Method> index(Class<?> type) {
    Map<String, Method> all = new HashMap<>();
    inheritedBy(type).filter(Method::hasCode).forEach(it -> all.putIfAbsent(it.signature, it));
    return all;
  }

  private Stream<Method> inheritedBy(Class<?> type) {
    return lineage(type).stream().flatMap(it -> methodsOf(it).stream());
  }

  /** The methods of the class and its supertypes that set a static field with this name. */
  List<Method> settersOf(Class<?> type, String field) {
    return setters.computeIfAbsent(type, this::indexSetters).getOrDefault(field, List.of());
  }

  private Map<String, List<Method>> indexSetters(Class<?> type) {
    Map<String, List<Method>> all = new HashMap<>();
    for (Method method : inheritedBy(type).toList()) {
      method.code().stream()
          .filter(it -> it.opcode() == Opcode.PUTSTATIC)
          .map(it -> ((FieldInstruction) it).name().stringValue())
          .distinct()
          .forEach(name -> all.computeIfAbsent(name, _ -> new ArrayList<>()).add(method));
    }
    return all;
  }

  Overrides overridesOf(Class<?> type) {
    return overrides.computeIfAbsent(
        type,
        _ ->
            new Overrides(
                inheritedBy(type).filter(it -> !it.isStatic && isInJar(it.owner)).toList(),
                lineage(type).stream()
                    .filter(it -> !isInJar(it))
                    .flatMap(it -> Stream.of(it.getDeclaredMethods()))
                    .map(it -> it.getName())
                    .filter(it -> !it.equals("define"))
                    .collect(Collectors.toSet())));
  }

  /** The class that code of {@code user} means, or null if that is primitive or missing. */
  static @Nullable Class<?> load(Class<?> user, ClassDesc type) {
    String descriptor = type.descriptorString();
    try {
      return type.isClassOrInterface()
          ? Class.forName(
              descriptor.substring(1, descriptor.length() - 1).replace('/', '.'),
              false,
              user.getClassLoader())
          : null;
    } catch (ClassNotFoundException | LinkageError _) {
      return null;
    }
  }

  /** Those of the class and its superclasses, but for the JDK's. */
  static List<Field> fieldsOf(Class<?> type) {
    return lineage(type).stream()
        .filter(it -> !isJdks(it))
        .flatMap(it -> Stream.of(it.getDeclaredFields()))
        .filter(it -> !Modifier.isStatic(it.getModifiers()))
        .sorted(Comparator.comparing(Field::getName))
        .toList();
  }

  /** The classes that a type names, with those of its arguments and elements. */
  static Stream<Class<?>> classesIn(Type type) {
    return switch (type) {
      case Class<?> it -> it.isArray() ? classesIn(it.componentType()) : Stream.of(it);
      case ParameterizedType it ->
          Stream.concat(Stream.of(it.getRawType()), Stream.of(it.getActualTypeArguments()))
              .flatMap(Bytecode::classesIn);
      case GenericArrayType it -> classesIn(it.getGenericComponentType());
      case WildcardType it -> classesIn(it.getUpperBounds()[0]);
      default -> Stream.empty();
    };
  }

  static @Nullable Object valueOf(Field field, Object holder) {
    try {
      field.setAccessible(true);
      return field.get(holder);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The target of an instruction that makes a lambda, or null for any other. */
  static @Nullable DirectMethodHandleDesc targetOf(InvokeDynamicInstruction site) {
    return site.bootstrapMethod().owner().displayName().equals("LambdaMetafactory")
            && site.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc target
        ? target
        : null;
  }

  /**
   * Null unless the object is a lambda that tells its target, as all in the jar do, or if all of
   * its class's lambdas that it may be do the same.
   */
  @Nullable Lambda lambdaOf(Object function) {
    Class<?> type = function.getClass();
    int end = type.getName().indexOf("$$Lambda");
    Class<?> host =
        !type.isHidden() || isJdks(type) || end < 0
            ? null
            : load(type, ClassDesc.of(type.getName().substring(0, end)));
    if (host == null) {
      return null;
    }
    List<Field> fields = List.of(type.getDeclaredFields());
    List<@Nullable Object> captured = new ArrayList<>();
    fields.forEach(it -> captured.add(valueOf(it, function)));
    if (function instanceof Serializable) {
      SerializedLambda form = formOf(function);
      return form == null
          ? null
          : new Lambda(host, form.getFunctionalInterfaceMethodName(), targetOf(form), captured);
    }
    var made =
        MethodTypeDesc.of(
            describe(type.getInterfaces()[0]),
            fields.stream().map(it -> describe(it.getType())).toList());
    List<Lambda> found = new ArrayList<>();
    for (Method method : methodsOf(host)) {
      for (Instruction each : method.code()) {
        if (each instanceof InvokeDynamicInstruction site
            && site.typeSymbol().equals(made)
            && site.bootstrapMethod().methodName().equals("metafactory")
            && targetOf(site) instanceof DirectMethodHandleDesc target) {
          found.add(new Lambda(host, site.name().stringValue(), target, captured));
        }
      }
    }
    return found.stream().map(this::textOf).distinct().count() == 1 ? found.getFirst() : null;
  }

  /** Two lambdas have one text only if they do the same. Instructions don't print their jumps. */
  private Object textOf(Lambda lambda) {
    DirectMethodHandleDesc target = lambda.target;
    Method body =
        target.methodName().startsWith("lambda$")
            ? find(
                lambda.host,
                target.methodName(),
                MethodTypeDesc.ofDescriptor(target.lookupDescriptor()))
            : null;
    return body != null
            && body.code().stream()
                .allMatch(it ->
                    it instanceof LoadInstruction
                        || it instanceof FieldInstruction
                        || it instanceof InvokeInstruction
                        || it instanceof ReturnInstruction)
        ? body.code().toString()
        : target;
  }

  static ClassDesc describe(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }

  /** Null unless the object is a serializable lambda. Nothing that it holds is written. */
  static @Nullable SerializedLambda formOf(Object lambda) {
    List<SerializedLambda> forms = new ArrayList<>();
    try (var out =
        new ObjectOutputStream(OutputStream.nullOutputStream()) {
          {
            enableReplaceObject(true);
          }

          @Override
          protected @Nullable Object replaceObject(Object replaced) {
            if (replaced instanceof SerializedLambda form) {
              forms.add(form);
            }
            return null;
          }
        }) {
      out.writeObject(lambda);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return forms.isEmpty() ? null : forms.getFirst();
  }

  /** A lambda's class is named by its address, which only those outside the jars share. */
  String nameOf(Class<?> type) {
    return type.isHidden() && isInJar(type)
        ? type.getName().replaceFirst("/.*", "")
        : type.getName();
  }

  private static DirectMethodHandleDesc targetOf(SerializedLambda form) {
    int kind = form.getImplMethodKind();
    return MethodHandleDesc.of(
        DirectMethodHandleDesc.Kind.valueOf(kind, kind == MethodHandleInfo.REF_invokeInterface),
        form.getImplClass().startsWith("[")
            ? ClassDesc.ofDescriptor(form.getImplClass())
            : ClassDesc.ofInternalName(form.getImplClass()),
        form.getImplMethodName(),
        form.getImplMethodSignature());
  }
}

package dev.reprise.data.codec;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.lang.invoke.MethodType.methodType;
import static java.util.stream.Collectors.groupingBy;

import dev.reprise.types.OwnForm;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a hidden class that is specialised to one record type. The class lives in the engine's
 * package and reaches the record through constant method handles, which the JIT inlines. So the
 * record may be private or in any class loader, and is unloaded together with the class.
 */
public final class ClassMaker {
  private record Constant(Object value, ClassDesc type) {}

  private static final List<Class<?>> DIRECT =
      List.of(boolean.class, int.class, long.class, float.class, double.class, String.class);

  private static final ClassValue<Map<String, List<Method>>> METHODS =
      new ClassValue<>() {
        @Override
        protected Map<String, List<Method>> computeValue(Class<?> owner) {
          return Arrays.stream(owner.getDeclaredMethods()).collect(groupingBy(Method::getName));
        }
      };

  private final Lookup lookup;
  private final Class<?> record;
  private final OwnForm.@Nullable Fields own;
  private final ClassDesc self;
  private final List<Consumer<ClassBuilder>> methods = new ArrayList<>();
  private final List<Constant> constants = new ArrayList<>();

  public ClassMaker(Lookup lookup, Class<?> record) {
    this(lookup, record, OwnForm.SAME);
  }

  /**
   * Its code takes and makes values of this form, in place of the record that stands in for them.
   */
  public ClassMaker(Lookup lookup, Class<?> record, OwnForm form) {
    this.own = form instanceof OwnForm.Fields it ? it : null;
    this.lookup = lookup;
    this.record = record;
    self = ClassDesc.of(lookup.lookupClass().getName() + "$" + record.getSimpleName());
  }

  /** Whether a component has read and write methods of its own type, such as readLong. */
  public static boolean isDirect(RecordComponent component, Shape shape) {
    return shape.kind() != Kind.NULLABLE && DIRECT.contains(component.getType());
  }

  /** The name of such a method. */
  public static String directName(String verb, RecordComponent component) {
    return directName(verb, component.getType());
  }

  static String directName(String verb, Class<?> type) {
    String name = type.getSimpleName();
    return verb + Character.toUpperCase(name.charAt(0)) + name.substring(1);
  }

  /** A component's type in generated code: its own if it is direct, otherwise Object. */
  public static Class<?> carrier(RecordComponent component, Shape shape) {
    return isDirect(component, shape) ? component.getType() : Object.class;
  }

  /** Implements the one method of that name in {@code owner}. */
  public void implement(Class<?> owner, String name, Consumer<CodeBuilder> body) {
    MethodTypeDesc type = describe(find(owner, name));
    methods.add(builder -> builder.withMethodBody(name, type, ACC_PUBLIC, body));
  }

  /** Calls the one method of that name in {@code owner}. */
  public static void call(CodeBuilder code, Class<?> owner, String name) {
    Method method = find(owner, name);
    if (Modifier.isStatic(method.getModifiers())) {
      code.invokestatic(describe(owner), name, describe(method), owner.isInterface());
    } else if (owner.isInterface()) {
      code.invokeinterface(describe(owner), name, describe(method));
    } else {
      code.invokevirtual(describe(owner), name, describe(method));
    }
  }

  /** Pushes an object that the JIT treats as a constant. */
  public void push(CodeBuilder code, Object value, Class<?> type) {
    code.getstatic(self, "c" + constants.size(), describe(type));
    constants.add(new Constant(value, describe(type)));
  }

  /** The form in which a component is got, and must be given to {@link #construct}. */
  public OwnForm formOf(RecordComponent component) {
    return own == null ? OwnForm.SAME : own.forms().get(indexOf(component));
  }

  private int indexOf(RecordComponent component) {
    return Arrays.stream(record.getRecordComponents())
        .map(RecordComponent::getName)
        .toList()
        .indexOf(component.getName());
  }

  /** Refuses a null in place of the record, and leaves an object of a subclass to the stand-in. */
  public void requireRecord(CodeBuilder code, int recordSlot) {
    call(
        code.aload(recordSlot).loadConstant("A " + record.getSimpleName()), Coder.class, "present");
    if (own == null) {
      code.pop();
    } else {
      push(code, own.type(), Class.class);
      call(code, OwnParts.class, "requireExactly");
    }
  }

  /** Pushes a direct component of the record in a local, refusing null. */
  public void getDirect(CodeBuilder code, RecordComponent component, int recordSlot) {
    get(code, component, component.getType(), recordSlot);
    if (component.getType() == String.class) {
      call(code.dup().loadConstant(Schemas.where(component)), Coder.class, "present");
      code.pop();
    }
  }

  /** Pushes any component of the record in a local, as an Object. */
  public void getBoxed(CodeBuilder code, RecordComponent component, int recordSlot) {
    get(code, component, Object.class, recordSlot);
  }

  private void get(CodeBuilder code, RecordComponent component, Class<?> as, int recordSlot) {
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    try {
      MethodHandle getter =
          own == null ? lookup.unreflect(accessor) : own.getters().get(indexOf(component));
      invoke(code, getter.asType(methodType(as, Object.class)), () -> code.aload(recordSlot));
    } catch (IllegalAccessException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  /** Pushes a new record. {@code argument} pushes the component of an index, as its carrier. */
  public void construct(CodeBuilder code, Shape shape, IntConsumer argument) {
    RecordComponent[] components = record.getRecordComponents();
    var declared = new Class<?>[components.length];
    var carriers = new Class<?>[components.length];
    for (int i = 0; i < components.length; i++) {
      declared[i] = components[i].getType();
      carriers[i] = carrier(components[i], shape.member(i).shape());
    }
    if (own != null && !own.setters().isEmpty()) {
      fill(code, own, carriers, argument);
      return;
    }
    try {
      var constructor = record.getDeclaredConstructor(declared);
      constructor.setAccessible(true);
      invoke(
          code,
          (own == null ? lookup.unreflectConstructor(constructor) : own.create())
              .asType(methodType(Object.class, carriers)),
          () -> IntStream.range(0, components.length).forEach(argument));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  private void fill(
      CodeBuilder code, OwnForm.Fields own, Class<?>[] carriers, IntConsumer argument) {
    int made = code.allocateLocal(TypeKind.REFERENCE);
    invoke(code, own.create().asType(methodType(Object.class)), () -> {});
    code.astore(made);
    for (int i = 0; i < carriers.length; i++) {
      int field = i;
      invoke(
          code,
          own.setters().get(i).asType(methodType(void.class, Object.class, carriers[i])),
          () -> {
            code.aload(made);
            argument.accept(field);
          });
    }
    code.aload(made);
  }

  /** Calls a handle that the JIT treats as a constant, with what {@code arguments} pushes. */
  public void invoke(CodeBuilder code, MethodHandle handle, Runnable arguments) {
    push(code, handle, MethodHandle.class);
    arguments.run();
    code.invokevirtual(
        CD_MethodHandle, "invokeExact", handle.type().describeConstable().orElseThrow());
  }

  /** Defines the class, and returns its only instance. */
  public Object make(Class<?>... interfaces) {
    byte[] bytes =
        ClassFile.of()
            .build(
                self,
                builder -> {
                  builder.withInterfaceSymbols(
                      Arrays.stream(interfaces).map(ClassMaker::describe).toList());
                  methods.forEach(method -> method.accept(builder));
                  initialisers(builder);
                });
    try {
      List<Object> data = constants.stream().map(Constant::value).toList();
      return lookup
          .defineHiddenClassWithClassData(bytes, data, true)
          .lookupClass()
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  private void initialisers(ClassBuilder builder) {
    for (int i = 0; i < constants.size(); i++) {
      builder.withField("c" + i, constants.get(i).type, ACC_STATIC | ACC_FINAL);
    }
    var data =
        DynamicConstantDesc.ofNamed(
            ConstantDescs.BSM_CLASS_DATA, ConstantDescs.DEFAULT_NAME, ConstantDescs.CD_List);
    builder.withMethodBody(
        CLASS_INIT_NAME,
        MTD_void,
        ACC_STATIC,
        code -> {
          for (int i = 0; i < constants.size(); i++) {
            call(code.loadConstant(data).loadConstant(i), List.class, "get");
            code.checkcast(constants.get(i).type).putstatic(self, "c" + i, constants.get(i).type);
          }
          code.return_();
        });
    builder.withMethodBody(
        INIT_NAME,
        MTD_void,
        ACC_PUBLIC,
        code -> code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_());
  }

  private static Method find(Class<?> owner, String name) {
    List<Method> found = METHODS.get(owner).getOrDefault(name, List.of());
    if (found.size() != 1) {
      throw new LinkageError(owner.getName() + " must have exactly one method called " + name);
    }
    return found.getFirst();
  }

  private static MethodTypeDesc describe(Method method) {
    return methodType(method.getReturnType(), method.getParameterTypes())
        .describeConstable()
        .orElseThrow();
  }

  public static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}

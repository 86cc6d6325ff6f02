package dev.reprise.types;

import static java.lang.classfile.ClassFile.ACC_ABSTRACT;
import static java.lang.classfile.ClassFile.ACC_ENUM;
import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_INTERFACE;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_Enum;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.reprise.api.JsonName;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationElement;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Signature;
import java.lang.classfile.TypeAnnotation;
import java.lang.classfile.TypeAnnotation.TypePathComponent;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.PermittedSubclassesAttribute;
import java.lang.classfile.attribute.RecordAttribute;
import java.lang.classfile.attribute.RecordComponentInfo;
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.lang.classfile.attribute.RuntimeVisibleTypeAnnotationsAttribute;
import java.lang.classfile.attribute.SignatureAttribute;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.TypeDescriptor;
import java.lang.runtime.ObjectMethods;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Generates and loads the records, enums and sealed interfaces that stand in for one type's parts.
 * Each has its original's name, so that schemas, errors and upgrades speak of the pipeline's
 * classes.
 */
final class StandInLoader extends ClassLoader {
  /** A method has room for 255, and method handles need a few of those. */
  private static final int MAX_SLOTS = 240;

  private static final ClassDesc RECORD = describe(Record.class);
  private static final DirectMethodHandleDesc OBJECT_METHODS =
      MethodHandleDesc.ofMethod(
          DirectMethodHandleDesc.Kind.STATIC,
          describe(ObjectMethods.class),
          "bootstrap",
          MethodTypeDesc.of(
              ConstantDescs.CD_Object,
              ConstantDescs.CD_MethodHandles_Lookup,
              CD_String,
              describe(TypeDescriptor.class),
              ConstantDescs.CD_Class,
              CD_String,
              ConstantDescs.CD_MethodHandle.arrayType()));
  private static final Annotation NULLABLE = Annotation.of(describe(Nullable.class));

  private final List<NamedType> all;
  private @Nullable List<StandIn.Initial> initials;
  private final Map<String, byte[]> files = new HashMap<>();

  /** The classes that stand-ins refer to. */
  private final Map<String, Class<?>> others =
      new HashMap<>(
          Map.of(
              JsonName.class.getName(), JsonName.class, Nullable.class.getName(), Nullable.class));

  StandInLoader(List<NamedType> all) {
    super("stand-ins", getPlatformClassLoader());
    this.all = all;
    for (NamedType named : all) {
      if (named.replaced) {
        files.put(
            named.standInName(), ClassFile.of().build(describe(named), file -> write(named, file)));
      }
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    byte[] file = files.get(name);
    Class<?> found = file != null ? defineClass(name, file, 0, file.length) : others.get(name);
    if (found == null) {
      throw new ClassNotFoundException(name);
    }
    return found;
  }

  /** A source looks at a record's constructor before it generates a parser that calls it. */
  @Override
  public @Nullable InputStream getResourceAsStream(String path) {
    byte[] file = files.get(path.replaceFirst("\\.class$", "").replace('/', '.'));
    return file == null ? null : new ByteArrayInputStream(file);
  }

  Class<?> standIn(NamedType named) throws ClassNotFoundException {
    return named.replaced ? loadClass(named.standInName()) : named.type();
  }

  boolean hidesMaps() {
    return all.stream()
        .flatMap(it -> it.fields.stream())
        .noneMatch(field ->
            field.has(node ->
                node instanceof TypeNode.Holder it && it.storedAs() == Map.class && !it.mutable()));
  }

  /** Only a type that is read from input is asked. */
  synchronized List<StandIn.Initial> initials() {
    if (initials == null) {
      List<StandIn.Initial> found = new ArrayList<>();
      for (NamedType named : all) {
        try {
          if (named.structure instanceof ClassStructure it) {
            found.addAll(Initials.of(named, it, this));
          }
        } catch (ReflectiveOperationException e) {
          throw TypeGraph.refusal(named.type().getSimpleName(), e.toString());
        }
      }
      initials = found;
    }
    return initials;
  }

  private void write(NamedType named, ClassBuilder file) {
    file.withInterfaceSymbols(
        all.stream()
            .filter(it -> it.replaced && it.cases.contains(named))
            .map(StandInLoader::describe)
            .toList());
    file.with(jsonName(named.jsonName));
    if (named.structure != null) {
      writeRecord(named, file);
    } else if (named.type().isEnum()) {
      writeEnum(named, file);
    } else {
      file.withFlags(ACC_PUBLIC | ACC_INTERFACE | ACC_ABSTRACT);
      file.with(
          PermittedSubclassesAttribute.ofSymbols(
              named.cases.stream().map(StandInLoader::describe).toList()));
    }
  }

  private void writeRecord(NamedType named, ClassBuilder file) {
    ClassDesc self = describe(named);
    List<RecordComponentInfo> components = new ArrayList<>();
    for (int i = 0; i < named.fields.size(); i++) {
      NamedType.Member member = named.members.get(i);
      List<TypeAnnotation> nullables = new ArrayList<>();
      String signature = signature(named.fields.get(i), false, List.of(), nullables);
      ClassDesc type = ClassDesc.ofDescriptor(signature.replaceFirst("<.*>", ""));
      components.add(
          RecordComponentInfo.of(
              member.name(),
              type,
              SignatureAttribute.of(Signature.parseFrom(signature)),
              RuntimeVisibleTypeAnnotationsAttribute.of(nullables),
              jsonName(member.jsonName())));
      file.withField(member.name(), type, ACC_PRIVATE | ACC_FINAL);
      file.withMethodBody(
          member.name(),
          MethodTypeDesc.of(type),
          ACC_PUBLIC,
          code -> code.aload(0).getfield(self, member.name(), type).return_(TypeKind.from(type)));
    }
    List<ClassDesc> types = components.stream().map(RecordComponentInfo::descriptorSymbol).toList();
    if (types.stream().mapToInt(it -> TypeKind.from(it).slotSize()).sum() > MAX_SLOTS) {
      throw TypeGraph.refusal(
          named.type().getSimpleName(),
          "it has over "
              + MAX_SLOTS
              + " fields, counting each long and double twice. Group some in a class of their own");
    }
    file.withFlags(ACC_PUBLIC | ACC_FINAL)
        .withSuperclass(RECORD)
        .with(RecordAttribute.of(components));
    file.withMethodBody(
        INIT_NAME,
        MethodTypeDesc.of(CD_void, types),
        ACC_PUBLIC,
        code -> {
          code.aload(0).invokespecial(RECORD, INIT_NAME, ConstantDescs.MTD_void);
          for (int i = 0; i < types.size(); i++) {
            code.aload(0).loadLocal(TypeKind.from(types.get(i)), code.parameterSlot(i));
            code.putfield(self, named.members.get(i).name(), types.get(i));
          }
          code.return_();
        });
    writeObjectMethods(self, components, file);
  }

  /** Sets and maps need them. They go by the fields, as a compiled record's do. */
  private static void writeObjectMethods(
      ClassDesc self, List<RecordComponentInfo> components, ClassBuilder file) {
    List<ConstantDesc> arguments = new ArrayList<>(List.of(self, ""));
    components.forEach(it ->
        arguments.add(
            MethodHandleDesc.ofField(
                DirectMethodHandleDesc.Kind.GETTER,
                self,
                it.name().stringValue(),
                it.descriptorSymbol())));
    for (String name : List.of("equals", "hashCode")) {
      boolean equals = name.equals("equals");
      MethodTypeDesc type =
          equals
              ? MethodTypeDesc.of(ConstantDescs.CD_boolean, ConstantDescs.CD_Object)
              : MethodTypeDesc.of(CD_int);
      var site =
          DynamicCallSiteDesc.of(
              OBJECT_METHODS,
              name,
              type.insertParameterTypes(0, self),
              arguments.toArray(ConstantDesc[]::new));
      file.withMethodBody(
          name,
          type,
          ACC_PUBLIC,
          code -> (equals ? code.aload(0).aload(1) : code.aload(0)).invokedynamic(site).ireturn());
    }
  }

  /** Gives the stored type as a class file has it, and notes each part that may be null. */
  private String signature(
      TypeNode node,
      boolean nullable,
      List<TypePathComponent> path,
      List<TypeAnnotation> nullables) {
    boolean mayBeNull = nullable || node.type().nullable();
    if (node instanceof TypeNode.Converted converted) {
      return signature(converted.stored(), mayBeNull, path, nullables);
    }
    if (mayBeNull) {
      nullables.add(TypeAnnotation.of(TypeAnnotation.TargetInfo.ofField(), path, NULLABLE));
    }
    if (node instanceof TypeNode.Holder holder) {
      var text = new StringBuilder("L" + holder.storedAs().getName().replace('.', '/') + "<");
      for (int i = 0; i < holder.held().size(); i++) {
        List<TypePathComponent> inside = new ArrayList<>(path);
        inside.add(TypePathComponent.of(TypePathComponent.Kind.TYPE_ARGUMENT, i));
        text.append(signature(holder.held().get(i), false, inside, nullables));
      }
      return text + ">;";
    }
    if (node instanceof TypeNode.Named named && named.target().replaced) {
      return describe(named.target()).descriptorString();
    }
    others.put(node.type().raw().getName(), node.type().raw());
    return node.type().raw().descriptorString();
  }

  private static void writeEnum(NamedType named, ClassBuilder file) {
    ClassDesc self = describe(named);
    MethodTypeDesc init = MethodTypeDesc.of(CD_void, CD_String, CD_int);
    file.withFlags(ACC_PUBLIC | ACC_FINAL | ACC_ENUM).withSuperclass(CD_Enum);
    file.withMethodBody(
        INIT_NAME,
        init,
        ACC_PRIVATE,
        code -> code.aload(0).aload(1).iload(2).invokespecial(CD_Enum, INIT_NAME, init).return_());
    for (NamedType.Member constant : named.members) {
      file.withField(
          constant.name(),
          self,
          field ->
              field
                  .withFlags(ACC_PUBLIC | ACC_STATIC | ACC_FINAL | ACC_ENUM)
                  .with(jsonName(constant.jsonName())));
    }
    file.withMethodBody(
        ConstantDescs.CLASS_INIT_NAME,
        ConstantDescs.MTD_void,
        ACC_STATIC,
        code -> {
          for (int i = 0; i < named.members.size(); i++) {
            String name = named.members.get(i).name();
            code.new_(self)
                .dup()
                .loadConstant(name)
                .loadConstant(i)
                .invokespecial(self, INIT_NAME, init)
                .putstatic(self, name, self);
          }
          code.return_();
        });
    file.withMethodBody(
        "values",
        MethodTypeDesc.of(self.arrayType()),
        ACC_PUBLIC | ACC_STATIC,
        code -> {
          code.loadConstant(named.members.size()).anewarray(self);
          for (int i = 0; i < named.members.size(); i++) {
            code.dup().loadConstant(i).getstatic(self, named.members.get(i).name(), self).aastore();
          }
          code.areturn();
        });
  }

  private static RuntimeVisibleAnnotationsAttribute jsonName(@Nullable String name) {
    return name == null
        ? RuntimeVisibleAnnotationsAttribute.of()
        : RuntimeVisibleAnnotationsAttribute.of(
            Annotation.of(describe(JsonName.class), AnnotationElement.ofString("value", name)));
  }

  private static ClassDesc describe(NamedType named) {
    return ClassDesc.of(named.standInName());
  }

  private static ClassDesc describe(Class<?> type) {
    return ClassDesc.of(type.getName());
  }
}

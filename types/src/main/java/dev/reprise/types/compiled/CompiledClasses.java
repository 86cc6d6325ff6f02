package dev.reprise.types.compiled;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the files of a pipeline's classes, which say more than reflection does. */
public final class CompiledClasses {
  private CompiledClasses() {}

  public static boolean isJdks(Class<?> type) {
    return type.getClassLoader() == null
        || type.getClassLoader().equals(ClassLoader.getPlatformClassLoader());
  }

  public static Optional<ClassModel> of(Class<?> type) {
    return of(ClassDesc.ofDescriptor(type.descriptorString()), type);
  }

  /** The file of a class that {@code user} refers to. */
  public static Optional<ClassModel> of(ClassDesc type, Class<?> user) {
    String name = type.descriptorString();
    try (InputStream in =
        user.getResourceAsStream("/" + name.substring(1, name.length() - 1) + ".class")) {
      return in == null ? Optional.empty() : Optional.of(ClassFile.of().parse(in.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A method's instructions but for its casts, which Kotlin puts before each assignment. */
  public static List<Instruction> instructions(MethodModel method) {
    return method.code().stream()
        .flatMap(code -> code.elementStream())
        .filter(it -> it instanceof Instruction && !(it instanceof TypeCheckInstruction))
        .map(Instruction.class::cast)
        .toList();
  }

  /** Whether a constructor calls another of its own class, for the object that it makes. */
  public static boolean delegates(MethodModel constructor, Class<?> owner) {
    int calls = 0;
    for (Instruction it : instructions(constructor)) {
      if (it instanceof InvokeInstruction call
          && call.name().equalsString("<init>")
          && isOf(call, owner)) {
        calls++;
      } else if (it instanceof NewObjectInstruction made
          && made.className().asSymbol().descriptorString().equals(owner.descriptorString())) {
        calls--;
      }
    }
    return calls > 0;
  }

  public static boolean isOf(InvokeInstruction call, Class<?> owner) {
    return call.owner().asSymbol().descriptorString().equals(owner.descriptorString());
  }

  /** It is "" if the class was compiled without names. */
  static String nameOfLocal(MethodModel method, int slot) {
    return method
        .code()
        .orElseThrow()
        .elementStream()
        .flatMap(it ->
            it instanceof LocalVariable local && local.slot() == slot
                ? Stream.of(local.name().stringValue())
                : Stream.empty())
        .findFirst()
        .orElse("");
  }

  static boolean describes(MethodModel file, Constructor<?> constructor) {
    return file.methodType()
        .equalsString(
            MethodType.methodType(void.class, constructor.getParameterTypes()).descriptorString());
  }

  public static boolean isKotlins(Class<?> type) {
    return of(type).stream()
        .flatMap(Annotations::of)
        .anyMatch(it -> it.className().equalsString("Lkotlin/Metadata;"));
  }

  public static List<MethodModel> constructors(Class<?> type) {
    return of(type).stream()
        .flatMap(file -> file.methods().stream())
        .filter(it -> it.methodName().equalsString("<init>"))
        .toList();
  }
}

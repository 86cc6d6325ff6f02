package dev.reprise.types.compiled;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.util.List;
import java.util.Optional;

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

  public static List<MethodModel> constructors(Class<?> type) {
    return of(type).stream()
        .flatMap(file -> file.methods().stream())
        .filter(it -> it.methodName().equalsString("<init>"))
        .toList();
  }
}

package dev.reprise.effects;

import dev.reprise.api.PipelineDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipFile;

/**
 * Names the method that sets a default zone or locale, as in {@code com/example/Db.open}, so that a
 * replay can tell whether a fix has taken the call out.
 */
public final class Setters {
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** What the rewriting of a method reference calls, which no class file has. */
  private static final String BRIDGE = "redirected";

  private Setters() {}

  /** The running method of that class, or nothing while a pipeline is being defined. */
  static String calling(Class<?> caller) {
    List<StackFrame> frames = STACK.walk(Stream::toList);
    if (frames.stream().anyMatch(Setters::defines)) {
      return "";
    }
    String method =
        frames.stream()
            .filter(frame -> frame.getDeclaringClass().equals(caller))
            .findFirst()
            .map(StackFrame::getMethodName)
            .orElse(BRIDGE);
    return caller.getName().replace('.', '/') + "." + unnumbered(method);
  }

  private static boolean defines(StackFrame frame) {
    String method = frame.getMethodName();
    return PipelineDefinition.class.isAssignableFrom(frame.getDeclaringClass())
        && (method.equals("define") || method.startsWith("<"));
  }

  /** A lambda's number changes with the code around it. */
  private static String unnumbered(String method) {
    return method.replaceAll("\\$\\d+$", "");
  }

  /** Whether any class of a jar has a call that sets a default zone or locale. */
  public static boolean anyIn(Path jar) throws IOException {
    try (var zip = new ZipFile(jar.toFile())) {
      for (var entry : zip.stream().filter(it -> it.getName().endsWith(".class")).toList()) {
        try (InputStream in = zip.getInputStream(entry)) {
          byte[] bytes = in.readAllBytes();
          if (new String(bytes, StandardCharsets.ISO_8859_1).contains("setDefault")
              && namesASetter(bytes)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static boolean namesASetter(byte[] classFile) {
    for (var constant : ClassFile.of().parse(classFile).constantPool()) {
      if (constant instanceof MemberRefEntry method
          && method.name().equalsString("setDefault")
          && method.type().stringValue().matches(".*Ljava/util/(TimeZone|Locale);\\)V")) {
        return true;
      }
    }
    return false;
  }

  static boolean isIn(ClassLoader code, String setter) {
    int dot = setter.lastIndexOf('.');
    String method = setter.substring(dot + 1);
    try (InputStream in = code.getResourceAsStream(setter.substring(0, dot) + ".class")) {
      return in != null
          && (method.equals(BRIDGE)
              || ClassFile.of().parse(in.readAllBytes()).methods().stream()
                  .filter(it -> unnumbered(it.methodName().stringValue()).equals(method))
                  .flatMap(it -> it.code().stream())
                  .flatMap(CodeModel::elementStream)
                  .anyMatch(it ->
                      it instanceof InvokeInstruction call
                          && call.name().equalsString("setDefault")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.reprise.runtime.planning;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.internal.Scripted;
import dev.reprise.data.bytes.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.Attribute;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** The files in a compiled script's jar, among which is the code of its user's functions. */
record ScriptCode(Scripted script) {
  private static final ClassFile BARE =
      ClassFile.of(
          ClassFile.DebugElementsOption.DROP_DEBUG,
          ClassFile.LineNumbersOption.DROP_LINE_NUMBERS,
          ClassFile.StackMapsOption.DROP_STACK_MAPS,
          ClassFile.AttributesProcessingOption.DROP_UNKNOWN_ATTRIBUTES,
          ClassFile.ConstantPoolSharingOption.NEW_POOL);

  /** The attributes that say where a class was written, and beside which others. */
  private static final Set<String> SURROUNDINGS =
      Set.of("SourceFile", "InnerClasses", "NestHost", "NestMembers");

  private static final Pattern TYPE = Pattern.compile("L([^;<:]+)[;<]");

  private static final String OUTLINE = "script/plan.txt";

  /** What EXPLAIN gave for the script when it was compiled. */
  String outline() {
    try (ZipFile jar = open()) {
      return jar == null ? "" : new String(requireNonNull(read(jar, OUTLINE)), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The class of a function, and every class and file of the jar that it names, however indirectly.
   * They lack what only a debugger reads. There are none if the script does not call it.
   */
  Map<String, Bytes> ofFunction(String className) {
    Map<String, Bytes> found = new TreeMap<>();
    if (Stream.of(script.getClass().getDeclaredFields())
        .noneMatch(it -> it.getType().getName().equals(className))) {
      return found;
    }
    Deque<String> names = new ArrayDeque<>(List.of(classFile(className)));
    try (ZipFile jar = requireNonNull(open())) {
      for (String name = names.poll(); name != null; name = names.poll()) {
        byte[] bytes = found.containsKey(name) ? null : read(jar, name);
        if (bytes != null && name.endsWith(".class")) {
          bytes = bare(bytes);
          names.addAll(namedBy(bytes, name.replaceFirst("[^/]*$", "")));
        }
        if (bytes != null) {
          found.put(name, Bytes.of(bytes));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return found;
  }

  private static byte[] bare(byte[] code) {
    return BARE.transformClass(
        BARE.parse(code),
        ClassTransform.dropping(it ->
            it instanceof Attribute<?> attribute
                && SURROUNDINGS.contains(attribute.attributeName().stringValue())));
  }

  /** The files that the constants of a class in this folder may stand for. */
  private static List<String> namedBy(byte[] code, String folder) {
    List<String> names = new ArrayList<>();
    for (PoolEntry entry : BARE.parse(code).constantPool()) {
      if (entry instanceof Utf8Entry constant) {
        String text = constant.stringValue();
        names.addAll(List.of(classFile(text), folder + text, text.replaceFirst("^/", "")));
        TYPE.matcher(text).results().forEach(it -> names.add(classFile(it.group(1))));
      }
    }
    return names;
  }

  private static String classFile(String className) {
    return className.replace('.', '/') + ".class";
  }

  /** Null if the definition was not loaded from a jar of its own. */
  private @Nullable ZipFile open() throws IOException {
    URL plan = script.getClass().getClassLoader().getResource(OUTLINE);
    return plan != null && plan.openConnection() instanceof JarURLConnection entry
        ? new ZipFile(Path.of(URI.create(entry.getJarFileURL().toString())).toFile())
        : null;
  }

  private static byte @Nullable [] read(ZipFile jar, String name) throws IOException {
    ZipEntry entry = jar.getEntry(name);
    if (entry == null) {
      return null;
    }
    try (InputStream in = jar.getInputStream(entry)) {
      return in.readAllBytes();
    }
  }
}

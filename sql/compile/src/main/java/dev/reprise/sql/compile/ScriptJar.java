package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Source;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.runtime.Weighted;
import dev.reprise.sql.runtime.tables.PrintConnector;
import dev.reprise.sql.runtime.tables.SequenceConnector;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the generated class, and packs it with all that it needs. One script always gives the
 * same bytes.
 */
final class ScriptJar {
  private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);
  private static final long STACK_BYTES = 256L << 20;
  private static final String SERVICES = "META-INF/services/";

  /** What a user's jar says of itself, and would be wrong in this one. */
  private static final Pattern LEFT_OUT =
      Pattern.compile(
          "META-INF/(MANIFEST\\.MF|INDEX\\.LIST|[^/]*\\.(SF|RSA|DSA|EC))|(.*/)?module-info\\.class");

  private final SortedMap<String, byte[]> entries = new TreeMap<>();

  private ScriptJar() {}

  static void write(Translator translator, List<Path> userJars, Path jar) throws IOException {
    var contents = new ScriptJar();
    Set<Path> classPath = new LinkedHashSet<>(userJars);
    translator.source().userClasses().forEach(it -> classPath.addAll(librariesOf(it)));
    for (Path library : classPath) {
      contents.copy(library, "");
    }
    contents.copy(locationOf(Weighted.class), Weighted.class.getPackageName().replace('.', '/'));
    Stream.of(Weighted.class, Pipeline.class, Nullable.class)
        .map(ScriptJar::locationOf)
        .forEach(classPath::add);
    // A class in no package can be named only from another.
    boolean bare =
        translator.source().userClasses().stream().anyMatch(it -> it.getPackageName().isEmpty());
    String java = translator.java().replaceFirst("^package script;", bare ? "" : "$0");
    String name = bare ? "Script" : Translator.CLASS_NAME;
    contents.compile(java, classPath);
    contents.entries.put(Translator.CLASS_NAME.replace('.', '/') + ".java", java.getBytes(UTF_8));
    contents.entries.put("script/plan.txt", (translator.outline + "\n").getBytes(UTF_8));
    contents.entries.put(SERVICES + PipelineDefinition.class.getName(), name.getBytes(UTF_8));
    contents.add(
        SERVICES + Connector.class.getName(),
        (PrintConnector.class.getName() + "\n" + SequenceConnector.class.getName())
            .getBytes(UTF_8));
    translator.outline.expectedColumns.forEach((input, columns) -> {
      if (!columns.isEmpty()) {
        contents.entries.put(
            Source.COLUMNS_IN_JAR + input, (String.join("\0", columns) + "\0").getBytes(UTF_8));
      }
    });
    contents.pack(jar);
  }

  /** Where a user's class is, and those that its public methods come from or mention. */
  private static List<Path> librariesOf(Class<?> type) {
    return Stream.concat(
            Stream.of(type),
            Stream.of(type.getMethods())
                .flatMap(it ->
                    Stream.concat(
                        Stream.of(it.getDeclaringClass(), it.getReturnType()),
                        Stream.of(it.getParameterTypes()))))
        .filter(it -> !it.getModule().isNamed() && !it.isArray())
        .map(ScriptJar::locationOf)
        .sorted()
        .toList();
  }

  private static Path locationOf(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }

  /** Lists of services are joined. Of other files with one name, the first counts. */
  private void add(String name, byte[] bytes) {
    entries.merge(
        name,
        bytes,
        (first, second) ->
            name.startsWith(SERVICES)
                ? (new String(first, UTF_8) + "\n" + new String(second, UTF_8)).getBytes(UTF_8)
                : first);
  }

  /** Copies what a jar, or a folder of classes, has under a folder. */
  private void copy(Path library, String folder) throws IOException {
    try (FileSystem zip = Files.isDirectory(library) ? null : FileSystems.newFileSystem(library)) {
      Path root = zip == null ? library : zip.getPath("/");
      try (Stream<Path> files = Files.walk(root.resolve(folder))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          String name = root.relativize(file).toString();
          if (!LEFT_OUT.matcher(name).matches()) {
            add(name, Files.readAllBytes(file));
          }
        }
      }
    }
  }

  private void compile(String java, Set<Path> classPath) throws IOException {
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    var messages = new StringWriter();
    try (var files =
        new ForwardingJavaFileManager<JavaFileManager>(
            compiler.getStandardFileManager(null, Locale.ROOT, UTF_8)) {
          @Override
          public JavaFileObject getJavaFileForOutput(
              Location location, String name, JavaFileObject.Kind kind, FileObject sibling) {
            return classFile(name.replace('.', '/') + kind.extension);
          }
        }) {
      List<String> options =
          List.of(
              "-g",
              "-proc:none",
              "-implicit:none",
              "-nowarn",
              "-source",
              "25",
              "-target",
              "25",
              "-XDstringConcat=inline",
              "-cp",
              classPath.stream().map(Path::toString).collect(joining(File.pathSeparator)));
      var task =
          compiler.getTask(
              messages,
              files,
              null,
              options,
              null,
              List.of(SimpleJavaFileObject.forSource(URI.create("Script.java"), java)));
      // Each operator of a long expression is one more nested call.
      if (!CompletableFuture.supplyAsync(
              task::call, Thread.ofPlatform().daemon().stackSize(STACK_BYTES)::start)
          .join()) {
        if (Pattern.compile(
                "code too large|too many constants|constant string too long|StackOverflowError")
            .matcher(messages.toString())
            .find()) {
          throw new SqlRefused(
              Place.UNKNOWN,
              "the script is too large for the JVM; move its longest list of values into a table");
        }
        throw new IllegalStateException(
            "the code that was generated for the script does not compile:\n" + messages);
      }
    }
  }

  private JavaFileObject classFile(String name) {
    return new SimpleJavaFileObject(URI.create(name), JavaFileObject.Kind.CLASS) {
      @Override
      public OutputStream openOutputStream() {
        return new ByteArrayOutputStream() {
          @Override
          public void close() {
            entries.put(name, toByteArray());
          }
        };
      }
    };
  }

  private void pack(Path jar) throws IOException {
    try (var zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(jar)))) {
      for (var file : entries.entrySet()) {
        var entry = new ZipEntry(file.getKey());
        entry.setTimeLocal(ENTRY_TIME);
        zip.putNextEntry(entry);
        zip.write(file.getValue());
      }
    }
  }
}

package dev.reprise.runtime.planning;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.data.record.Keys;
import dev.reprise.engine.upgrade.StateUpgrade;
import dev.reprise.state.Cell;
import dev.reprise.state.Runs;
import dev.reprise.state.SnapshotReader;
import dev.reprise.state.collection.TreeJson;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectStreamConstants;
import java.io.UncheckedIOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.FieldModel;
import java.lang.classfile.instruction.LineNumber;
import java.lang.constant.ConstantDesc;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Finds the classes that hosted Flink functions have stored as text, and that a new jar could not
 * make of it. No schema lists them, since such a text may name any class, so the state is read if
 * any class of the jar no longer fits.
 */
public final class NamedClasses {
  /** What the schemas of such texts have. */
  private static final Pattern TEXT =
      Pattern.compile("dev\\.reprise\\.flink\\.(StoredForm|SharedMaps)");

  /** A word that a bracket follows, as it does a class's name. */
  private static final Pattern NAME =
      Pattern.compile("(?<![\\p{L}\\p{N}_$.])[\\p{L}\\p{N}_$.]++(?=[{\\[(*])");

  private static final Pattern SERIAL =
      Pattern.compile(
          "java\\.io\\.Serializable\\('(rO0A(?:[A-Za-z0-9+/]{4})*+(?:[A-Za-z0-9+/]{2,3})?)");

  /** The methods by which a class writes itself for Java, for Kryo and for Flink. */
  private static final Pattern WRITER =
      Pattern.compile(
          "write(Object|External)\\(Ljava/io/|write\\(L(com/esotericsoftware/|org/apache/flink/)"
              + "|serialize\\(.*Lorg/apache/flink/core/memory/DataOutputView;");

  /** What a value's own serializer wrote. Its bytes may hold any class, and need not name it. */
  private static final Pattern OPAQUE = Pattern.compile("#[\\p{L}\\p{N}_$.*]++\\('");

  /** How often a scan may lose its snapshot without having got to another key group. */
  private static final int MOST_STALLS = 3;

  /** Gives the snapshots that have replaced those being read, whose files may then be deleted. */
  @FunctionalInterface
  public interface LaterSnapshots {
    List<TaskSnapshot> read() throws IOException;
  }

  /** What has become of each class that no longer fits, by its name. */
  private final Map<String, String> unfit = new HashMap<>();

  /** Those of them that are no functions, and no part of the hosting library. */
  private final Set<String> storable = new TreeSet<>();

  private final Map<String, String> superclasses = new HashMap<>();

  NamedClasses(Path was, Path is) throws IOException {
    try (var before = new ZipFile(was.toFile());
        var after = new ZipFile(is.toFile())) {
      for (ZipEntry entry : before.stream().filter(NamedClasses::isClass).toList()) {
        String name = entry.getName().replaceFirst("\\.class$", "").replace('/', '.');
        ClassModel old = parse(before, entry);
        old.superclass()
            .ifPresent(it -> superclasses.put(name, it.asInternalName().replace('/', '.')));
        ZipEntry now = after.getEntry(entry.getName());
        String change =
            now == null
                ? "the new code lacks " + name
                : now.getCrc() == entry.getCrc() ? null : changeOf(name, old, parse(after, now));
        if (change != null) {
          unfit.put(name, change);
          if (mayBeStored(name, old)) {
            storable.add(name);
          }
        }
      }
    }
  }

  /**
   * By operator, why the jar {@code is} can't take over the state that {@code was} left.
   *
   * @param operators those whose state it would take over
   */
  public static Map<String, List<String>> reasons(
      Store store,
      Plan plan,
      List<TaskSnapshot> snapshots,
      LaterSnapshots later,
      List<String> operators,
      Path was,
      Path is)
      throws IOException {
    Map<String, List<String>> reasons = new HashMap<>();
    NamedClasses classes = null;
    for (Plan.Operator operator : plan.operators()) {
      if (operators.contains(operator.name())
          && (hasText(operator.keySchema()) || hasText(operator.stateSchema()))) {
        classes = classes == null ? new NamedClasses(was, is) : classes;
        classes
            .unfitIn(store, plan.keyGroups(), operator, ownOf(operator, snapshots), later)
            .forEach(why ->
                reasons
                    .computeIfAbsent(operator.name(), _ -> new ArrayList<>())
                    .add("its state names its classes, and " + why));
      }
    }
    return reasons;
  }

  private static List<TaskSnapshot> ownOf(Plan.Operator operator, List<TaskSnapshot> all) {
    return all.stream().filter(it -> it.operator().equals(operator.name())).toList();
  }

  private Set<String> unfitIn(
      Store store, int groups, Plan.Operator operator, List<TaskSnapshot> own, LaterSnapshots later)
      throws IOException {
    Function<Cell, String> printer = printerFor(operator);
    Set<String> found = new TreeSet<>();
    int group = 0;
    for (int stalls = 0; !unfit.isEmpty(); own = ownOf(operator, later.read())) {
      int first = group;
      try {
        for (Cell cell : new SnapshotReader(store, groups, Runs.forTask(own, first, groups - 1))) {
          found.addAll(unfitIn(printer.apply(cell)));
          if (found.size() == unfit.size()) {
            break;
          }
          group = Keys.group(Keys.hash(cell.key(), 0, cell.key().length), groups);
        }
        break;
      } catch (UncheckedIOException e) {
        stalls = group == first ? stalls + 1 : 0;
        if (!(e.getCause() instanceof NoSuchFileException) || stalls > MOST_STALLS) {
          throw e.getCause();
        }
      }
    }
    return found;
  }

  /** Gives a cell's key and all of its state, as JSON. */
  private static Function<Cell, String> printerFor(Plan.Operator operator) {
    Schema key = StateUpgrade.parse(operator.keySchema());
    Schema state = StateUpgrade.parse(operator.stateSchema());
    var trees = new TreeJson(state, it -> it, NamedClasses::treeOf);
    return cell -> {
      String json = SchemaJson.print(key, new ByteReader(cell.key()));
      byte[] value = cell.value();
      if (value == null) {
        return json;
      }
      JsonNode stored =
          treeOf("{\"state\":" + SchemaJson.print(state, new ByteReader(value)) + "}");
      Map<Long, byte[]> parts =
          cell.parts().stream().collect(Collectors.toMap(Cell.Part::id, Cell.Part::bytes));
      return json + trees.expand(stored, parts, Long.MAX_VALUE);
    };
  }

  private static JsonNode treeOf(String json) {
    try {
      return Json.MAPPER.readTree(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hasText(@Nullable String schema) {
    return schema != null && TEXT.matcher(schema).find();
  }

  private static boolean mayBeStored(String name, ClassModel type) {
    return !name.startsWith("dev.reprise.flink.")
        && Stream.concat(type.superclass().stream(), type.interfaces().stream())
            .noneMatch(it ->
                it.asInternalName()
                    .matches(
                        "org/apache/flink/.*(Function|Selector)|dev/reprise/api/PipelineDefinition"));
  }

  private static boolean isClass(ZipEntry entry) {
    return entry.getName().endsWith(".class") && !entry.getName().startsWith("META-INF/");
  }

  private static ClassModel parse(ZipFile jar, ZipEntry entry) throws IOException {
    try (InputStream in = jar.getInputStream(entry)) {
      return ClassFile.of().parse(in.readAllBytes());
    }
  }

  /**
   * A class must keep exactly its fields. A text has them all, so one that is a key would not be
   * found again, and no constructor gives a new field its value. An enum may gain constants.
   */
  private static @Nullable String changeOf(String name, ClassModel was, ClassModel is) {
    Map<String, String> before = membersOf(was);
    Map<String, String> after = membersOf(is);
    List<String> changes = new ArrayList<>();
    before.forEach((member, type) -> {
      String now = after.remove(member);
      if (now == null) {
        changes.add("%s has lost its %s".formatted(name, member));
      } else if (!now.equals(type)) {
        changes.add("the %s of %s has another type".formatted(member, name));
      }
    });
    after.keySet().stream()
        .filter(it -> !it.startsWith("constant "))
        .forEach(it -> changes.add("%s has gained the %s".formatted(name, it)));
    if (!versionOf(was).equals(versionOf(is))) {
      changes.add(name + " has another serialVersionUID");
    } else if ((writesItself(was) || writesItself(is)) && !Arrays.equals(codeOf(was), codeOf(is))) {
      changes.add(name + " writes itself, and its code has changed");
    }
    return changes.isEmpty() ? null : String.join(", and ", changes);
  }

  private static Optional<ConstantDesc> versionOf(ClassModel type) {
    return type.fields().stream()
        .filter(it -> it.fieldName().equalsString("serialVersionUID"))
        .flatMap(it -> it.findAttribute(Attributes.constantValue()).stream())
        .map(it -> it.constant().constantValue())
        .findAny();
  }

  private static boolean writesItself(ClassModel type) {
    return type.methods().stream()
        .anyMatch(it ->
            WRITER
                .matcher(it.methodName().stringValue() + it.methodType().stringValue())
                .lookingAt());
  }

  /** The same for a class that has only moved within its file. */
  private static byte[] codeOf(ClassModel type) {
    return ClassFile.of(
            ClassFile.ConstantPoolSharingOption.NEW_POOL, ClassFile.StackMapsOption.DROP_STACK_MAPS)
        .transformClass(
            type,
            ClassTransform.transformingMethodBodies((code, part) -> {
              if (!(part instanceof LineNumber)) {
                code.with(part);
              }
            }));
  }

  /** The type of each. */
  private static Map<String, String> membersOf(ClassModel type) {
    Map<String, String> members = new TreeMap<>();
    type.superclass().ifPresent(it -> members.put("superclass", it.asInternalName()));
    for (FieldModel field : type.fields()) {
      boolean constant = (field.flags().flagsMask() & ClassFile.ACC_ENUM) != 0;
      if (constant || isStored(field)) {
        members.put(
            (constant ? "constant " : "field ") + field.fieldName().stringValue(), typeOf(field));
      }
    }
    return members;
  }

  private static boolean isStored(FieldModel field) {
    return (field.flags().flagsMask() & (ClassFile.ACC_STATIC | ClassFile.ACC_TRANSIENT)) == 0;
  }

  private static String typeOf(FieldModel field) {
    return field
        .findAttribute(Attributes.signature())
        .map(it -> it.signature().stringValue())
        .orElse(field.fieldType().stringValue());
  }

  /** Why each class that a text names and that no longer fits does not. */
  List<String> unfitIn(String text) {
    return Stream.of(
            NAME.matcher(text).results().map(MatchResult::group),
            SERIAL.matcher(text).results().flatMap(it -> serialized(it.group(1))),
            OPAQUE.matcher(text).find() ? storable.stream() : Stream.<String>empty())
        .flatMap(it -> it)
        .flatMap(name -> Stream.iterate(name, it -> it != null, superclasses::get))
        .filter(unfit::containsKey)
        .map(unfit::get)
        .distinct()
        .toList();
  }

  /** The names in Java's serialization, each of which has its length before it. */
  private static Stream<String> serialized(String base64) {
    byte[] bytes = Base64.getDecoder().decode(base64);
    return IntStream.range(0, bytes.length - 2)
        .filter(i -> bytes[i] == ObjectStreamConstants.TC_CLASSDESC && bytes[i + 1] == 0)
        .filter(i -> i + 3 + Byte.toUnsignedInt(bytes[i + 2]) <= bytes.length)
        .mapToObj(i -> new String(bytes, i + 3, Byte.toUnsignedInt(bytes[i + 2]), UTF_8));
  }
}

package dev.reprise.incident.keep;

import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.StringEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.avro.Schema;

/** Which of a pipeline's fields are maps. In JSON their keys, which are data, look like names. */
final class MapFields {
  private static final Set<Kind> NUMBERS =
      Set.of(
          Kind.BYTE,
          Kind.SHORT,
          Kind.INT,
          Kind.LONG,
          Kind.BIG_INTEGER,
          Kind.FLOAT,
          Kind.DOUBLE,
          Kind.DECIMAL);
  private static final Set<Kind> TEXTS = Set.of(Kind.STRING, Kind.CHAR, Kind.UUID, Kind.BYTES);

  /** A key of an object that no class would have as a field, such as an address or a number. */
  private static final Pattern NOT_A_NAME = Pattern.compile("\\d.*|.+[@.].*");

  private final Map<String, List<Kind>> keys = new HashMap<>();
  private final Set<Shape> seen = new HashSet<>();
  private final Set<String> constants = new HashSet<>();

  void add(Schema schema) {
    add(Shape.of(schema));
  }

  /** A key that the code spells out, as in {@code contact.get("email")}, is no secret. */
  void addConstantsOf(byte[] jar) throws IOException {
    try (var entries = new ZipInputStream(new ByteArrayInputStream(jar))) {
      for (ZipEntry entry; (entry = entries.getNextEntry()) != null; ) {
        if (entry.getName().endsWith(".class")) {
          constants.addAll(constantsOf(entries.readAllBytes()));
        }
      }
    }
  }

  private static List<String> constantsOf(byte[] classFile) {
    List<String> texts = new ArrayList<>();
    try {
      for (var constant : ClassFile.of().parse(classFile).constantPool()) {
        if (constant instanceof StringEntry text) {
          texts.add(text.stringValue());
        }
      }
      return texts;
    } catch (IllegalArgumentException _) {
      return List.of(); // It can't have run here, as when it is a library's for a later JDK.
    }
  }

  /** The kinds of the keys of the maps that lie directly within one another in such a field. */
  List<Kind> keysOf(String field) {
    return keys.getOrDefault(plain(field.substring(field.lastIndexOf('.') + 1)), List.of());
  }

  /** Whether an object's key is data. {@code maps} is empty if the object is no declared map. */
  boolean isData(String key, List<Kind> maps) {
    return !constants.contains(key)
        && (maps.isEmpty() ? NOT_A_NAME.matcher(key).matches() : isFree(maps.getFirst()));
  }

  /** Whether the code has a text, as a constant or as the name of a field. */
  boolean isOfTheCode(String text) {
    return constants.contains(text) || keys.containsKey(plain(text));
  }

  /** Whether a key's stand-in must be a number too. */
  static boolean isNumber(String key, List<Kind> maps) {
    return key.matches("-?[1-9][0-9]*") || (!maps.isEmpty() && NUMBERS.contains(maps.getFirst()));
  }

  /** Keys of other kinds, such as enums and dates, can have no stand-in. */
  private static boolean isFree(Kind key) {
    return NUMBERS.contains(key) || TEXTS.contains(key);
  }

  private void add(Shape shape) {
    if (!seen.add(shape)) {
      return;
    }
    if (hasElements(shape)) {
      add(shape.element());
      return;
    }
    for (Shape.Member member : shape.members()) {
      List<Kind> maps = new ArrayList<>();
      for (Shape at = member.shape(); hasElements(at); at = at.element()) {
        if (at.kind() == Kind.MAP) {
          maps.add(at.key().kind());
        }
      }
      // Where classes disagree, hiding too much is the safer mistake.
      keys.merge(
          plain(member.jsonName()),
          maps,
          (one, other) -> freeIn(one) < freeIn(other) || one.isEmpty() ? other : one);
      add(member.shape());
    }
  }

  private static long freeIn(List<Kind> maps) {
    return maps.stream().filter(MapFields::isFree).count();
  }

  private static boolean hasElements(Shape shape) {
    return switch (shape.kind()) {
      case NULLABLE, LIST, SET, MAP -> true;
      default -> false;
    };
  }

  private static String plain(String name) {
    return name.replace("_", "").toLowerCase(Locale.ROOT);
  }
}

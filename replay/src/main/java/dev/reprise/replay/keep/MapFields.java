package dev.reprise.replay.keep;

import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.store.manifest.Plan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/** Which of a pipeline's fields are maps. In JSON their keys, which are data, look like names. */
final class MapFields {
  private final Map<String, Integer> depths = new HashMap<>();

  void add(Plan plan) {
    Set<Shape> seen = new HashSet<>();
    plan.operators().stream()
        .flatMap(it -> Stream.of(it.inputSchema(), it.keySchema(), it.stateSchema()))
        .filter(Objects::nonNull)
        .forEach(schema -> add(Shape.of(new Schema.Parser().parse(schema)), seen));
  }

  /** How many maps lie directly within one another in a field of this name. */
  int depthOf(String field) {
    return depths.getOrDefault(plain(field.substring(field.lastIndexOf('.') + 1)), 0);
  }

  private void add(Shape shape, Set<Shape> seen) {
    if (!seen.add(shape)) {
      return;
    }
    if (hasElements(shape)) {
      add(shape.element(), seen);
      return;
    }
    for (Shape.Member member : shape.members()) {
      int depth = 0;
      for (Shape at = member.shape(); hasElements(at); at = at.element()) {
        depth += at.kind() == Kind.MAP ? 1 : 0;
      }
      depths.merge(plain(member.jsonName()), depth, Math::max);
      add(member.shape(), seen);
    }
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

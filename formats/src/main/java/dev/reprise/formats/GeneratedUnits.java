package dev.reprise.formats;

import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.record.Rule;
import dev.reprise.types.AvroClasses;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The scales and units that generated Avro classes give their bytes and bare numbers. Stored state
 * has only those bytes and numbers, so an upgrade must not change what they mean.
 */
public final class GeneratedUnits {
  private GeneratedUnits() {}

  /** Words for a field whose unit differs between two versions' types, or null if none does. */
  public static @Nullable String change(List<Class<?>> was, List<Class<?>> is) {
    Map<String, String> before = in(was);
    for (var field : in(is).entrySet()) {
      String old = before.get(field.getKey());
      if (old != null && !old.equals(field.getValue())) {
        return "%s was stored %s, and would be read %s"
            .formatted(field.getKey(), old, field.getValue());
      }
    }
    return null;
  }

  /** The unit of each such field in these types, by its record's name and its own. */
  public static Map<String, String> in(List<Class<?>> types) {
    Map<String, String> units = new TreeMap<>();
    for (Class<?> root : types) {
      for (Class<?> type : AvroClasses.schemasIn(root).keySet()) {
        Shape shape = Shape.of(Codecs.of(type).schema());
        var declared = new AvroDefaults(type, shape, Rule.CURRENT);
        for (Shape.Member field : shape.members()) {
          String unit = unitOf(field.shape(), declared);
          if (unit != null) {
            units.put(type.getSimpleName() + "." + field.name(), unit);
          }
        }
      }
    }
    return units;
  }

  private static @Nullable String unitOf(Shape held, AvroDefaults declared) {
    if (held.kind() == Kind.NULLABLE || held.kind() == Kind.LIST || held.kind() == Kind.MAP) {
      return unitOf(held.element(), declared);
    }
    Schema own = declared.declared(held);
    if (own == null) {
      return null;
    }
    if (held.kind() == Kind.BYTES && own.getLogicalType() instanceof LogicalTypes.Decimal type) {
      return "with a scale of " + type.getScale();
    }
    ChronoUnit unit = ForeignUnits.NUMBERS.contains(held.kind()) ? ForeignUnits.unitOf(own) : null;
    return unit == null ? null : "in " + unit.toString().toLowerCase(Locale.ROOT);
  }
}

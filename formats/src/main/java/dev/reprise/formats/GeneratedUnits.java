package dev.reprise.formats;

import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.record.Rule;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The scales and units that generated Avro classes give their bytes and bare numbers. Stored state
 * has only those bytes and numbers, so an upgrade must not change what they mean.
 */
public final class GeneratedUnits {
  private static final Set<Kind> COLLECTIONS = Set.of(Kind.LIST, Kind.SET, Kind.MAP);

  private final Version was;
  private final Version is;
  private final Set<List<Shape>> compared = new HashSet<>();

  private record Version(Shape shape, AvroDefaults declared) {
    static Version of(Class<?> type) {
      Shape shape = Shape.of(Codecs.of(type).schema());
      return new Version(shape, new AvroDefaults(type, shape, Rule.CURRENT));
    }
  }

  private GeneratedUnits(Class<?> was, Class<?> is) {
    this.was = Version.of(was);
    this.is = Version.of(is);
  }

  /** Whether a type holds any such bytes or numbers. */
  public static boolean areIn(Class<?> type) {
    AvroDefaults declared = Version.of(type).declared;
    return declared.shapes().stream().anyMatch(it -> unitOf(it, declared) != null);
  }

  /**
   * Words for a field whose unit differs between two versions, or null if none does. Each version's
   * types are given by their place in the state. Fields are paired as an upgrade pairs them, so the
   * names of their classes do not count.
   */
  public static @Nullable String change(Map<String, Class<?>> was, Map<String, Class<?>> is) {
    List<String> changes = new ArrayList<>();
    is.forEach((place, type) -> {
      Class<?> old = was.get(place);
      if (old != null) {
        var units = new GeneratedUnits(old, type);
        units.compare(units.was.shape, units.is.shape, type.getSimpleName(), changes);
      }
    });
    return changes.stream().sorted().findFirst().orElse(null);
  }

  private void compare(Shape old, Shape now, String field, List<String> changes) {
    if (!compared.add(List.of(old, now))) {
      return;
    }
    if (now.kind() == Kind.NULLABLE) {
      compare(old.kind() == Kind.NULLABLE ? old.element() : old, now.element(), field, changes);
    } else if (COLLECTIONS.contains(old.kind()) && COLLECTIONS.contains(now.kind())) {
      compare(old.key(), now.key(), field, changes);
      compare(old.element(), now.element(), field, changes);
    } else if (old.kind() == Kind.RECORD && now.kind() == Kind.SEALED) {
      compareMember(new Shape.Member(old.toString(), old.toString(), false, old), now, changes);
    } else {
      old.members().forEach(it -> compareMember(it, now, changes));
    }
    String before = unitOf(old, was.declared);
    String after = unitOf(now, is.declared);
    if (before != null && after != null && !before.equals(after)) {
      changes.add("%s was stored %s, and would be read %s".formatted(field, before, after));
    }
  }

  private void compareMember(Shape.Member old, Shape now, List<String> changes) {
    int index = now.indexOf(old.name(), old.jsonName());
    if (index >= 0) {
      Shape.Member member = now.member(index);
      compare(old.shape(), member.shape(), now + "." + member.name(), changes);
    }
  }

  private static @Nullable String unitOf(Shape held, AvroDefaults declared) {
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

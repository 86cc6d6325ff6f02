package dev.reprise.data.json;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Coder;
import dev.reprise.data.codec.Coders;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.codec.Shape;
import dev.reprise.types.StandIn;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What plain classes give the fields that their input lacks, in any format. */
public final class FieldDefaults {
  public static final FieldDefaults NONE = new FieldDefaults();

  private record Default(StandIn.Initial initial, Coder coder) {}

  /** By a record's full name, and a field's index. */
  private final Map<List<Object>, Default> all = new HashMap<>();

  private FieldDefaults() {}

  /** Takes a pipeline's type, or the class that stands in for one. */
  public static FieldDefaults of(Class<?> type, int rules) {
    var defaults = new FieldDefaults();
    if (JsonRule.DECODING.isIn(rules)) {
      for (StandIn.Initial initial : StandIn.initialsOf(type)) {
        Shape record = Shape.of(Codecs.of(initial.record()).schema());
        int field = initial.field();
        Coder coder =
            Coders.of(initial.record().getRecordComponents()[field], record.member(field).shape());
        defaults.all.put(List.of(record.fullName(), field), new Default(initial, coder));
      }
    }
    return defaults;
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  public boolean mayHave(Shape record, int field) {
    return find(record, field) != null;
  }

  private @Nullable Default find(Shape record, int field) {
    return all.isEmpty() ? null : all.get(List.of(record.fullName(), field));
  }

  /** Encodes a field that the input lacks, or throws a {@link BadLine} that has this name. */
  public void writeAbsent(Shape record, int field, String name, ByteWriter out) {
    if (!write(record, field, name, out)) {
      writeNull(record.member(field).shape(), name, out);
    }
  }

  static void writeNull(Shape held, String name, ByteWriter out) {
    if (held.kind() != Kind.NULLABLE) {
      throw BadLine.missing().inField(name);
    }
    Scalars.writeIndex(held.nullBranch(), out);
  }

  private boolean write(Shape record, int field, String name, ByteWriter out) {
    Default found = find(record, field);
    try {
      Object value = found == null ? null : found.initial.value().get();
      if (found != null && value != null) {
        found.coder.write(value, out, 0);
      }
      return value != null;
    } catch (RuntimeException e) {
      throw new BadLine("it is missing, and its class gave no default: " + e, e).inField(name);
    }
  }
}

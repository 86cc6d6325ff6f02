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

  /** For one record of the input. */
  public Lacking lackingIn(Shape record) {
    return new Lacking(record);
  }

  static void writeNull(Shape held, String name, ByteWriter out) {
    if (held.kind() != Kind.NULLABLE) {
      throw BadLine.missing().inField(name);
    }
    Scalars.writeIndex(held.nullBranch(), out);
  }

  /** The fields that one record lacks. Their defaults come from one instance of its class. */
  public final class Lacking {
    private final Shape record;
    private @Nullable Object instance;

    private Lacking(Shape record) {
      this.record = record;
    }

    /** Encodes such a field, or throws a {@link BadLine} that has this name. */
    public void write(int field, String name, ByteWriter out) {
      Default found = find(record, field);
      try {
        if (found != null) {
          instance = instance == null ? found.initial.instance().get() : instance;
          Object value = found.initial.value().apply(instance);
          if (value != null) {
            found.coder.write(value, out, 0);
            return;
          }
        }
      } catch (RuntimeException e) {
        throw new BadLine("it is missing, and its class gave no default: " + e, e).inField(name);
      }
      writeNull(record.member(field).shape(), name, out);
    }
  }
}

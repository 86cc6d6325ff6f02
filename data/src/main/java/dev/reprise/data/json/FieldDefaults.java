package dev.reprise.data.json;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Unusual;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Coder;
import dev.reprise.data.codec.Coders;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.codec.Shape;
import dev.reprise.types.StandIn;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What plain classes give the fields that their input lacks, in any format. */
public final class FieldDefaults {
  public static final FieldDefaults NONE = new FieldDefaults();

  /** It has a coder for each field of the record. */
  private record Default(StandIn.Initial initial, List<Coder> coders) {}

  /** By a record's full name, and a field's index. */
  private final Map<List<Object>, Default> all = new HashMap<>();

  private boolean known = true;

  private FieldDefaults() {}

  /**
   * Says which fields have defaults, but throws {@link Unusual} in place of working one out, which
   * may run a constructor.
   */
  public static FieldDefaults unknown(Class<?> type) {
    FieldDefaults defaults = of(type, JsonRule.ALL);
    defaults.known = false;
    return defaults;
  }

  /** Takes a pipeline's type, or the class that stands in for one. */
  public static FieldDefaults of(Class<?> type, int rules) {
    var defaults = new FieldDefaults();
    Map<Class<?>, List<Coder>> coders = new HashMap<>();
    if (JsonRule.DECODING.isIn(rules)) {
      for (StandIn.Initial initial : StandIn.initialsOf(type)) {
        Shape record = Shape.of(Codecs.of(initial.record()).schema());
        List<Coder> own = coders.computeIfAbsent(initial.record(), it -> codersOf(it, record));
        defaults.all.put(List.of(record.fullName(), initial.field()), new Default(initial, own));
      }
    }
    return defaults;
  }

  private static List<Coder> codersOf(Class<?> type, Shape record) {
    RecordComponent[] components = type.getRecordComponents();
    return IntStream.range(0, components.length)
        .mapToObj(i -> Coders.of(components[i], record.member(i).shape()))
        .toList();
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

  /**
   * For one record of the input. {@code given} has each field's encoding, or null if it lacks it.
   */
  public Lacking lackingIn(Shape record, IntFunction<@Nullable Bytes> given) {
    return new Lacking(record, given);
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
    private final IntFunction<@Nullable Bytes> given;
    private @Nullable Object instance;

    private Lacking(Shape record, IntFunction<@Nullable Bytes> given) {
      this.given = given;
      this.record = record;
    }

    /** Encodes such a field, or throws a {@link BadLine} that has this name. */
    public void write(int field, String name, ByteWriter out) {
      Default found = find(record, field);
      if (found != null && !known) {
        throw Unusual.VALUE;
      }
      try {
        if (found != null) {
          instance =
              instance == null ? found.initial.instance().apply(decodedBy(found.coders)) : instance;
          Object value = found.initial.value().apply(instance);
          if (value != null) {
            found.coders.get(field).write(value, out, 0);
            return;
          }
        }
      } catch (BadLine inAnotherField) {
        throw inAnotherField;
      } catch (RuntimeException e) {
        throw new BadLine("it is missing, and its class gave no default: " + e, e).inField(name);
      }
      writeNull(record.member(field).shape(), name, out);
    }

    private StandIn.Given decodedBy(List<Coder> coders) {
      return new StandIn.Given() {
        @Override
        public boolean has(int field) {
          Shape.Member member = record.member(field);
          boolean has = given.apply(field) != null;
          if (!has && !mayHave(record, field) && member.shape().kind() != Kind.NULLABLE) {
            throw BadLine.missing().inField(member.jsonName());
          }
          return has;
        }

        @Override
        public @Nullable Object value(int field) {
          Bytes bytes = Objects.requireNonNull(given.apply(field));
          return coders.get(field).read(new ByteReader(bytes.toArray()), 0);
        }
      };
    }
  }
}

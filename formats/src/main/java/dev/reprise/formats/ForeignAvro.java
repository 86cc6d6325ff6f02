package dev.reprise.formats;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.AvroCopier;
import dev.reprise.data.codec.AvroSkip;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.codec.Schemas;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.FieldDefaults;
import dev.reprise.data.json.FieldSpelling;
import dev.reprise.data.json.MemberNames;
import dev.reprise.data.json.WrapperCheck;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.decoding.UnreadableLine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites Avro that anyone wrote as a shape's own bytes. Names match as they do in JSON. What does
 * not fit fails the value that has it, so a union or an enum may have cases that never come.
 */
final class ForeignAvro {
  private final Map<Shape, Map<Schema, AvroCopier>> records = new HashMap<>();

  /** The steps that change no value which their shape's codec takes. */
  private final Set<AvroCopier> verbatim = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The items of the value in hand that took no bytes, of which it can claim any number. */
  private int weightless;

  /** The steps that only put the branch of a value that is not null before a verbatim one. */
  private final Set<AvroCopier> present = Collections.newSetFromMap(new IdentityHashMap<>());

  private final int rules;
  private final boolean oldRules;
  private final AvroDefaults defaults;
  private final FieldDefaults initial;

  private ForeignAvro(int rules, AvroDefaults defaults, FieldDefaults initial) {
    this.initial = initial;
    this.rules = rules;
    this.oldRules = !Rule.FOREIGN_FIELDS.isIn(rules);
    this.defaults = defaults;
  }

  /**
   * How to read the values of one schema.
   *
   * @param verbatim whether bytes that the shape's codec takes as they are need no rewriting
   */
  record Reading(AvroCopier copier, boolean verbatim) {}

  static Reading of(
      Schema written, Shape wanted, int rules, AvroDefaults defaults, FieldDefaults initial) {
    var copier = new ForeignAvro(rules, defaults, initial);
    AvroCopier whole = copier.step(written, wanted, "value");
    return new Reading(
        (in, out, depth) -> {
          copier.weightless = 0;
          whole.copy(in, out, depth);
        },
        copier.verbatim.contains(whole));
  }

  private AvroCopier verbatimIf(boolean changesNothing, AvroCopier step) {
    if (changesNothing) {
      verbatim.add(step);
    }
    return step;
  }

  static AvroCopier refusal(String why) {
    return (_, _, _) -> {
      throw new BadLine(why);
    };
  }

  static AvroCopier mismatch(Schema written, Shape wanted) {
    String logical = written.getProp("logicalType");
    return refusal(
        "expected %s, but found Avro's %s"
            .formatted(wanted, logical == null ? written.getName() : logical));
  }

  private AvroCopier step(Schema written, Shape wanted, String field) {
    if (written.isUnion()) {
      AvroCopier[] branches =
          written.getTypes().stream()
              .map(it ->
                  isAnotherRecord(it, written, wanted)
                      ? mismatch(it, wanted)
                      : step(it, wanted, field))
              .toArray(AvroCopier[]::new);
      return verbatimIf(
          branches.length == 2
              && written.getTypes().getFirst().getType() == Schema.Type.NULL
              && present.contains(branches[1]),
          AvroCopier.union(branches));
    }
    Schema.Type type = written.getType();
    return switch (wanted.kind()) {
      case NULLABLE -> {
        if (type == Schema.Type.NULL) {
          yield (_, out, _) -> Scalars.writeIndex(wanted.nullBranch(), out);
        }
        AvroCopier held = step(written, wanted.element(), field);
        yield wanted.nullBranch() == 0 ? asPresent(held) : held;
      }
      case SEALED -> {
        int index = indexOf(written.getName(), wanted);
        yield index < 0
            ? mismatch(written, wanted)
            : step(written, wanted.member(index).shape(), field).asBranch(index);
      }
      case RECORD ->
          type == Schema.Type.RECORD ? record(written, wanted) : mismatch(written, wanted);
      case LIST, SET ->
          type == Schema.Type.ARRAY ? array(written, wanted, field) : mismatch(written, wanted);
      case MAP -> map(written, wanted, field);
      default -> scalar(defaults.meant(written, wanted), wanted, field);
    };
  }

  private AvroCopier asPresent(AvroCopier held) {
    AvroCopier step = held.asBranch(1);
    if (verbatim.contains(held)) {
      present.add(step);
    }
    return step;
  }

  /** The records of a union may have the same fields, so only their names tell them apart. */
  private boolean isAnotherRecord(Schema branch, Schema union, Shape wanted) {
    Shape held = wanted.kind() == Kind.NULLABLE ? wanted.element() : wanted;
    List<String> names =
        union.getTypes().stream()
            .filter(it -> it.getType() == Schema.Type.RECORD)
            .map(Schema::getName)
            .toList();
    Schema own = defaults.declared(held);
    return Rule.DECODING.isIn(rules)
        && !(own != null && own.getFullName().equals(branch.getFullName()))
        && held.kind() == Kind.RECORD
        && branch.getType() == Schema.Type.RECORD
        && names.size() > 1
        && !(branch.getName().equals(held.toString())
            && Collections.frequency(names, branch.getName()) == 1);
  }

  /** A generated class says its units in its schema, and any other in its fields' names. */
  private @Nullable String misreading(Schema written, Shape wanted, String field) {
    Schema own = defaults.declared(wanted);
    if (own != null && ForeignUnits.NUMBERS.contains(wanted.kind()) && ForeignUnits.isTime(own)) {
      return ForeignUnits.otherThanOwn(written, own, field);
    } else if (defaults.ofTable) {
      return null; // SQL never takes a bare number for a time.
    }
    String misreading = oldRules ? null : ForeignUnits.misreading(written, wanted, field);
    return misreading == null && Rule.DECODING.isIn(rules)
        ? ForeignUnits.otherUnit(written, wanted, field)
        : misreading;
  }

  private AvroCopier scalar(Schema written, Shape wanted, String field) {
    String why = misreading(written, wanted, field);
    if (why == null) {
      Schema own = Rule.AVRO_RESOLUTION.isIn(rules) ? defaults.declared(wanted) : null;
      AvroCopier rescaling =
          own != null && wanted.kind() == Kind.BYTES
              ? UnscaledDecimals.rescaling(written, own, field)
              : null;
      return rescaling != null
          ? rescaling
          : verbatimIf(
              ForeignScalars.isVerbatim(written, wanted),
              ForeignScalars.of(written, wanted, own, rules));
    }
    return (_, _, _) -> {
      throw new IllegalArgumentException(why); // No dead letter: the record is good.
    };
  }

  /** Other programs' schemas have one name for a member, which may be either of Java's. */
  static int indexOf(String name, Shape of) {
    return of.indexOf(name, name);
  }

  private AvroCopier array(Schema written, Shape wanted, String field) {
    AvroCopier element = step(written.getElementType(), wanted.element(), field);
    return verbatimIf(
        wanted.kind() == Kind.LIST && verbatim.contains(element),
        items(wanted, element, AvroCopier.NOTHING));
  }

  private AvroCopier map(Schema written, Shape wanted, String field) {
    if (written.getType() == Schema.Type.MAP) {
      AvroCopier key = step(Schema.create(Schema.Type.STRING), wanted.key(), field);
      return items(wanted, key, step(written.getValueType(), wanted.element(), field));
    }
    Schema entry = written.getType() == Schema.Type.ARRAY ? written.getElementType() : written;
    if (entry.equals(written)
        || entry.getType() != Schema.Type.RECORD
        || !entry.getFields().stream()
            .map(Schema.Field::name)
            .toList()
            .equals(List.of("key", "value"))) {
      return mismatch(written, wanted);
    }
    return items(
        wanted,
        step(entry.getField("key").schema(), wanted.key(), field),
        step(entry.getField("value").schema(), wanted.element(), field));
  }

  private AvroCopier items(Shape wanted, AvroCopier key, AvroCopier value) {
    AvroCopier limited =
        (in, out, depth) -> {
          int start = in.position();
          key.copy(in, out, depth);
          if (in.position() == start && ++weightless > AvroSkip.MAX_WEIGHTLESS) {
            throw new BadLine(
                "it has over " + AvroSkip.MAX_WEIGHTLESS + " items that take no bytes");
          }
          if (out.size() > Records.MAX_BYTES) {
            throw new BadLine("once decoded, " + UnreadableLine.TOO_LONG);
          }
        };
    return AvroCopier.items(wanted, limited, value, () -> new BadLine("it has the same key twice"));
  }

  private AvroCopier record(Schema written, Shape wanted) {
    Map<Schema, AvroCopier> known = records.computeIfAbsent(wanted, _ -> new IdentityHashMap<>());
    if (!known.containsKey(written)) {
      int[] targets = targets(written, wanted);
      AvroCopier refusal = oldRules ? null : refusalOf(written, wanted, targets);
      if (refusal != null) {
        return refusal;
      }
      var fields = new Fields(written, wanted, targets, initial);
      known.put(written, fields); // Before its fields, which may hold another.
      for (Schema.Field field : written.getFields()) {
        int index = targets[field.pos()];
        fields.steps.add(
            index < 0
                ? (in, _, depth) -> AvroSkip.skip(field.schema(), in, depth)
                : step(field.schema(), wanted.member(index).shape(), wanted.member(index).name()));
      }
      if (fields.inOrder && !fields.steps.isEmpty() && verbatim.containsAll(fields.steps)) {
        verbatim.add(fields);
      }
      for (Schema.Field declared : defaults.fieldsFor(written, wanted)) {
        int i = declared.pos();
        if (declared.hasDefaultValue() && fields.sources[i] == Fields.ABSENT) {
          AvroCopier step = step(declared.schema(), wanted.member(i).shape(), declared.name());
          byte[] value = AvroDefaults.encoded(declared);
          fields.defaults.put(i, (_, out, depth) -> step.copy(new ByteReader(value), out, depth));
        }
      }
    }
    return Objects.requireNonNull(known.get(written));
  }

  /** For each written field, the wanted one, or -1. A field's own name comes before any other. */
  private int[] targets(Schema written, Shape wanted) {
    int[] exact = written.getFields().stream().mapToInt(it -> indexOf(it, wanted)).toArray();
    for (Schema.Field declared : defaults.fieldsFor(written, wanted)) {
      for (String alias : declared.aliases()) {
        Schema.Field old = written.getField(alias);
        if (old != null
            && exact[old.pos()] < 0
            && Arrays.stream(exact).noneMatch(it -> it == declared.pos())) {
          exact[old.pos()] = declared.pos();
        }
      }
    }
    int[] targets = exact.clone();
    var spelling = new FieldSpelling(wanted);
    for (int i = 0; i < exact.length && !oldRules; i++) {
      String name = written.getFields().get(i).name();
      int alike =
          defaults.ofTable && Rule.AVRO_CASE.isIn(rules)
              ? inAnyCase(name, wanted)
              : spelling.find(name);
      if (exact[i] < 0 && Arrays.stream(exact).noneMatch(it -> it == alike)) {
        targets[i] = alike;
      }
    }
    return targets;
  }

  /** The one column of a table that has this name in any case, or -1. */
  private static int inAnyCase(String name, Shape table) {
    int[] alike =
        IntStream.range(0, table.memberCount())
            .filter(i -> table.member(i).jsonName().equalsIgnoreCase(name))
            .toArray();
    return alike.length == 1 ? alike[0] : -1;
  }

  /** A field that was given another name has its Java name only in a schema that Reprise wrote. */
  private int indexOf(Schema.Field field, Shape record) {
    int index = indexOf(field.name(), record);
    if (index < 0 || !Rule.DECODING.isIn(rules) || !record.member(index).jsonNameIsChosen()) {
      return index;
    }
    String chosen = record.member(index).jsonName();
    return chosen.equals(field.getProp(Schemas.JSON_NAME))
            || FieldSpelling.plain(chosen).equals(FieldSpelling.plain(field.name()))
        ? index
        : record.indexOf("", field.name());
  }

  /** Refuses a schema that has a field twice, or that is a wrapper around the record. */
  private @Nullable AvroCopier refusalOf(Schema written, Shape wanted, int[] targets) {
    Set<Integer> taken = new HashSet<>();
    for (int target : targets) {
      if (target >= 0 && !taken.add(target)) {
        return refusal("its schema has two spellings of the field " + wanted.member(target).name());
      }
    }
    if (defaults.ofTable) {
      return null;
    }
    for (Schema.Field outer : taken.isEmpty() ? written.getFields() : List.<Schema.Field>of()) {
      String inner = knownInside(outer.schema(), wanted, new HashSet<>());
      if (inner != null) {
        return (_, _, _) -> {
          throw WrapperCheck.found(outer.name(), inner);
        };
      }
    }
    BadLine envelope = Rule.DECODING.isIn(rules) ? envelope(written, wanted, targets) : null;
    return envelope == null ? null : refusal(String.valueOf(envelope.getMessage()));
  }

  private @Nullable BadLine envelope(Schema written, Shape wanted, int[] targets) {
    return written.getFields().stream()
        .filter(outer -> targets[outer.pos()] < 0)
        .flatMap(outer ->
            (outer.schema().isUnion() ? outer.schema().getTypes() : List.of(outer.schema()))
                .stream()
                    .filter(it -> it.getType() == Schema.Type.RECORD)
                    .map(inner ->
                        WrapperCheck.ofEnvelope(
                            contents(written, targets),
                            outer.name(),
                            contents(inner, targets(inner, wanted)),
                            new MemberNames(wanted))))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static WrapperCheck.Contents contents(Schema written, int[] targets) {
    var contents = new WrapperCheck.Contents(new BitSet(), new HashSet<>());
    for (Schema.Field field : written.getFields()) {
      if (targets[field.pos()] < 0) {
        contents.unknown().add(field.name());
      } else {
        contents.known().set(targets[field.pos()]);
      }
    }
    return contents;
  }

  private static @Nullable String knownInside(Schema written, Shape wanted, Set<String> visited) {
    List<Schema> inside = List.of();
    if (written.isUnion()) {
      inside = written.getTypes();
    } else if (written.getType() == Schema.Type.ARRAY) {
      inside = List.of(written.getElementType());
    } else if (written.getType() == Schema.Type.RECORD && visited.add(written.getFullName())) {
      var spelling = new FieldSpelling(wanted);
      for (Schema.Field field : written.getFields()) {
        if (indexOf(field.name(), wanted) >= 0
            || spelling.find(field.name()) != FieldSpelling.NONE) {
          return field.name();
        }
      }
      inside = written.getFields().stream().map(Schema.Field::schema).toList();
    }
    return inside.stream()
        .map(it -> knownInside(it, wanted, visited))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static final class Fields implements AvroCopier {
    private static final int ABSENT = -1;
    private static final int[] NO_BOUNDS = {};

    final List<AvroCopier> steps = new ArrayList<>();

    /** What writes each wanted field that is absent and has a default. */
    final Map<Integer, AvroCopier> defaults = new HashMap<>();

    private final Schema written;
    private final Shape wanted;

    /** For each wanted field, the written one. */
    private final int[] sources;

    private final boolean inOrder;

    private final FieldDefaults initial;

    Fields(Schema written, Shape wanted, int[] targets, FieldDefaults initial) {
      this.initial = initial;
      this.written = written;
      this.wanted = wanted;
      sources = new int[wanted.memberCount()];
      Arrays.fill(sources, ABSENT);
      int next = 0;
      boolean sorted = true;
      for (Schema.Field field : written.getFields()) {
        int index = targets[field.pos()];
        if (index >= 0) {
          sources[index] = field.pos();
          sorted &= index == next++;
        }
      }
      inOrder = sorted && next == sources.length;
    }

    @Override
    public void copy(ByteReader in, ByteWriter out, int depth) {
      int inside = Shape.deeper(depth);
      int start = out.size();
      int[] bounds = inOrder ? NO_BOUNDS : new int[steps.size() + 1];
      for (int i = 0; i < steps.size(); i++) {
        try {
          steps.get(i).copy(in, out, inside);
        } catch (BadLine e) {
          throw e.inField(written.getFields().get(i).name());
        }
        if (!inOrder) {
          bounds[i + 1] = out.size() - start;
        }
      }
      if (!inOrder) {
        reorder(bounds, start, in, out, inside);
      }
    }

    private void reorder(int[] bounds, int start, ByteReader in, ByteWriter out, int depth) {
      byte[] values = Arrays.copyOfRange(out.array(), start, out.size());
      out.size(start);
      FieldDefaults.Lacking lacking =
          initial.lackingIn(
              wanted,
              i ->
                  sources[i] == ABSENT
                      ? null
                      : new Bytes(values, bounds[sources[i]], bounds[sources[i] + 1]));
      for (int i = 0; i < sources.length; i++) {
        AvroCopier byDefault = defaults.get(i);
        if (sources[i] != ABSENT) {
          out.write(values, bounds[sources[i]], bounds[sources[i] + 1] - bounds[sources[i]]);
        } else if (byDefault != null) {
          byDefault.copy(in, out, depth);
        } else {
          lacking.write(i, wanted.member(i).name(), out);
        }
      }
    }
  }
}

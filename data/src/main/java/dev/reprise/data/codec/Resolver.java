package dev.reprise.data.codec;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.Shape.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Rewrites bytes from one version of a type to another, by Avro's rules of resolution. Unlike Avro
 * it ignores a record's name, and refuses at once any change that some stored value would not
 * survive, instead of failing when that value is read.
 */
final class Resolver {
  private static final List<Kind> WIDENING =
      List.of(Kind.BYTE, Kind.SHORT, Kind.INT, Kind.LONG, Kind.FLOAT, Kind.DOUBLE);

  private static final List<Kind> NEVER_EMPTY =
      List.of(
          Kind.INSTANT,
          Kind.DURATION,
          Kind.UUID,
          Kind.DECIMAL,
          Kind.BIG_INTEGER,
          Kind.ENUM,
          Kind.RECORD,
          Kind.SEALED);

  private final Map<List<Shape>, AvroCopier> records = new HashMap<>();

  /** Whether a field that is gone may pass for one of a like type, and not only of the same. */
  private final boolean wary;

  /** Whether two values that differ have been seen to become one. */
  private boolean lossy;

  private Resolver(boolean wary) {
    this.wary = wary;
  }

  static AvroCopier resolve(Shape was, Shape now, String where) {
    return new Resolver(false).step(was, now, where);
  }

  static void refuseRenames(Shape was, Shape now, String where) {
    new Resolver(true).step(was, now, where);
  }

  /** Whether two values of one type may be the same value of the other. */
  private static boolean merges(Shape was, Shape now) {
    var resolver = new Resolver(false);
    resolver.step(was, now, "");
    return resolver.lossy;
  }

  private AvroCopier step(Shape was, Shape now, String where) {
    if (now.kind() == Kind.NULLABLE) {
      return toNullable(was, now, where);
    }
    if (was.isPresumedPresent()) {
      return fromNullable(was, now, where);
    }
    if (now.kind() == Kind.SEALED && (was.kind() == Kind.SEALED || was.kind() == Kind.RECORD)) {
      return toSealed(was, now, where);
    }
    if (was.kind() == now.kind() || (was.kind() == Kind.SET && now.kind() == Kind.LIST)) {
      return switch (now.kind()) {
        case RECORD -> record(was, now);
        case ENUM -> constants(was, now, where);
        case LIST, SET, MAP -> collection(was, now, where);
        default -> scalar(was.kind());
      };
    }
    if (was.kind() == Kind.STRING && now.kind() == Kind.BYTES) {
      return scalar(Kind.BYTES);
    }
    int rank = WIDENING.indexOf(was.kind());
    if (rank < 0 || rank > WIDENING.indexOf(now.kind())) {
      throw refusal(where, "it was " + was + ", and is now " + now);
    }
    lossy |=
        (was.kind() == Kind.INT && now.kind() == Kind.FLOAT)
            || (was.kind() == Kind.LONG && now.kind() != Kind.LONG);
    return (in, out, _) -> {
      var number = (Number) Scalars.read(was.kind(), in);
      switch (now.kind()) {
        case FLOAT -> Scalars.write(Kind.FLOAT, number.floatValue(), out);
        case DOUBLE -> Scalars.write(Kind.DOUBLE, number.doubleValue(), out);
        default -> out.writeZigzag(number.longValue());
      }
    };
  }

  private static AvroCopier scalar(Kind kind) {
    return (in, out, _) -> Scalars.write(kind, Scalars.read(kind, in), out);
  }

  private AvroCopier toNullable(Shape was, Shape now, String where) {
    boolean wasNullable = was.kind() == Kind.NULLABLE;
    AvroCopier held = step(wasNullable ? was.element() : was, now.element(), where);
    return (in, out, depth) -> {
      if (wasNullable && Scalars.readNull(in, was.nullBranch(), was.branches())) {
        Scalars.writeIndex(now.nullBranch(), out);
        return;
      }
      if (now.nullBranch() == 0) {
        Scalars.writeIndex(1, out);
      }
      held.copy(in, out, depth);
    };
  }

  private AvroCopier fromNullable(Shape was, Shape now, String where) {
    AvroCopier held = step(was.element(), now, where);
    return (in, out, depth) -> {
      if (Scalars.readNull(in, was.nullBranch(), was.branches())) {
        throw UnrecordedValue.isNull(where);
      }
      held.copy(in, out, depth);
    };
  }

  private AvroCopier toSealed(Shape was, Shape now, String where) {
    if (was.kind() == Kind.RECORD) {
      return toCase(new Member(was.toString(), was.toString(), false, was), now, where);
    }
    return AvroCopier.union(
        was.members().stream()
            .map(option -> toCase(option, now, where))
            .toArray(AvroCopier[]::new));
  }

  private AvroCopier toCase(Member was, Shape now, String where) {
    int branch = surviving(was, now, where);
    return step(was.shape(), now.member(branch).shape(), where).asBranch(branch);
  }

  private static AvroCopier constants(Shape was, Shape now, String where) {
    int[] indexes = was.members().stream().mapToInt(old -> surviving(old, now, where)).toArray();
    return (in, out, _) -> Scalars.writeIndex(indexes[Scalars.readIndex(in, indexes.length)], out);
  }

  private AvroCopier collection(Shape was, Shape now, String where) {
    AvroCopier key = step(was.key(), now.key(), where);
    if (wary && now.kind() == Kind.MAP && merges(was.key(), now.key())) {
      throw refusal(where, "two of its keys may become equal");
    }
    AvroCopier value =
        now.kind() == Kind.MAP ? step(was.element(), now.element(), where) : AvroCopier.NOTHING;
    return AvroCopier.items(
        now,
        key,
        value,
        () -> new Malformed("two stored keys of " + where + " are the same in the new version"));
  }

  private AvroCopier record(Shape was, Shape now) {
    AvroCopier fields = fields(was, now);
    String lacked = was.lackedColumn();
    if (lacked == null) {
      return fields;
    }
    return (_, _, _) -> {
      throw UnrecordedValue.of(lacked);
    };
  }

  private AvroCopier fields(Shape was, Shape now) {
    AvroCopier known = records.get(List.of(was, now));
    if (known != null) {
      return known;
    }
    int[] sources = new int[now.memberCount()];
    var steps = new ArrayList<AvroCopier>();
    AvroCopier step =
        (in, out, depth) -> copyFields(steps, sources, now, in, out, Shape.deeper(depth));
    records.put(List.of(was, now), step);

    Arrays.fill(sources, -1);
    var lost = new ArrayList<Member>();
    for (Member old : was.members()) {
      int index = now.indexOf(old.name(), old.jsonName());
      String where = now + "." + (index < 0 ? old : now.member(index)).name();
      if (index < 0) {
        lost.add(old);
        lossy = true;
      } else if (sources[index] >= 0) {
        throw refusal(where, "it has the name of one stored field and the JSON name of another");
      } else {
        sources[index] = steps.size();
      }
      steps.add(step(old.shape(), index < 0 ? old.shape() : now.member(index).shape(), where));
    }
    for (int i = 0; i < sources.length; i++) {
      if (sources[i] < 0) {
        checkGained(now.member(i), lost, now + "." + now.member(i).name());
      }
    }
    return step;
  }

  private static void copyFields(
      List<AvroCopier> steps, int[] sources, Shape now, ByteReader in, ByteWriter out, int depth) {
    var fields = new ByteWriter();
    int[] bounds = new int[steps.size() + 1];
    for (int i = 0; i < steps.size(); i++) {
      steps.get(i).copy(in, fields, depth);
      bounds[i + 1] = fields.size();
    }
    for (int i = 0; i < sources.length; i++) {
      int source = sources[i];
      if (source >= 0) {
        out.write(fields.array(), bounds[source], bounds[source + 1] - bounds[source]);
      } else {
        Shape gained = now.member(i).shape();
        switch (gained.kind()) {
          case NULLABLE -> Scalars.writeIndex(gained.nullBranch(), out);
          case FLOAT -> out.writeFixedInt(0);
          case DOUBLE -> out.writeFixedLong(0);
          default -> out.writeByte(0); // Zero, false, and everything empty.
        }
      }
    }
  }

  private void checkGained(Member gained, List<Member> lost, String where) {
    for (Member old : lost) {
      boolean same = old.shape().toString().equals(gained.shape().toString());
      if (same || (wary && family(old.shape()).equals(family(gained.shape())))) {
        throw refusal(
            where,
            "it is new, and "
                + old.name()
                + (same ? " of the same type" : " of a like type")
                + " is gone. If you renamed it, keep its values with @JsonName(\""
                + old.jsonName()
                + "\"); if not, add and remove the fields in separate versions");
      }
    }
    Kind kind = gained.shape().kind();
    if (kind.isCalendar() || NEVER_EMPTY.contains(kind)) {
      throw refusal(where, "it is new, and has no empty value. Make it @Nullable or Optional");
    }
  }

  /** What the types have in common that one field may be given in turn. */
  private static String family(Shape shape) {
    return switch (shape.kind()) {
      case NULLABLE -> family(shape.element());
      case BYTE, SHORT, INT, LONG, FLOAT, DOUBLE, DECIMAL, BIG_INTEGER, INSTANT, DURATION ->
          "number";
      case STRING, BYTES, UUID, ENUM -> "text";
      case RECORD, SEALED -> "record";
      case LIST, SET -> "collection of " + family(shape.element());
      case MAP -> "map of " + family(shape.element());
      default -> shape.kind().isCalendar() ? "number" : shape.toString();
    };
  }

  private static int surviving(Member old, Shape now, String where) {
    int index = now.indexOf(old.name(), old.jsonName());
    if (index < 0) {
      throw refusal(where, "it may hold " + old.name() + ", which no longer exists");
    }
    return index;
  }

  private static IllegalArgumentException refusal(String where, String reason) {
    return new IllegalArgumentException("Can't read stored data as " + where + ": " + reason + ".");
  }
}

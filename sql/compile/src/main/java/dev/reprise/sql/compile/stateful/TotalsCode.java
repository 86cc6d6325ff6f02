package dev.reprise.sql.compile.stateful;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/**
 * Collects the parts of one generated {@code Aggregator}. Its statements know the row as {@code r}
 * and the weight as {@code w}.
 */
final class TotalsCode {
  private static final RelDataType BIGINT = SqlTypes.of(SqlTypeName.BIGINT);

  private static final int PART_SLOTS = 100;

  private final JavaSource source;
  private final List<Slot> slots = new ArrayList<>();
  private final List<String> fields = new ArrayList<>();
  private final StringBuilder statements = new StringBuilder();

  private final List<Settling> settlings = new ArrayList<>();

  /**
   * What may be false only amid an update.
   *
   * @param holds a Java condition on the totals in {@code a}
   */
  record Settling(Supplier<String> holds, String failure) {}

  /**
   * One component of the totals. {@code merge} is a format for the sum of two, if there is one. Its
   * third and fourth arguments are the two values of the slot before.
   */
  record Slot(int index, Field field, String empty, @Nullable String merge) {
    /** The variable that the statements change. */
    @Override
    public String toString() {
      return "v" + index;
    }
  }

  TotalsCode(JavaSource source) {
    this.source = source;
    counter("rows", "true");
  }

  Slot rows() {
    return slots.getFirst();
  }

  Slot slot(String name, RelDataType type, String empty, @Nullable String merge) {
    slots.add(new Slot(slots.size(), new Field(name, type), empty, merge));
    return slots.getLast();
  }

  /** Adds a slot that counts the rows for which the condition holds. */
  Slot counter(String name, String condition) {
    Slot count = slot(name, BIGINT, "0", "%s + %s");
    when(condition, count + " += w");
    return count;
  }

  /** Declares a map of the key's state, and returns the code that reaches it. */
  String map(String factory, String name, String keyType, String valueType) {
    String kind = factory.equals("map") ? "MapState" : "SortedMapState";
    fields.add(
        source.constant(
            "StateField<%s<%s, %s>>".formatted(kind, keyType, valueType),
            "StateField.%s(\"%s\", %s.class, %s.class)"
                .formatted(factory, name, keyType, valueType)));
    return "state.get(" + fields.getLast() + ")";
  }

  void statement(String code) {
    statements.append("      ").append(code).append(";\n");
  }

  void when(String condition, String code) {
    statement(condition.equals("true") ? code : "if (" + condition + ") " + code);
  }

  List<Settling> settlings() {
    return settlings;
  }

  boolean hasMaps() {
    return !fields.isEmpty();
  }

  boolean merges() {
    return fields.isEmpty() && slots.stream().allMatch(it -> it.merge != null);
  }

  RowClass type() {
    List<List<Slot>> parts = parts();
    return parts.size() == 1
        ? recordOf(slots)
        : source.record(
            Rex.range(0, parts.size()).stream()
                .map(i -> new Field("part_" + (i + 1), rowOf(parts.get(i))))
                .toList(),
            false);
  }

  /** Slots that are too many for one record are divided among records within it. */
  private List<List<Slot>> parts() {
    return RowClass.canHold(source, slots.stream().map(it -> it.field.nullable(true)).toList())
        ? List.of(slots)
        : Lists.partition(slots, PART_SLOTS);
  }

  /** A boxed number takes less of a constructor's room. */
  private RowClass recordOf(List<Slot> part) {
    List<Field> plain = part.stream().map(Slot::field).toList();
    return source.record(
        RowClass.canHold(source, plain)
            ? plain
            : plain.stream().map(it -> it.nullable(true)).toList(),
        false);
  }

  private static RelDataType rowOf(List<Slot> part) {
    var row = SqlTypes.FACTORY.builder();
    part.forEach(it -> row.add(it.field.name(), it.field.type()));
    return row.build();
  }

  /** One slot of the totals in this variable. All slots must have been added. */
  JavaValue get(String totals, Slot slot) {
    boolean flat = parts().size() == 1;
    JavaValue value = type().get(totals, flat ? slot.index : slot.index / PART_SLOTS);
    if (!flat) {
      value = source.record(value.type()).get(value.code(), slot.index % PART_SLOTS);
    }
    return new JavaValue(
        "((%s) %s)".formatted(source.type(slot.field.type()), value), slot.field.type());
  }

  private String create(Function<Slot, String> value) {
    List<List<Slot>> parts = parts();
    return type()
        .create(
            parts.size() == 1
                ? slots.stream().map(value).toList()
                : parts.stream()
                    .map(it -> source.record(rowOf(it)).create(it.stream().map(value).toList()))
                    .toList());
  }

  private String merged(Slot slot) {
    Slot before = slots.get(Math.max(slot.index - 1, 0));
    return Objects.requireNonNull(slot.merge)
        .formatted(get("a", slot), get("b", slot), get("a", before), get("b", before));
  }

  /** Writes the class, and returns the code that makes an instance. */
  String declare(RowClass row) {
    RowClass totals = type();
    String merge =
        !merges()
            ? ""
            : "public %s merge(%1$s a, %1$s b) { return %s; }"
                .formatted(totals.name(), create(this::merged));
    String variables =
        slots.stream()
            .map(it -> "%s %s = %s;".formatted(source.type(it.field.type()), it, get("a", it)))
            .collect(joining(" "));
    String text =
        """
        private final class # implements Aggregator%3$s<%1$s, %2$s> {
            public Class<%1$s> rowType() { return %1$s.class; }
            public Class<%2$s> type() { return %2$s.class; }
            public List<StateField<? extends MapState<?, ?>>> fields() { return List.of(%4$s); }
            public %2$s empty() { return %5$s; }
            public long rows(%2$s a) { return %6$s; }
            public %2$s add(%2$s a, %1$s r, int w, KeyState<?> state) {
              %7$s
        %8$s      return %9$s;
            }
            %10$s
          }
        """
            .formatted(
                row.name(),
                totals.name(),
                merges() ? ".Merging" : "",
                JavaSource.list(fields),
                create(it ->
                    it.empty.equals("0") ? "(" + source.type(it.field.type()) + ") 0" : it.empty),
                get("a", rows()),
                variables,
                statements,
                create(Slot::toString),
                merge);
    return "new " + source.member("Totals", text) + "()";
  }
}

package dev.reprise.flink;

import static dev.reprise.flink.KeptWholeTest.fromState;
import static dev.reprise.flink.KeptWholeTest.last;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.fixtures.KnownBug;
import java.util.List;
import java.util.function.Function;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.types.Either;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.Test;

/** A row that has been given its type's names loses nothing by that. */
@SuppressWarnings("NullAway")
class RowsTest {
  private static final FlinkType<String> TEXT = FlinkType.of(String.class);
  private static final FlinkType<Row> ROW =
      FlinkType.of(
          Types.ROW_NAMED(
              new String[] {"k", "v"},
              Types.STRING,
              Types.ROW_NAMED(new String[] {"k"}, Types.STRING)));
  private static final StoredForm<Row> FORM =
      new StoredForm<>(ROW, RowsTest.class.getClassLoader());

  private static List<Row> rows() {
    Row inner = Row.withNames();
    inner.setField("k", null);
    Row named = Row.withNames(RowKind.DELETE);
    named.setField("v", inner);
    named.setField("k", "a");
    Row partial = Row.withNames();
    partial.setField("v", Row.withNames());
    return List.of(named, Row.of("a", inner), Row.of("a", Row.of("x")), partial);
  }

  @Test
  void aRowIsTheKeyThatItWasMadeAsWhereverItHasBeen() {
    for (Row row : rows()) {
      Row received = FORM.receive(FORM.send(FORM.copy(row)));
      Row kept = FORM.load(FORM.store(received));
      Row loose = FORM.read(FORM.textOf(kept, Sharing.KRYO));
      assertThat(List.of(FORM.copy(row), received, kept, loose, FORM.load(FORM.storeKey(row))))
          .map(FORM::keyOf)
          .containsOnly(FORM.keyOf(row));
    }
  }

  @Test
  void aRowKeepsItsNamesWhereNoTypeGivesThemAgain() {
    Function<Row, String> look = it -> it.getField(0) + "" + it.getField("k");
    var either = FlinkType.of(Types.EITHER(Types.GENERIC(Row.class), Types.STRING));
    for (Row row : rows().subList(0, 3)) {
      assertThat(
              List.of(
                  fromState(
                      new ValueStateDescriptor<>("kept", Row.class), () -> FORM.copy(row), look),
                  last(in ->
                      in.map(ROW, _ -> row)
                          .map(either, Either::Left)
                          .keyBy(TEXT, _ -> "")
                          .map("op", TEXT, it -> look.apply(it.left())))))
          .containsOnly("aa");
    }
  }

  @Test
  void equalRowsShouldBeOneKeyHoweverTheyWereMade() {
    Row unset = Row.withNames();
    unset.setField("k", "a");
    Row set = Row.copy(unset);
    set.setField("v", null);
    for (Row other : List.of(Row.of("a", null), unset)) {
      KnownBug.breaks(
          () -> assertThat(FORM.keyOf(FORM.copy(other))).isEqualTo(FORM.keyOf(FORM.copy(set))));
    }
  }

  @Test
  void aFieldThatIsSetInACopyCountsInItsKey() {
    Row row = Row.withNames();
    Row copy = FORM.copy(row);
    row.setField("k", "a");
    copy.setField("k", "a");
    assertThat(FORM.keyOf(FORM.copy(copy))).isEqualTo(FORM.keyOf(row));
  }
}

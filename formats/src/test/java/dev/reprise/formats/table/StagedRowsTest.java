package dev.reprise.formats.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.Format;
import dev.reprise.api.JsonName;
import dev.reprise.api.Message;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.api.connect.TableRow;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.MessageLines;
import dev.reprise.formats.Formats;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StagedRowsTest {
  enum Size {
    S,
    L
  }

  sealed interface Payment {}

  record Cash(int cents) implements Payment {}

  record Line(String item, BigDecimal price) {}

  record Order(
      String note,
      long orderId,
      Size size,
      @Nullable Instant paidAt,
      List<Line> lines,
      Map<Integer, String> tags,
      @Nullable Payment payment,
      @JsonName("the \"shop\"") String shop) {}

  private static final Order ORDER =
      new Order(
          "a,\"b\":{\té",
          7,
          Size.L,
          null,
          List.of(new Line("tea", new BigDecimal("1.005"))),
          Map.of(3, "x"),
          new Cash(5),
          "north");

  private static TableRow staged(Format<? super Order> format) {
    var line = new ByteWriter();
    Formats.writer(format, Order.class).write(ORDER, line);
    Message message = new MessageLines.Reader().read(new ByteReader(line.toArray())).message();
    return new StagedRows(Formats.rows(format, Order.class)).read("id", message);
  }

  @Test
  void plainJsonIsARowToInsert() {
    TableRow row = staged(Format.json());
    assertThat(row.change()).isEqualTo(TableRow.Change.INSERT);
    assertThat(row.values())
        .containsExactly(
            ORDER.note,
            7L,
            "L",
            null,
            List.of(List.of("tea", new BigDecimal("1.005"))),
            Map.of(3, "x"),
            "{\"@type\":\"Cash\",\"cents\":5}",
            "north");
    assertThat(StagedRows.schemaOf(Formats.rows(Format.json(), Order.class)).columns())
        .extracting(it -> it.type().name())
        .containsExactly(
            TypeName.STRING,
            TypeName.LONG,
            TypeName.STRING,
            TypeName.INSTANT,
            TypeName.LIST,
            TypeName.MAP,
            TypeName.JSON,
            TypeName.STRING);
  }

  @Test
  void aDeletionHasTheKeyOfItsUpsertAndNothingElse() {
    var keyed = Format.<Order>rows().key("the \"shop\"", "order_id");
    TableRow upsert = staged(keyed);
    TableRow deletion = staged(keyed.deletedIf(it -> it.size == Size.L));
    assertThat(upsert.change()).isEqualTo(TableRow.Change.UPSERT);
    assertThat(upsert.values()).isEqualTo(staged(Format.json()).values());
    assertThat(deletion.change()).isEqualTo(TableRow.Change.DELETE);
    assertThat(deletion.key())
        .isEqualTo(upsert.key())
        .isEqualTo("{\"the \\\"shop\\\"\":\"north\",\"order_id\":7}");
    assertThat(deletion.values()).containsExactly(null, 7L, null, null, null, null, null, "north");
  }

  @Test
  void aDeclaredDecimalHasItsScale() {
    assertThat(staged(Format.<Order>rows().decimal("lines.element.price", 10, 2)).values().get(4))
        .isEqualTo(List.of(List.of("tea", new BigDecimal("1.01"))));
  }

  @Test
  void whatTheRecordLacksIsRefused() {
    var rows = Format.<Order>rows();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> staged(rows.key("orderId")))
        .withMessageContainingAll("no column 'orderId'", "order_id");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> staged(rows.decimal("note", 5, 2)))
        .withMessageContaining("no decimal 'note'");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> staged(rows.deletedIf(_ -> true)))
        .withMessageContaining("have a key");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Formats.writer(Format.rows(), String.class))
        .withMessageContaining("must be a record");
  }
}

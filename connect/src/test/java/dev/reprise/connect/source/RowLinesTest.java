package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Format;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.formats.Formats;
import dev.reprise.formats.table.StagedRows;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowLinesTest {
  sealed interface Payment {}

  record Card(int last) implements Payment {}

  record Cash(int pence) implements Payment {}

  record Order(List<Payment> paid, List<String> notes) {}

  private static String line(String column, TypeName type, String value) {
    var chunk =
        new Chunk(() -> StagedRows.columnsOf(Formats.rows(Format.json(), Order.class).schema()));
    var list =
        new RowSchema.Type(
            TypeName.LIST, 0, 0, List.of(new Field("element", RowSchema.Type.of(type), true)));
    chunk.row(
        new RowSchema(List.of(new Field(column, list, true)), List.of()), List.of(List.of(value)));
    return new String(chunk.lines().toArray(), UTF_8).strip();
  }

  @Test
  void textIsJsonOnlyWhereTheTypeHasNoOtherForm() {
    assertThat(line("paid", TypeName.STRING, "{\n}")).isEqualTo("{\"paid\":[{ }]}");
    assertThat(line("notes", TypeName.STRING, "{}")).isEqualTo("{\"notes\":[\"{}\"]}");
  }

  @Test
  void textThatIsNotOneValuePosesAsNoOther() {
    assertThat(line("paid", TypeName.JSON, "{},{}")).isEqualTo("{\"paid\":[\"{},{}\"]}");
  }
}

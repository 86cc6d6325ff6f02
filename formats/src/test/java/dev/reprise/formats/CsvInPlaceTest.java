package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.FieldDefaults;
import dev.reprise.data.record.Rule;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CsvInPlaceTest {
  record Row(String a, @Nullable String b, long c, @Nullable Long d, int e, @Nullable Integer f) {}

  @Test
  void aCellReadsFromItsBytesAsFromItsText() {
    var random = new Random(1);
    List<String> parts = List.of("", "", "0", "7", "999999999", " ", "-", "é", ".0");
    for (CsvColumn column : CsvColumn.of(Codecs.of(Row.class), Rule.CURRENT, FieldDefaults.NONE)) {
      for (int i = 0; i < 1000; i++) {
        String cell =
            String.join("", random.ints(3, 0, parts.size()).mapToObj(parts::get).toList());
        byte[] bytes = cell.getBytes(UTF_8);
        assertThat(outcome(out -> column.parse(bytes, 0, bytes.length, out)))
            .as(cell)
            .isEqualTo(outcome(out -> column.parse(cell.isEmpty() ? null : cell, out)));
      }
    }
  }

  private static String outcome(Consumer<ByteWriter> parsing) {
    var out = new ByteWriter();
    try {
      parsing.accept(out);
      return HexFormat.of().formatHex(out.toArray());
    } catch (BadLine e) {
      return e.toString();
    }
  }
}

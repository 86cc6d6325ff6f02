package dev.reprise.sql.runtime.tables;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MendersTest {
  private static final JsonMender ROW = JsonMender.row(List.of("s"), JsonMender.text(false));
  private static final CsvMender CSV = csv(true);

  /** For a whole number and two texts. */
  private static CsvMender csv(boolean ignoring) {
    return new CsvMender(
        ',', List.of(it -> it.matches("\\d+") ? it : null, it -> it, it -> it), ignoring);
  }

  private static String mended(Function<byte[], byte[]> mender, String record) {
    byte[] bytes = mender.apply(record.getBytes(UTF_8));
    return bytes == null ? "passed over" : new String(bytes, UTF_8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherEncodingIsNeverGarbledOrPassedOver(boolean ignoring) {
    for (var charset : List.of(ISO_8859_1, UTF_16, UTF_16LE)) {
      assertThatThrownBy(() -> ROW.ofRecords(ignoring).apply("{\"s\":\"ö\"}".getBytes(charset)))
          .hasMessageContaining("UTF-8");
    }
    assertThatThrownBy(() -> ROW.ofRecords(ignoring).apply("{}".getBytes(UTF_16LE)))
        .hasMessageContaining("UTF-8");
    assertThatThrownBy(() -> CsvMender.cell("\0a\0")).hasMessageContaining("UTF-8");
    assertThat(mended(ROW.ofRecords(ignoring), "\uFEFF{\"s\":1}")).isEqualTo("{\"s\":\"1\"}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"[{\"s\":1}]", "[", "{", "{\"s\":1},", "{\"s\":1}]", "{\"s\":1}\r{\"s\":2}"})
  void jsonThatIsNotOneObjectALineIsLeftForTheParserToRefuse(String line) {
    assertThat(mended(ROW.ofRecords(true), line)).isEqualTo(line);
  }

  @Test
  void csvIsCutIntoCellsAsTheParserCutsIt() {
    assertThat(mended(CSV, "1,a,2,")).isEqualTo("1,a,2");
    assertThat(mended(csv(false), "1,a,2,\r")).isEqualTo("1,a,2");
    assertThat(mended(CSV, "1,5\" disk")).isEqualTo("1,5\" disk," + CsvMender.MISSING);
    assertThat(mended(CSV, "\uFEFF\"a,\"\"\r\",ö"))
        .isEqualTo("\"a,\"\"\r\",ö," + CsvMender.MISSING);
    assertThat(mended(CSV, "1,a,2\r2,b,3\r")).isEqualTo("1,a,2\r2,b,3\r");
    assertThat(mended(CSV, "1,\"a\n2,b,3\n3,5\",4,5")).isNotEqualTo("passed over");
    assertThat(List.of("1,\"a\"b,2", "1, \"a,b\",2", "1,2,3,4", "1,\"a"))
        .allMatch(it -> mended(CSV, it).equals("passed over"));
  }

  @Test
  void aLineThatIsCutWithinACharacterIsPassedOver() {
    assertThat(ROW.ofRecords(true).apply("{\"s\":\"KÃ".getBytes(ISO_8859_1))).isNull();
    assertThat(CSV.apply("1,KÃ".getBytes(ISO_8859_1))).isNull();
    assertThat(CSV.apply("1,2,café".getBytes(ISO_8859_1))).isNotNull();
  }

  @Test
  void aShortRowInAnotherFormIsNoTitle() {
    var mender =
        new CsvMender(
            ',',
            Collections.nCopies(3, it -> OtherForms.number(OtherForms.time(null, it), it)),
            true);
    for (String row : List.of("2027-01-31 10:00:00 UTC", "\"31-Jan-2027\"", "(12)")) {
      assertThat(mender.apply(row.getBytes(ISO_8859_1))).as(row).isNotNull();
    }
    assertThat(mender.apply("1,10".getBytes(UTF_16))).isNotNull();
    assertThat(mender.apply("Sales in 2027".getBytes(ISO_8859_1))).isNull();
    assertThat(mender.apply("Exported 9 Jan 2027 by us".getBytes(ISO_8859_1))).isNull();
  }
}

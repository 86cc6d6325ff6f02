package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.JsonName;
import dev.reprise.api.internal.WrittenWithSchema;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Rule;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A SQL table's columns, in messages whose registered schema spells them in another case. */
class TableSpellingsTest {
  @WrittenWithSchema(
      ofTable = true,
      value =
          """
          {"type":"record","name":"r","fields":[
            {"name":"id","type":["null","int"],"default":null},
            {"name":"qty","type":["null","int"],"default":null}]}
          """)
  record Row(@JsonName("id") @Nullable Integer id, @JsonName("qty") @Nullable Integer qty) {}

  @Test
  void capitalsAreRead() {
    assertThat(read(Rule.CURRENT, "QTY", "ID")).isEqualTo(new Row(2, 1));
  }

  @Test
  void aColumnsOwnSpellingComesFirst() {
    assertThat(read(Rule.CURRENT, "ID", "id")).isEqualTo(new Row(2, null));
    assertThatThrownBy(() -> read(Rule.CURRENT, "ID", "Id")).hasMessageContaining("two spellings");
  }

  @Test
  void aCaptureOfAnEarlierReleaseHasNulls() {
    assertThat(read(6, "QTY", "ID")).isEqualTo(new Row(null, null));
  }

  /** Reads a message in which these two fields are 1 and 2. */
  private static @Nullable Row read(int rules, String first, String second) {
    String schema =
        Stream.of(first, second)
            .map(it -> "{'name':'" + it + "','type':'int'}")
            .collect(Collectors.joining(",", "7 {'type':'record','name':'r','fields':[", "]}\n"));
    var decoder = new AvroDecoder<>(Row.class, true, rules);
    decoder.context(Bytes.of(schema.replace('\'', '"').getBytes(UTF_8)));
    return decoder.decode(Bytes.of(new byte[] {0, 0, 0, 0, 7, 2, 4}));
  }
}

package dev.reprise.junit;

import static dev.reprise.junit.FormatsTest.copying;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Format;
import dev.reprise.formats.Compression;
import dev.reprise.formats.Formats;
import dev.reprise.formats.OutputFile;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AvroFilesTest {
  record Parcel(Optional<FormatsTest.Shape> shape, Optional<String> note) {}

  @Test
  void aDamagedMarkerSpoilsOnlyItsOwnBlock() throws IOException {
    byte[] file = FormatsTest.orders("null", "S", "S", "S", "S", "S");
    int header = FormatsTest.orders("null").length;
    int block = (file.length - header) / 5;
    file[header + 2 * block - 1] ^= 1;
    file[header + 3 * block - 16] ^= 1;
    try (var test =
        copying(FormatsTest.Order.class, Format.avro(), Format.json()).sendFile("in", file)) {
      assertThat(test.output("out", FormatsTest.Order.class))
          .extracting(FormatsTest.Order::orderId)
          .containsExactly(0L, 3L, 4L);
      assertThat(test.lines("dead")).hasSize(2);
    }
  }

  /** Before Avro 1.12, a default had to fit a union's first branch. */
  @Test
  void onlyAUnionThatStartsWithNullHasItAsItsDefault() throws IOException {
    var encoding = Formats.describe(Format.avro(), Parcel.class, "out");

    assertThat(
            ISO_8859_1.decode(new OutputFile(encoding, "a", Compression.NONE).finish()).toString())
        .contains("[\"null\",\"string\"],\"default\":null")
        .doesNotContain("\"null\"],\"default\"");
  }
}

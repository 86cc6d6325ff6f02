package dev.reprise.junit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.DeadLetter;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FormatsTest {
  enum Size {
    S,
    L
  }

  sealed interface Shape {}

  record Box(int side) implements Shape {}

  record Tube(double length) implements Shape {}

  record All(
      long id,
      String text,
      @Nullable String note,
      Optional<Size> size,
      boolean flag,
      double ratio,
      BigDecimal price,
      Instant at,
      UUID uuid,
      Set<Integer> tags,
      Map<Long, String> names,
      @Nullable Shape shape) {}

  record Row(long scanId, String depot, @Nullable Double weight) {}

  record Order(
      long orderId,
      Instant placedAt,
      BigDecimal price,
      UUID ref,
      Size size,
      @Nullable String note,
      List<Double> sizes,
      @Nullable Integer added) {}

  private static final Schema ORDER =
      new Schema.Parser()
          .parse(
              """
              {"type":"record","name":"TheirOrder","fields":[
                {"name":"unknown","type":{"type":"map","values":["null","double"]}},
                {"name":"size","type":{"type":"enum","name":"Sz","symbols":["XL","L","S"]}},
                {"name":"order_id","type":"int"},
                {"name":"placedAt","type":{"type":"long","logicalType":"timestamp-micros"}},
                {"name":"price","type":{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}},
                {"name":"ref","type":{"type":"string","logicalType":"uuid"}},
                {"name":"note","type":["string","null"]},
                {"name":"sizes","type":{"type":"array","items":"float"}}]}
              """);

  static <T> TestPipeline copying(Class<T> type, Format<? super T> in, Format<? super T> out) {
    return TestPipeline.of(() ->
        pipeline ->
            pipeline.read("in", type, in).deadLettersTo("dead").untimed().writeTo("out", out));
  }

  @Test
  void everyTypeSurvivesEveryFormat() {
    List<All> records =
        List.of(
            new All(
                Long.MIN_VALUE,
                " a,\"b\"\r\n;é\uD83D\uDE00 ",
                "",
                Optional.of(Size.L),
                true,
                Double.NaN,
                new BigDecimal("1.50"),
                Instant.ofEpochSecond(1, 2),
                new UUID(1, 2),
                Set.of(1, 2),
                Map.of(7L, "x,y"),
                new Tube(1e-9)),
            new All(
                0,
                "",
                null,
                Optional.empty(),
                false,
                -0.0,
                new BigDecimal("1E+3"),
                Instant.MIN,
                new UUID(0, 0),
                Set.of(),
                Map.of(),
                null));
    for (Format<Object> format :
        List.of(
            Format.json(),
            Format.csv(),
            Format.csv().separatedBy('\t'),
            Format.avro(),
            Format.avro("http://registry.invalid"))) {
      try (var test = copying(All.class, format, format).send("in", 0, records)) {
        assertThat(test.lines("dead")).isEmpty();
        assertThat(test.output("out", All.class, format)).as("%s", format).isEqualTo(records);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "scan_id,depot,weight\n1,A,\n2,\"B\",1.5",
        "\uFEFF\"Scan ID\",Depot,WEIGHT\r\n\r\n1,A,\r\n,,\r\n2.0,B, 1.5\r\n",
        "\nweight,extra,depot,scanId\n,\"x\ny\",A,001\n15e-1,5\" pipe,B,2\n"
      })
  void csvAsPeopleSaveItReadsTheSame(String file) {
    try (var test = copying(Row.class, Format.csv(), Format.json()).sendLines("in", file)) {
      assertThat(test.lines("dead")).isEmpty();
      assertThat(test.output("out", Row.class))
          .containsExactly(new Row(1, "A", null), new Row(2, "B", 1.5));
    }
  }

  @Test
  void aRowsLastCellMayHaveALoneCarriageReturnInQuotes() {
    byte[] file = "scan_id,depot\n1,\"A\rB\"\n2,\"C\r\"\r\n3,\"D\"\n".getBytes(UTF_8);
    try (var test = copying(Row.class, Format.csv(), Format.json()).sendFile("in", file)) {
      assertThat(test.output("out", Row.class))
          .extracting(Row::depot)
          .containsExactly("A\rB", "C\r", "D");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "1.000,A,1|field scan_id: expected a whole number",
        "1.23457E+12,A,1|plain digits",
        "1,A,\"1,5\"|field weight",
        ",A,1|field scan_id: it is empty",
        "1,A|2 cells, but the header has 3",
        "1,A,1,2|4 cells",
        "1,A,\"1|never closed",
        "1,\"A\"x,1|after closing quote",
        "`1,A,1\r2,B,2`|line end outside quotes",
        "scan_id,depot,weight|repeats the header",
        "1,Köln,1|not UTF-8"
      })
  void aBadRowIsNamedAndSpoilsNoOther(String row, String error) {
    byte[] file = ("scan_id,depot,weight\n7,A,\n" + row + "\n8,B,\n").getBytes(ISO_8859_1);
    try (var test = copying(Row.class, Format.csv(), Format.json()).sendFile("in", file)) {
      assertThat(test.output("out", Row.class)).extracting(Row::scanId).containsExactly(7L, 8L);
      assertThat(test.output("dead", DeadLetter.class))
          .singleElement()
          .satisfies(letter -> {
            assertThat(letter.error()).contains(error);
            assertThat(letter.position()).isEqualTo(3);
            assertThat(letter.text() != null ? letter.text().getBytes(UTF_8) : letter.bytes())
                .isEqualTo(row.getBytes(ISO_8859_1));
          });
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "scan_id,depot\r1,A\r2,B\r",
        "scan_id, depot\n1, A\n",
        "1,A,2.5\n",
        "scan_id,depot,Depot \t,depot\n"
      })
  void aFileWithoutAGoodHeaderIsNeverTakenForEmptyOrMisread(String file) {
    try (var test = copying(Row.class, Format.csv(), Format.json()).sendLines("in", file)) {
      assertThat(test.lines("out")).isEmpty();
      assertThat(test.output("dead", DeadLetter.class))
          .extracting(DeadLetter::text)
          .containsExactly(file.strip().split("\n"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "deflate", "snappy", "zstandard", "bzip2"})
  void readsAnotherProgramsAvro(String codec) throws IOException {
    try (var test =
        copying(Order.class, Format.avro(), Format.json())
            .sendFile("in", orders(codec, "S", "XL", "L"))) {
      assertThat(test.output("out", Order.class))
          .containsExactly(order(0, Size.S), order(2, Size.L));
      assertThat(test.lines("dead")).singleElement().asString().contains("field size", "XL");
    }
  }

  @Test
  void aDamagedAvroFileNeverEndsInSilence() throws IOException {
    byte[] file = orders("snappy", "S", "S", "S");
    int header = orders("snappy").length;
    int block = (file.length - header) / 3;
    var random = new Random(1);
    for (int at = header + 1; at < file.length; at += 3) {
      byte[] flipped = file.clone();
      flipped[at] ^= (byte) (1 << random.nextInt(8));
      for (byte[] damaged :
          (at - header) % block == 0
              ? List.of(flipped)
              : List.of(flipped, Arrays.copyOf(file, at))) {
        try (var test =
            copying(Order.class, Format.avro(), Format.json())
                .parallelism(1)
                .sendFile("in", damaged)) {
          List<Order> read = test.output("out", Order.class);
          assertThat(read).allMatch(it -> it.equals(order((int) it.orderId(), Size.S)));
          assertThat(read.size() == 3 || !test.lines("dead").isEmpty()).as("at %d", at).isTrue();
        }
      }
    }
  }

  @Test
  void aRowReadsTheSameWithAndWithoutQuotes() {
    List<String> cells =
        List.of(
            "0",
            "007",
            "-5",
            " 5",
            "+5",
            "5.0",
            "999999999999999999",
            "9223372036854775807",
            "9223372036854775808",
            "1e3",
            "x",
            "é",
            " ",
            "1.5");
    var plain = new StringBuilder("weight,scan_id,depot\n");
    var quoted = new StringBuilder(plain);
    var random = new Random(1);
    for (int i = 0; i < 2_000; i++) {
      List<String> row = random.ints(3, 0, cells.size()).mapToObj(cells::get).toList();
      plain.append(String.join(",", row)).append('\n');
      quoted.append('"').append(String.join("\",\"", row)).append("\"\n");
    }
    try (var one =
            copying(Row.class, Format.csv(), Format.json()).sendLines("in", plain.toString());
        var other =
            copying(Row.class, Format.csv(), Format.json()).sendLines("in", quoted.toString())) {
      assertThat(one.lines("out")).hasSizeBetween(400, 1_600).isEqualTo(other.lines("out"));
      assertThat(one.lines("dead")).hasSameSizeAs(other.lines("dead"));
    }
  }

  @Test
  void bytesAndTextPassThroughWhole() {
    byte[] file = {2, '\n', (byte) 0xFF, 0, 1, 0x1E, 3, 'c'};
    try (var test = copying(byte[].class, Format.bytes(), Format.bytes()).sendFile("in", file)) {
      assertThat(test.messages("out"))
          .extracting(Message::value)
          .containsExactly(new byte[] {'\n', -1}, new byte[0], new byte[] {0x1E});
      assertThat(test.lines("dead")).singleElement().asString().contains("middle of a record");
    }
    try (var test = copying(String.class, Format.text(), Format.text())) {
      assertThat(test.sendLines("in", "\uFEFFa\r\n\u001E\tb\nc").lines("out"))
          .containsExactly("a", "\u001E\tb", "c");
    }
  }

  @Test
  void aMessageMayHoldJsonOnSeveralLines() {
    try (var test = copying(Row.class, Format.json(), Format.json())) {
      test.send("in", Message.of("{\n \"scan_id\": 1,\n \"depot\": \"A\"\n}\n".getBytes(UTF_8)));
      assertThat(test.output("out", Row.class)).containsExactly(new Row(1, "A", null));
    }
  }

  @Test
  void nestingPastTheLimitIsOneBadRecord() {
    try (var test = copying(Row.class, Format.json(), Format.json())) {
      test.sendLines("in", "{\"x\":" + "[".repeat(100_000) + "\n{\"scan_id\":1,\"depot\":\"A\"}");
      assertThat(test.lines("out")).hasSize(1);
      assertThat(test.output("dead", DeadLetter.class).getFirst().error()).contains("deep");
    }
  }

  @Test
  void withoutADeadLetterOutputThePipelineStopsAndNamesTheCause() {
    try (var test =
        TestPipeline.of(() ->
            pipeline -> pipeline.read("in", Row.class, Format.csv()).untimed().writeTo("out"))) {
      assertThatThrownBy(test.sendLines("in", "scan_id;depot\n1;A\n")::run)
          .hasMessageContainingAll("line 1: scan_id;depot", "no column scan_id", "separatedBy");
    }
  }

  @Test
  void aRegistrysPasswordIsNeverStored() {
    try (var test =
        copying(Row.class, Format.avro("https://app:hunter2@registry.invalid"), Format.json())) {
      assertThatThrownBy(test::run)
          .hasMessageContaining("${secret:NAME}")
          .hasMessageNotContaining("hunter2");
    }
  }

  private static Order order(int id, Size size) {
    return new Order(
        id,
        Instant.ofEpochSecond(1, 1000),
        new BigDecimal("-12.34"),
        new UUID(3, 4),
        size,
        null,
        List.of(0.5),
        null);
  }

  /** A block for each order. */
  static byte[] orders(String codec, String... sizes) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var file = new DataFileWriter<>(new GenericDatumWriter<GenericRecord>(ORDER))) {
      file.setCodec(CodecFactory.fromString(codec))
          .create(ORDER, bytes, "0123456789abcdef".getBytes(UTF_8));
      for (int i = 0; i < sizes.length; i++) {
        file.append(
            new GenericRecordBuilder(ORDER)
                .set("unknown", Map.of("k", 1.0))
                .set("size", new GenericData.EnumSymbol(ORDER.getField("size").schema(), sizes[i]))
                .set("order_id", i)
                .set("placedAt", 1_000_001L)
                .set("price", ByteBuffer.wrap(BigInteger.valueOf(-1234).toByteArray()))
                .set("ref", new UUID(3, 4).toString())
                .set("note", null)
                .set("sizes", List.of(0.5f))
                .build());
        file.sync();
      }
    }
    return bytes.toByteArray();
  }
}

package dev.reprise.junit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.reprise.api.Format;
import dev.reprise.api.JsonName;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.Formats;
import dev.reprise.formats.SchemaRegistry;
import dev.reprise.formats.decoding.Decoder;
import dev.reprise.junit.generated.Address;
import dev.reprise.junit.generated.Other;
import dev.reprise.junit.generated.Ticket;
import dev.reprise.junit.generated.TicketStatus;
import dev.reprise.junit.generated.Trip;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Avro and Protobuf are read as their writers meant them, or are refused. */
class WritersMeaningTest {
  private static final int RULES_OF_0_3_0 = 3;

  private HttpServer registry;
  private volatile Map<String, Object> reply = Map.of();

  @BeforeEach
  void start() throws IOException {
    registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    registry.createContext(
        "/",
        exchange -> {
          byte[] json = Json.bytes(reply);
          exchange.sendResponseHeaders(200, json.length);
          exchange.getResponseBody().write(json);
          exchange.close();
        });
    registry.start();
  }

  @AfterEach
  void stop() {
    registry.stop(0);
  }

  private String url() {
    return "http://127.0.0.1:" + registry.getAddress().getPort();
  }

  private static <T> T avro(Class<T> type, String schema, String hex) {
    return decode(Format.avro(), type, Rule.CURRENT, schema, hex);
  }

  private static <T> T decode(
      Format<Object> format, Class<T> type, int rules, String context, String hex) {
    Decoder<T> decoder = Formats.decoder(format, type, rules);
    decoder.context(Bytes.of(context.replace('\'', '"').getBytes(UTF_8)));
    return decoder.decode(Bytes.of(HexFormat.of().parseHex(hex)));
  }

  private static String record(String name, String fields) {
    return "{'type':'record','name':'%s','fields':[%s]}".formatted(name, fields);
  }

  @Test
  void ofSeveralRecordsInAUnionOnlyTheClasssOwnIsRead() {
    record Payment(long cents) {}
    String cents = "{'name':'cents','type':'long'}";
    String union = "[" + record("Payment", cents) + "," + record("Refund", cents) + "]";
    assertThat(avro(Payment.class, union, "0002")).isEqualTo(new Payment(1));
    assertThatThrownBy(() -> avro(Payment.class, union, "0202")).hasMessageContaining("Refund");
    assertThat(avro(Payment.class, "['null'," + record("Paid", cents) + "]", "0202"))
        .isEqualTo(new Payment(1));
    assertThat(decode(Format.avro(), Payment.class, RULES_OF_0_3_0, union, "0202"))
        .isEqualTo(new Payment(1));
  }

  @Test
  void aFieldWithAChosenNameDoesNotTakeAnotherOfItsJavaName() {
    record Sale(@JsonName("net") Optional<Long> amount, @JsonName("sale_id") long saleId) {}
    String old = "{'name':'amount','type':'long'},{'name':'saleId','type':'long'}";
    assertThat(avro(Sale.class, record("R", old), "0402")).isEqualTo(new Sale(Optional.empty(), 1));
    assertThat(avro(Sale.class, record("R", old + ",{'name':'net','type':'long'}"), "040206"))
        .isEqualTo(new Sale(Optional.of(3L), 1));
    assertThat(avro(Sale.class, Codecs.of(Sale.class).schema().toString(), "020602"))
        .isEqualTo(new Sale(Optional.of(3L), 1));
    record Gross(@JsonName("gross") long amount, @JsonName("sale_id") long saleId) {}
    assertThat(avro(Sale.class, Codecs.of(Gross.class).schema().toString(), "0602"))
        .isEqualTo(new Sale(Optional.empty(), 1));
  }

  @Test
  void aFieldThatNamesAUnitTakesNoOther() {
    record Micros(@JsonName("ts") long tsMicros) {}
    record Days(@JsonName("ts") int tsDays) {}
    String millis =
        record("R", "{'name':'ts','type':{'type':'long','logicalType':'timestamp-millis'}}");
    assertThatThrownBy(() -> avro(Micros.class, millis, "02")).hasMessageContaining("milliseconds");
    assertThatThrownBy(() -> avro(Days.class, millis, "02")).hasMessageContaining("milliseconds");
    assertThat(decode(Format.avro(), Micros.class, RULES_OF_0_3_0, millis, "02"))
        .isEqualTo(new Micros(1));
  }

  @Test
  void aLongGoesIntoAnyNumberThatHoldsItAndNoOther() {
    String justOver2To24 = "82808010";
    String largest = "feffffffffffffffff01";
    assertThat(avro(Float.class, "'long'", "80808010")).isEqualTo(0x1p24f);
    assertThatThrownBy(() -> avro(Float.class, "'long'", justOver2To24))
        .hasMessageContaining("16777217");
    assertThat(avro(Double.class, "'long'", justOver2To24)).isEqualTo(16777217d);
    assertThatThrownBy(() -> avro(Double.class, "'long'", largest)).hasMessageContaining("hold");
    assertThat(avro(BigDecimal.class, "'long'", largest))
        .isEqualTo(BigDecimal.valueOf(Long.MAX_VALUE));
    assertThat(decode(Format.avro(), Float.class, RULES_OF_0_3_0, "'long'", justOver2To24))
        .isEqualTo(0x1p24f);
  }

  @Test
  void aGeneratedClassGetsItsAliasesAndDefaultsAtAnyDepth() {
    String older =
        record(
            "dev.reprise.junit.generated.Address",
            "{'name':'postcode','type':'string'},{'name':'rent','type':'string'},"
                + "{'name':'before','type':['null','Address']}");
    Address read = avro(Address.class, older, "0241" + "0237" + "02" + "0242" + "0238" + "00");
    assertThat(read.getZip().toString()).isEqualTo("A");
    assertThat(read.getBefore().getZip().toString()).isEqualTo("B");
    assertThat(read.getBefore().getCountry().toString()).isEqualTo("GB");
    assertThat(read.getFloors()).containsExactly(1, 2);
  }

  @Test
  void butNotForARecordOfAnotherName() {
    String rent = "{'name':'rent','type':'string'}";
    assertThatThrownBy(() -> avro(Address.class, record("Lease", rent), "0237"))
        .hasMessageContaining("floors");
    String moved = record("old.Address", "{'name':'postcode','type':'string'}," + rent);
    assertThat(avro(Address.class, moved, "02410237").getZip().toString()).isEqualTo("A");
  }

  @Test
  void anAliasGivesWayToTheFieldsOwnNameAndRefusesNoSchema() {
    String both =
        record(
            "dev.reprise.junit.generated.Address",
            "{'name':'postcode','type':'string','default':null},{'name':'zip','type':'string'},"
                + "{'name':'trace-id','type':'null'},{'name':'rent','type':'string'}");
    assertThat(avro(Address.class, both, "024102420237").getZip().toString()).isEqualTo("B");
  }

  @Test
  void aGeneratedClassKnowsItsOwnRecordAmongNamesakes() {
    String rent = "{'name':'rent','type':'string'}";
    String union =
        "["
            + record("old.Address", rent)
            + ","
            + record("dev.reprise.junit.generated.Address", rent)
            + "]";
    assertThat(avro(Address.class, union, "020237").getRent()).isEqualTo("7");
    assertThatThrownBy(() -> avro(Address.class, union, "000237")).hasMessageContaining("Address");
  }

  @Test
  void aDecimalThatItsSchemaHoldsAsTextIsPublishedAsText() throws IOException {
    var address = new Address("A", "GB", List.of(), new BigDecimal("12.50"), null);
    assertThat(ByteBuffer.wrap(GeneratedTypesTest.published(Format.avro(), Address.class, address)))
        .isEqualTo(address.toByteBuffer().position(10));
  }

  @Test
  void aRegistrysBytesHaveNoLength() throws IOException {
    reply = Map.of("id", 1, "schema", "\"bytes\"");
    Format<Object> format = Format.avro(url());
    String message = "0000000001" + "04cafe";
    byte[] value = decode(format, byte[].class, Rule.CURRENT, "1 'bytes'", message);
    assertThat(value).asHexString().isEqualToIgnoringCase("04cafe");
    assertThat(GeneratedTypesTest.published(format, byte[].class, value))
        .asHexString()
        .isEqualToIgnoringCase(message);
    assertThat(decode(format, byte[].class, RULES_OF_0_3_0, "1 'bytes'", message)).hasSize(2);
  }

  @Test
  void aProtobufMessageIsReadOnlyUnderItsFullName() throws IOException {
    String file =
        """
        package sample; option (a.message) = { message: 1 };
        message Other { string message = 1; } enum E { message = 0; }
        export message Trip { enum Kind { A = 0; } oneof o { int32 n = 1; } message Leg {} message Stop {} }
        """;
    assertThat(protobuf(Other.class, file, "00")).isNotNull();
    assertThat(protobuf(Trip.Leg.class, file, "040200")).isNotNull();
    assertThatThrownBy(() -> protobuf(Trip.Leg.class, file, "040202"))
        .hasMessageContaining("sample.Trip.Stop");
    assertThatThrownBy(() -> protobuf(Trip.class, file, "040200"))
        .hasMessageContaining("sample.Trip.Leg");
    assertThatThrownBy(() -> protobuf(Other.class, "package a.message.v1; message Other {}", "00"))
        .hasMessageContaining("a.message.v1.Other");
  }

  @Test
  void aCaptureWithOnlyTheOutermostNamesIsReadAsItWas() {
    assertThat(
            decode(
                Format.protobuf(url()),
                Trip.Leg.class,
                RULES_OF_0_3_0,
                "1 Other Trip",
                "0000000001040202"))
        .isNotNull();
  }

  private <T> T protobuf(Class<T> type, String file, String indexes) throws IOException {
    reply = Map.of("schemaType", "PROTOBUF", "schema", file);
    Format<Object> format = Format.protobuf(url());
    byte[] message = HexFormat.of().parseHex("0000000001" + indexes);
    var line = new ByteWriter();
    MessageLines.writeValue(message, 0, message.length, line);
    var encoding = (Encoding.Registered) Formats.describe(format, type, "in");
    Decoder<T> decoder = Formats.decoder(format, type);
    decoder.context(new SchemaRegistry(url()).schemasOf(Bytes.of(line), encoding));
    return decoder.decode(Bytes.of(message));
  }

  private static String ticketsSchema() {
    return Ticket.getClassSchema().toString();
  }

  @Test
  void aGeneratedClassTakesTheUnitOfItsOwnSchemaAndNoOther() {
    assertThat(avro(Ticket.class, ticketsSchema(), "0e02").getCreatedAt()).isEqualTo(7);
    assertThatThrownBy(
            () -> avro(Ticket.class, ticketsSchema().replace("MicroTime", "Time"), "0e02"))
        .hasMessageContainingAll("created_at", "MicroTimestamp");
  }

  @Test
  void aConstantThatIsAJavaKeywordGoesByItsSymbol() {
    var ticket = new Ticket(7L, TicketStatus.new$);
    String line = "{\"created_at\":7,\"status\":\"new\"}";
    try (var json = FormatsTest.copying(Ticket.class, Format.json(), Format.json());
        var csv = FormatsTest.copying(Ticket.class, Format.csv(), Format.csv())) {
      assertThat(json.sendLines("in", line).lines("out")).containsExactly(line);
      assertThat(csv.sendLines("in", "created_at,status\n7,new").lines("out"))
          .containsExactly("7,new");
    }
    assertThat(avro(Ticket.class, ticketsSchema(), "0e00")).isEqualTo(ticket);
  }

  @Test
  void whatWasStagedIsPublishedWhateverTheLimitsOfInput() throws IOException {
    record Balance(BigDecimal amount, BigInteger count) {}
    var balance = new Balance(new BigDecimal("1.000137").pow(365), BigInteger.TEN.pow(2000));
    byte[] bytes = GeneratedTypesTest.published(Format.avro(), Balance.class, balance);
    assertThat(Formats.decoder(Format.avro(), Balance.class).decode(Bytes.of(bytes)))
        .isEqualTo(balance);
  }

  @Test
  void aMailsDateHasFourDigitsOfYearAndADayThatExists() {
    record Sent(Instant at) {}
    for (String date : List.of("Fri, 01 Jan 27", "Fri, 31 Apr 2027")) {
      byte[] line = "{\"at\":\"%s 10:00:00 GMT\"}".formatted(date).getBytes(UTF_8);
      assertThatThrownBy(() -> Formats.decoder(Format.json(), Sent.class).decode(Bytes.of(line)))
          .hasMessageContaining("field at");
      assertThat(Formats.decoder(Format.json(), Sent.class, RULES_OF_0_3_0).decode(Bytes.of(line)))
          .isNotNull();
    }
  }
}

package dev.reprise.junit;

import static dev.reprise.junit.FormatsTest.copying;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Timestamp;
import com.sun.net.httpserver.HttpServer;
import dev.reprise.api.DeadLetter;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.MessageLines;
import dev.reprise.formats.Formats;
import dev.reprise.formats.OutgoingValues;
import dev.reprise.formats.SchemaRegistry;
import dev.reprise.junit.generated.Digest;
import dev.reprise.junit.generated.Invoice;
import dev.reprise.junit.generated.InvoiceStage;
import dev.reprise.junit.generated.Money;
import dev.reprise.junit.generated.Other;
import dev.reprise.junit.generated.Trip;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** Classes from protoc and from Avro's compiler, checked against those libraries' own code. */
class GeneratedTypesTest {
  private static final Trip.Leg LEG =
      Trip.Leg.newBuilder().setStop("é".repeat(200)).setNext(Trip.Leg.getDefaultInstance()).build();
  static final Trip FULL =
      Trip.newBuilder()
          .setCardId("c1")
          .setA(-1)
          .setB(Long.MIN_VALUE)
          .setC(-1)
          .setD(-1)
          .setE(Integer.MIN_VALUE)
          .setF(-3)
          .setG(-1)
          .setH(-1)
          .setI(-5)
          .setJ(-6)
          .setK(-0f)
          .setL(Double.NaN)
          .setM(true)
          .setN(ByteString.copyFrom(new byte[] {0, -19}))
          .setMode(Trip.Mode.FERRY)
          .setZone2Id(0)
          .setAt(Timestamp.newBuilder().setSeconds(-1).setNanos(5))
          .setFare(Money.newBuilder().setCents(0).addParts(1).addParts(0))
          .addLegs(LEG)
          .addLegs(Trip.Leg.getDefaultInstance())
          .addAllTags21(List.of("", "x"))
          .addWeights(0)
          .addModes(Trip.Mode.COACH)
          .putCounts("", 0)
          .putCounts("b", 2)
          .putByNumber(-1, LEG)
          .setCash(0)
          .setClass_("first")
          .setTagsCount3000(9)
          .build();
  private static final List<Trip> TRIPS = List.of(FULL, Trip.getDefaultInstance());

  private static <T> byte[] canonical(Class<T> type, T value) {
    var out = new ByteWriter();
    Codecs.of(type).write(value, out);
    return out.toArray();
  }

  /** Stages a record, and finishes it as a node does that has only the stored plan. */
  static <T> byte[] published(Format<Object> format, Class<T> type, T value) throws IOException {
    var staged = new ByteWriter();
    Formats.encoder(format, type).encode(value, staged);
    Encoding encoding =
        Json.parse(Json.bytes(Formats.describe(format, type, "out")), Encoding.class);
    List<byte[]> values = new ArrayList<>();
    OutgoingValues.before((_, message) -> values.add(message.value()), encoding)
        .accept("id", Message.of(staged.toArray()));
    return values.getFirst();
  }

  @Test
  void aMessageIsPublishedAsProtobufsOwnWriterWouldWriteIt() throws IOException {
    for (Trip trip :
        List.of(FULL, Trip.getDefaultInstance(), Trip.newBuilder().setCardId("a😀").build())) {
      assertThat(published(Format.protobuf(), Trip.class, trip)).isEqualTo(trip.toByteArray());
    }
    Trip cut = Trip.newBuilder().setCardId("a\uD83D").build();
    assertThatThrownBy(() -> published(Format.protobuf(), Trip.class, cut))
        .as("that writer would put a question mark")
        .hasMessageContaining("half a surrogate pair");
  }

  @Test
  void messagesAreRecordsKeysAndState() {
    try (var test =
        TestPipeline.of(() ->
            pipeline ->
                pipeline
                    .read("in", Trip.class, Format.protobuf("http://registry"))
                    .untimed()
                    .keyBy(Trip.class, trip -> trip)
                    .process(
                        "again",
                        Trip.class,
                        Trip.class,
                        (trip, state, out) -> {
                          if (state.get() != null) {
                            out.emit(state.get());
                          }
                          state.set(trip);
                        })
                    .writeTo("out", Format.protobuf()))) {
      Trip reordered = FULL.toBuilder().clearCounts().putCounts("b", 2).putCounts("", 0).build();
      test.send("in", 0, TRIPS).send("in", reordered, Trip.getDefaultInstance());

      assertThat(test.output("out", Trip.class)).containsExactlyInAnyOrderElementsOf(TRIPS);
      assertThat(test.lines("out"))
          .anySatisfy(line ->
              assertThat(line)
                  .contains(
                      "\"card_id\":\"c1\"",
                      "\"mode\":\"FERRY\"",
                      "\"at\":\"1969-12-31T23:59:59.000000005Z\""));
    }
  }

  @Test
  void aNumberThatAnEnumLacksIsNeverTakenForAnother() {
    assertThatThrownBy(() -> canonical(Trip.class, Trip.newBuilder().setModeValue(99).build()))
        .hasMessageContaining("A Mode has a number that its .proto file lacks");
  }

  @Test
  void badProtobufIsADeadLetter() {
    try (var test = copying(Trip.class, Format.protobuf(), Format.json())) {
      test.send("in", Message.of(new byte[] {10, 5}), Message.of(new byte[] {0, 0, 0, 0, 1, 0}));

      assertThat(test.output("dead", DeadLetter.class))
          .extracting(DeadLetter::error)
          .satisfiesExactly(
              it -> assertThat(it).contains("it is not a Trip in Protobuf"),
              it -> assertThat(it).contains("give Format.protobuf the registry's URL"));
    }
    assertThatThrownBy(() -> copying(String.class, Format.protobuf(), Format.json()).run())
        .hasMessageContaining("needs a class that protoc generated");
  }

  @Test
  void aRegistryGetsEachFileOnceAndSaysWhatAMessageIs() throws IOException {
    Map<String, String> registered = new HashMap<>();
    List<String> writes = new CopyOnWriteArrayList<>();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String[] path = exchange.getRequestURI().getPath().split("/", -1);
          if (path[1].equals("subjects") && path.length == 4) {
            writes.add(path[2]);
            registered.put(path[2], new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          }
          boolean found = path[1].equals("schemas") || registered.containsKey(path[2]);
          String file =
              """
              package sample; // message No {
              option x = "message }"; message Other { message In {} }
              message /* a */ Trip{}\
              """;
          byte[] reply =
              Json.bytes(
                  found
                      ? Map.of("id", 7, "version", 3, "schemaType", "PROTOBUF", "schema", file)
                      : Map.of("error_code", 40401));
          exchange.sendResponseHeaders(found ? 200 : 404, reply.length);
          exchange.getResponseBody().write(reply);
          exchange.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      Format<Object> format = Format.protobuf(url);
      byte[] message = published(format, Trip.class, FULL);
      assertThat(message).startsWith(0, 0, 0, 0, 7, 2, 2).endsWith(FULL.toByteArray());
      assertThat(published(format, Trip.class, FULL)).isEqualTo(message);
      assertThat(writes).containsExactly("money.proto", "out-value");
      var request = Json.MAPPER.readTree(registered.get("out-value"));
      assertThat(
              FileDescriptorProto.parseFrom(
                  Base64.getDecoder().decode(request.path("schema").asText())))
          .isEqualTo(Trip.getDescriptor().getFile().toProto());
      assertThat(request.path("references"))
          .isEqualTo(
              Json.MAPPER.valueToTree(
                  List.of(Map.of("name", "money.proto", "subject", "money.proto", "version", 3))));

      var line = new ByteWriter();
      MessageLines.writeValue(message, 0, message.length, line);
      var decoder = Formats.decoder(format, Trip.class);
      decoder.context(
          new SchemaRegistry(url)
              .schemasOf(
                  Bytes.of(line),
                  (Encoding.Registered) Formats.describe(format, Trip.class, "in")));
      assertThat(decoder.decode(Bytes.of(message))).isEqualTo(FULL);
      byte[] other = published(format, Other.class, Other.newBuilder().setName("c1").build());
      assertThat(other).startsWith(0, 0, 0, 0, 7, 0, 10);
      assertThatThrownBy(() -> decoder.decode(Bytes.of(other)))
          .hasMessage("its schema says that it is a sample.Other, not a sample.Trip");
    } finally {
      server.stop(0);
    }
  }

  private static Invoice invoice(String total, Invoice replaces) {
    return new Invoice(
        "c1",
        replaces == null ? null : "again",
        replaces == null ? 2 : null,
        Instant.ofEpochSecond(-1, 5000),
        LocalDate.of(2027, 1, 31),
        new UUID(1, 2),
        new BigDecimal(total),
        InvoiceStage.PAID,
        new Digest(new byte[] {1, 2}),
        ByteBuffer.wrap(new byte[] {3}),
        Arrays.asList("a", null),
        Map.of("vat", 0.2),
        replaces);
  }

  @Test
  void anAvroClassIsReadAndPublishedInItsOwnSchema() throws IOException {
    Invoice invoice = invoice("-12.50", invoice("1.00", null));
    byte[] bytes = published(Format.avro(), Invoice.class, invoice);

    ByteBuffer byAvro = invoice.toByteBuffer().position(10); // After a mark and a fingerprint.
    assertThat(ByteBuffer.wrap(bytes)).isEqualTo(byAvro);
    assertThat(Formats.decoder(Format.avro(), Invoice.class).decode(Bytes.of(bytes)))
        .usingRecursiveComparison()
        .isEqualTo(invoice);
    try (var test = copying(Invoice.class, Format.avro(), Format.avro()).send("in", invoice)) {
      assertThat(test.lines("out"))
          .singleElement()
          .asString()
          .startsWith("{\"customer_id\":\"c1\",\"note\":\"again\",\"class\":null,\"issued_at\":");
    }
  }

  @Test
  void aDecimalThatTheSchemaCannotHoldFailsItsEvent() {
    assertThatThrownBy(() ->
            Formats.writer(Format.avro(), Invoice.class)
                .write(invoice("0.125", null), new ByteWriter()))
        .hasMessageContaining("scale");
  }
}

package dev.reprise.junit;

import static dev.reprise.junit.FormatsTest.copying;
import static dev.reprise.junit.GeneratedTypesTest.published;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Timestamp;
import com.google.protobuf.UnknownFieldSet;
import dev.reprise.api.DeadLetter;
import dev.reprise.api.Flow;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.formats.Formats;
import dev.reprise.formats.SingleValues;
import dev.reprise.incident.fetch.TypedKey;
import dev.reprise.junit.generated.Counters;
import dev.reprise.junit.generated.Trip;
import dev.reprise.replay.describe.Describer;
import dev.reprise.state.Cell;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A Protobuf message's values are passed on as they are, or it is a bad record. */
@Tag("slow")
class ProtobufValuesTest {
  private static final UnknownFieldSet NEWER =
      UnknownFieldSet.newBuilder()
          .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(7).build())
          .build();
  private static final Trip PLAIN = Trip.newBuilder().setCardId("c").build();
  private static final Trip OUTSIDE = PLAIN.toBuilder().setUnknownFields(NEWER).build();
  private static final Trip INSIDE =
      PLAIN.toBuilder()
          .putByNumber(1, Trip.Leg.newBuilder().setUnknownFields(NEWER).build())
          .build();

  record Held(List<Counters> all) {}

  private static TestPipeline reading(Consumer<Flow<Trip>> use, Trip... trips) {
    var test =
        TestPipeline.of(() ->
            it ->
                use.accept(
                    it.read("in", Trip.class, Format.protobuf()).deadLettersTo("dead").untimed()));
    for (Trip trip : trips) {
      test.send("in", Message.of(trip.toByteArray()));
    }
    return test;
  }

  private static List<String> errors(TestPipeline test) {
    return test.output("dead", DeadLetter.class).stream().map(DeadLetter::error).toList();
  }

  @Test
  void anOutputOfLateRecordsDropsNoUnknownField() {
    PipelineDefinition ordering =
        pipeline ->
            pipeline
                .read("in", Trip.class, Format.protobuf())
                .deadLettersTo("dead")
                .eventTime(_ -> 0, Duration.ZERO)
                .keyBy(Trip::getCardId)
                .inTimeOrder(late -> late.writeTo("late", Format.protobuf()))
                .process(
                    "cards", Long.class, String.class, (trip, _, out) -> out.emit(trip.getCardId()))
                .writeTo("out");
    try (var test = TestPipeline.of(() -> ordering)) {
      test.send("in", Message.of(OUTSIDE.toByteArray()));
      assertThat(errors(test)).singleElement().asString().contains("the number 99");
    }
  }

  @Test
  void unsignedNumbersAreUnsignedInJsonAndCsv() {
    var counters =
        Counters.newBuilder()
            .setSmall((int) 3_000_000_000L)
            .setLarge(-1)
            .addMany(-2)
            .putByKey(-3, -4)
            .putSigned(-5, -6)
            .build();
    var held = new Held(List.of(counters));
    for (Format<Object> format : List.of(Format.json(), Format.csv())) {
      try (var test = copying(Held.class, format, format).send("in", held)) {
        assertThat(test.lines("out").getFirst().replace("\"", ""))
            .contains(
                "{small:3000000000,large:18446744073709551615,absent:null,many:[4294967294],"
                    + "by_key:{4294967293:18446744073709551612},signed:{-5:4294967290}}");
        assertThat(test.output("out", Held.class, format)).containsExactly(held);
      }
    }
    String rest = ",\"many\":[],\"by_key\":{},\"signed\":{}}\n";
    try (var test = copying(Counters.class, Format.json(), Format.json())) {
      test.sendLines(
          "in", "{\"small\":-1,\"large\":-1" + rest + "{\"small\":4294967296,\"large\":0" + rest);

      assertThat(test.output("out", Counters.class))
          .containsExactly(Counters.newBuilder().setSmall(-1).setLarge(-1).build());
      assertThat(errors(test)).singleElement().asString().contains("4294967296");
    }
  }

  private static final Counters LARGE =
      Counters.newBuilder()
          .setSmall(-1)
          .setLarge(-2)
          .addMany(-3)
          .putByKey(-4, -5)
          .putSigned(-6, -7)
          .build();
  private static final String LARGE_AS_JSON =
      "{small:4294967295,large:18446744073709551614,absent:null,many:[4294967293],"
          + "by_key:{4294967292:18446744073709551611},signed:{-6:4294967289}}";

  @Test
  void theyAreUnsignedInTheLineThatIsStagedForProtobuf() throws IOException {
    var line = new ByteWriter();
    Formats.writer(Format.protobuf(), Counters.class).write(LARGE, line);

    assertThat(new String(line.toArray(), UTF_8).replace("\"", ""))
        .startsWith(LARGE_AS_JSON.substring(0, LARGE_AS_JSON.length() - 1));
    assertThat(published(Format.protobuf(), Counters.class, LARGE)).isEqualTo(LARGE.toByteArray());
  }

  @Test
  void aCodecOfAvroRefusesANumberThatWouldBeNegative() {
    var codec = new SingleValues<>(Counters.class, Format.avro());
    assertThatThrownBy(() -> codec.encode(Counters.newBuilder().setLarge(-1).build()))
        .hasMessageContainingAll("Counters.large", "Avro");
  }

  @Test
  void avroIsGivenNoneThatItWouldHaveAsNegative() {
    Counters fits = Counters.newBuilder().setSmall(Integer.MAX_VALUE).putSigned(-1, 1).build();
    try (var test = copying(Counters.class, Format.protobuf(), Format.avro())) {
      assertThat(test.send("in", fits).output("out", Counters.class)).containsExactly(fits);
      assertThatThrownBy(() -> test.send("in", fits.toBuilder().setLarge(-1).build()).run())
          .hasMessageContainingAll("Counters.large", "Avro");
    }
  }

  @Test
  void theToolsShowThemUnsignedAndTakeThemSo() throws IOException {
    Plan plan =
        Dataflow.of(
                it ->
                    it.read("in", Counters.class)
                        .untimed()
                        .keyBy(Counters.class, key -> key)
                        .process("op", Held.class, Long.class, (_, _, _) -> {})
                        .writeTo("out"),
                Map.of())
            .plan(1, Map.of());
    plan = Json.parse(Json.bytes(plan), Plan.class).rescaled(2);
    var key = new ByteWriter();
    Codecs.of(Counters.class).write(LARGE, key);

    String shown = new Describer(plan, plan.tasks("op").getFirst()).key(Bytes.of(key.toArray()));

    assertThat(shown.replace("\"", "")).isEqualTo(LARGE_AS_JSON);
    assertThat(new TypedKey(shown).in(plan.operator("op"))).containsExactly(key.toArray());
  }

  @Test
  void fieldsThatTheClassLacksArePublishedWithTheirMessage() throws IOException {
    for (Trip trip : List.of(OUTSIDE, INSIDE)) {
      assertThat(published(Format.protobuf(), Trip.class, trip)).isEqualTo(trip.toByteArray());
    }
    try (var test = reading(it -> it.writeTo("out", Format.protobuf()), OUTSIDE)) {
      assertThat(test.output("out", Trip.class)).extracting(Trip::getCardId).containsExactly("c");
    }
  }

  @Test
  void theyAreRefusedOnlyWhereAnotherOperatorWouldPublishTheMessageWithoutThem() {
    try (var test =
        reading(
            it -> it.operator("next").operator("last").writeTo("out", Format.protobuf()),
            PLAIN,
            OUTSIDE,
            INSIDE)) {
      assertThat(test.output("out", Trip.class)).containsExactly(PLAIN);
      assertThat(errors(test)).hasSize(2).allMatch(it -> it.contains("number 99"));
    }
    try (var test = reading(it -> it.operator("next").writeTo("out"), OUTSIDE)) {
      assertThat(test.output("out", Trip.class)).containsExactly(PLAIN);
    }
  }

  @Test
  void whatAnotherInputsOperatorPublishesDoesNotCount() {
    try (var test =
        TestPipeline.of(() ->
            it -> {
              it.read("in", Trip.class, Format.protobuf()).untimed().operator("ids").writeTo("out");
              it.read("own", Trip.class, Format.protobuf())
                  .untimed()
                  .operator("relay")
                  .writeTo("relayed", Format.protobuf());
            })) {
      test.send("in", Message.of(OUTSIDE.toByteArray()));
      assertThat(test.output("out", Trip.class)).containsExactly(PLAIN);
    }
  }

  @Test
  void aTimeThatIsNoneIsABadRecord() {
    Trip far = PLAIN.toBuilder().setAt(Timestamp.newBuilder().setSeconds(17L << 56)).build();
    Trip negative = PLAIN.toBuilder().setAt(Timestamp.newBuilder().setNanos(-1)).build();
    try (var test = reading(it -> it.writeTo("out"), far, negative, PLAIN)) {
      assertThat(test.output("out", Trip.class)).containsExactly(PLAIN);
      assertThat(errors(test)).hasSize(2).allMatch(it -> it.startsWith("field at."));
    }
    assertThat(
            Formats.decoder(Format.protobuf(), Trip.class, 3).decode(Bytes.of(far.toByteArray())))
        .isEqualTo(far);
  }

  @Test
  void aNumberThatAnEnumLacksIsABadRecordUnlessTheCodeSeesItFirst() {
    Trip one = PLAIN.toBuilder().setModeValue(99).build();
    Trip many = PLAIN.toBuilder().addModes(Trip.Mode.FERRY).addModesValue(99).build();
    try (var test = reading(it -> it.writeTo("out"), one, many, PLAIN)) {
      assertThat(test.output("out", Trip.class)).containsExactly(PLAIN);
      assertThat(errors(test)).hasSize(2).allMatch(it -> it.startsWith("field mode"));
    }
    try (var test = reading(it -> it.map(Integer.class, Trip::getModeValue).writeTo("out"), one)) {
      assertThat(test.lines("out")).containsExactly("99");
    }
  }

  @Test
  void aSmallMessageThatWouldBeHugeOnceDecodedIsABadRecord() {
    var empty = Trip.Leg.getDefaultInstance();
    Trip huge = Trip.newBuilder().addAllLegs(Collections.nCopies(1_500_000, empty)).build();
    Trip large = Trip.newBuilder().addAllLegs(Collections.nCopies(200_000, empty)).build();
    try (var test =
        reading(it -> it.map(Integer.class, Trip::getLegsCount).writeTo("out"), huge, large)) {
      assertThat(test.lines("out")).containsExactly("200000");
      assertThat(errors(test)).singleElement().asString().contains("once decoded");
    }
  }

  @Test
  void theToolsShowThemUnsignedInAStatesMap() {
    Plan plan =
        Dataflow.of(
                it ->
                    it.read("in", Long.class)
                        .untimed()
                        .keyBy(Long.class, key -> key)
                        .keeping(StateField.map("all", Counters.class, Counters.class))
                        .process("op", Long.class, Long.class, (_, _, _) -> {})
                        .writeTo("out"),
                Map.of())
            .plan(1, Map.of());
    var message = new ByteWriter();
    Codecs.of(Counters.class).write(LARGE, message);
    byte[] large = message.toArray();
    var tree = new ByteWriter();
    tree.write(new byte[] {1, 0, 0, (byte) large.length}); // One entry, in a leaf.
    tree.write(large);
    tree.write(new byte[] {(byte) (large.length + 1), 0});
    tree.write(large);
    var state = new ByteWriter();
    state.write(new byte[] {0, 0, 0, 2}); // It has only the map.
    state.writeZigzag(tree.toArray().length);
    state.write(tree.toArray());

    String shown =
        new Describer(plan, plan.tasks("op").getFirst())
            .readable(new Cell(new byte[1], state.toArray(), 0, List.of()));

    assertThat(shown.replace("\"", "")).contains("{key:%1$s,value:%1$s}".formatted(LARGE_AS_JSON));
  }
}

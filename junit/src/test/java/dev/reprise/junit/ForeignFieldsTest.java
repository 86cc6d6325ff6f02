package dev.reprise.junit;

import static dev.reprise.junit.FormatsTest.copying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonIdentityReference;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.reprise.api.DeadLetter;
import dev.reprise.api.Format;
import dev.reprise.api.JsonName;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.JsonLines;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.IgnoredFields;
import dev.reprise.formats.Formats;
import dev.reprise.formats.decoding.Decoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other programs' names, wrappers, units and annotations give the right value or an error. */
class ForeignFieldsTest {
  record Customer(@Nullable String firstName, @Nullable Integer id) {}

  sealed interface Party {}

  record Person(@Nullable String firstName) implements Party {}

  record Everywhere(Customer one, List<Customer> many, Party party) {}

  private static final Customer ANN = new Customer("Ann", null);

  private static <T> List<T> read(Class<T> type, Format<? super T> format, String text) {
    try (var test = copying(type, format, Format.json()).sendLines("in", text)) {
      assertThat(test.lines("dead")).isEmpty();
      return test.output("out", type);
    }
  }

  private static String errorOf(Class<?> type, String line) {
    try (var test = copying(type, Format.json(), Format.json()).sendLines("in", line)) {
      assertThat(test.lines("out")).isEmpty();
      return test.output("dead", DeadLetter.class).getFirst().error();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"FIRST_NAME", "FirstName", "firstname", "first-name", "First Name"})
  void aFieldIsFoundInAnySpellingAtAnyDepth(String name) {
    String field = "\"" + name + "\":\"Ann\"";
    String line =
        "{\"One\":{%s},\"MANY\":[{%1$s}],\"party\":{\"@type\":\"Person\",%1$s}}\n".formatted(field);
    assertThat(read(Everywhere.class, Format.json(), line.repeat(2)))
        .hasSize(2)
        .containsOnly(new Everywhere(ANN, List.of(ANN), new Person("Ann")));
  }

  @Test
  void aFieldsOwnNameComesFirstAndTwoOthersAreAnError() {
    String lines =
        """
        {"FIRST_NAME":7,"first_name":"Ann","_id":"x"}
        {"firstName":"Ann","FirstName":7,"FIRSTNAME":8}
        """;
    assertThat(read(Customer.class, Format.json(), lines)).containsExactly(ANN, ANN);
    assertThat(errorOf(Customer.class, "{\"FirstName\":\"A\",\"FIRST_NAME\":\"B\"}"))
        .isEqualTo("field first_name: it appears twice");
  }

  @Test
  void aChosenNameHasNoOtherSpelling() {
    record Trade(@JsonName("e") @Nullable String event, long n) {}
    assertThat(read(Trade.class, Format.json(), "{\"E\":5,\"n\":1}"))
        .containsExactly(new Trade(null, 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'schema':{'type':'struct'},'payload':{'first_name':'Ann'}}",
        "{'schema':{'type':'struct'},'payload':null}",
        "{'before':null,'after':{'FIRST_NAME':'Ann'},'op':'c'}",
        "{'Records':[{'body':{'id':1}}]}",
        "{'Message':'{\\'id\\':1}'}"
      })
  void aWrapperIsNoRecordOfNulls(String quoted) {
    record Outer(List<Customer> all) {}
    String line = quoted.replace('\'', '"');
    assertThat(errorOf(Customer.class, line)).contains("wrapper");
    assertThat(errorOf(Outer.class, "{\"all\":[" + line + "]}")).contains("all[0]", "wrapper");
  }

  @Test
  void anObjectMayStillLackEveryField() {
    assertThat(read(Customer.class, Format.json(), "{}\n{\"other\":{\"x\":\"id\"}}"))
        .containsExactly(new Customer(null, null), new Customer(null, null));
  }

  @Test
  void oldCapturesAreReadByTheirOwnRules() {
    for (String line : List.of("{\"FIRST_NAME\":\"Ann\"}", "{\"schema\":{},\"payload\":{}}")) {
      var in = new ByteReader(line.getBytes(StandardCharsets.UTF_8));
      assertThat(JsonLines.reader(Customer.class, 0).read(in)).isEqualTo(new Customer(null, null));
    }
    Decoder<Timed> decoder = Formats.decoder(Format.avro(), Timed.class, 0);
    String schema = record(time("'logicalType':'timestamp-micros'")).toString();
    decoder.context(Bytes.of(schema.getBytes(StandardCharsets.UTF_8)));
    assertThat(decoder.decode(Bytes.of(new byte[] {14}))).isEqualTo(new Timed(7));
  }

  record Timed(long ts) {}

  private static String time(String property) {
    return "{'name':'ts','type':{'type':'long'," + property + "}}";
  }

  private static Schema record(String fields) {
    String json = "{'type':'record','name':'R','fields':[" + fields + "]}";
    return new Schema.Parser().parse(json.replace('\'', '"'));
  }

  private static <T> TestPipeline avro(Class<T> type, String fields, String value)
      throws IOException {
    Schema schema = record(fields);
    var file = new ByteArrayOutputStream();
    try (var writer = new DataFileWriter<>(new GenericDatumWriter<>()).create(schema, file)) {
      var json = DecoderFactory.get().jsonDecoder(schema, value.replace('\'', '"'));
      writer.append(new GenericDatumReader<>(schema).read(null, json));
    }
    return copying(type, Format.avro(), Format.json()).sendFile("in", file.toByteArray());
  }

  @Test
  void avroHasTheSameSpellingsAndWrappers() throws IOException {
    String name = "{'name':'FIRST_NAME','type':'string'}";
    try (var test = avro(Customer.class, name, "{'FIRST_NAME':'Ann'}")) {
      assertThat(test.output("out", Customer.class)).containsExactly(ANN);
    }
    String after = "{'name':'after','type':{'type':'record','name':'V','fields':[" + name + "]}}";
    try (var test = avro(Customer.class, after, "{'after':{'FIRST_NAME':'Ann'}}")) {
      assertThat(test.lines("dead")).singleElement().asString().contains("wrapper");
    }
    String twice = name + ",{'name':'FirstName','type':'string'}";
    try (var test = avro(Customer.class, twice, "{'FIRST_NAME':'A','FirstName':'B'}")) {
      assertThat(test.lines("dead")).singleElement().asString().contains("two spellings");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'logicalType':'timestamp-micros'",
        "'logicalType':'timestamp-nanos'",
        "'logicalType':'local-timestamp-micros'",
        "'logicalType':'time-micros'",
        "'connect.name':'io.debezium.time.MicroTimestamp'"
      })
  void aBareNumberTakesNoOtherUnitThanMilliseconds(String property) {
    assertThatThrownBy(
            () -> {
              try (var test = avro(Timed.class, time(property), "{'ts':7}")) {
                test.run();
              }
            })
        .hasMessageContaining("would be taken for milliseconds");
  }

  @Test
  void aUnitIsKeptByNameOrConvertedToAnInstant() throws IOException {
    record Named(@JsonName("ts") long tsMicros) {}
    record Converted(Instant ts) {}
    String micros = time("'connect.name':'io.debezium.time.MicroTimestamp'");
    try (var named = avro(Named.class, micros, "{'ts':7}");
        var converted = avro(Converted.class, micros, "{'ts':7}");
        var millis = avro(Timed.class, time("'logicalType':'timestamp-millis'"), "{'ts':7}")) {
      assertThat(named.output("out", Named.class)).containsExactly(new Named(7));
      assertThat(converted.output("out", Converted.class))
          .containsExactly(new Converted(Instant.ofEpochSecond(0, 7000)));
      assertThat(millis.output("out", Timed.class)).containsExactly(new Timed(7));
    }
  }

  interface Guarded {
    @JsonIgnore
    String pin();
  }

  @Test
  void whatAnotherLibraryWouldHideIsNotPublished() {
    record Secret(@JsonIgnore String pin) {}
    record Inside(Map<String, List<Secret>> all) {}
    record Inherited(String pin) implements Guarded {}
    record WriteOnly(@JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String pin) {}
    @JsonIgnoreProperties("pin")
    record Listed(String pin) {}
    for (Class<?> type :
        List.of(Secret.class, Inside.class, Inherited.class, WriteOnly.class, Listed.class)) {
      for (Format<Object> format : List.of(Format.json(), Format.csv(), Format.avro())) {
        assertThatThrownBy(() -> copying(type, Format.json(), format).run())
            .hasMessageContaining("has @Json")
            .hasMessageContaining("the output out would publish it");
      }
    }
  }

  @Test
  void anotherLibrarysNamesMustAgreeWithOurs() {
    record Renamed(@JsonProperty("fn") @Nullable String firstName) {}
    record Aliased(@JsonAlias("fn") @Nullable String firstName) {}
    for (Class<?> type : List.of(Renamed.class, Aliased.class)) {
      assertThatThrownBy(() -> copying(type, Format.json(), Format.json()).run())
          .hasMessageContaining("firstName has @Json")
          .hasMessageContaining("@JsonName");
    }
    @JsonIgnoreProperties(ignoreUnknown = true)
    record Agreed(@JsonProperty("a_b") int aB, @JsonProperty("fn") @JsonName("fn") String name) {}
    assertThat(read(Agreed.class, Format.json(), "{\"a_b\":1,\"fn\":\"Ann\"}"))
        .containsExactly(new Agreed(1, "Ann"));
  }

  @Test
  void anEnvelopeThatSharesANameWithItsRecordIsNotTakenForIt() throws IOException {
    String event = "{'specversion':'1.0','id':1,'data':{'id':2,'first_name':'Ann'}}";
    String line = event.replace('\'', '"') + "\n";
    try (var test = copying(Customer.class, Format.json(), Format.json())) {
      assertThat(test.sendLines("in", line.repeat(4000)).lines("out")).isEmpty();
    }
    assertThat(errorOf(Customer.class, line)).contains("wrapper", "first_name");
    record Outer(List<Customer> all) {}
    assertThat(errorOf(Outer.class, "{\"all\":[" + line.strip() + "]}")).contains("wrapper");
    assertThat(
            Formats.decoder(Format.json(), Customer.class, 3)
                .decode(Bytes.of(line.strip().getBytes(StandardCharsets.UTF_8))))
        .isEqualTo(new Customer(null, 1));

    String inner = "{'type':'record','name':'V','fields':[{'name':'first_name','type':'string'}]}";
    String fields = "{'name':'id','type':'int'},{'name':'data','type':" + inner + "}";
    try (var test = avro(Customer.class, fields, "{'id':1,'data':{'first_name':'Ann'}}")) {
      assertThat(test.lines("dead")).singleElement().asString().contains("wrapper");
    }
  }

  @Test
  void aRecordMayHoldAnotherThatIsLikeIt() {
    String lines =
        """
        {"id":1,"referrer":{"id":2,"first_name":"Ann"}}
        {"id":1,"data":{"id":2}}
        {"id":1,"first_name":null,"data":{"id":2,"first_name":"Ann"}}
        """;
    assertThat(read(Customer.class, Format.json(), lines)).containsOnly(new Customer(null, 1));
  }

  record Sale(long id, @Nullable String buyer, @Nullable Long cents) {}

  @Test
  void anEnvelopeIsKnownByItsShapeOrByItsRecordsName() throws IOException {
    String inner = "{'id':2,'buyer':'Ann','cents':5}";
    for (String event :
        List.of(
            "{'id':1,'type':'sold','what':" + inner + "}",
            "{'id':1,'type':'sold','what':'" + inner.replace("'", "\\'") + "'}",
            "{'id':1,'Sale':{'id':2,'cents':5}}")) {
      String line = event.replace('\'', '"') + "\n";
      try (var test = copying(Sale.class, Format.json(), Format.json())) {
        assertThat(test.sendLines("in", line.repeat(4000)).lines("out")).as(line).isEmpty();
      }
      assertThat(errorOf(Sale.class, line)).contains("wrapper");
    }
    String fields =
        "{'name':'id','type':'int'},{'name':'kind','type':'int'},{'name':'what','type':"
            + "{'type':'record','name':'V','fields':"
            + "[{'name':'buyer','type':'string'},{'name':'cents','type':'int'}]}}";
    try (var test = avro(Sale.class, fields, "{'id':1,'kind':1,'what':{'buyer':'A','cents':5}}")) {
      assertThat(test.lines("dead")).singleElement().asString().contains("wrapper");
    }
  }

  @Test
  void aRecordThatHoldsAFullerOneOfItsOwnKindIsNoEnvelope() {
    String lines =
        """
        {"id":1,"refund_of":{"id":2,"buyer":"Ann","cents":5}}
        {"id":1,"type":4,"refund_of":{"id":2,"type":3,"buyer":"Ann","cents":5}}
        {"id":1,"till":4,"gift":{"id":2,"buyer":"Ann","cents":5}}
        {"id":1,"till":4,"shop":{"id":2,"cents":5}}
        {"id":1,"buyer":null,"till":4,"refund_of":{"id":2,"buyer":"Ann","cents":5}}
        """;
    assertThat(read(Sale.class, Format.json(), lines.repeat(1000)))
        .hasSize(5000)
        .containsOnly(new Sale(1, null, null));
  }

  @Retention(RetentionPolicy.RUNTIME)
  @JacksonAnnotationsInside
  @JsonIgnore
  @interface Sensitive {}

  @Retention(RetentionPolicy.RUNTIME)
  @JacksonAnnotationsInside
  @Sensitive
  @interface Pin {}

  private static void refusedAsOutput(Class<?> type, String annotation) {
    assertThatThrownBy(() -> writing(type).run()).hasMessageContainingAll(annotation, "output out");
  }

  private static <T> TestPipeline writing(Class<T> type) {
    return TestPipeline.of(() ->
        pipeline ->
            pipeline.read("in", Long.class).untimed().flatMap(type, (_, _) -> {}).writeTo("out"));
  }

  private static TestPipeline reading(Class<?> type) {
    return TestPipeline.of(() ->
        pipeline -> pipeline.read("in", type).untimed().map(Long.class, _ -> 1L).writeTo("out"));
  }

  @Test
  void anAnnotationCountsAsThoseThatItBundles() {
    record Masked(@Pin String pin) {}
    refusedAsOutput(Masked.class, "@JsonIgnore");
  }

  sealed interface Titled {}

  @JsonTypeName("user.joined")
  record Joined(String name) implements Titled {}

  @JsonSubTypes(@JsonSubTypes.Type(value = Left.class, name = "user.left"))
  sealed interface Listing {}

  record Left(String name) implements Listing {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
  sealed interface Tagged {}

  record Stayed(String name) implements Tagged {}

  @Test
  void whatJacksonWouldNameOrMoveIsNotPublishedOtherwise() {
    @JsonNaming(PropertyNamingStrategies.UpperCamelCaseStrategy.class)
    record Capital(String firstName) {}
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    record Snake(String firstName) {}
    record Flat(@JsonUnwrapped Customer customer) {}
    refusedAsOutput(Capital.class, "@JsonNaming");
    refusedAsOutput(Flat.class, "@JsonUnwrapped");
    refusedAsOutput(Titled.class, "@JsonTypeName");
    refusedAsOutput(Listing.class, "@JsonSubTypes");
    refusedAsOutput(Tagged.class, "@JsonTypeInfo");
    for (Class<?> agreeing : List.of(Snake.class, Joined.class, Stayed.class)) {
      writing(agreeing).run().close();
    }
    reading(Capital.class).run().close();
  }

  @Test
  void anInputSetsNoFieldThatJacksonWouldNotLetItSet() {
    record Ignored(@JsonIgnore @JsonProperty boolean admin) {}
    record ReadOnly(@JsonProperty(access = JsonProperty.Access.READ_ONLY) boolean admin) {}
    @JsonIgnoreProperties("admin")
    record Listed(boolean admin) {}
    for (Class<?> type : List.of(Ignored.class, ReadOnly.class, Listed.class)) {
      assertThatThrownBy(() -> reading(type).run()).hasMessageContainingAll("admin", "input in");
    }
    @JsonIgnoreProperties("links")
    record Unknown(boolean admin) {}
    record Meant(@JsonIgnore @JsonName("admin") boolean admin) {}
    record Password(@JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String password) {}
    for (Class<?> type : List.of(Unknown.class, Meant.class, Password.class)) {
      reading(type).run().close();
    }
  }

  record Sparse(
      @Nullable Long a,
      @Nullable Long b,
      @Nullable Long c,
      @Nullable Long d,
      @Nullable Long e,
      @Nullable Long f,
      @Nullable Long g,
      @Nullable Long h,
      @Nullable Long i,
      @Nullable Long j,
      @Nullable Long k,
      @Nullable Long l,
      @Nullable Long m,
      @Nullable Long n,
      @Nullable Long o,
      @Nullable Long p,
      @Nullable Long q) {}

  @Test
  void aLineThatLeavesOutMillionsOfFieldsIsBadHoweverItIsParsed() {
    record Many(List<Sparse> items) {}
    String usual = "{\"items\":[{},{}]}\n";
    String huge = "{\"items\":[" + "{},".repeat(1_000_000) + "{}]}\n";
    try (var test =
        TestPipeline.of(() ->
            pipeline ->
                pipeline
                    .read("in", Many.class)
                    .deadLettersTo("dead")
                    .untimed()
                    .map(Integer.class, it -> it.items.size())
                    .writeTo("out"))) {
      test.parallelism(1)
          .sendLines("in", huge + usual.repeat(20_000))
          .run()
          .sendLines("in", huge + usual);
      assertThat(test.output("out", Integer.class)).containsOnly(2);
      assertThat(test.output("dead", DeadLetter.class))
          .hasSize(2)
          .allMatch(it -> it.error().contains("leaves out"));
    }
  }

  private static <T> void start(Class<T> type, String allowed) {
    IgnoredFields.refuseUnlessAllowed(
        Dataflow.of(pipeline -> pipeline.read("in", type).untimed().writeTo("out"), Map.of())
            .stage("in"),
        Map.of(IgnoredFields.PUBLISHED_TO, allowed));
  }

  @Test
  void codeThatAnEarlierReleaseAcceptedSaysWhatItFailsToHide() {
    record Hired(@JsonProperty("n") long locker, @JsonIgnore String combination) {}
    record Named(@JsonProperty("n") long locker) {}
    assertThatThrownBy(() -> start(Hired.class, "other"))
        .hasMessageContainingAll("Hired.combination has @JsonIgnore", "output out", "=other,out");
    start(Hired.class, "other,out");
    start(Named.class, "");
  }

  static final class Citizen {
    @Nullable String ssn;

    @JsonIgnore
    String getSSN() {
      return String.valueOf(ssn);
    }
  }

  static final class Staff {
    boolean mAdmin;

    @JsonIgnore
    boolean isAdmin() {
      return mAdmin;
    }
  }

  static final class Login {
    @Nullable String username;

    public @Nullable String getUsername() {
      return username;
    }

    @JsonIgnore
    @Nullable String getPrincipal() {
      return username;
    }
  }

  @Test
  void anIgnoredGetterCountsHoweverItIsSpeltUnlessItIsASecondOne() {
    refusedAsOutput(Citizen.class, "Citizen.ssn has @JsonIgnore");
    refusedAsOutput(Staff.class, "Staff.mAdmin has @JsonIgnore");
    try (var test = writing(Login.class)) {
      assertThat(test.run().lines("out")).isEmpty();
    }
  }

  @interface SerialName {
    String value();
  }

  /** Kotlin puts a property's annotations on a method of their own. */
  static final class Account {
    long pin;

    @kotlinx.serialization.Transient
    static void getPin$main$annotations() {}
  }

  static final class Aka {
    long id;

    @SerialName("key")
    static void getId$annotations() {}
  }

  @Test
  void theAnnotationsOfKotlinsSerializationAreRefusedLikeJacksons() {
    refusedAsOutput(Account.class, "Account.pin has @Transient");
    refusedAsOutput(Aka.class, "Aka.id has @SerialName");
    assertThatThrownBy(() -> reading(Account.class).run()).hasMessageContaining("would set it");
  }

  @interface Transient {}

  @Test
  void onlyATransientThatIsMeantForSerializersHides() {
    record Bean(@java.beans.Transient long pin) {}
    record Entity(@Transient long total) {}
    record ById(@JsonIdentityReference(alwaysAsId = true) Customer customer) {}
    refusedAsOutput(Bean.class, "@Transient");
    refusedAsOutput(ById.class, "@JsonIdentityReference");
    writing(Entity.class).run().close();
  }

  @JsonAutoDetect(fieldVisibility = Visibility.NONE, getterVisibility = Visibility.NONE)
  static final class Allowed {
    @JsonProperty public long id;
    public long ssn;
  }

  @JsonAutoDetect(fieldVisibility = Visibility.ANY, getterVisibility = Visibility.NONE)
  static final class ByFields {
    long id;
  }

  @JsonAutoDetect(fieldVisibility = Visibility.NONE)
  static final class ByGetters {
    @JsonProperty long id;
    long age;

    public long getAge() {
      return age;
    }
  }

  @Test
  void aFieldThatJacksonIsToldNotToDetectIsNeitherPublishedNorSet() {
    refusedAsOutput(Allowed.class, "Allowed.ssn has @JsonAutoDetect");
    assertThatThrownBy(() -> reading(Allowed.class).run()).hasMessageContaining("Allowed.ssn");
    assertThatThrownBy(() -> start(Allowed.class, "")).hasMessageContaining("Allowed.ssn");
    for (Class<?> type : List.of(ByFields.class, ByGetters.class)) {
      copying(type, Format.json(), Format.json()).run().close();
    }
  }

  @interface Serializable {
    Class<?> with() default Object.class;
  }

  @interface JSONType {
    String[] ignores() default {};

    String[] includes() default {};

    Class<?>[] serialzeFilters() default {};
  }

  @Test
  void aFilterOrSerializerOfTheUsersOwnIsRefused() {
    record Filtered(@JsonInclude(JsonInclude.Include.CUSTOM) long pin) {}
    record Masked(@Serializable(with = String.class) long pin) {}
    @Serializable
    record Usual(@JsonInclude(JsonInclude.Include.NON_NULL) long id) {}
    refusedAsOutput(Filtered.class, "Filtered.pin has @JsonInclude");
    refusedAsOutput(Masked.class, "Masked.pin has @Serializable");
    assertThatThrownBy(() -> reading(Masked.class).run()).hasMessageContaining("@Serializable");
    copying(Usual.class, Format.json(), Format.json()).run().close();
  }

  @Test
  void soIsAFieldThatFastjsonLeavesOut() {
    @JSONType(ignores = "pin")
    record Ignoring(long id, long pin) {}
    @JSONType(includes = "id")
    record Including(long id, long pin) {}
    @JSONType
    record Whole(long id) {}
    for (Class<?> type : List.of(Ignoring.class, Including.class)) {
      refusedAsOutput(type, "@JSONType");
      assertThatThrownBy(() -> reading(type).run()).hasMessageContaining(".pin has @JSONType");
    }
    copying(Whole.class, Format.json(), Format.json()).run().close();
  }

  @interface JSONField {
    Class<?> serializeUsing() default Void.class;
  }

  @Test
  void andOneThatFastjsonMasks() {
    record Masked(@JSONField(serializeUsing = String.class) long pin) {}
    @JSONType(serialzeFilters = String.class)
    record Filtered(long pin) {}
    record Plain(@JSONField long id) {}
    refusedAsOutput(Masked.class, "Masked.pin has @JSONField");
    refusedAsOutput(Filtered.class, "Filtered has @JSONType");
    copying(Plain.class, Format.json(), Format.json()).run().close();
  }
}

package dev.reprise.junit;

import static dev.reprise.junit.FormatsTest.copying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.api.Aggregate;
import dev.reprise.api.Converter;
import dev.reprise.api.Format;
import dev.reprise.api.JacksonNames;
import dev.reprise.api.JsonName;
import dev.reprise.api.StoredAs;
import dev.reprise.api.Windows;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.json.SchemaJson;
import java.io.ObjectOutputStream;
import java.net.URI;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullUnmarked;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Classes, arrays, generic records and converted types work wherever a record does. */
@SuppressWarnings({"UnusedVariable", "ArrayRecordComponent", "UnusedMethod", "NonApiType"})
@NullUnmarked
class PlainTypesTest {
  /** As Kotlin's is, it is only in the class file. */
  @interface NotNull {}

  private static class Base<T> {
    T id;
  }

  private static final class Order extends Base<Long> {
    private static final AtomicInteger CONSTRUCTED = new AtomicInteger();
    private final @NotNull String customerName;
    int quantity;
    List<String> tags = new ArrayList<>();
    TreeMap<String, long[]> history;
    Order parent;
    transient String cached = "x";

    Order(String customerName) {
      this.customerName = customerName;
      CONSTRUCTED.incrementAndGet();
    }
  }

  record Pair<A, B>(A first, B second) {}

  sealed interface Result<T> {}

  record Found<T>(T value) implements Result<T> {}

  enum Absent implements Result<String> {
    @JsonName("gone")
    DELETED
  }

  static final class Bits implements Converter<BitSet, long[]> {
    @Override
    public long[] toStored(BitSet value) {
      return value.toLongArray();
    }

    @Override
    public BitSet fromStored(long[] stored) {
      return BitSet.valueOf(stored);
    }
  }

  @StoredAs(Code.AsText.class)
  record Code(int number) {
    static final class AsText implements Converter<Code, String> {
      @Override
      public String toStored(Code value) {
        return "#" + value.number;
      }

      @Override
      public Code fromStored(String stored) {
        return new Code(Integer.parseInt(stored.substring(1)));
      }
    }
  }

  record Mixed(
      Pair<String, Pair<Integer, @Nullable LocalDate>> pair,
      Pair<Long, Long> other,
      List<Result<String>> results,
      double[][] grid,
      boolean @Nullable [] flags,
      String[] names,
      @StoredAs(Bits.class) Optional<BitSet> bits,
      Map<Code, URI> links) {}

  private static <T> byte[] canonical(Class<T> type, T value) {
    var out = new ByteWriter();
    Codecs.of(type).write(value, out);
    return out.toArray();
  }

  private static String json(String quoted) {
    return quoted.replace('\'', '"');
  }

  /** Sends a line through a source, an edge, a key, state and a sink, and expects the same back. */
  private static <T> T survives(Class<T> type, String quoted) {
    String line = json(quoted);
    try (var test =
        TestPipeline.of(() ->
            pipeline ->
                pipeline
                    .read("in", type)
                    .untimed()
                    .keyBy(type, it -> it)
                    .process(
                        "again",
                        type,
                        type,
                        (record, state, out) -> {
                          if (state.get() != null) {
                            out.emit(state.remove());
                          } else {
                            state.set(record);
                          }
                        })
                    .writeTo("out"))) {
      assertThat(test.sendLines("in", line + "\n" + line).lines("out")).containsExactly(line);
      T value = test.output("out", type).getFirst();
      assertThat(SchemaJson.print(Codecs.of(type).schema(), new ByteReader(canonical(type, value))))
          .isEqualTo(line);
      return value;
    }
  }

  @Test
  void aClassIsItsFieldsAndNoConstructorRuns() {
    int before = Order.CONSTRUCTED.get();
    String parent =
        "{'id':null,'customer_name':'Bo','quantity':0,'tags':null,'history':null,'parent':null}";
    Order order =
        survives(
            Order.class,
            "{'id':7,'customer_name':'Ann','quantity':2,'tags':['b','a'],'history':{'a':[1,-2],'b':[]},'parent':"
                + parent
                + "}");

    assertThat(order.id).isEqualTo(7);
    assertThat(order.history.firstEntry().getValue()).containsExactly(1, -2);
    assertThat(order.parent.customerName).isEqualTo("Bo");
    assertThat(order.cached).isNull();
    assertThat(Order.CONSTRUCTED).hasValue(before);
  }

  @Test
  void aSourceLearnsTheLinesOfAClass() {
    try (var test = copying(Counter.class, Format.json(), Format.csv())) {
      test.sendLines(
          "in",
          IntStream.range(0, 4000)
              .mapToObj(i -> "{\"count\":" + i + "}\n")
              .collect(Collectors.joining()));

      assertThat(test.lines("out"))
          .isEqualTo(IntStream.range(0, 4000).mapToObj(Integer::toString).toList());
    }
  }

  @Test
  void arraysOfNumbersAreTheirListsInBytesAndInLearnedLines() {
    record Packed(int[] a, long[] b, float @Nullable [] c, List<double[]> d) {}
    record Boxed(List<Integer> a, List<Long> b, @Nullable List<Float> c, List<List<Double>> d) {}
    String line =
        json("{'a':[-2147483648,1],'b':[9223372036854775807,-1],'c':[-0.0,'NaN'],'d':[[],[1.5]]}");

    assertThat(canonical(Packed.class, survives(Packed.class, line)))
        .isEqualTo(canonical(Boxed.class, survives(Boxed.class, line)));
    assertThat(survives(long[].class, "{'values':[]}")).isEmpty();
    try (var test = copying(Packed.class, Format.json(), Format.json())) {
      assertThat(test.sendLines("in", (line + "\n").repeat(4000)).lines("out"))
          .hasSize(4000)
          .containsOnly(line);
    }
  }

  @Test
  void genericsArraysAndConvertersSurvive() {
    Mixed mixed =
        survives(
            Mixed.class,
            """
            {'pair':{'first':'a','second':{'first':1,'second':null}},'other':{'first':2,'second':3},\
            'results':[{'@type':'Found','value':'x'},{'@type':'Absent','value':'gone'}],\
            'grid':[[1.5],[]],'flags':null,'names':['n'],'bits':[5],'links':{'#7':'urn:a'}}\
            """);

    assertThat(mixed.results).containsExactly(new Found<>("x"), Absent.DELETED);
    assertThat(mixed.bits.orElseThrow().stream()).containsExactly(0, 2);
    assertThat(mixed.links).isEqualTo(Map.of(new Code(7), URI.create("urn:a")));
    assertThat(survives(Code.class, "'#3'")).isEqualTo(new Code(3));
    assertThat(survives(char[].class, "{'values':['a']}")).containsExactly('a');
  }

  @Test
  void whatAClassOrAConverterCannotTakeIsADeadLetter() {
    try (var orders =
            copying(Order.class, Format.json(), Format.json())
                .sendLines("in", json("{'quantity':1}"));
        var codes =
            copying(Code.class, Format.json(), Format.json()).sendLines("in", json("'#x'"))) {
      assertThat(orders.lines("dead"))
          .singleElement()
          .asString()
          .contains("field customer_name: it is missing");
      assertThat(codes.lines("dead"))
          .singleElement()
          .asString()
          .contains("The converter of Code failed");
    }
  }

  @Test
  void aValueThatWouldNotComeBackTheSameIsRefused() {
    var order = new Order("Ann");
    order.parent = order;
    assertThatThrownBy(() -> canonical(Order.class, order)).hasMessageContaining("holds itself");
    order.parent = null;
    order.history = new TreeMap<>(Comparator.reverseOrder());
    assertThatThrownBy(() -> canonical(Order.class, order))
        .hasMessageContaining("has a comparator");
    assertThatThrownBy(() -> canonical(Order.class, new Order(null)))
        .hasMessageContaining("Order.customerName is null");
    assertThatThrownBy(() -> canonical(Counter.class, new Counter() {}))
        .hasMessageContaining("its own fields would be lost");
  }

  static final class OwnForm {
    transient int[] data;

    private void writeObject(ObjectOutputStream out) {}
  }

  @SuppressWarnings("ClassCanBeStatic")
  final class Inner {
    Object outer() {
      return PlainTypesTest.this;
    }
  }

  static final class Listed extends ArrayList<String> {}

  record Endless<T>(@Nullable Endless<List<T>> next) {}

  @Test
  void aTypeThatWouldLoseSomethingIsRefusedByField() {
    record A(OwnForm bad) {}
    record B(Inner bad) {}
    record C(Listed bad) {}
    record D(LinkedHashMap<String, Long> bad) {}
    record E(@StoredAs(Bits.class) String bad) {}
    record F(int[] good, Runnable bad) {}
    for (Class<?> type : List.of(A.class, B.class, C.class, D.class, E.class, F.class)) {
      assertThatThrownBy(() -> Codecs.of(type))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining(type.getSimpleName() + ".bad");
    }
    record G(Endless<String> bad) {}
    assertThatThrownBy(() -> Codecs.of(G.class)).hasMessageContaining("with other type arguments");
    assertThatThrownBy(() -> Codecs.of(Pair.class)).hasMessageContaining("has type parameters");
  }

  static class Counter {
    long count;
  }

  @Test
  void aRecordCanBecomeAClassAndAListAnArray() {
    record Before(int count, List<Integer> sizes) {}
    record After(long[] sizes, long count) {}
    byte[] stored = canonical(Before.class, new Before(3, List.of(4)));
    var schema = Codecs.of(Before.class).schema();

    assertThat(Codecs.reading(Counter.class, schema).read(new ByteReader(stored)).count)
        .isEqualTo(3);
    assertThat(Codecs.reading(After.class, schema).read(new ByteReader(stored)).sizes)
        .containsExactly(4);
  }

  private static Counter add(Counter counter, long more) {
    counter.count += more;
    return counter;
  }

  static class Tally {
    long records = 1;

    Tally merge(Tally later) {
      records += later.records;
      return this;
    }
  }

  @Test
  void aTotalOfNumbersMayBeMergedInPlace() {
    var total = new Aggregate<Long, Tally>(Tally.class, _ -> new Tally(), Tally::merge);
    try (var test =
        TestPipeline.of(() ->
            pipeline ->
                pipeline
                    .read("in", Long.class)
                    .eventTime(n -> n, Duration.ZERO)
                    .keyBy(_ -> "k")
                    .sessions(Duration.ofMinutes(1))
                    .aggregate("sessions", Long.class, total, (_, _, it) -> it.records)
                    .writeTo("out"))) {
      test.sendLines("in", "1\n2\n3\n").finish();

      assertThat(test.output("out", Long.class)).containsExactly(3L);
    }
  }

  @Test
  void aFunctionMayChangeWhatItIsGivenAndNoOtherSeesThat() {
    try (var test =
        TestPipeline.of(() ->
            pipeline -> {
              var in = pipeline.read("in", Counter.class).eventTime(_ -> 0, Duration.ZERO);
              in.map(Counter.class, it -> add(it, 100)).writeTo("changed");
              in.writeTo("same");
              in.keyBy(_ -> "k")
                  .process(
                      "sum",
                      Counter.class,
                      Counter.class,
                      (it, state, out) -> {
                        out.emit(
                            add(
                                state.get() == null ? state.set(new Counter()) : state.get(),
                                it.count));
                      })
                  .map(Counter.class, it -> add(it, 10))
                  .writeTo("sums");
              var total =
                  new Aggregate<Counter, Counter>(
                      Counter.class, it -> it, (earlier, later) -> add(earlier, later.count));
              in.keyBy(_ -> "k")
                  .window(Windows.sliding(Duration.ofMinutes(2), Duration.ofMinutes(1)))
                  .aggregate("windows", Long.class, total, (_, _, it) -> it.count)
                  .writeTo("windows");
            })) {
      test.sendLines("in", json("{'count':1}\n".repeat(3))).finish();

      assertThat(test.output("changed", Counter.class))
          .extracting(it -> it.count)
          .containsExactly(101L, 101L, 101L);
      assertThat(test.output("same", Counter.class))
          .extracting(it -> it.count)
          .containsExactly(1L, 1L, 1L);
      assertThat(test.output("sums", Counter.class))
          .extracting(it -> it.count)
          .containsExactly(11L, 12L, 13L);
      assertThat(test.output("windows", Long.class)).containsExactly(3L, 3L);
    }
  }

  @Test
  void aTypeThatOnlyPassesBetweenStepsNeedsNoCodecAndIsNotCopied() {
    try (var test =
        TestPipeline.of(() ->
            pipeline ->
                pipeline
                    .read("in", String.class)
                    .untimed()
                    .map(Order.class, Order::new)
                    .map(
                        ObjectNode.class,
                        it -> JsonNodeFactory.instance.objectNode().put("a", it.cached))
                    .map(String.class, it -> it.get("a").asText())
                    .writeTo("out"))) {
      assertThat(test.send("in", "Ann").output("out", String.class)).containsExactly("x");
    }
  }

  @Test
  void aChangeToATablesValueEndsWithItsEvent() {
    try (var test =
        TestPipeline.of(() ->
            pipeline -> {
              var table =
                  pipeline
                      .read("rates", Counter.class)
                      .untimed()
                      .keyBy(_ -> "k")
                      .broadcast("table");
              pipeline
                  .read("in", String.class)
                  .untimed()
                  .keyBy(it -> it)
                  .reading(table)
                  .process(
                      "use",
                      Long.class,
                      Long.class,
                      (key, _, out) ->
                          out.emit(
                              add(table.get(key), 1).count
                                  + add(table.values().getFirst(), 1).count))
                  .writeTo("out");
            })) {
      test.sendLines("rates", json("{'count':1}")).run().send("in", "k", "k");

      assertThat(test.output("out", Long.class)).containsExactly(4L, 4L);
    }
  }

  private enum Speed {
    FAST
  }

  @Test
  void aPlainClassMayHoldAnEnumOrARecordThatIsNotPublic() {
    record Leg(long km, Speed speed) {}
    record Route(Leg first, Speed speed, List<Speed> others, CharSequence name) {}
    Route route =
        survives(
            Route.class,
            "{'first':{'km':2,'speed':'FAST'},'speed':'FAST','others':['FAST'],'name':'a'}");
    assertThat(route)
        .isEqualTo(new Route(new Leg(2, Speed.FAST), Speed.FAST, List.of(Speed.FAST), "a"));
    assertThat(survives(Lorry.class, "{'speed':'FAST'}").speed).isEqualTo(Speed.FAST);
  }

  private static final class Lorry {
    Speed speed;
  }

  enum Colour {
    @JsonProperty("rouge")
    RED
  }

  @JsonNaming(PropertyNamingStrategies.KebabCaseStrategy.class)
  static final class Annotated {
    @JsonProperty("fn")
    String firstName;

    String lastName;
    String homeURLPath;
    int age;
    Colour eyeColour;

    Annotated(@JsonProperty("years") int age) {}

    @JsonProperty("ln")
    String getLastName() {
      return lastName;
    }
  }

  @JacksonNames
  sealed interface Marked {}

  @JsonTypeName("person")
  record Person(@JsonProperty("fn") String firstName, String lastName) implements Marked {}

  static final class Hidden {
    String pin;

    @JsonIgnore
    String getPin() {
      return pin;
    }
  }

  static final class Aliased {
    @JsonProperty("a")
    @JsonAlias("b")
    String name;
  }

  @Test
  void jacksonsNamesAreObeyedInClassesAndInRecordsThatAsk() {
    assertThat(
            survives(
                    Annotated.class,
                    "{'fn':'A','ln':'B','home-url-path':'/','years':3,'eye-colour':'rouge'}")
                .eyeColour)
        .isEqualTo(Colour.RED);
    assertThat(survives(Marked.class, "{'@type':'person','fn':'A','last_name':'B'}"))
        .isEqualTo(new Person("A", "B"));

    assertThatThrownBy(() -> copying(Person.class, Format.json(), Format.json()).run())
        .hasMessageContaining("@JacksonNames");
    assertThatThrownBy(() -> copying(Hidden.class, Format.json(), Format.json()).run())
        .hasMessageContaining("Hidden.pin has @JsonIgnore");
    assertThatThrownBy(() -> copying(Aliased.class, Format.json(), Format.json()).run())
        .hasMessageContaining("Aliased.name has @JsonAlias");
  }

  @Test
  void twoInputsMayShareAClass() {
    record Left(Counter counter) {}
    try (var test =
        TestPipeline.of(() ->
            pipeline ->
                pipeline
                    .read("a", Left.class)
                    .untimed()
                    .keyBy(_ -> "k")
                    .connect(pipeline.read("b", Counter.class).untimed().keyBy(_ -> "k"))
                    .process(
                        "both",
                        Long.class,
                        Long.class,
                        (_, state, out) -> out.emit(state.set(state.orElse(0L) + 1)))
                    .writeTo("out"))) {
      assertThat(
              test.send("a", new Left(new Counter()))
                  .send("b", new Counter())
                  .output("out", Long.class))
          .containsExactly(1L, 2L);
    }
  }

  static final class Tag {
    String name;
  }

  static final class Parcel {
    Set<Tag> tags;
    Map<Pair<String, URI>, Long> counts;
  }

  @Test
  void setsAndMapsHoldClassesAndGenerics() {
    Parcel parcel =
        survives(
            Parcel.class,
            "{'tags':[{'name':'a'},{'name':'b'}],'counts':[{'key':{'first':'a','second':'urn:a'},'value':1}]}");

    parcel.tags.forEach(it -> it.name = "same");
    assertThatThrownBy(() -> canonical(Parcel.class, parcel))
        .hasMessageContaining("two elements with the same contents");
  }

  static sealed class Payment permits Card {
    long cents;
  }

  static final class Card extends Payment {}

  @Test
  void aSealedClassThatIsNotAbstractIsRefusedWhereItsSubclassCouldBe() {
    record Paid(Payment payment) {}
    assertThatThrownBy(() -> copying(Paid.class, Format.json(), Format.json()).run())
        .hasMessageContainingAll("Payment", "abstract");
  }
}

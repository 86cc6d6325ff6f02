package dev.reprise.junit;

import static dev.reprise.junit.FormatsTest.copying;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.effects.code.RedirectingLoader;
import dev.reprise.formats.Formats;
import dev.reprise.formats.decoding.Decoder;
import dev.reprise.types.RulesInForce;
import dev.reprise.types.StandIn;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.api.Test;

/** What a class's initializers say of its fields holds: their defaults, and their collections. */
@SuppressWarnings({"UnusedVariable", "UnusedMethod", "NonApiType"})
@NullUnmarked
class InitializersTest {
  private static final int RULES_OF_0_3_0 = 3;

  static class Priced {
    String currency = "EUR";
  }

  static final class Order extends Priced {
    long cents;
    int tries = 3;
    String note;
    List<Priced> parts = new ArrayList<>();
  }

  static List<String> copied(Class<?> type, Format<Object> format, String quoted) {
    try (var test = copying(type, format, Format.json()).parallelism(1)) {
      test.sendFile("in", quoted.replace('\'', '"').getBytes(UTF_8));
      List<String> lines = new ArrayList<>(test.lines("out"));
      lines.addAll(test.lines("dead"));
      return lines.stream().map(it -> it.replace('"', '\'')).toList();
    }
  }

  @Test
  void aFieldThatTheInputLacksHasItsDefaultButANullStays() {
    String plain = "{'currency':'EUR','cents':1,'tries':3,'note':null,'parts':[]}";
    assertThat(copied(Order.class, Format.json(), "{'cents':1}\n".repeat(4000)))
        .hasSize(4000)
        .containsOnly(plain);
    assertThat(copied(Order.class, Format.csv(), "cents\n1\n1\n")).containsExactly(plain, plain);
    assertThat(copied(Order.class, Format.json(), "{'cents':1,'currency':null,'parts':[{}]}"))
        .containsExactly(
            "{'currency':null,'cents':1,'tries':3,'note':null,'parts':[{'currency':'EUR'}]}");
    assertThat(copied(Order.class, Format.json(), "{}").getFirst())
        .contains("field cents: it is missing");

    Decoder<Order> avro = Formats.decoder(Format.avro(), Order.class);
    String schema = "{'type':'record','name':'R','fields':[{'name':'cents','type':'long'}]}";
    avro.context(Bytes.of(schema.replace('\'', '"').getBytes(UTF_8)));
    assertThat(avro.decode(Bytes.of(new byte[] {2})).currency).isEqualTo("EUR");
  }

  @Test
  void oldCapturesHaveNoDefaults() {
    assertThat(
            Formats.decoder(Format.json(), Priced.class, RULES_OF_0_3_0)
                .decode(Bytes.of("{}".getBytes(UTF_8)))
                .currency)
        .isNull();
  }

  static final class Delegating {
    final String currency;

    Delegating() {
      this("EUR");
    }

    Delegating(String currency) {
      this.currency = currency;
    }
  }

  static final class WithArguments {
    final String name;
    boolean open = true;
    Long limit = 5L;
    BigDecimal fee = new BigDecimal("0.50");
    DayOfWeek day = DayOfWeek.MONDAY;
    List<String> tags = new ArrayList<>();
    UUID id = UUID.randomUUID();

    WithArguments(String name) {
      this.name = name.trim();
      tags.add(name);
    }
  }

  @Test
  void aDefaultNeedsNoConstructorIfItIsAConstant() {
    assertThat(copied(Delegating.class, Format.json(), "{}")).containsExactly("{'currency':'EUR'}");
    assertThat(copied(WithArguments.class, Format.json(), "{'id':null}"))
        .containsExactly(
            "{'name':null,'open':true,'limit':5,'fee':0.50,'day':'MONDAY','tags':[],'id':null}");
    assertThat(copied(WithArguments.class, Format.json(), "{}").getFirst())
        .contains("field id: it is missing", "constructor without parameters");
  }

  /** What the step says of its state after the last of the numbers. */
  private static <S> String kept(
      Class<S> type, Supplier<S> empty, BiFunction<S, Long, Object> step, Long... numbers) {
    try (var test =
        TestPipeline.of(() ->
            pipeline ->
                pipeline
                    .read("in", Long.class)
                    .untimed()
                    .keyBy(_ -> "k")
                    .process(
                        "keep",
                        type,
                        String.class,
                        (number, state, out) -> {
                          S value = state.orElse(empty.get());
                          out.emit(step.apply(value, number).toString());
                          state.set(value);
                        })
                    .writeTo("out"))) {
      for (Long number : numbers) {
        test.send("in", number).run();
      }
      return test.output("out", String.class).getLast();
    }
  }

  static final class Kinds {
    Queue<Long> least = new PriorityQueue<>();
    Map<Long, Long> sorted = new TreeMap<>();
    Collection<Long> distinct = new HashSet<>();
    Set<Long> late;

    List<Object> add(long number) {
      if (late == null) {
        late = new TreeSet<>();
      }
      least.add(number);
      sorted.put(number, 0L);
      distinct.add(number % 2);
      late.add(number);
      return List.of(least.peek(), sorted.keySet(), distinct.size(), late);
    }
  }

  private static Object leastAfter(Queue<Long> queue, long number) {
    queue.add(number);
    return queue.peek();
  }

  @Test
  void aCollectionComesBackAsTheKindThatItsClassMakes() {
    record Declared(PriorityQueue<Long> least) {}
    assertThat(kept(Kinds.class, Kinds::new, Kinds::add, 9L, 7L, 3L))
        .isEqualTo("[3, [3, 7, 9], 1, [3, 7, 9]]");
    assertThat(
            kept(
                Declared.class,
                () -> new Declared(new PriorityQueue<>()),
                (it, number) -> leastAfter(it.least, number),
                9L,
                3L))
        .isEqualTo("3");
  }

  static final class Reversed {
    Set<Long> best = new TreeSet<>(Comparator.reverseOrder());
  }

  static final class Recent {
    Set<Long> seen = new LinkedHashSet<>();
  }

  @Test
  void aCollectionThatWouldComeBackAsAnotherIsNotStored() {
    record Given(Queue<Long> least) {}
    assertThatThrownBy(() ->
            kept(
                Given.class,
                () -> new Given(new PriorityQueue<>()),
                (it, number) -> leastAfter(it.least, number),
                9L))
        .hasMessageContainingAll("Given.least", "PriorityQueue");
    assertThatThrownBy(() -> kept(Reversed.class, Reversed::new, (it, n) -> it.best.add(n), 9L))
        .hasMessageContainingAll("Reversed.best", "comparator");
    assertThatThrownBy(() -> kept(Recent.class, Recent::new, (it, n) -> it.seen.add(n), 9L))
        .hasMessageContainingAll("Recent.seen", "LinkedHashSet");
  }

  static final class Nested {
    Map<String, Set<Long>> sets = new HashMap<>();
    List<Map<DayOfWeek, Long>> maps = new ArrayList<>();
    Set<Long> given = new HashSet<>();
    Map<String, Set<BigDecimal>> prices = new HashMap<>();
    Map<String, Collection<Long>> loose = new HashMap<>();

    List<Object> add(long number) {
      if (maps.isEmpty()) {
        maps.add(new TreeMap<>());
        give(new TreeSet<>());
      }
      sets.computeIfAbsent("k", _ -> new TreeSet<>()).add(number);
      maps.getFirst().put(DayOfWeek.of((int) number), 0L);
      given.add(number);
      return List.of(sets, maps.getFirst().keySet(), given);
    }

    void give(Set<Long> set) {
      given = set;
    }
  }

  @Test
  void aSortedSetOrMapStaysSortedWhereverItLies() {
    assertThat(kept(Nested.class, Nested::new, Nested::add, 7L, 1L))
        .isEqualTo("[{k=[1, 7]}, [MONDAY, SUNDAY], [1, 7]]");
  }

  @Test
  @SuppressWarnings("CollectionIncompatibleType")
  void aHashTableStillAnswersForAnyKey() {
    BiFunction<Nested, Long, Object> ask =
        (it, n) -> it.given.add(n) && (it.given.contains(null) || it.given.contains("1"));
    assertThat(kept(Nested.class, Nested::new, ask, 7L, 1L)).isEqualTo("false");
  }

  @Test
  void aLinkedTableThatIsReadStillAddsAtItsEnd() {
    Recent read =
        Formats.decoder(Format.json(), Recent.class).decode(Bytes.of("{}".getBytes(UTF_8)));
    read.seen.addAll(List.of(7L, 1L));
    assertThat(read.seen).containsExactly(7L, 1L);
  }

  @Test
  void aStepsCopyOfARecordHasEachTablesOwnOrder() {
    var nested = new Nested();
    nested.give(new LinkedHashSet<>(List.of(7L, 1L)));
    nested.sets.put("k", new TreeSet<>(List.of(7L)));
    Nested copy = StandIn.copier(Nested.class).apply(nested);
    copy.sets.get("k").add(1L);
    assertThat(List.of(copy.given, copy.sets)).hasToString("[[7, 1], {k=[1, 7]}]");
  }

  static final class Due {
    Map<Long, Long> parcels = new HashMap<>();
    Set<Long> seen = new HashSet<>();
    Set<Long> last = new LinkedHashSet<>();
  }

  private static Due decodedDue() {
    String line = "{\"parcels\":{\"1\":10,\"2\":20,\"3\":30},\"seen\":[1]}";
    return Formats.decoder(Format.json(), Due.class).decode(Bytes.of(line.getBytes(UTF_8)));
  }

  @Test
  void anEntryOfAHashTableKeepsItsKeyOnceItIsRemoved() {
    for (Due due : List.of(decodedDue(), StandIn.copier(Due.class).apply(decodedDue()))) {
      var entries = new ArrayList<>(due.parcels.entrySet());
      due.parcels.remove(2L);
      entries.getLast().setValue(31L);
      due.parcels.put(1L, 11L);

      assertThat(entries).hasToString("[1=11, 2=20, 3=31]");
      assertThat(due.parcels).hasToString("{1=11, 3=31}");

      due.parcels.clear();
      due.parcels.put(1L, 0L);
      assertThat(entries.getFirst().getValue()).isEqualTo(11L);
    }
  }

  @Test
  void aDecodedHashTableMayBePutWhereASortedOneMayNot() {
    Due due = decodedDue();
    due.last = due.seen;
    RulesInForce.enter(true);
    try {
      var bytes = new ByteWriter();
      Codecs.of(Due.class).write(due, bytes);
      assertThat(Codecs.of(Due.class).read(new ByteReader(bytes.toArray())).last)
          .containsExactly(1L);
    } finally {
      RulesInForce.leave();
    }
  }

  @Test
  void aSetInsideACollectionIsNotStoredIfItWouldComeBackAsAnother() {
    assertThatThrownBy(() ->
            kept(
                Nested.class, Nested::new, (it, _) -> "" + it.prices.put("k", new TreeSet<>()), 1L))
        .hasMessageContainingAll("Nested.prices", "SortedSet");
    assertThatThrownBy(() ->
            kept(Nested.class, Nested::new, (it, _) -> "" + it.loose.put("k", new HashSet<>()), 1L))
        .hasMessageContainingAll("Nested.loose", "list");
  }

  @Test
  void anOutputTakesAnyCollection() {
    for (Format<Object> format : List.of(Format.json(), Format.csv())) {
      try (var test =
          TestPipeline.of(() ->
              pipeline -> {
                var in = pipeline.read("in", Long.class).untimed();
                in.map(Reversed.class, _ -> new Reversed()).writeTo("reversed", format);
                in.map(Recent.class, _ -> new Recent()).writeTo("recent", format);
              })) {
        assertThat(test.send("in", 1L).lines("reversed")).singleElement().asString().contains("[]");
      }
    }
  }

  @Test
  void anOldCaptureGetsListsAndTakesAnyCollection() {
    var bytes = new ByteWriter();
    Codecs.of(Kinds.class).write(new Kinds(), bytes);
    RulesInForce.enter(false);
    try {
      assertThat(Codecs.of(Kinds.class).read(new ByteReader(bytes.toArray())).least)
          .isInstanceOf(List.class);
      Codecs.of(Reversed.class).write(new Reversed(), bytes);
      bytes.clear();
      Codecs.of(Nested.class).write(new Nested(), bytes);
      Set<Long> given = Codecs.of(Nested.class).read(new ByteReader(bytes.toArray())).given;
      given.addAll(List.of(7L, 1L));
      assertThat(given).containsExactly(7L, 1L);
    } finally {
      RulesInForce.leave();
    }
  }

  static final class Payment {
    Boolean held;
    String reason;

    Payment(long cents) {
      if (cents > 1000) {
        held = true;
        reason = "fraud";
      }
    }
  }

  static final class Tender {
    final String kind;

    Tender(long cents) {
      kind = "cash";
    }

    Tender(String card) {
      kind = "card";
    }
  }

  @Test
  void whatDependsOnAConstructorsArgumentsIsNoDefault() {
    assertThat(copied(Payment.class, Format.json(), "{}"))
        .containsExactly("{'held':null,'reason':null}");
    assertThat(copied(Tender.class, Format.json(), "{}")).containsExactly("{'kind':null}");
  }

  static class Named {
    final String id;

    Named(String id) {
      this.id = id;
    }
  }

  static final class Refund extends Named {
    String currency = "EUR";

    Refund(String id) {
      super(id == null ? "unknown" : id);
    }
  }

  @Test
  void aChoiceAmongTheSuperclassesArgumentsSkipsNoInitializer() {
    assertThat(copied(Refund.class, Format.json(), "{'id':'a'}"))
        .containsExactly("{'id':'a','currency':'EUR'}");
  }

  static final class Traced {
    String parcel;
    UUID id = UUID.randomUUID();
    UUID correlation = id;
  }

  @Test
  void aRecordsDefaultsComeFromOneInstanceOfItsOwn() {
    for (var input : Map.of(Format.json(), "{}\n{}", Format.csv(), "parcel\na\na").entrySet()) {
      try (var test = copying(Traced.class, input.getKey(), Format.json())) {
        assertThat(test.sendLines("in", input.getValue()).output("out", Traced.class))
            .hasSize(2)
            .allMatch(it -> it.id.equals(it.correlation))
            .extracting(it -> it.id)
            .doesNotHaveDuplicates();
      }
    }
  }

  @Test
  void aPipelinesCodeCanReadBackADecodedTableThatItSerialized() throws Exception {
    record Tagged(List<String> tags) {}
    Due due = decodedDue();
    Tagged tagged =
        Formats.decoder(Format.json(), Tagged.class)
            .decode(Bytes.of("{\"tags\":[\"a\"]}".getBytes(UTF_8)));
    var bytes = new ByteArrayOutputStream();
    try (var out = new ObjectOutputStream(bytes)) {
      out.writeObject(List.of(due.parcels, due.seen, tagged.tags));
    }
    try (var code = new RedirectingLoader(false);
        var in =
            new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())) {
              @Override
              protected Class<?> resolveClass(ObjectStreamClass it) throws ClassNotFoundException {
                return Class.forName(it.getName(), false, code);
              }
            }) {
      assertThat(in.readObject()).isEqualTo(List.of(due.parcels, due.seen, tagged.tags));
    }
  }

  @Test
  void anEntryIsRemovedFromADecodedTableWithoutASearchOfTheOthers() {
    Map<Long, Long> parcels = decodedDue().parcels;
    var asked = new AtomicInteger();
    var last =
        new AbstractMap.SimpleEntry<>(3L, 30L) {
          @Override
          public boolean equals(Object other) {
            asked.incrementAndGet();
            return super.equals(other);
          }

          @Override
          public int hashCode() {
            return super.hashCode();
          }
        };

    assertThat(parcels.entrySet().remove(Map.entry(1L, 11L))).isFalse();
    assertThat(parcels.entrySet().remove(last)).isTrue();
    assertThat(parcels).containsOnlyKeys(1L, 2L);
    assertThat(asked).hasValueLessThan(2);
  }

  static final class Cloned {
    Map<Long, Long> parcels = new HashMap<>();
    Set<Long> seen = new HashSet<>();

    Set<Long> seen() {
      return seen;
    }

    String snapshot() {
      return ((HashMap<Long, Long>) parcels).clone() + "" + ((HashSet<Long>) seen()).clone();
    }
  }

  @Test
  void aFieldThatItsClassCastsToAHashTableComesBackAsOne() {
    assertThat(
            Formats.decoder(Format.json(), Cloned.class)
                .decode(Bytes.of("{\"parcels\":{\"1\":2},\"seen\":[3]}".getBytes(UTF_8)))
                .snapshot())
        .isEqualTo("{1=2}[3]");
  }

  /** As Lombok compiles {@code @Builder.Default String currency = "EUR"}. */
  static final class Built {
    final String currency;

    Built(String currency) {
      this.currency = currency;
    }

    private static String $default$currency() {
      return "EUR";
    }
  }

  @Test
  void aBuildersDefaultIsTheFieldsDefault() {
    assertThat(copied(Built.class, Format.json(), "{}")).containsExactly("{'currency':'EUR'}");
  }
}

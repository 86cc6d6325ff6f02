package dev.reprise.data.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.types.EditedItems;
import dev.reprise.types.RulesInForce;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.lang.Character.UnicodeScript;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.BaseStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Whatever code does to a collection that is still encoded, it acts as a decoded one would. */
@SuppressWarnings({"NullAway", "EqualsHashCode", "unchecked", "ReferenceEquality", "NonApiType"})
class LongCollectionsTest {
  private static final Codec<State> CODEC = Codecs.of(State.class);
  private static final Set<String> COMMON =
      Set.of(
          "add",
          "get",
          "put",
          "contains",
          "containsKey",
          "merge",
          "compute",
          "computeIfAbsent",
          "remove",
          "removeFirst",
          "pollFirst",
          "peekLast");

  private static final List<String> STEMS =
      List.of("", "wé", "wè", "a-stem-of-two-words-", "x".repeat(70));

  /** One of the state's collections, whose methods are those of a class. */
  private record Field(
      Function<State, Object> in,
      List<Method> all,
      List<Method> common,
      Function<Random, Object> key,
      Function<Random, Object> held) {
    static Field of(Class<?> type, Function<State, Object> in, Function<Random, Object> element) {
      return of(type, in, element, element);
    }

    static Field of(
        Class<?> type,
        Function<State, Object> in,
        Function<Random, Object> key,
        Function<Random, Object> held) {
      return new Field(in, methods(type, false), methods(type, true), key, held);
    }
  }

  private static final List<Field> FIELDS =
      List.of(
          Field.of(ArrayList.class, it -> it.items, LongCollectionsTest::item),
          Field.of(ArrayList.class, it -> it.words, LongCollectionsTest::word),
          Field.of(ArrayList.class, it -> it.otherWords, LongCollectionsTest::word),
          Field.of(TreeSet.class, it -> it.seen, LongCollectionsTest::word),
          Field.of(TreeSet.class, it -> it.times, LongCollectionsTest::time),
          Field.of(
              Map.class, it -> it.byName, LongCollectionsTest::word, LongCollectionsTest::item),
          Field.of(
              Map.class, it -> it.byNumber, LongCollectionsTest::number, LongCollectionsTest::word),
          Field.of(
              TreeSet.class,
              it -> it.scripts,
              it -> List.of(UnicodeScript.values()).get(it.nextInt(150))),
          Field.of(
              Map.class,
              it -> it.nested,
              it -> (short) it.nextInt(-75, 75),
              LongCollectionsTest::words),
          Field.of(ArrayList.class, it -> it.readings, LongCollectionsTest::reading),
          Field.of(LinkedList.class, it -> it.queue, LongCollectionsTest::item),
          Field.of(LinkedHashSet.class, it -> it.hashed, LongCollectionsTest::word),
          Field.of(
              LinkedHashMap.class,
              it -> it.table,
              LongCollectionsTest::word,
              LongCollectionsTest::item),
          Field.of(
              TreeMap.class,
              it -> it.tree,
              LongCollectionsTest::number,
              LongCollectionsTest::word));

  record Reading(UUID id, Optional<BigDecimal> level, List<Float> samples, boolean sure) {}

  record Checked(long count) {
    static int made;

    Checked {
      made++;
    }
  }

  record Shifted(long count) {
    @Override
    public long count() {
      return count + 1;
    }
  }

  static class WithCode {
    List<Checked> checked = new ArrayList<>();
    List<Shifted> shifted = new ArrayList<>();
  }

  static class Item {
    String name;
    long count;
    double weight;
    Instant at;
    Set<Integer> marks = new HashSet<>();

    @Override
    public String toString() {
      return name + count + weight + at + marks;
    }

    @Override
    public int hashCode() {
      return (int) count;
    }
  }

  static class State {
    List<Item> items = new ArrayList<>();
    List<String> words = new ArrayList<>();
    List<String> otherWords = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    Set<Instant> times = new HashSet<>();
    Map<String, Item> byName = new HashMap<>();
    Map<Long, String> byNumber = new HashMap<>();
    Set<UnicodeScript> scripts = new HashSet<>();
    Map<Short, Set<String>> nested = new HashMap<>();
    List<Reading> readings = new ArrayList<>();
    Deque<Item> queue = new ArrayDeque<>();
    HashSet<String> hashed = new HashSet<>();
    HashMap<String, Item> table = new HashMap<>();
    TreeMap<Long, String> tree = new TreeMap<>();

    List<Object> all() {
      return FIELDS.stream().map(it -> it.in.apply(this)).toList();
    }

    /** Puts its contents in the JDK's own collections. */
    State plain() {
      byName = treeMap(byName);
      byNumber = treeMap(byNumber);
      nested = treeMap(nested);
      return this;
    }

    private <K, V> Map<K, V> treeMap(Map<K, V> map) {
      var tree = new TreeMap<K, V>(((TreeSet<Object>) (Set<?>) seen).comparator());
      tree.putAll(map);
      return tree;
    }
  }

  @AfterEach
  void leave() {
    RulesInForce.leave();
  }

  private static String word(Random random) {
    return (random.nextInt(300) == 0
            ? List.of("😀", "\uff01").get(random.nextInt(2))
            : STEMS.get(random.nextInt(STEMS.size())))
        + random.nextInt(40);
  }

  private static Item item(Random random) {
    var item = new Item();
    item.name = random.nextBoolean() ? null : word(random);
    item.at = random.nextBoolean() ? null : Instant.ofEpochMilli(random.nextInt());
    item.marks.add(random.nextInt(9));
    return item;
  }

  private static Instant time(Random random) {
    return Instant.ofEpochSecond(random.nextInt(150), random.nextInt(200) == 0 ? 1 : 0);
  }

  private static Long number(Random random) {
    return random.nextLong(-75, 75) << (random.nextInt(8) == 0 ? 56 : 0);
  }

  private static Reading reading(Random random) {
    return new Reading(
        new UUID(random.nextLong(), 1),
        Optional.of(BigDecimal.valueOf(random.nextLong(), 2)).filter(_ -> random.nextBoolean()),
        Collections.nCopies(random.nextInt(30) == 0 ? 70 : random.nextInt(3), 1.5f),
        random.nextBoolean());
  }

  /** A few are long enough to stay encoded themselves. */
  private static Set<String> words(Random random) {
    Set<String> words = new HashSet<>();
    for (int i = random.nextInt(12) == 0 ? 50 : 2; i > 0; i--) {
      words.add("w" + random.nextInt(150));
    }
    return words;
  }

  private static @Nullable Object argument(
      Method method, Class<?> type, Supplier<Object> own, Runnable meddle, Random random) {
    Object value = random.nextInt(60) == 0 ? null : own.get();
    boolean isForeign = random.nextInt(60) == 0;
    return switch (type.getSimpleName()) {
      case "int" -> random.nextBoolean() ? 0 : random.nextInt(-2, 70);
      case "boolean" -> random.nextBoolean();
      case "Object" -> isForeign && method.getName().matches("get|contains.*") ? 7 : value;
      case "Object[]" -> new Object[0];
      case "Collection" -> List.of(own.get(), own.get());
      case "Map" -> Map.of();
      case "Function", "UnaryOperator" ->
          (UnaryOperator<Object>)
              _ -> {
                meddle.run();
                return value;
              };
      case "BiFunction" ->
          (BiFunction<Object, Object, Object>)
              (_, _) -> {
                meddle.run();
                return value;
              };
      case "Predicate" -> (Predicate<Object>) it -> String.valueOf(it).endsWith("7");
      case "Comparator" -> Comparator.comparing(String::valueOf);
      default -> null;
    };
  }

  private static List<Method> methods(Class<?> type, boolean common) {
    return Stream.of(type.getMethods())
        .filter(
            it -> it.getDeclaringClass() != Object.class && !Modifier.isStatic(it.getModifiers()))
        .filter(it -> !common || COMMON.contains(it.getName()))
        .filter(it -> !it.getName().equals("clear") || type == Map.class)
        .sorted(Comparator.comparing(Method::toString))
        .toList();
  }

  private static String call(State state, Random random) throws IllegalAccessException {
    if (random.nextInt(40) == 0) {
      List<String> words = state.words;
      state.words = state.otherWords;
      state.otherWords = words;
    }
    Field field = FIELDS.get(random.nextInt(FIELDS.size()));
    Object target = field.in.apply(state);
    List<Method> methods = random.nextInt(4) == 0 ? field.all : field.common;
    Method method = methods.get(random.nextInt(methods.size()));
    // A function that is given to one of the JDK's maps may change it, which that refuses.
    Runnable meddle =
        () -> {
          if ((target == state.table || target == state.tree) && random.nextInt(5) == 0) {
            ((Map<Object, Object>) target).put(field.key.apply(random), field.held.apply(random));
          }
        };
    var arguments = new Object[method.getParameterCount()];
    for (int i = 0; i < arguments.length; i++) {
      Class<?> type = method.getParameterTypes()[i];
      Function<Random, Object> own = i == 0 && type == Object.class ? field.key : field.held;
      arguments[i] = argument(method, type, () -> own.apply(random), meddle, random);
    }
    try {
      Object result = method.invoke(target, arguments);
      if (result instanceof Item item) {
        item.count++; // A change to what was got must be stored too.
      } else if (target == state.nested && result instanceof Set<?> set && arguments.length > 0) {
        ((Set<String>) set).add(word(random));
      }
      return method + " gave " + text(result);
    } catch (InvocationTargetException e) {
      return method + " threw " + e.getCause().getClass();
    }
  }

  private static String text(@Nullable Object result) {
    List<Object> parts = new ArrayList<>();
    switch (result) {
      case Iterator<?> it -> it.forEachRemaining(parts::add);
      case Spliterator<?> it -> it.forEachRemaining(parts::add);
      case BaseStream<?, ?> it -> it.iterator().forEachRemaining(parts::add);
      case Object[] it -> parts.addAll(Arrays.asList(it));
      case null, default -> parts.add(result);
    }
    return parts.toString();
  }

  private static Object stored(State state) {
    var out = new ByteWriter();
    try {
      CODEC.write(state, out);
    } catch (RuntimeException e) {
      return e.getClass();
    }
    return out.toArray();
  }

  private static State read(byte[] bytes, boolean encoded) {
    RulesInForce.enter(true, encoded);
    return CODEC.read(new ByteReader(bytes));
  }

  private static byte[] filled(Random random) {
    var state = new State();
    for (Field field : FIELDS) {
      for (int i = random.nextInt(4) == 0 ? 300 : random.nextInt(3, 60); i > 0; i--) {
        if (field.in.apply(state) instanceof Map<?, ?> map) {
          ((Map<Object, Object>) map).put(field.key.apply(random), field.held.apply(random));
        } else {
          ((Collection<Object>) field.in.apply(state)).add(field.held.apply(random));
        }
      }
    }
    return (byte[]) stored(state);
  }

  private static void callBoth(State encoded, State decoded, int calls, Random random, int seed)
      throws IllegalAccessException {
    for (int i = 0; i < calls; i++) {
      long draw = random.nextLong();
      assertThat(call(encoded, new Random(draw)))
          .as("seed %d", seed)
          .isEqualTo(call(decoded, new Random(draw)));
    }
  }

  private static void swapWithKept(State state, State kept) {
    var nested = state.nested;
    state.nested = kept.nested;
    kept.nested = nested;
    state.scripts = kept.scripts;
  }

  @Test
  void anyCallsGiveTheSameResultsAndBytes() throws IllegalAccessException {
    var stayedEncoded = new int[FIELDS.size()];
    for (int seed = 0; seed < 100 * Integer.getInteger("fuzz.times", 1); seed++) {
      var random = new Random(seed);
      byte[] bytes = filled(random);
      State keptEncoded = read(bytes, true);
      State keptDecoded = read(bytes, false).plain();
      for (int event = 0; event < 30; event++) {
        // Without these, a field may seem to be always decoded, and no longer start encoded.
        read(bytes, true);
        read(bytes, true);
        State encoded = read(bytes, true);
        State decoded = read(bytes, false).plain();
        callBoth(encoded, decoded, random.nextInt(event % 10 == 0 ? 240 : 20), random, seed);
        if (random.nextInt(8) == 0) {
          swapWithKept(encoded, keptEncoded);
          swapWithKept(decoded, keptDecoded);
        }
        Object written = stored(encoded);
        assertThat(written).as("seed %d", seed).isEqualTo(stored(decoded));
        for (int field = 0; field < FIELDS.size(); field++) {
          stayedEncoded[field] += EditedItems.of(encoded.all().get(field)) == null ? 0 : 1;
          assertThat(EditedItems.of(decoded.all().get(field))).isNull();
        }
        // An object that code has kept is used between events too, and after its key has moved on.
        RulesInForce.leave();
        callBoth(keptEncoded, keptDecoded, random.nextInt(6), random, seed);
        assertThat(keptEncoded.all().toString()).isEqualTo(keptDecoded.all().toString());
        keptEncoded = encoded;
        keptDecoded = decoded;
        boolean eventFails = random.nextInt(6) == 0;
        bytes = !eventFails && written instanceof byte[] it ? it : bytes;
      }
    }
    assertThat(Arrays.stream(stayedEncoded).min().orElseThrow()).isGreaterThan(200);
  }

  @Test
  void aListHasTheSameClassOnceItIsDecodedAtOnce() {
    var lists = new Lists();
    lists.all.addAll(Collections.nCopies(50, List.of(1L)));
    Codec<Lists> codec = Codecs.of(Lists.class);
    var stored = new ByteWriter();
    codec.write(lists, stored);
    RulesInForce.enter(true, true);
    Set<Object> classes = new HashSet<>();
    Set<Boolean> encoded = new HashSet<>();
    for (int i = 0; i < 6000; i++) {
      List<List<Long>> items = codec.read(new ByteReader(stored.toArray())).all;
      classes.add(items.getClass());
      encoded.add(EditedItems.of(items) != null);
      items.forEach(List::clear);
    }
    assertThat(classes).hasSize(1);
    assertThat(encoded).containsOnly(true, false);
  }

  static class Sensor {
    long readings;
  }

  static class Sensors {
    HashMap<Integer, Sensor> hashed = new HashMap<>();
    TreeMap<Integer, Sensor> tree = new TreeMap<>();
    Map<Integer, Sensor> sorted = new HashMap<>();
    List<Sensor> list = new ArrayList<>();
    Deque<Sensor> linked = new ArrayDeque<>();
  }

  @Test
  void aThreadThatWaitsWhileAllIsDecodedGetsTheCollectionsOwnItem() throws Exception {
    var written = new Sensors();
    for (int i = 0; i < 200; i++) {
      for (var map : List.of(written.hashed, written.tree, written.sorted)) {
        map.put(i, new Sensor());
      }
      written.list.add(new Sensor());
      written.linked.add(new Sensor());
    }
    Codec<Sensors> codec = Codecs.of(Sensors.class);
    var stored = new ByteWriter();
    codec.write(written, stored);
    RulesInForce.enter(true, true);
    Sensors read = codec.read(new ByteReader(stored.toArray()));

    for (Object all : List.of(read.hashed, read.tree, read.sorted, read.list, read.linked)) {
      Supplier<Object> item =
          () -> all instanceof Map<?, ?> it ? it.get(7) : ((List<?>) all).get(7);
      var got = new FutureTask<>(item::get);
      var reader = new Thread(got);
      synchronized (EditedItems.of(all)) {
        reader.start();
        while (reader.getState() != Thread.State.BLOCKED) {
          Thread.onSpinWait();
        }
        assertThat(all.toString()).isNotEmpty();
      }
      assertThat(got.get()).isSameAs(item.get());
    }
  }

  static class Lists {
    List<List<Long>> all = new ArrayList<>();
  }

  static class Heaps {
    List<PriorityQueue<Long>> all = new ArrayList<>();
  }

  @Test
  void earlierLoopsDoNotChangeWhatIsStored() {
    var lists = new Lists();
    lists.all.addAll(Collections.nCopies(50, List.of(3L, 2L, 1L)));
    var stored = new ByteWriter();
    Codecs.of(Lists.class).write(lists, stored);
    Codec<Heaps> upgraded = Codecs.of(Heaps.class);
    RulesInForce.enter(true, true);
    for (int i = 0; i < 3000; i++) {
      upgraded.read(new ByteReader(stored.toArray())).all.forEach(PriorityQueue::peek);
    }

    for (int i = 0; i < 10; i++) {
      var again = new ByteWriter();
      upgraded.write(upgraded.read(new ByteReader(stored.toArray())), again);
      assertThat(again.toArray()).isEqualTo(stored.toArray());
    }
  }

  @Test
  void recordsWithCodeOfTheirOwnAreAlwaysDecoded() {
    var state = new WithCode();
    state.checked.addAll(Collections.nCopies(100, new Checked(1)));
    state.shifted.addAll(Collections.nCopies(100, new Shifted(1)));
    Codec<WithCode> codec = Codecs.of(WithCode.class);
    var out = new ByteWriter();
    codec.write(state, out);
    RulesInForce.enter(true, true);
    Checked.made = 0;

    WithCode back = codec.read(new ByteReader(out.toArray()));

    assertThat(Checked.made).isEqualTo(100);
    assertThat(EditedItems.of(back.shifted)).isNull();
  }

  @Test
  void theyAreSerializedAsDecodedOnesAre() throws IOException {
    byte[] bytes = filled(new Random(3));
    for (int field : List.of(1, 3, 6, 11, 13)) {
      assertThat(serialized(read(bytes, true).all().get(field)))
          .isEqualTo(serialized(read(bytes, false).all().get(field)));
    }
  }

  static class Tables {
    HashMap<Long, Long> hashed = new HashMap<>();
    HashSet<Long> seen = new HashSet<>();
    TreeMap<Long, Long> sorted = new TreeMap<>();

    Tables(int size) {
      for (long key = 0; key < 2L * size; key += 2) {
        hashed.put(key, key);
        seen.add(key);
        sorted.put(key, key);
      }
    }

    Tables stored(boolean encoded) {
      Codec<Tables> codec = Codecs.of(Tables.class);
      var out = new ByteWriter();
      codec.write(this, out);
      RulesInForce.enter(true, encoded);
      return codec.read(new ByteReader(out.toArray()));
    }
  }

  @Test
  void aHashTableIsSerializedAsOneThatGrewByItself() throws IOException {
    for (int size = 0; size < 60; size++) {
      for (boolean encoded : List.of(false, true)) {
        Tables tables = new Tables(size).stored(encoded);
        Map<Long, Long> map = new LinkedHashMap<>();
        Set<Long> set = new LinkedHashSet<>();
        for (long key : tables.sorted.keySet()) {
          map.put(key, key);
          set.add(key);
        }
        assertThat(serialized(tables.hashed)).as("size %d", size).isEqualTo(serialized(map));
        assertThat(serialized(tables.seen)).as("size %d", size).isEqualTo(serialized(set));
      }
    }
  }

  @Test
  void aFunctionThatDecodesItsMapMayNotChangeTheKeys() {
    Tables tables = new Tables(30).stored(true);
    for (Map<Long, Long> map : List.of(tables.hashed, tables.sorted)) {
      assertThat(EditedItems.of(map)).isNotNull();
      assertThatThrownBy(() ->
              map.computeIfAbsent(1L, _ -> map.put(3L, map.remove(map.keySet().iterator().next()))))
          .isInstanceOf(ConcurrentModificationException.class);
    }
  }

  @Test
  void nestedFunctionsMayDecodeTheirMap() {
    Tables tables = new Tables(30).stored(true);
    for (Map<Long, Long> map : List.of(tables.hashed, tables.sorted)) {
      map.compute(0L, (_, _) -> map.compute(2L, (_, _) -> Collections.max(map.keySet())));
      assertThat(map).containsEntry(0L, 58L).containsEntry(2L, 58L).hasSize(30);
    }
  }

  @Test
  void aTreeMapHasTheShapeThatItsChangesWouldHaveGiven() {
    for (int seed = 0; seed < 50; seed++) {
      assertThat(keysOnceRemoved(new Tables(30).stored(true).sorted, new Random(seed)))
          .isEqualTo(keysOnceRemoved(new Tables(30).stored(false).sorted, new Random(seed)));
    }
  }

  /** An entry with two children turns into its successor as it is removed. */
  private static List<Long> keysOnceRemoved(Map<Long, Long> map, Random random) {
    for (int i = 0; i < 4; i++) {
      map.put(random.nextLong(60), 0L);
      map.remove(random.nextLong(60));
    }
    List<Long> keys = new ArrayList<>();
    for (var entries = map.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      if (random.nextBoolean()) {
        entries.remove();
        keys.add(entry.getKey());
      }
    }
    return keys;
  }

  private static byte[] serialized(Object value) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ObjectOutputStream(bytes)) {
      out.writeObject(value);
    }
    return bytes.toByteArray();
  }
}

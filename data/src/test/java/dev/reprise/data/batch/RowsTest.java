package dev.reprise.data.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Samples;
import dev.reprise.data.codec.Samples.Everything;
import dev.reprise.data.codec.Samples.Simple;
import dev.reprise.data.record.Records;
import dev.reprise.fixtures.Fuzz;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Holds rows and their packing to the plain model: each record written by its codec. */
@Tag("slow")
class RowsTest {
  record Scan(long id, String parcel, long ts, String depot, boolean delivered) {}

  record Route(String from, int hops, String to, long day) {}

  record Click(@Nullable String id, @Nullable String page, @Nullable BigDecimal price) {}

  record Payment(UUID order, UUID event, String memo) {}

  /** One edge, with both of its ends. */
  private static final class Edge<T, K> {
    final Class<T> type;
    final Class<K> keyType;
    final Function<T, K> keyOf;
    final RowCodec<T> codec;
    final RowWriter written;
    final Rows read = new Rows();
    final RowPacker packer = new RowPacker();
    final ByteWriter model = new ByteWriter();

    Edge(Class<T> type, Class<K> keyType, Function<T, K> keyOf) {
      this(type, keyType, keyOf, RowCodec.of(type, keyType));
    }

    Edge(Class<T> type, Class<K> keyType, Function<T, K> keyOf, RowCodec<T> codec) {
      this.type = type;
      this.keyType = keyType;
      this.keyOf = keyOf;
      this.codec = codec;
      this.written = new RowWriter(codec);
    }

    void write(T value, long time) {
      K key = keyOf.apply(value);
      var keyBytes = new ByteWriter();
      Codecs.of(keyType).write(key, keyBytes);
      var inline = new InlineBytes();
      InlineKeys.of(keyType).append(key, inline);
      if (inline.isInline()) {
        assertThat(inline.hash())
            .isEqualTo(Hashing.wyhashFinal4().hashBytesToLong(keyBytes.toArray()));
        written.begin(time, inline);
      } else {
        written.begin(time, keyBytes);
      }
      codec.write(value, key, written);
      written.end(Long.MAX_VALUE);
      int start = Records.begin(model, keyBytes.array(), 0, keyBytes.size(), time);
      Codecs.of(type).write(value, model);
      Records.finish(model, start);
    }

    byte[] send(List<T> values, IntFunction<Long> times) {
      model.clear();
      IntStream.range(0, values.size()).forEach(i -> write(values.get(i), times.apply(i)));
      byte[] packed = packer.pack(written).toArray();

      assertThat(Rows.canonical(Bytes.of(packed))).isEqualTo(Bytes.of(model));
      for (Bytes batch : List.of(Bytes.of(packed), Bytes.of(model))) {
        read.load(batch, codec);
        assertThat(read.count()).isEqualTo(values.size());
        for (int row = 0; row < values.size(); row++) {
          read.moveTo(row);
          long[] hash = new long[1];
          read.readKeys(1, new int[1], new int[1], hash);
          assertThat(hash).containsExactly(read.keyHash());
          assertThat(read.time()).isEqualTo(times.apply(row));
          assertThat(Samples.encode(type, codec.read(read)))
              .isEqualTo(Samples.encode(type, values.get(row)));
        }
      }
      return packed;
    }
  }

  /** Batches of any size, whose values are all different, or few, or mostly alike. */
  private static <T, K> void check(
      Class<T> type, Class<K> keyType, Function<T, K> keyOf, Function<Samples, T> sample) {
    for (int seed = 0; seed < 20; seed++) {
      var samples = new Samples(seed);
      var random = new Random(seed);
      var edge = new Edge<>(type, keyType, keyOf);
      for (int batch = 0; batch < 12; batch++) {
        List<T> pool = many(samples.pick(1, 3, 200), () -> sample.apply(samples));
        List<T> values =
            many(
                1 + random.nextInt(samples.pick(3, 30, 150)),
                () -> pool.get(random.nextInt(pool.size())));
        List<Long> times =
            many(
                values.size(),
                samples.<Supplier<Long>>pick(samples::number, () -> (long) random.nextInt(999)));
        edge.send(values, times::get);
      }
    }
  }

  private static <T> List<T> many(int count, Supplier<T> each) {
    return Stream.generate(each).limit(count).toList();
  }

  @Test
  void everyTypeComesBackAsItsCodecWritesIt() {
    check(Simple.class, String.class, Simple::text, Samples::simple);
    check(Long.class, Long.class, number -> number, Samples::number);
    check(Integer.class, String.class, String::valueOf, samples -> (int) samples.number());
    check(Boolean.class, String.class, String::valueOf, samples -> samples.pick(true, false));
    check(Simple.class, Long.class, Simple::boxed, Samples::simple);
    check(Everything.class, Simple.class, Everything::simple, Samples::everything);
    check(Everything.class, UUID.class, Everything::id, Samples::everything);
    check(Everything.class, String.class, _ -> "", Samples::everything);
    check(
        Route.class,
        Route.class,
        it -> it,
        it ->
            new Route(
                it.pick("", "a", "abcdefg", "é", it.text()),
                it.pick(0, -1, 64, (int) it.number()),
                it.pick("", "xyz", "stuvwxyz"),
                it.pick(1L, it.number())));
    check(String.class, Integer.class, String::length, Samples::text);
  }

  @Test
  void whatMayBeNullComesBackAsItsCodecWritesIt() {
    check(
        Click.class,
        String.class,
        it -> Objects.requireNonNullElse(it.id(), ""),
        it ->
            new Click(
                it.pick(true, true, false) ? it.text() : null,
                it.pick(true, false) ? it.pick("", "a", "/shop") : null,
                it.pick(true, false) ? BigDecimal.valueOf(it.number(), 2) : null));
  }

  @Test
  void aKeyIsSentOnceThoughItsFieldMayBeNull() {
    var random = new Random(1);
    List<Click> clicks =
        many(
            100,
            () -> new Click(new UUID(random.nextLong(), random.nextLong()).toString(), null, null));
    var edge = new Edge<>(Click.class, String.class, it -> Objects.requireNonNull(it.id()));
    assertThat(edge.send(clicks, _ -> 0L)).hasSizeLessThan(100 * 36);
  }

  @Test
  void idsOfAnyLengthComeBackFromTheirPattern() {
    for (int digits = 0; digits < 80; digits += 7) {
      String prefix = "é-".repeat(digits / 3);
      check(
          Scan.class,
          String.class,
          Scan::parcel,
          samples ->
              new Scan(1, prefix + samples.number(), 2, "D" + samples.pick(1, 22, 333), true));
    }
  }

  /** Text of one style for a while, with a rare string of any other kind. */
  @Test
  void hexAndAffixedStringsComeBackWhateverComesAmongThem() {
    List<String> alphabets = List.of("0123456789abcdef", "0123456789ABCDEF", "a", "09:?`gzé\0");
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed * 7919L);
      var samples = new Samples(seed);
      var edge = new Edge<>(Scan.class, String.class, Scan::parcel);
      String prefix = "a/".repeat(samples.pick(0, 0, 1, 9, 200));
      String suffix = "a.".repeat(samples.pick(0, 0, 1, 9, 200));
      int longest = samples.pick(0, 3, 11, 14, 36, 63, 70);
      int ragged = Math.min(longest, samples.pick(0, 2, 70));
      for (int batch = 0; batch < 4; batch++) {
        String alphabet = alphabets.get((seed + batch / 3) % alphabets.size());
        Supplier<String> text =
            () ->
                random.nextInt(300) == 0
                    ? samples.text()
                    : random
                        .ints(longest - random.nextInt(ragged + 1), 0, alphabet.length())
                        .mapToObj(at -> alphabet.substring(at, at + 1))
                        .collect(Collectors.joining("", prefix, suffix));
        edge.send(
            many(10 + random.nextInt(90), () -> new Scan(1, text.get(), 2, text.get(), true)),
            _ -> 0L);
      }
    }
  }

  @Test
  void hexDigitsTakeANibbleAndSharedTextNothing() {
    var random = new Random(1);

    assertThat(bytesEach(() -> new UUID(random.nextLong(), random.nextLong()).toString()))
        .isLessThan(16.5);
    assertThat(bytesEach(() -> "u" + Long.toHexString(random.nextLong() >>> 20))).isLessThan(7.5);
    assertThat(bytesEach(() -> "https://shop" + random.nextInt(9999) + ".example.com/basket"))
        .isLessThan(5);
  }

  @Test
  void aFewShortStringsTakeANibbleUntilTheyAreMany() {
    var random = new Random(1);
    List<String> devices = List.of("android", "iphone", "desktop", "television set", "");
    assertThat(bytesEach(() -> devices.get(random.nextInt(5)))).isLessThan(1);

    var edge = new Edge<>(Scan.class, String.class, Scan::parcel);
    List<String> names = new ArrayList<>(devices);
    while (names.size() < 45) {
      edge.send(
          many(300, () -> new Scan(1, names.get(random.nextInt(names.size())), 2, "", true)),
          _ -> 0L);
      names.add(names.size() == 43 ? "too long to be inline" : "televisi" + names.size());
    }
  }

  private static double bytesEach(Supplier<String> text) {
    var edge = new Edge<>(Scan.class, String.class, Scan::parcel);
    return edge.send(many(400, () -> new Scan(1, text.get(), 2, "", true)), _ -> 0L).length / 400.0;
  }

  sealed interface Side {}

  record First(Scan scan) implements Side {}

  record Second(Scan scan) implements Side {}

  @Test
  void oneCaseOfAUnionPacksAsItDoesAlone() {
    for (boolean first : List.of(true, false)) {
      RowCodec<Side> codec =
          CaseRows.of(
              RowCodec.whole(Codecs.of(Side.class)),
              first,
              it -> first ? ((First) it).scan : ((Second) it).scan,
              RowCodec.of(Scan.class, String.class));
      var alone = new Edge<>(Scan.class, String.class, _ -> "");
      var cases = new Edge<>(Side.class, String.class, _ -> "", codec);
      List<Side> sides =
          scans(400).stream().<Side>map(it -> first ? new First(it) : new Second(it)).toList();

      assertThat(cases.send(sides, _ -> 0L)).hasSize(alone.send(scans(400), _ -> 0L).length + 1);
    }
  }

  private static List<Scan> scans(int count) {
    var random = new Random(1);
    return IntStream.range(0, count)
        .mapToObj(i ->
            new Scan(
                9_000_000 + i,
                "P%011d".formatted(random.nextInt(99_999_999)),
                1_798_761_600_000L + random.nextInt(60_000),
                "D%04d".formatted(random.nextInt(500)),
                random.nextBoolean()))
        .toList();
  }

  @Test
  void neitherTheKeyNorTheTimeIsRepeated() {
    List<Scan> scans = scans(400);
    var edge = new Edge<>(Scan.class, String.class, Scan::parcel);

    int bytes = edge.send(scans, i -> scans.get(i).ts()).length;

    assertThat(bytes).isLessThan(400 * 13).isLessThan(edge.model.size() / 4);
  }

  @Test
  void anOutlierWidensOnlyItsOwnBatch() {
    var edge = new Edge<>(Scan.class, String.class, Scan::parcel);
    int usual = edge.send(scans(400), _ -> 0L).length;
    var odd = new ArrayList<>(scans(400));
    odd.set(7, new Scan(Long.MIN_VALUE, "x".repeat(5000), Long.MAX_VALUE, "", false));

    assertThat(edge.send(odd, _ -> 0L).length).isGreaterThan(usual);
    assertThat(edge.send(scans(400), _ -> 0L)).hasSize(usual);
  }

  @Test
  void longStringsThatRecurAreSentOnce() {
    var random = new Random(1);
    List<String> memos = List.of("left with a neighbour".repeat(4), "the card has expired", "ok");
    var edge = new Edge<>(Payment.class, UUID.class, Payment::order);
    Supplier<UUID> id = () -> new UUID(random.nextLong(), random.nextLong());

    byte[] packed =
        edge.send(
            many(300, () -> new Payment(id.get(), id.get(), memos.get(random.nextInt(3)))),
            _ -> 0L);

    assertThat(packed.length).isLessThan(300 * 34);
  }

  @Test
  void aRecordThatIsRefusedLeavesNothingBehind() {
    var edge = new Edge<>(Scan.class, String.class, Scan::parcel);
    edge.write(new Scan(1, "a", 1, "b", true), 1);

    assertThatThrownBy(() -> edge.write(new Scan(2, "c", 2, null, true), 2))
        .hasMessageContaining("depot is null");
    assertThatThrownBy(
            () -> edge.write(new Scan(2, "c", 2, "d".repeat(Records.MAX_BYTES), true), 2))
        .hasMessageContaining("the limit is");
    edge.write(new Scan(3, "e", 3, "f", false), 3);

    assertThat(Rows.canonical(edge.packer.pack(edge.written))).isEqualTo(Bytes.of(edge.model));
  }

  @Test
  void aDamagedBatchIsRefusedOrReadWithinBounds() {
    var samples = new Samples(1);
    var scans = new Edge<>(Scan.class, String.class, Scan::parcel);
    List<Simple> few = many(3, samples::simple);
    List<byte[]> sound =
        List.of(
            scans.send(scans(20), i -> (long) i),
            new Edge<>(Scan.class, String.class, it -> it.delivered ? "delivered" : "under way")
                .send(scans(60), _ -> 0L),
            new Edge<>(Route.class, String.class, it -> "%011x".formatted(it.day >>> 20))
                .send(
                    new Random(1)
                        .longs(60)
                        .mapToObj(it ->
                            new Route(
                                new UUID(it, ~it).toString(),
                                0,
                                "https://" + it % 999 + ".example.com",
                                it))
                        .toList(),
                    _ -> 0L),
            new Edge<>(Simple.class, String.class, Simple::text)
                .send(many(40, () -> few.get(samples.pick(0, 1, 2))), _ -> 0L));

    Fuzz.run(
        4000,
        fuzz -> {
          Bytes damaged = Bytes.of(fuzz.damage(fuzz.oneOf(sound)));
          try {
            var rows = new Rows();
            rows.load(damaged, scans.codec);
            for (int row = 0; row < rows.count(); row++) {
              rows.moveTo(row);
              assertThat(rows.keyOffset() + rows.keyLength()).isBetween(0, rows.keys().length);
            }
            Rows.canonical(damaged);
            if (rows.count() > 0) {
              scans.codec.read(rows);
            }
          } catch (Malformed _) {
            // A refusal is right too.
          }
        });
  }
}

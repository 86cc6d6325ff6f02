package dev.reprise.formats.skeleton;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Format;
import dev.reprise.api.JsonName;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Samples;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.LineReader;
import dev.reprise.data.record.MessageFrame;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.Rule;
import dev.reprise.fixtures.Fuzz;
import dev.reprise.fixtures.Strays;
import dev.reprise.formats.decoding.Decoders;
import dev.reprise.formats.decoding.RecordLines;
import dev.reprise.formats.decoding.SourceDecoder;
import dev.reprise.types.StandIn;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whatever has been learned, a line reads as the general parser reads it, and unpacks exactly. */
@Tag("slow")
class SkeletonTest {
  private static final Decoders AS_BYTES = (_, _) -> Bytes::toArray;
  private static final byte[] LIKELY =
      "\"\\{}[]:;,.-+eEu0129afgFTZ \t\r\nntf\u001e=#".getBytes(UTF_8);

  enum Status {
    IN,
    @JsonName("out for a very long delivery")
    OUT
  }

  record Flat(
      long scanId,
      String parcel,
      int hopsLeft,
      double ratio,
      boolean ok,
      Status status,
      String to) {}

  sealed interface Detail {}

  record Bought(List<Item> items, Optional<BigDecimal> discount) implements Detail {}

  @JsonName("order.paid")
  record Paid(BigDecimal amount, @Nullable Double fee, Samples.Colour colour) implements Detail {}

  record Pinged() implements Detail {}

  record Item(String sku, int quantity, List<@Nullable Long> sizes) {
    Item {
      if (quantity == 7) {
        throw new IllegalArgumentException("unlucky: " + sku);
      }
    }
  }

  record Sparse(@Nullable String inner, Optional<Boolean> flag) {}

  record Event(
      UUID id, Instant at, Detail detail, Optional<Sparse> sparse, @Nullable String note) {}

  record Rare(
      float aFloat,
      short aShort,
      char aChar,
      Duration took,
      Set<String> set,
      Map<String, Item> map) {}

  /** A plain class with defaults, also where only the general parser reads it. */
  @SuppressWarnings("NullAway.Init")
  static class Basket {
    String owner;
    int tries = 3;
    Map<String, Long> marks = new HashMap<>();
    List<Wish> wishes = new ArrayList<>();
    Map<Long, Wish> byNumber;

    @Override
    public String toString() {
      return Arrays.asList(
              owner, tries, marks, marks == null ? null : marks.getClass(), wishes, byNumber)
          .toString();
    }
  }

  static class Wish {
    String colour = "red";
    long cents;

    @Override
    public String toString() {
      return colour + cents;
    }
  }

  /** A task's side and a log reader's, beside the general parser. */
  private static final class Rig<T> {
    final SkeletonLearner learner;
    final SourceDecoder<T> decoder;
    final LineReader<T> general;
    LineUnpacker unpacker = new LineUnpacker();
    Bytes head = Bytes.EMPTY;
    Bytes rows = Bytes.EMPTY;
    long bytes;
    long packedBytes;

    Rig(Format<? super T> format, Class<T> type, boolean packs) {
      learner = new SkeletonLearner(StandIn.typeFor(type));
      decoder = new SourceDecoder<>(format, type, Rule.CURRENT, _ -> learner, AS_BYTES);
      general = new RecordLines<>(AS_BYTES.withJson(format, type, JsonLines::reader));
      decoder.packer().turn(packs);
    }

    /** Takes lines or frames. The general parser and the log's reader have lines either way. */
    void read(byte[] read, int slack) {
      byte[] text = MessageLines.of(Bytes.of(read)).toArray();
      var lines = new Bytes(Arrays.copyOf(read, read.length + slack), 0, read.length);
      decoder.begin(Bytes.EMPTY, lines);
      var in = new ByteReader().reset(lines.array(), 0, lines.to());
      var again = new ByteReader(text);
      while (in.remaining() > 0) {
        int start = in.position();
        int lineStart = again.position();
        boolean wrapped = RecordLines.mayBeWrapped(read[start]);
        Object got = outcome(wrapped ? decoder.any() : decoder.plain(), in);
        Object expected = outcome(general, again);
        int end = lineStart + MessageLines.of(new Bytes(read, start, in.position())).length();
        if (!got.equals(expected) || end != again.position()) {
          assertThat(got + " to " + end)
              .as(new String(text, lineStart, again.position() - lineStart, UTF_8))
              .isEqualTo(expected + " to " + again.position());
        }
      }
      decoder.end();
      var written = new ByteWriter();
      Bytes packed = decoder.packer().finish(lines, written);
      bytes += text.length;
      packedBytes += written.size() + (packed == null ? text.length : packed.length());
      if (packed != null) {
        head = Bytes.of(written.toArray());
        rows = Bytes.of(packed.toArray());
        Bytes unpacked = unpacker.unpack(new ByteReader(head.array()), rows);
        assertThat(new String(unpacked.toArray(), ISO_8859_1))
            .isEqualTo(new String(text, ISO_8859_1));
      }
    }

    /** A record's text has its decimals' scales, its zeros' signs and its collections' order. */
    private Object outcome(LineReader<T> reader, ByteReader in) {
      try {
        return String.valueOf(reader.read(in)).replaceAll("\\[B@\\w+", "");
      } catch (BadLine e) {
        return "error: " + e.getMessage();
      }
    }

    void restart() {
      decoder.packer().restart();
      unpacker = new LineUnpacker();
    }

    /** Reads so many lines, a hundred at a time, and returns the bytes that each was packed in. */
    double pack(int count, IntFunction<String> line) {
      packedBytes = 0;
      for (int from = 0; from < count; from += 100) {
        var text = new StringBuilder();
        IntStream.range(from, from + 100).forEach(i -> text.append(line.apply(i)).append('\n'));
        read(text.toString().getBytes(UTF_8), 0);
      }
      return packedBytes / (double) count;
    }
  }

  @Test
  void randomProducersAndDamagedLinesReadAndUnpackAsTheyShould() {
    List<Class<?>> types =
        List.of(
            Flat.class,
            Event.class,
            Detail.class,
            Sparse.class,
            Rare.class,
            Samples.Everything.class);
    Strays.assertNoneIn(() -> {
      for (int seed = 0; seed < 18 * Integer.getInteger("fuzz.times", 1); seed++) {
        try {
          compare(types.get(seed % types.size()), seed);
        } catch (AssertionError | RuntimeException e) {
          throw new AssertionError("seed " + seed, e);
        }
      }
    });
  }

  private static <T> void compare(Class<T> type, long seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    Shape shape = Shape.of(Codecs.of(type).schema());
    List<RandomProducer> producers =
        random.longs(1 + random.nextInt(3)).mapToObj(it -> new RandomProducer(shape, it)).toList();
    boolean packs = random.nextInt(4) > 0;
    boolean messages = random.nextInt(4) == 0;
    var rig = new Rig<>(Format.json(), type, packs);
    long offset = 0;
    for (int read = 0; read < 110; read++) {
      if (read == 35) {
        rig.bytes = rig.packedBytes = 0;
      } else if (read == 50) {
        assertThat(rig.learner.skeleton()).isNotNull();
        // Lines that fit nothing would grow, and a map that is keyed by ids is packed as it is.
        assertThat(!packs || rig.packedBytes < rig.bytes * 0.95).as("packs").isTrue();
      }
      var text = new ByteWriter();
      for (int i = random.nextInt(read < 50 ? 50 : 0, 80); i > 0; i--) {
        byte[] line = producers.get(random.nextInt(producers.size())).next().getBytes(UTF_8);
        boolean damaged = read >= 50 && random.nextInt(3) > 0;
        line = damaged ? mutated(line, random) : line;
        if (messages) {
          var whole = new ByteWriter();
          // Control characters would make it Base64, which no skeleton is for.
          line =
              new String(line, ISO_8859_1)
                  .replaceAll(damaged ? "\0" : "[\t\r]", " ")
                  .getBytes(ISO_8859_1);
          MessageLines.write(offset++, message(line, random), whole);
          line = Arrays.copyOf(whole.array(), whole.size() - 1);
          line = damaged && random.nextBoolean() ? mutated(line, random) : line;
        }
        text.write(line);
        text.writeByte('\n');
      }
      text.size(text.size() > 0 && random.nextInt(10) == 0 ? text.size() - 1 : text.size());
      rig.read(text.toArray(), random.nextInt(2) * random.nextInt(80));
      if (read >= 50 && random.nextInt(5) == 0) {
        rig.restart();
      }
    }
  }

  @Test
  void aPlainClassIsMadeByItsSkeletonAndStillGetsItsDefaults() {
    for (int seed = 0; seed < 6; seed++) {
      compare(Basket.class, seed);
    }
    var rig = new Rig<>(Format.json(), Basket.class, true);
    IntFunction<String> line =
        i ->
            "{\"owner\":\"o%d\"%s%s,\"wishes\":[{%s\"cents\":%d}],\"by_number\":{\"%d\":{%s\"cents\":1}}}"
                .formatted(
                    i,
                    i % 2 == 0 ? ",\"tries\":1" : "",
                    i % 3 == 0 ? "" : ",\"marks\":{\"b\":1,\"a\":2}",
                    i % 5 == 0 ? "" : "\"colour\":\"blue\",",
                    i,
                    i,
                    i % 7 == 0 ? "" : "\"colour\":null,");
    rig.pack(3000, line);
    assertThat(rig.learner.skeleton()).isNotNull().matches(Skeleton::makesRecords);
    assertThat(rig.pack(1000, line)).isLessThan(50);
  }

  @Test
  void framesReadAndUnpackAsTheirLinesDo() {
    var random = new Random(1);
    var producer = new RandomProducer(Shape.of(Codecs.of(Event.class).schema()), 1);
    var rigs =
        List.of(
            new Rig<>(Format.json(), Event.class, true),
            new Rig<>(Format.json(), Event.class, false),
            new Rig<>(Format.avro(), byte[].class, true));
    for (int read = 0; read < 400; read++) {
      var frames = new ByteWriter();
      var lines = new ByteWriter();
      for (int i = random.nextInt(80); i > 0; i--) {
        byte[] value = producer.next().replaceAll("[\t\r]", " ").getBytes(UTF_8);
        int how = read < 100 ? -1 : random.nextInt(8);
        Message message = message(how == 0 ? mutated(value, random) : value, random);
        if (how == 1 || how == 2) {
          message =
              new Message(
                  message.key(),
                  how == 1 ? value : random.nextBoolean() ? null : new byte[0],
                  List.of(
                      new Message.Header("é", mutated(value, random)),
                      new Message.Header("", new byte[random.nextInt(5)])),
                  random.nextLong() >> random.nextInt(64));
        }
        long offset = random.nextLong() >> random.nextInt(64);
        MessageFrame.write(offset, message, frames);
        MessageLines.write(offset, message, lines);
      }
      assertThat(MessageLines.of(Bytes.of(frames))).isEqualTo(Bytes.of(lines));
      rigs.forEach(rig -> rig.read(frames.toArray(), random.nextInt(2) * random.nextInt(80)));
    }
    assertThat(rigs.getFirst().packedBytes).isLessThan(rigs.getLast().packedBytes);
  }

  @Test
  void nothingIsLearnedFromWhatFollowsAValue() {
    for (int stray : new int[] {0, 1, 2, '\t', '\r', '7', 'x', '}', 0xFF}) {
      var random = new Random(stray);
      var rig = new Rig<>(Format.json(), Flat.class, true);
      for (int read = 0; read < 1000; read++) {
        var text = new ByteWriter();
        boolean messages = random.nextBoolean();
        for (int i = 0; i < 4; i++) {
          var value = new ByteWriter();
          value.write(scan(4 * read + i).getBytes(UTF_8));
          if (random.nextInt(3) == 0) {
            value.writeByte(random.nextBoolean() ? stray : '8');
          }
          if (messages) {
            MessageFrame.write(i, Message.of(value.toArray()), text);
          } else {
            text.write(value.toArray());
            text.writeByte('\n');
          }
        }
        text.size(text.size() - (messages ? 0 : 1)); // A file's last line may lack its line feed.
        rig.read(text.toArray(), 80);
      }
      assertThat(rig.learner.skeleton()).isNotNull();
    }
  }

  private static Message message(byte[] value, Random random) {
    byte[] key = new byte[random.nextInt(5)];
    random.nextBytes(key);
    int from = random.nextInt(value.length + 1);
    key =
        random.nextBoolean()
            ? key
            : Arrays.copyOfRange(value, from, Math.min(from + 12, value.length));
    List<Message.Header> headers =
        random.nextBoolean() ? List.of() : List.of(new Message.Header("h", null));
    return new Message(random.nextBoolean() ? null : key, value, headers, random.nextInt(-1, 9));
  }

  private static byte[] mutated(byte[] line, Random random) {
    int at = random.nextInt(line.length);
    var changed = new ByteWriter();
    changed.write(line, 0, at);
    int how = random.nextInt(8);
    if (how < 6) {
      changed.writeByte(
          how == 0
              ? random.nextInt(256)
              : how < 3 ? random.nextInt('0', ':') : LIKELY[random.nextInt(LIKELY.length)]);
    }
    // From one comma to another, it drops or repeats whole members.
    int from = how == 7 ? random.nextInt(line.length) : how == 5 ? at : at + 1;
    if (how == 7) {
      String text = new String(line, ISO_8859_1);
      changed.size(Math.max(0, text.lastIndexOf(',', at)));
      from = Math.max(0, text.lastIndexOf(',', from));
    }
    changed.write(line, from, line.length - from);
    return changed.toArray();
  }

  private static String scan(int i) {
    return "{\"scan_id\":%d,\"parcel\":\"HG%010dGB\",\"hops_left\":%d,\"ratio\":0.%d,\"ok\":true,\"status\":\"IN\",\"to\":\"D%04d\"}"
        .formatted(
            1_000_000 + 7 * i, i * 7919L * 104_729 % 10_000_000_000L, i % 9, i % 100, i * 31 % 500);
  }

  @Test
  void aFlatLineIsPackedToItsValues() {
    var rig = new Rig<>(Format.json(), Flat.class, true);
    assertThat(rig.pack(1500, SkeletonTest::scan)).isGreaterThan(100);
    assertThat(rig.pack(1000, SkeletonTest::scan)).isLessThan(15);
  }

  @Test
  void aNewProducerIsLearnedBesideTheOld() {
    var rig = new Rig<>(Format.json(), Flat.class, true);
    rig.pack(1500, SkeletonTest::scan);
    IntFunction<String> spaced = i -> scan(i).replace("\":", "\": ");
    assertThat(rig.pack(6000, spaced)).isGreaterThan(100);
    assertThat(rig.pack(1000, i -> i % 2 == 0 ? scan(i) : spaced.apply(i))).isLessThan(17);
  }

  @Test
  void aLogDefinesOnlyWhatItsOwnLinesHave() {
    record Visit(String name) {}
    var rig = new Rig<>(Format.json(), Visit.class, true);
    rig.pack(2000, i -> "{\"name\":\"" + (i % 2 == 0 ? "Ann Smith" : "Bo") + "\"}");
    rig.restart();
    rig.pack(100, _ -> "{\"name\":\"Bo\"}");
    assertThat(new String(rig.head.array(), UTF_8)).contains("Bo").doesNotContain("Ann");
  }

  @Test
  void aFieldThatOnlySometimesRecursIsLookedUpIfItsValuesAreLong() {
    record Visit(String name) {}
    for (String often : List.of("Ann Smith", "Ann Smith ".repeat(6))) {
      var rig = new Rig<>(Format.json(), Visit.class, true);
      IntFunction<String> line = i -> "{\"name\":\"" + (i % 2 == 0 ? often : "Bo" + i) + "\"}";
      rig.pack(2000, line);
      rig.restart();
      assertThat(rig.pack(100, line)).isLessThan(11);
      assertThat(new String(rig.head.array(), UTF_8).contains(often)).isEqualTo(often.length() > 9);
    }
  }

  @Test
  void aMessagesKeyIsNotLoggedTwice() {
    var rig = new Rig<>(Format.json(), Flat.class, true);
    IntFunction<String> message =
        i ->
            "\u001e%d\t%d\t=%s\t=%s"
                .formatted(i, 1_800_000_000_000L + i, scan(i).split("\"", -1)[5], scan(i));
    rig.pack(1500, message);
    assertThat(rig.pack(1000, message)).isLessThan(22);
  }

  @Test
  void aMapIsInTheOrderOfItsKeysAndHasEachOnce() {
    record Tagged(Map<String, Optional<Long>> tags) {}
    var rig = new Rig<>(Format.json(), Tagged.class, true);
    var random = new Random(1);
    IntFunction<String> line =
        i ->
            random
                .ints(3, 0, 4)
                .mapToObj(key -> "\"%s\":%s".formatted("zaéB".charAt(key), i % 3 == 0 ? null : key))
                .collect(Collectors.joining(",", "{\"tags\":{", "}}"));
    rig.pack(1500, line);
    assertThat(rig.pack(1000, line)).isLessThan(32);
  }

  record Counted(int n) {
    static final AtomicInteger MADE = new AtomicInteger();

    Counted {
      MADE.incrementAndGet();
    }
  }

  @Test
  void aConstructorWithAnEffectRunsAsOftenAsEverAndItsLinesAreStillPacked() {
    record Outer(Counted first, int last) {}
    var rig = new Rig<>(Format.json(), Outer.class, true);
    IntFunction<String> line = i -> "{\"first\":{\"n\":1},\"last\":" + i + "}";
    rig.pack(1500, line);
    Counted.MADE.set(0);
    assertThat(rig.pack(1000, i -> i % 10 == 0 ? line.apply(i) + " " : line.apply(i)))
        .isLessThan(12);
    assertThat(Counted.MADE).hasValue(2 * 1000); // Once for the rig's general parser.
  }

  @Test
  void binaryMessagesAreLoggedAsBytes() {
    var rig = new Rig<>(Format.bytes(), byte[].class, true);
    var random = new Random(1);
    var text = new ByteWriter();
    for (int i = 0; i < 100; i++) {
      byte[] value = new byte[299 + i % 3];
      random.nextBytes(value);
      MessageLines.write(
          5_000_000 + i, new Message(null, value, List.of(), 1_800_000_000_000L + i), text);
    }
    rig.read(text.toArray(), 0);
    assertThat(rig.packedBytes).isBetween(100L * 300, 100L * 307);
  }

  @Test
  void damagedRowsAreRefusedOrGiveLinesOfTheStatedLength() {
    Shape shape = Shape.of(Codecs.of(Event.class).schema());
    List<Bytes[]> entries = new ArrayList<>();
    for (int seed = 0; seed < 4; seed++) {
      var rig = new Rig<>(Format.json(), Event.class, true);
      var producer = new RandomProducer(shape, seed);
      rig.pack(1600, _ -> producer.next());
      var text = new ByteWriter();
      for (int i = 0; i < 6; i++) {
        MessageLines.write(i, message(producer.next().getBytes(UTF_8), new Random(i * 999L)), text);
        text.write((producer.next() + "\n").getBytes(UTF_8));
      }
      rig.restart();
      rig.read(text.toArray(), 0);
      entries.add(new Bytes[] {rig.head, rig.rows});
    }
    var refused = new AtomicInteger();
    Fuzz.run(
        3_000,
        fuzz -> {
          Bytes[] entry = fuzz.oneOf(entries);
          byte[][] parts = {entry[0].toArray(), entry[1].toArray()};
          int damaged = fuzz.oneOf(List.of(0, 1));
          parts[damaged] = fuzz.damage(parts[damaged]);
          try {
            Bytes lines = new LineUnpacker().unpack(new ByteReader(parts[0]), Bytes.of(parts[1]));
            assertThat((long) lines.length()).isEqualTo(new ByteReader(parts[0]).readVarint());
          } catch (Malformed _) {
            refused.incrementAndGet();
          }
        });
    assertThat(refused).hasPositiveValue();
  }
}

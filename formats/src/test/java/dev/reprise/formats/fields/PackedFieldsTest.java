package dev.reprise.formats.fields;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.MessageFrame;
import dev.reprise.data.record.MessageLines;
import dev.reprise.fixtures.Fuzz;
import dev.reprise.formats.skeleton.LinePacker;
import dev.reprise.formats.skeleton.LineUnpacker;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Records come back from a log byte for byte, whether or not they are of their format. */
class PackedFieldsTest {
  private static final Format<?> CSV = new Format.Csv(',', false);
  private static final List<Format<?>> FORMATS =
      List.of(
          Format.avro(),
          Format.protobuf(),
          CSV,
          Format.text(),
          new Format.RegistryAvro("http://localhost", null),
          new Format.RegistryProtobuf("http://localhost", null));

  enum Framing {
    FRAMES,
    MESSAGE_LINES,
    PLAIN_LINES
  }

  /** One log, with both of its ends. */
  private static final class Log {
    final LinePacker packer;
    LineUnpacker unpacker = new LineUnpacker();
    byte[] head = {};
    byte[] rows = {};

    Log(Format<?> format) {
      packer = new LinePacker(format);
      packer.turn(true);
    }

    void restart() {
      packer.restart();
      unpacker = new LineUnpacker();
    }

    /** Returns the logged bytes, as a share of the records'. */
    double read(Framing framing, int count, Supplier<byte[]> records) {
      var read = new ByteWriter();
      var lines = new ByteWriter();
      double bytes = 0;
      for (int offset = 0; offset < count; offset++) {
        byte[] record = records.get();
        bytes += record.length;
        if (framing == Framing.PLAIN_LINES) {
          lines.write(record);
          lines.writeByte('\n');
        } else {
          byte[] key = offset % 50 == 0 ? Arrays.copyOf(record, 20) : null;
          MessageFrame.write(offset, new Message(key, record, List.of(), 7), read);
          MessageLines.write(offset, new Message(key, record, List.of(), 7), lines);
        }
      }
      Bytes given = Bytes.of((framing == Framing.FRAMES ? read : lines).toArray());
      var written = new ByteWriter();
      packer.begin(given);
      Bytes packed = packer.finish(given, written);
      if (packed == null) {
        return lines.size() / bytes;
      }
      head = written.toArray();
      rows = packed.toArray();
      assertThat(unpacker.unpack(new ByteReader(head), Bytes.of(rows))).isEqualTo(Bytes.of(lines));
      return rows.length / bytes;
    }
  }

  private static byte[] order(Format<?> format, Random random, String memo) {
    List<Object> fields =
        List.of(
            new UUID(random.nextLong(), random.nextLong()).toString(),
            1_800_000_000_000L + random.nextInt(5000),
            "warehouse-" + random.nextInt(300),
            memo,
            (long) random.nextInt(9),
            "https://shop" + random.nextInt(99) + ".example/");
    var out = new ByteWriter();
    for (int i = 0; i < fields.size(); i++) {
      byte[] text = fields.get(i).toString().getBytes(UTF_8);
      if (format.equals(CSV)) {
        out.write(text);
        out.writeByte(',');
        continue;
      }
      int factor = format.equals(Format.protobuf()) ? 1 : 2;
      if (factor == 1) {
        out.writeVarint(8L * (1 + 5 * i) + (fields.get(i) instanceof String ? 2 : 0));
      }
      if (fields.get(i) instanceof Long number) {
        out.writeVarint(factor * number);
      } else {
        out.writeVarint((long) factor * text.length);
        out.write(text);
      }
    }
    return out.toArray();
  }

  private static byte[] noise(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] anyRecord(Format<?> format, Random random) {
    byte[] order =
        order(format, random, "é ok".substring(random.nextInt(4)).repeat(random.nextInt(60)));
    switch (random.nextInt(20)) {
      case 0 -> order[random.nextInt(order.length)] = (byte) random.nextInt();
      case 1 -> order = Arrays.copyOf(order, random.nextInt(order.length));
      case 2 -> order = noise(random, random.nextInt(1 << random.nextInt(16)));
      case 3 -> Arrays.fill(order, (byte) random.nextInt());
      default -> {}
    }
    return order;
  }

  @Test
  void anyRecordsComeBackFromAnyRestart() {
    for (int seed = 0; seed < 54; seed++) {
      var random = new Random(seed * 7919L);
      Format<?> format = FORMATS.get(seed % FORMATS.size());
      var log = new Log(format);
      for (int read = 0; read < 10; read++) {
        if (random.nextInt(4) == 0) {
          log.restart();
        }
        Framing framing = Framing.values()[seed / FORMATS.size() % 3];
        log.read(framing, 1 + random.nextInt(200), () -> anyRecord(format, random));
      }
    }
  }

  @Test
  void ordinaryRecordsTakeUnderHalfOfTheirBytes() {
    var random = new Random(1);
    for (Format<?> format : FORMATS.subList(0, 3)) {
      for (Framing framing :
          format.equals(CSV)
              ? List.of(Framing.values())
              : List.of(Framing.FRAMES, Framing.MESSAGE_LINES)) {
        assertThat(new Log(format).read(framing, 2000, () -> order(format, random, "fragile")))
            .as("%s in %s", format, framing)
            .isLessThan(0.5);
      }
    }
  }

  @Test
  void recordsThatDoNotShrinkAreSoonLeftAsTheyAreForAWhile() {
    var random = new Random(2);
    var log = new Log(CSV);
    log.read(Framing.PLAIN_LINES, 300, () -> noise(random, 1000));
    Supplier<byte[]> orders = () -> order(CSV, random, "fragile");

    assertThat(log.read(Framing.PLAIN_LINES, 500, orders)).isBetween(1.0, 1.02);
    log.read(Framing.PLAIN_LINES, 17, () -> new byte[1 << 20]);
    log.restart();
    assertThat(log.read(Framing.PLAIN_LINES, 500, orders)).isLessThan(0.5);
  }

  @Test
  void damageIsRefusedOrGivesLinesOfTheStatedLength() {
    var random = new Random(3);
    var log = new Log(Format.avro());
    log.read(Framing.FRAMES, 60, () -> order(Format.avro(), random, "fragile"));
    long length = new ByteReader(log.head).readVarint();

    Fuzz.run(
        2000,
        fuzz -> {
          try {
            Bytes damaged = Bytes.of(fuzz.damage(log.rows));
            assertThat(new LineUnpacker().unpack(new ByteReader(log.head), damaged).length())
                .isEqualTo(length);
          } catch (Malformed _) {
            // A refusal is right too.
          }
        });
  }
}

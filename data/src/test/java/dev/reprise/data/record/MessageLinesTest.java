package dev.reprise.data.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.json.BadLine;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessageLinesTest {
  private final Random random = new Random(1);
  private final MessageLines.Reader reader = new MessageLines.Reader();

  @Test
  void anyMessageIsOneLineOfTextAndComesBackWhole() {
    for (int i = 0; i < 2_000; i++) {
      var headers =
          Stream.generate(() -> new Message.Header(text(), bytes()))
              .limit(random.nextInt(5))
              .toList();
      var message = new Message(bytes(), bytes(), headers, random.nextInt(3) - 1);
      long offset = i == 0 ? MessageLines.NO_OFFSET : random.nextLong(Long.MAX_VALUE);
      var out = new ByteWriter();
      MessageLines.write(offset, message, out);

      String line = new String(out.toArray(), UTF_8);
      assertThat(line.getBytes(UTF_8)).isEqualTo(out.toArray());
      assertThat(line.indexOf('\n')).isEqualTo(line.length() - 1);
      var in = new ByteReader(out.toArray());
      assertThat(reader.read(in).offset()).isEqualTo(offset);
      assertThat(reader.message()).usingRecursiveComparison().isEqualTo(message);
      assertThat(in.remaining()).isZero();
    }
  }

  @Test
  void aTimeBefore1970ComesBackToo() {
    for (long time : new long[] {-2, -14_182_940_000L, Long.MIN_VALUE, Long.MAX_VALUE}) {
      var out = new ByteWriter();
      MessageLines.write(7, new Message(null, null, List.of(), time), out);
      assertThat(reader.read(new ByteReader(out.toArray())).message().timestamp()).isEqualTo(time);
    }
  }

  @Test
  void aPlainLineIsAValue() {
    var in = new ByteReader("a\tb\n\nlast".getBytes(UTF_8));
    for (String value : List.of("a\tb", "", "last")) {
      assertThat(reader.read(in).message().value()).asString(UTF_8).isEqualTo(value);
    }
    assertThat(in.remaining()).isZero();
  }

  @Test
  void aLineThatOnlyStartsAsAMessageIsRefusedAndPassed() {
    for (String rest : List.of("{}", "x\t\t\t=a", "\t\t\t#*", "\t\t\tvalue", "\t\t\t\t=v\t=a")) {
      var in = new ByteReader(("\u001e" + rest + "\nz").getBytes(UTF_8));
      assertThatThrownBy(() -> List.of(reader.read(in).offset(), reader.message()))
          .isInstanceOf(BadLine.class);
      assertThat(in.remaining()).isOne();
    }
  }

  private byte[] bytes() {
    byte[] noise = new byte[random.nextInt(20)];
    random.nextBytes(noise);
    return switch (random.nextInt(4)) {
      case 0 -> null;
      case 1 -> noise;
      default -> text().getBytes(UTF_8);
    };
  }

  private String text() {
    var pieces = List.of("parcel-17", "{\"a\":1}", "é", "😀", "=", "#", " ", "\t", "\n", "\u001e");
    var text = new StringBuilder();
    random.ints(random.nextInt(5), 0, pieces.size()).forEach(i -> text.append(pieces.get(i)));
    return text.toString();
  }
}

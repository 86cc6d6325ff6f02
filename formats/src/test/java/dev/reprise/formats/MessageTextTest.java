package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Envelope;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.decoding.RecordLines;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Keys and headers pass between bytes and text exactly, or not at all. */
class MessageTextTest {
  private static final int RULES_OF_0_4_0 = 4;

  private static String read(byte[] bytes, Function<Message, String> text, int rules) {
    var line = new ByteWriter();
    MessageLines.write(
        0, new Message(bytes, null, List.of(new Message.Header("h", bytes)), 0), line);
    Format<String> format = Format.messages(Long.class, Format.json(), (it, _) -> text.apply(it));
    return new RecordLines<>(Formats.decoder(format, String.class, rules))
        .read(new ByteReader(line.toArray()));
  }

  private static Message write(Consumer<Envelope> address, int rules) {
    var line = new ByteWriter();
    Format<String> format = Format.envelope(Format.text(), (_, it) -> address.accept(it));
    Formats.writer(format, String.class, rules, false).write("value", line);
    return new MessageLines.Reader().read(new ByteReader(line.toArray())).message();
  }

  @Test
  void bytesBecomeTextJustIfAStrictDecoderTakesThem() {
    var random = new Random(1);
    for (int i = 0; i < 500; i++) {
      byte[] bytes = new byte[random.nextInt(4)];
      random.nextBytes(bytes);
      Function<Message, String> text = i % 2 == 0 ? Message::keyText : it -> it.header("h");
      try {
        String exact = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        assertThat(read(bytes, text, Rule.CURRENT)).isEqualTo(exact);
      } catch (CharacterCodingException _) {
        assertThatThrownBy(() -> read(bytes, text, Rule.CURRENT)).hasMessageContaining("not UTF-8");
      }
      assertThat(read(bytes, text, RULES_OF_0_4_0)).isEqualTo(new String(bytes, UTF_8));
    }
    assertThat(read("\uFFFD".getBytes(UTF_8), Message::keyText, Rule.CURRENT)).isEqualTo("\uFFFD");
  }

  @Test
  void whatAMessageLacksCanBePassedOn() {
    Message bare = Message.of(new byte[0]);
    Consumer<Envelope> copy =
        it -> it.header("h", bare.header("h")).key(bare.keyText()).timestamp(bare.timestamp());
    Message written = write(copy, Rule.CURRENT);
    assertThat(written.key()).isNull();
    assertThat(written.headers()).containsExactly(new Message.Header("h", null));
    assertThat(written.timestamp()).isEqualTo(Message.NO_TIMESTAMP);
    assertThatThrownBy(() -> write(copy, RULES_OF_0_4_0))
        .isInstanceOf(NullPointerException.class)
        .hasMessageEndingWith("because \"value\" is null");
  }

  @Test
  void halfASurrogatePairIsNoKey() {
    String whole = Character.toString(0x1F600);
    assertThat(write(it -> it.key(whole), Rule.CURRENT).keyText()).isEqualTo(whole);
    Consumer<Envelope> half = it -> it.key(whole.substring(0, 1));
    assertThatThrownBy(() -> write(half, Rule.CURRENT)).hasMessageContaining("surrogate");
    assertThat(write(half, RULES_OF_0_4_0).keyText()).isEqualTo("?");
  }
}

package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.LineWriter;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class WholeCharactersTest {
  record Note(String text) {}

  @Test
  void halfAPairIsRefusedButAnEarlierCaptureKeepsItsQuestionMark() {
    check(Format.text(), String.class, it -> it, "a?");
    check(Format.csv(), Note.class, Note::new, "a?");
  }

  private static <T> void check(
      Format<? super T> format, Class<T> type, Function<String, T> make, String earlier) {
    assertThat(write(Formats.writer(format, type, 5, false), make.apply("a\uD83D")))
        .isEqualTo(earlier + "\n");
    assertThatThrownBy(() -> write(Formats.writer(format, type), make.apply("a\uD83D")))
        .hasMessageContaining("surrogate");
  }

  @Test
  void stagedJsonMayHaveWholePairsAndBackslashes() {
    LineWriter<Note> json = WholeCharacters.only(JsonLines.writer(Note.class));
    assertThat(write(json, new Note("\uD83D\uDE00\uD7FF\\uD83D"))).contains("\uD83D\uDE00");
    assertThatThrownBy(() -> write(json, new Note("\\" + (char) 0xDE00)))
        .hasMessageContaining("surrogate");
  }

  private static <T> String write(LineWriter<T> writer, T value) {
    var out = new ByteWriter();
    writer.write(value, out);
    return new String(out.toArray(), UTF_8);
  }
}

package dev.reprise.junit;

import static dev.reprise.junit.FormatsTest.copying;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.DeadLetter;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.Formats;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What belongs to a record of text or CSV, and what only to its file. */
class TextAndCsvTest {
  record Sale(long id, String shop) {}

  record Place(String name, @Nullable String city) {}

  record Maybe(@Nullable String name, @Nullable Integer size) {}

  record Flags(char one, Optional<Character> other) {}

  record Flag(char one) {}

  private static Message message(String value) {
    return Message.of(value.getBytes(UTF_8));
  }

  private static Bytes bytes(String text) {
    return Bytes.of(text.getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\r", "\uFEFFa", "a\n\tb\n"})
  void aMessageOfTextKeepsEveryCharacter(String text) {
    try (var test = copying(String.class, Format.text(), Format.text())) {
      assertThat(test.send("in", message(text)).lines("out")).containsExactly(text);
    }
  }

  @Test
  void aFileOfTextLosesOnlyItsFirstMarkAndItsLineEnds() {
    try (var test = copying(String.class, Format.text(), Format.text())) {
      assertThat(test.sendLines("in", "\uFEFF\uFEFFa\r\r\n\uFEFFb\r\nc").lines("out"))
          .containsExactly("\uFEFFa\r", "\uFEFFb", "c");
    }
  }

  @Test
  void aMessageOfCsvMayHaveItsLineEnd() {
    try (var test = copying(Sale.class, Format.csv(), Format.json())) {
      test.send("in", message("1,a\r\n"), message("2,\"b\n\"\n"), message("3,c\n4,d\n"));

      assertThat(test.output("out", Sale.class))
          .containsExactly(new Sale(1, "a"), new Sale(2, "b\n"));
      assertThat(test.lines("dead")).hasSize(1);
    }
  }

  @Test
  void aColumnThatIsIgnoredMayHaveAnyBytesInAnyRow() {
    String file = "id,sign,shop\n1,£,a\n2,\"£\",b\n3,$,c\n4,£,d\n5,$,£\n6,$,\"£\"\n";
    try (var test = copying(Sale.class, Format.csv(), Format.json())) {
      test.sendFile("in", file.getBytes(ISO_8859_1));

      assertThat(test.output("out", Sale.class))
          .extracting(Sale::shop)
          .containsExactly("a", "b", "c", "d");
      assertThat(test.output("dead", DeadLetter.class))
          .hasSize(2)
          .allMatch(it -> it.error().contains("not UTF-8"));
    }
  }

  @Test
  void aRowOfSeparatorsIsARecordOnlyWhereNothingElseCouldStandForOne() {
    try (var test = copying(Place.class, Format.csv(), Format.json())) {
      test.sendLines("in", "name,city\r\na,b\r\n,\r\n \r\n\"\",\r\n");

      assertThat(test.output("out", Place.class))
          .containsExactly(new Place("a", "b"), new Place("", null));
      assertThat(test.lines("dead")).isEmpty();
    }
    try (var test = copying(Place.class, Format.csv(), Format.json()).send("in", message(","))) {
      assertThat(test.output("out", Place.class)).containsExactly(new Place("", null));
    }
    assertSurvives(Maybe.class, List.of(new Maybe(null, null), new Maybe("\uFEFFa", 1)));
  }

  @Test
  void aCharacterMayBeBlank() {
    assertSurvives(
        Flags.class,
        List.of(
            new Flags('a', Optional.of(' ')),
            new Flags(' ', Optional.empty()),
            new Flags('\n', Optional.of('\t'))));
    assertSurvives(Flag.class, List.of(new Flag(' '), new Flag('\t')));
  }

  private static <T> void assertSurvives(Class<T> type, List<T> records) {
    for (Format<Object> format : List.of(Format.csv(), Format.csv().separatedBy('\t'))) {
      try (var test = copying(type, format, format).send("in", 0, records)) {
        assertThat(test.output("out", type, format)).isEqualTo(records);
      }
    }
  }

  @Test
  void halfOfASurrogatePairFailsItsEventInCsv() {
    try (var test = copying(Sale.class, Format.json(), Format.csv())) {
      assertThat(test.send("in", new Sale(1, "\uD83D\uDE00\uD7FF")).lines("out"))
          .containsExactly("1,\uD83D\uDE00\uD7FF");
      assertThatThrownBy(() -> test.send("in", new Sale(2, "\uD83D")).run())
          .hasMessageContaining("half a surrogate pair");
    }
  }

  @Test
  void aLineOfJsonCannotPoseAsAMessage() {
    List<String> lines =
        List.of("\u001E5\t7\t=k\t={\"id\":2,\"shop\":\"b\"}", "\u001F\u001E\t\t=forged\t=x");
    try (var test = copying(Sale.class, Format.json(), Format.json())) {
      test.sendLines("in", "{\"id\":1,\"shop\":\"a\"}\n" + String.join("\n", lines));

      assertThat(test.output("out", Sale.class)).containsExactly(new Sale(1, "a"));
      assertThat(test.output("dead", DeadLetter.class))
          .extracting(DeadLetter::text)
          .isEqualTo(lines);
    }
  }

  @Test
  void jsonOnSeveralLinesIsToldSo() {
    try (var test =
        TestPipeline.of(() -> it -> it.read("in", Sale.class).untimed().writeTo("out"))) {
      assertThatThrownBy(test.sendLines("in", "{\r\n \"id\": 1\r\n}\r\n")::run)
          .hasMessageContaining("a line of its own");
    }
  }

  @Test
  void capturesOfEarlierReleasesAreReadAsTheyWere() {
    assertThat(Formats.decoder(Format.text(), String.class, 3).decode(bytes("\uFEFFa\r")))
        .isEqualTo("a");
    assertThat(Formats.decoder(Format.csv(), Flags.class, 3).decode(bytes("a, ")))
        .isEqualTo(new Flags('a', Optional.empty()));
    var places = Formats.decoder(Format.csv(), Place.class, 3);
    places.context(bytes("name,city"));
    assertThat(places.decode(bytes(","))).isEqualTo(new Place("", null));
    assertThatThrownBy(() -> places.decode(bytes("a,b\n"))).hasMessageContaining("line end");
  }
}

package dev.reprise.formats.skeleton;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VocabularyTest {
  private final Random random = new Random(1);

  /** Many differ in one byte, or only in their length. */
  private String anyText() {
    var text = new StringBuilder("\0".repeat(random.nextInt(80)));
    for (int changes = text.isEmpty() ? 0 : random.nextInt(3); changes > 0; changes--) {
      text.setCharAt(random.nextInt(text.length()), random.nextBoolean() ? 'a' : '\u00e9');
    }
    return text.toString();
  }

  @Test
  void itFindsItsWordsUpToALengthAndNothingElse() {
    for (int size : List.of(0, 1, 14, 2000)) {
      List<String> words = Stream.generate(this::anyText).distinct().limit(size).toList();
      var vocabulary = Vocabulary.of(words);
      for (String text :
          Stream.concat(words.stream(), Stream.generate(this::anyText).limit(2000)).toList()) {
        byte[] line = ("abc" + text + "z".repeat(Vocabulary.KNOWN_BYTES)).getBytes(ISO_8859_1);
        int number = words.indexOf(text);
        for (int longest = 0; longest <= 80; longest += 8) {
          assertThat(vocabulary.find(line, 3, text.length(), longest))
              .isEqualTo(text.length() > longest ? -1 : number);
        }
      }
    }
  }
}

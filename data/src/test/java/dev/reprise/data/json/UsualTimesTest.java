package dev.reprise.data.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.ByteWriter;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UsualTimesTest {
  @Test
  void itAgreesWithTheJdkOrLeavesTheTextToIt() {
    var random = new Random(1);
    for (int i = 0; i < 50_000; i++) {
      int unit = (int) JsonOutput.POWERS[random.nextInt(10)];
      var time =
          LocalDateTime.ofEpochSecond(
              random.nextLong(-1L << 36, 1L << 38),
              random.nextInt(1_000_000_000) / unit * unit,
              ZoneOffset.UTC);
      String text = ScalarText.print(time);
      var out = new ByteWriter();
      UsualTimes.write(time, out);
      assertThat(new String(out.toArray(), UTF_8)).isEqualTo('"' + text + '"');
      assertThat(UsualTimes.parse(text, text.length()))
          .isEqualTo(Character.isDigit(text.charAt(0)) ? time : null);

      var damaged = new StringBuilder(text);
      damaged.setCharAt(
          random.nextInt(text.length()), "0123456789-:T. ".charAt(random.nextInt(15)));
      String cut = damaged.substring(0, text.length() - random.nextInt(11));
      LocalDateTime read = UsualTimes.parse(cut, cut.length());
      LocalDate date = UsualTimes.parseDate(cut);
      assertThat(read).isEqualTo(read == null ? null : LocalDateTime.parse(cut));
      assertThat(date).isEqualTo(date == null ? null : LocalDate.parse(cut));
    }
  }
}

package dev.reprise.replay.verify;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogEntry.Lines.Then;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.SourceLines;
import dev.reprise.formats.decoding.RecordLines;
import dev.reprise.formats.framing.Framing;
import dev.reprise.replay.CannotVerify;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Lines that one format recorded give another format just what it would have read from the file.
 */
class ReframingTest {
  private static final Encoding[] ENCODINGS = {
    null,
    new Encoding.Lines(),
    new Encoding.Csv(',', null),
    new Encoding.Csv(',', "a"),
    new Encoding.Csv(';', null),
    new Encoding.Csv(';', "a")
  };
  private static final String[] PIECES = {
    "a", "a", ",", ";", "\"", ";\"", ",\"", "\n", "\n", "\r\n", "\r", "\u001e", "\u001f", "ÿ"
  };

  @Test
  void randomFilesAreCutAsByTheNewFormatItself() throws Exception {
    int refused = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      var random = new Random(seed);
      String file =
          Stream.generate(() -> PIECES[random.nextInt(PIECES.length)])
              .limit(random.nextInt(30))
              .collect(joining("", "", "\n"));
      Encoding was = ENCODINGS[random.nextInt(ENCODINGS.length)];
      Encoding is = ENCODINGS[random.nextInt(ENCODINGS.length)];
      List<LogEntry.Lines> log = read(file, was, 1 + random.nextInt(4));
      List<String> right = numbered(read(file, is, Integer.MAX_VALUE));
      assertThat(reframed(log, was, is)).as("seed %s", seed).isEqualTo(right);

      // A log up to release 0.4.0 does not say which lines had a carriage return.
      var old = log.stream().map(it -> it.with(it.firstLine(), it.lines())).toList();
      try {
        if (is != null) {
          assertThat(reframed(old, was, is)).as("seed %s", seed).isEqualTo(right);
        }
      } catch (CannotVerify _) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 4000);
  }

  @Test
  void aByteOrderMarkComesBackWhereItWas() throws Exception {
    for (String shape :
        List.of("^a\nb\r\n", "^^a\r\n^b\n", "^\n^a\n", "^\"a\nb\"\n", "a\r\n^a\n")) {
      String file = shape.replace("^", "\u00ef\u00bb\u00bf");
      for (Encoding was : ENCODINGS) {
        for (Encoding is : ENCODINGS) {
          for (int limit = 1; limit <= 2; limit++) {
            assertThat(reframed(read(file, was, limit), was, is))
                .as("%s from %s to %s", shape, was, is)
                .isEqualTo(numbered(read(file, is, Integer.MAX_VALUE)));
          }
        }
      }
    }
  }

  private static List<String> reframed(List<LogEntry.Lines> log, Encoding was, Encoding is)
      throws Exception {
    var source =
        new Plan.Operator("in", Plan.Kind.SOURCE, 1, "", null, null, List.of(), List.of(), is, 0);
    var file = new Reframing(source, "a", log.getFirst());
    List<LogEntry.Lines> own = new ArrayList<>();
    for (LogEntry.Lines read : log) {
      own.add(file.cut(read, was != null));
    }
    file.checkWhole();
    return numbered(own);
  }

  private static List<LogEntry.Lines> read(String text, Encoding encoding, int limit)
      throws IOException {
    byte[] file = text.getBytes(ISO_8859_1);
    Framing framing = encoding == null ? null : Framing.of(encoding);
    List<LogEntry.Lines> reads = new ArrayList<>();
    for (int at = 0, line = 1; at < file.length; ) {
      var rest = new Bytes(file, at, file.length);
      var out = new ByteWriter();
      if (framing == null) {
        Bytes some = Reframing.first(limit, rest);
        out.write(RecordLines.escaped(some).toArray());
        at += some.length();
      } else {
        framing.readHeader(Bytes.of(file), true);
        at += framing.cut(rest, at, true, limit, out);
      }
      reads.add(
          new LogEntry.Lines(
              0,
              "a",
              rest.from(),
              line,
              at == file.length ? Then.ENDED : Then.MORE,
              framing == null ? Bytes.EMPTY : Bytes.of(framing.context()),
              Bytes.of(out),
              framing == null ? null : Bytes.of(framing.droppedReturns())));
      line += SourceLines.split(Bytes.of(out)).size();
    }
    return reads;
  }

  /** Each line with its number and its header. */
  private static List<String> numbered(List<LogEntry.Lines> reads) {
    List<String> all = new ArrayList<>();
    for (LogEntry.Lines read : reads) {
      long number = read.firstLine();
      for (Bytes line : SourceLines.split(read.lines())) {
        all.add(number++ + " " + text(read.context()) + " " + text(line));
      }
    }
    return all;
  }

  private static String text(Bytes bytes) {
    return new String(bytes.toArray(), ISO_8859_1);
  }
}

package dev.reprise.capture.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.decoding.Decoders;
import dev.reprise.formats.decoding.SourceDecoder;
import dev.reprise.formats.skeleton.SkeletonLearner;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PackedLinesTest {
  record Visit(long id, String page) {}

  @Test
  void aReaderCanStartAtAnyRestartThoughTheSkeletonChanges() throws IOException {
    var decoder =
        new SourceDecoder<>(
            Format.json(),
            Visit.class,
            Rule.CURRENT,
            type -> SkeletonLearner.of(type, "p", "in", type),
            Decoders.NONE);
    decoder.packer().turn(true);
    var log = new ByteWriter();
    var encoder = new LogEncoder(log::write);
    encoder.packLinesWith(decoder.packer());
    List<LogEntry.Lines> written = new ArrayList<>();
    Map<Integer, Integer> restarts = new TreeMap<>();
    for (int read = 0; read < 140; read++) {
      if (read % 9 == 0) {
        restarts.put(log.size(), read);
        encoder.restart();
      }
      var text = new StringBuilder();
      for (int id = 100 * read; id < 100 * read + 100; id++) {
        String field = read < 30 ? "page" : "Page";
        text.append("{\"id\":%d,\"%s\":\"/%s\"}\n".formatted(id, field, "ab".repeat(id % 7)));
      }
      Bytes lines = Bytes.of(text.toString().getBytes(UTF_8));
      decoder.begin(Bytes.EMPTY, lines);
      for (var in = new ByteReader(lines.array()); in.remaining() > 0; ) {
        decoder.plain().read(in);
      }
      decoder.end();
      int before = log.size();
      written.add(new LogEntry.Lines(0, read, 100L * read + 1, false, lines));
      encoder.append(written.getLast());
      assertThat(log.size() - before < lines.length() / 2)
          .as("read %d is packed", read)
          .isEqualTo((read >= 15 && read < 30) || read >= 90);
    }
    for (var restart : restarts.entrySet()) {
      int offset = restart.getKey();
      var reader =
          new LogReader(new ByteArrayInputStream(log.array(), offset, log.size() - offset));
      for (LogEntry expected : written.subList(restart.getValue(), written.size())) {
        assertThat(reader.next()).isEqualTo(expected);
      }
      assertThat(reader.next()).isNull();
    }
  }
}

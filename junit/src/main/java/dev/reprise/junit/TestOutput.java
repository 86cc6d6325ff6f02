package dev.reprise.junit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.json.JsonLines;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What the pipeline has written to one output. */
final class TestOutput {
  private final ByteWriter written = new ByteWriter();

  void append(ByteWriter records) {
    written.write(records.array(), 0, records.size());
  }

  <T> List<T> records(Class<T> type) {
    var reader = JsonLines.reader(type);
    List<T> records = new ArrayList<>();
    for (var in = new ByteReader(written.toArray()); in.remaining() > 0; ) {
      records.add(Objects.requireNonNull(reader.read(in)));
    }
    return List.copyOf(records);
  }

  List<String> lines() {
    return new String(written.array(), 0, written.size(), UTF_8).lines().toList();
  }
}

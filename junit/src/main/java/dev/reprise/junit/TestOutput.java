package dev.reprise.junit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageLines;
import dev.reprise.formats.Formats;
import dev.reprise.formats.decoding.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** What the pipeline has written to one output. */
final class TestOutput {
  private final ByteWriter written = new ByteWriter();

  void append(ByteWriter records) {
    written.write(records.array(), 0, records.size());
  }

  List<Message> messages() {
    List<Message> messages = new ArrayList<>();
    var line = new MessageLines.Reader();
    for (var in = new ByteReader(written.toArray()); in.remaining() > 0; ) {
      messages.add(line.read(in).message());
    }
    return List.copyOf(messages);
  }

  <T> List<T> records(Class<T> type, Format<? super T> format) {
    Decoder<T> decoder =
        Formats.decoder(
            Formats.isStagedAsJson(format) || format instanceof Format.TableRows
                ? Format.json()
                : format,
            type);
    return values().map(value -> Objects.requireNonNull(decoder.decode(Bytes.of(value)))).toList();
  }

  List<String> lines() {
    return values().map(value -> new String(value, UTF_8)).toList();
  }

  private Stream<byte[]> values() {
    return messages().stream().flatMap(message -> Stream.ofNullable(message.value()));
  }
}

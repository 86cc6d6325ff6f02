package dev.reprise.replay.describe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.MessageLines;
import dev.reprise.replay.verify.NarratedEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

class TreesTest {
  @Test
  void aRowOfSeveralLinesIsShownAsTextButApprovedFilesKeepItsBase64() {
    String row = message("1,\"é\r\nb\"".getBytes(UTF_8));

    var output = new NarratedEvent.Output("out", row);
    var event =
        new NarratedEvent(
            "id", "in", 1, "line", null, null, row, null, null, List.of(), List.of(output));

    assertThat(event.toString().lines().skip(1))
        .hasSize(2)
        .allMatch(it -> it.endsWith("{\"value\":\"1,\\\"é\\r\\nb\\\"\"}"));
    assertThat(Trees.asJson(row)).isEqualTo("{\"value\":{\"base64\":\"MSwiw6kNCmIi\"}}");
  }

  @Test
  void otherBytesAreShownAsBase64() {
    assertThat(Trees.of(message(new byte[] {'\n', 1})).get("value").has("base64")).isTrue();
    assertThat(Trees.of(message(new byte[] {'\n', -1})).get("value").has("base64")).isTrue();
  }

  private static String message(byte[] value) {
    var line = new ByteWriter();
    MessageLines.write(
        MessageLines.NO_OFFSET, new Message(null, value, List.of(), Message.NO_TIMESTAMP), line);
    return new String(line.toArray(), UTF_8);
  }
}

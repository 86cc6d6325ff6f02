package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.decoding.RecordLines;
import dev.reprise.formats.decoding.SchemaId;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Where a message has its schema's id, and how an output gets one. */
class SchemaIdsTest {
  private static final int RULES_OF_0_4_0 = 4;
  private static final String GUID = "00112233-4455-6677-8899-aabbccddeeff";
  private static final String BY_GUID = "01" + GUID.replace("-", "");
  private static final String BY_NUMBER = "000000000a";
  private static final String SCHEMA =
      "{'type':'record','name':'Row','fields':[{'name':'n','type':'long'}]}".replace('\'', '"');

  record Row(long n) {}

  private final Queue<Integer> statuses = new ConcurrentLinkedQueue<>();
  private final Queue<String> requests = new ConcurrentLinkedQueue<>();
  private HttpServer server;
  private String url;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          requests.add(exchange.getRequestURI().getPath() + body);
          int status = Objects.requireNonNullElse(statuses.poll(), 200);
          byte[] reply = Json.bytes(status == 200 ? Map.of("id", 7, "schema", SCHEMA) : Map.of());
          exchange.sendResponseHeaders(status, reply.length);
          exchange.getResponseBody().write(reply);
          exchange.close();
        });
    server.start();
    url = "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  private static Message message(String header, byte[] value) {
    var id = new Message.Header(SchemaId.HEADER, HexFormat.of().parseHex(header));
    return new Message(null, value, header.isEmpty() ? List.of() : List.of(id), 0);
  }

  private Row read(Format<? super Row> format, String header, String value, int rules) {
    var line = new ByteWriter();
    MessageLines.write(0, message(header, HexFormat.of().parseHex(value)), line);
    var lines = new RecordLines<>(Formats.decoder(format, Row.class, rules));
    if (Formats.describe(format, Row.class, "in") instanceof Encoding.Registered encoding) {
      lines.context(new SchemaRegistry(url).schemasOf(Bytes.of(line), encoding));
    }
    return lines.read(new ByteReader(line.toArray()));
  }

  @Test
  void anIdIsANumberOrAGuidInTheValueOrInAHeader() {
    Format<Row> whole = Format.messages(Row.class, Format.avro(url), (_, row) -> row);
    for (Format<? super Row> format : List.<Format<? super Row>>of(Format.avro(url), whole)) {
      for (String id : List.of(BY_GUID, BY_NUMBER)) {
        assertThat(read(format, "", id + "06", Rule.CURRENT)).isEqualTo(new Row(3));
        assertThat(read(format, id, "00", Rule.CURRENT)).isEqualTo(new Row(0));
      }
    }
    assertThat(requests).containsOnly("/schemas/guids/" + GUID, "/schemas/ids/10");
    assertThatThrownBy(() -> read(whole, "00", "0000000a06", Rule.CURRENT))
        .isInstanceOf(BadLine.class);
    assertThatThrownBy(() -> read(whole, "", BY_GUID + "06", RULES_OF_0_4_0))
        .hasMessageContaining("does not start with a zero");
  }

  @Test
  void aJsonObjectIsReadAfterAnIdAndNothingElseIs() {
    String json = HexFormat.of().formatHex("{\"n\":3}".getBytes(UTF_8));
    for (String id : List.of(BY_GUID, BY_NUMBER, "")) {
      assertThat(read(Format.json(), "", id + json, Rule.CURRENT)).isEqualTo(new Row(3));
    }
    for (String avro : List.of("", "20", "06")) {
      assertThatThrownBy(() -> read(Format.json(), "", BY_NUMBER + avro, Rule.CURRENT))
          .isInstanceOf(BadLine.class)
          .hasMessageContainingAll("registry", "id 10", "Format.avro");
    }
    assertThatThrownBy(() -> read(Format.json(), "", BY_NUMBER + json, RULES_OF_0_4_0))
        .hasMessageContaining("if the file is UTF-16");
  }

  @Test
  void onlyAConflictRegistersTheOtherForm() throws IOException {
    statuses.addAll(List.of(429, 404, 404, 503, 200));
    assertThat(new SchemaRegistry(url).register("s", "first", "other")).isEqualTo(7);
    statuses.addAll(List.of(404, 404, 503, 503, 503, 503));
    assertThatIOException()
        .isThrownBy(() -> new SchemaRegistry(url).register("s", "first", "other"));
    assertThat(requests).noneMatch(it -> it.matches(".*/versions.*other.*"));

    statuses.addAll(List.of(404, 404, 409, 404, 200));
    assertThat(new SchemaRegistry(url).register("s", "first", "other")).isEqualTo(7);
    assertThat(requests).anyMatch(it -> it.matches(".*/versions.*other.*"));
  }

  @Test
  void anOutputsIdIsAskedForOnlyNowAndThen() throws IOException {
    var ids = new RegisteredIds();
    var encoding = (Encoding.Registered) Formats.describe(Format.avro(url), Row.class, "out");
    assertThat(ids.of(encoding, 0)).isEqualTo(7);
    requests.clear();
    assertThat(ids.of(encoding, RegisteredIds.KEPT_NANOS - 1)).isEqualTo(7);
    assertThat(requests).isEmpty();
    assertThat(ids.of(encoding, RegisteredIds.KEPT_NANOS)).isEqualTo(7);
    assertThat(requests).isNotEmpty();
  }

  @Test
  void anInputsIdIsNotPublishedBesideTheOutputs() throws IOException {
    List<Message> sent = new ArrayList<>();
    OutgoingValues.before(
            (_, it) -> sent.add(it), Formats.describe(Format.avro(url), Row.class, "out"))
        .accept("id", message(BY_GUID, "{\"n\":3}".getBytes(UTF_8)));
    assertThat(sent.getFirst().headers()).isEmpty();
    assertThat(sent.getFirst().value()).asHexString().isEqualTo("000000000706");
  }
}

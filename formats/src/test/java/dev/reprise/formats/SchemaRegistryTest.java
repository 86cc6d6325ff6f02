package dev.reprise.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.record.MessageLines;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SchemaRegistryTest {
  @Test
  void aReplyThatStopsAfterItsHeadersTimesOut() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 100);
          exchange.getResponseBody().write('{');
          exchange.getResponseBody().flush();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      var registry = new SchemaRegistry(url, Duration.ofSeconds(1));
      assertThatThrownBy(() -> registry.register("s", "\"int\""))
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll("can't reach the schema registry", "Timeout");
    } finally {
      server.stop(0);
    }
  }

  record Address(String city) {}

  record Order(Address to) {}

  private static Map<String, Object> schema(String name, String fields, Object... references) {
    String text = "{'type':'record','name':'%s','fields':[%s]}".formatted(name, fields);
    return Map.of("schema", text.replace('\'', '"'), "references", List.of(references));
  }

  private static Map<String, Object> to(String name, int version) {
    return Map.of("name", name, "subject", name, "version", version);
  }

  private static Order read(Map<String, Object> pages) throws IOException {
    return read(pages, "orders-value");
  }

  private static HttpServer serve(Map<String, Object> pages) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          Object page = pages.get(exchange.getRequestURI().toString());
          byte[] reply = Json.bytes(page == null ? Map.of("error_code", 40402) : page);
          exchange.sendResponseHeaders(page == null ? 404 : 200, reply.length);
          exchange.getResponseBody().write(reply);
          exchange.close();
        });
    server.start();
    return server;
  }

  private static Order read(Map<String, Object> pages, String subject) throws IOException {
    HttpServer server = serve(pages);
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      byte[] message = {0, 0, 0, 0, 7, 2, 'a', 0, 2, 'b', 0};
      var line = new ByteWriter();
      MessageLines.writeValue(message, 0, message.length, line);
      var encoding =
          (Encoding.Registered)
              Formats.describe(Format.avro(url).subject(subject), Order.class, "in");
      var decoder = Formats.decoder(Format.avro(url), Order.class);
      decoder.context(new SchemaRegistry(url).schemasOf(Bytes.of(line), encoding));
      return decoder.decode(Bytes.of(message));
    } finally {
      server.stop(0);
    }
  }

  @Test
  void theFirstReferenceToANameCountsEvenIfItWasDeleted() throws IOException {
    String city = "{'name':'city','type':'string'}";
    Map<String, Object> pages = new HashMap<>();
    pages.put("/subjects/Address/versions/1", schema("Address", city));
    pages.put(
        "/subjects/Customer/versions/1",
        schema("Customer", "{'name':'home','type':'Address'}", to("Address", 1)));
    pages.put(
        "/schemas/ids/7?subject=orders-value",
        schema(
            "Order",
            "{'name':'to','type':'Address'},{'name':'by','type':'Customer'}",
            to("Address", 2),
            to("Customer", 1)));
    assertThatThrownBy(() -> read(pages)).isInstanceOf(UncheckedIOException.class);

    var second = schema("Address", city + ",{'name':'zip','type':'int'}");
    pages.put("/subjects/Address/versions/2", second);
    assertThat(read(pages)).isEqualTo(new Order(new Address("a")));

    pages.remove("/subjects/Address/versions/2");
    pages.put("/subjects/Address/versions/2?deleted=true", second);
    assertThat(read(pages)).isEqualTo(new Order(new Address("a")));
  }

  @Test
  void aSchemaThatIsNotValidFailsItsRecordAlone() {
    assertThatThrownBy(() ->
            read(
                Map.of(
                    "/schemas/ids/7?subject=orders-value",
                    schema("Order", "{'name':'to','type':'Missing'}"))))
        .isInstanceOf(BadLine.class)
        .hasMessageContainingAll("its schema is not valid", "Missing");
  }

  @Test
  void aPasswordMustBeASecretWhateverTheUserIs() {
    for (String login :
        List.of(
            "${secret:user}:hunter2", "me:hunter2", "${secret:a}:hunter2${secret:b}", "hunter2")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> new SchemaRegistry("http://" + login + "@host"))
          .withMessageNotContaining("hunter2");
    }
    for (String login :
        List.of("${secret:user}:${secret:password}", "me:${secret:password}", "${secret:both}")) {
      assertThatNoException().isThrownBy(() -> new SchemaRegistry("http://" + login + "@host"));
    }
  }

  @Test
  void idsAndReferencesAreThoseOfTheSubjectsContext() throws IOException {
    Map<String, Object> pages =
        Map.of(
            "/schemas/ids/7?subject=orders-value", schema("Other", ""),
            "/schemas/ids/7?subject=%3A.staging%3Aorders-value",
                schema(
                    "Order",
                    "{'name':'to','type':'Address'},{'name':'by','type':'Address'}",
                    to("Address", 1)),
            "/subjects/%3A.staging%3AAddress/versions/1",
                schema("Address", "{'name':'city','type':'string'},{'name':'zip','type':'int'}"));
    assertThat(read(pages, ":.staging:orders-value")).isEqualTo(new Order(new Address("a")));
  }

  @Test
  void anOutputTakesNoIdFromAnotherContext() throws IOException {
    var staged = Map.of("subject", ":.staging:s", "id", 1);
    HttpServer server =
        serve(
            Map.of(
                "/subjects/s",
                staged,
                "/contexts/.staging/subjects/s",
                staged,
                "/subjects/s/versions",
                Map.of("id", 2)));
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      assertThat(new SchemaRegistry(url).register("s", "\"int\"", "\"long\"")).isEqualTo(2);
      assertThat(new SchemaRegistry(url + "/contexts/.staging").register("s", "\"int\""))
          .isEqualTo(1);
    } finally {
      server.stop(0);
    }
  }
}

package dev.reprise.effects.code;

import static dev.reprise.effects.code.HabitsJar.call;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.reprise.engine.graph.PipelineCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfinedXmlTest {
  private static final List<String> PARSERS = List.of("dom", "sax", "stax", "xpath", "print");
  private static final String SCAN = "<scan at='Leeds'/>";

  @TempDir Path dir;
  private Path jar;

  @BeforeEach
  void pack() throws IOException {
    jar = HabitsJar.pack(dir, XmlHabits.class, Map.of());
  }

  @Test
  void whatStaysInMemoryIsAllowed() throws IOException {
    try (var code = PipelineCode.confined(jar)) {
      for (String way : List.of("dom", "sax", "stax", "xpath", "print", "geometry", "address")) {
        assertThat(call(code.get(), way, SCAN)).isEqualTo(new XmlHabits().apply(way, SCAN));
      }
      assertThat(code.refused()).isNull();
    }
  }

  @Test
  void noFileIsWrittenAndNoStylesheetRuns() throws IOException {
    Path file = dir.resolve("written");
    for (String way : List.of("result", "serializer", "stylesheet")) {
      try (var code = PipelineCode.confined(jar)) {
        call(code.get(), way, file.toUri().toString());
        assertThat(code.refused()).as(way).isNotNull();
        assertThat(file).doesNotExist();
      }
    }
  }

  @Test
  void anAddressInADocumentIsFetchedOnlyForCodeThatIsNotConfined() throws IOException {
    var requests = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requests.incrementAndGet();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    String document =
        "<!DOCTYPE scan SYSTEM 'http://127.0.0.1:%d/scan.dtd'>%s"
            .formatted(server.getAddress().getPort(), SCAN);
    try (var free = PipelineCode.load(jar)) {
      for (String way : PARSERS) {
        requests.set(0);
        call(free.get(), way, document);
        assertThat(requests).as(way).hasValue(1);
        try (var code = PipelineCode.confined(jar)) {
          call(code.get(), way, document);
          assertThat(code.refused()).as(way).contains("XML");
          assertThat(requests).as(way).hasValue(1);
        }
      }
    } finally {
      server.stop(0);
    }
  }
}

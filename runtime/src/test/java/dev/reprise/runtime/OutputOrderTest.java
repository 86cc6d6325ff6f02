package dev.reprise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import dev.reprise.connect.sink.CommittedParts;
import dev.reprise.connect.sink.ConnectorSink;
import dev.reprise.connect.sink.Destination;
import dev.reprise.connect.sink.LoadedSink;
import dev.reprise.connect.sink.NodeOutputs;
import dev.reprise.connect.sink.OutgoingPart;
import dev.reprise.store.Json;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputOrderTest {
  @Test
  void whatATaskWritesToOneOutputBySeveralWaysIsStagedInOrder(@TempDir Path in) throws Exception {
    PipelineDefinition code =
        pipeline -> {
          var numbers = pipeline.read("in", Long.class).untimed();
          numbers.filter(n -> n % 3 == 0).union(numbers.filter(n -> n % 3 == 1)).writeTo("out");
          numbers.writeTo("other");
          numbers.filter(n -> n % 3 == 2).writeTo("out");
        };
    List<String> lines = List.of("1", "2", "3", "4", "5", "6");
    Files.write(in.resolve("a"), lines);
    try (var run = new LocalPipeline(code, in.toString()).start(1).finish()) {
      assertThat(run.committed.get("out")).isEqualTo(lines);
      assertThat(run.committed.get("other")).isEqualTo(lines);
    }
  }

  record Count(long n) {}

  private static final int RECORDS = 20_000;
  private static final PipelineDefinition TWO_FORMATS =
      pipeline -> {
        var numbers = pipeline.read("in", Long.class).untimed();
        numbers
            .filter(n -> n % 5 < 3)
            .map(Count.class, Count::new)
            .writeTo("out", keyed(Format.avro(), Count::n));
        numbers.filter(n -> n % 5 >= 3).writeTo("out", keyed(Format.json(), n -> n));
      };

  private static <T> Format<T> keyed(Format<? super T> format, Function<T, Long> number) {
    return Format.envelope(format, (it, envelope) -> envelope.key("" + number.apply(it)));
  }

  /** Keeps the keys that it is given. A writer passes them on only when it is flushed. */
  public static final class Keeping implements Connector, Sink {
    static final List<String> KEYS = new ArrayList<>();

    @Override
    public String scheme() {
      return "keeping";
    }

    @Override
    public Sink sink(Address address) {
      return this;
    }

    @Override
    public void publish(Output output) throws IOException {
      Writer writer = writer();
      for (Part part : output.parts()) {
        int before = KEYS.size();
        part.readInto(writer);
        writer.flush();
        assertThat(KEYS).hasSize(before + (int) part.records());
      }
    }

    @Override
    public Writer writer() {
      return new Writer() {
        private final List<String> waiting = new ArrayList<>();

        @Override
        public void accept(String id, Message message) {
          String key = new String(message.key(), UTF_8);
          boolean isJson = key.equals(new String(message.value(), UTF_8));
          assertThat(isJson).isEqualTo(Long.parseLong(key) % 5 >= 3);
          waiting.add(key);
        }

        @Override
        public void flush() {
          KEYS.addAll(waiting);
          waiting.clear();
        }
      };
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"keeping://out", "keeping://out?delivery=at-least-once"})
  void recordsOfTwoFormatsReachASinkInOrder(String url, @TempDir Path in) throws Exception {
    List<String> lines = IntStream.range(0, RECORDS).mapToObj(n -> "" + n).toList();
    Files.write(in.resolve("a"), lines);
    Keeping.KEYS.clear();
    try (var run = new LocalPipeline(TWO_FORMATS, in.toString())) {
      run.output = url;
      run.start(1).finish();
      if (!url.contains("?")) {
        publish(run, url);
      }
    }

    assertThat(Keeping.KEYS.subList(0, 6)).isEqualTo(lines.subList(0, 6));
    assertThat(Keeping.KEYS).isEqualTo(lines);
  }

  /** Takes the snapshots and the parts through JSON, as a manifest and an errand do. */
  private static void publish(LocalPipeline run, String url) throws IOException {
    var epoch = new Epoch(1, 1, 0, 1, Epoch.Status.GAP, List.of(), Map.of(), null, 0, 0, 0);
    TaskSnapshot task =
        Json.parse(Json.bytes(run.snapshots.getFirst().sharedAmong(4)), TaskSnapshot.class);
    List<OutgoingPart> parts = OutgoingPart.of("test", run.plan, epoch, List.of(task)).get("out");
    var to = new Destination("test", "out", url);
    var given =
        new CommittedParts(
            to, "test-1", 1, Map.of(1L, 1L), new Deliveries(0, Map.of()), 0, parts, null, false);
    try (var node = new NodeOutputs(run.store, Stores::open, () -> 0);
        var sink =
            new ConnectorSink(
                node,
                (_, _, _) -> new LoadedSink(new Keeping(), () -> {}),
                null,
                to,
                Runnable::run)) {
      var commit = new Footprint(new Stamp("test-1", "test", "out", "", 1, null, 1), null);
      sink.publish(Json.parse(Json.bytes(given), CommittedParts.class), commit, null);
    }
  }
}

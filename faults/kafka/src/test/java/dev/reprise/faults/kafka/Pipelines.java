package dev.reprise.faults.kafka;

import static dev.reprise.api.Aggregate.count;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.reprise.api.Envelope;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tests' pipelines, each from "in" to "out", chosen by the parameter "kind". */
public final class Pipelines implements PipelineDefinition {
  record Item(long n) {}

  record Change(String key, String trace, long time, @Nullable Item item) {}

  record Count(long end, long items) {}

  @Override
  public void define(Pipeline pipeline) {
    switch (pipeline.parameter("kind")) {
      case "copy" -> pipeline.read("in", Item.class).untimed().writeTo("out");
      case "avro" -> pipeline.read("in", Item.class).untimed().writeTo("out", Format.avro());
      case "count" ->
          pipeline
              .read("in", Item.class)
              .eventTime(Item::n, Duration.ZERO)
              .keyBy(_ -> "all")
              .window(Windows.tumbling(Duration.ofMillis(10)))
              .aggregate(
                  "count", Count.class, count(), (_, window, n) -> new Count(window.end(), n))
              .writeTo("out");
      case "keyed" -> {
        long dropped = Long.parseLong(pipeline.parameter("drop", "1"));
        pipeline
            .read("in", Item.class)
            .untimed()
            .filter(it -> it.n() != dropped)
            .writeTo(
                "out", Format.<Item>envelope(Format.json(), (it, to) -> to.key("k" + it.n() / 10)));
      }
      default ->
          pipeline
              .read("in", Change.class, Format.messages(Item.class, Format.json(), Pipelines::open))
              .untimed()
              .keyBy(Change::key)
              .process("pass", Long.class, Change.class, (change, _, out) -> out.emit(change))
              .writeTo("out", Format.envelope(Format.json(), Pipelines::address));
    }
  }

  private static Change open(Message message, Item item) {
    return new Change(message.keyText(), message.header("trace"), message.timestamp(), item);
  }

  private static void address(Change change, Envelope envelope) {
    envelope.key(change.key()).header("trace", change.trace()).timestamp(change.time());
    if (change.item() == null) {
      envelope.tombstone();
    }
  }

  /** A user's own connector: {@code own://N} counts to N, and {@code own://DIR} takes files. */
  public static final class Own implements Connector {
    @Override
    public String scheme() {
      return "own";
    }

    @Override
    public Source source(Address address) {
      return new Source() {
        @Override
        public boolean bounded() {
          return true;
        }

        @Override
        public List<Partition> plan() {
          return List.of(new Partition("only", Cursor.START, Long.parseLong(address.place())));
        }

        @Override
        public Reader open(Partition partition, Cursor from) {
          return new Reader() {
            private long next = from.offset();

            @Override
            public Status read(int limit, Receiver into) {
              into.message(next, Message.of("{\"n\":\n%d}".formatted(next).getBytes(UTF_8)));
              return ++next == partition.end() ? Status.ENDED : Status.MORE;
            }

            @Override
            public Cursor cursor() {
              return new Cursor(next, "");
            }
          };
        }
      };
    }

    @Override
    public Sink sink(Address address) {
      return output -> {
        for (Sink.Part part : output.parts()) {
          List<String> lines = new ArrayList<>();
          part.readInto((_, message) -> lines.add(new String(message.value(), UTF_8)));
          // A call that is killed halfway must leave what an earlier one wrote.
          Path draft = Files.createTempFile(Path.of(address.place()), ".", "");
          Files.move(Files.write(draft, lines), draft.resolveSibling(part.name()), ATOMIC_MOVE);
        }
      };
    }
  }
}

package dev.reprise.junit.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Message;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One epoch of {@link SinkKit}'s output, with the notes that a sink may keep in Reprise's store.
 */
final class KitEpoch {
  static final int TASKS = 3;

  /** Called before each step of a delivery, so that a node can be killed or paused there. */
  interface Step {
    void take() throws IOException;
  }

  final long number;
  final Instant committed = Instant.now().truncatedTo(ChronoUnit.MILLIS);
  private final List<List<TableRow>> rows =
      Stream.<List<TableRow>>generate(ArrayList::new).limit(TASKS).toList();
  private final String pipeline;
  private final RowSchema schema;
  private final Set<String> begun = ConcurrentHashMap.newKeySet();
  private final Map<String, NavigableMap<Long, String>> intents = new HashMap<>();
  volatile boolean published;

  KitEpoch(String pipeline, long number, boolean keyed) {
    this.pipeline = pipeline;
    this.number = number;
    schema =
        new RowSchema(
            Stream.of("item", "amount")
                .map(it -> new RowSchema.Field(it, RowSchema.Type.of(TypeName.LONG), false))
                .toList(),
            keyed ? List.of("item") : List.of());
  }

  /** With no amount, it deletes the item. An item moves from task to task, as in a rescale. */
  void add(long item, @Nullable Long amount) {
    int task = (int) ((item + number) % TASKS);
    boolean keyed = !schema.key().isEmpty();
    rows.get(task)
        .add(
            new TableRow(
                amount == null
                    ? TableRow.Change.DELETE
                    : keyed ? TableRow.Change.UPSERT : TableRow.Change.INSERT,
                "%s.%d.a1.e%d.r0.%d".formatted(pipeline, task, number, rows.get(task).size()),
                keyed ? "{\"item\":" + item + "}" : null,
                Arrays.<@Nullable Object>asList(item, amount)));
  }

  Sink.Output output(String publisher, Sink.Commits commits, Step step) {
    List<Sink.Part> parts =
        IntStream.range(0, TASKS)
            .filter(task -> !rows.get(task).isEmpty())
            .<Sink.Part>mapToObj(task -> new TaskPart(task, step))
            .toList();
    return new Sink.Output(publisher, number, committed, parts, commits);
  }

  private final class TaskPart implements Sink.Part {
    private final int task;
    private final Step step;

    TaskPart(int task, Step step) {
      this.task = task;
      this.step = step;
    }

    @Override
    public String name() {
      return "%s-e%010d-t%d.%d.jsonl".formatted(pipeline, number, task, committed.toEpochMilli());
    }

    @Override
    public int task() {
      return task;
    }

    @Override
    public long records() {
      return rows.get(task).size();
    }

    @Override
    public RowSchema schema() {
      return schema;
    }

    @Override
    public void readRows(TableRow.Receiver receiver) throws IOException {
      for (TableRow row : rows.get(task)) {
        step.take();
        receiver.accept(row);
      }
      step.take();
    }

    @Override
    public void readInto(Sink.Receiver receiver) throws IOException {
      readRows(row -> {
        String key = row.key();
        String value =
            "{\"item\":%s,\"amount\":%s}".formatted(row.values().get(0), row.values().get(1));
        receiver.accept(
            row.id(),
            new Message(
                key == null ? null : key.getBytes(UTF_8),
                row.change() == TableRow.Change.DELETE ? null : value.getBytes(UTF_8),
                List.of(),
                Message.NO_TIMESTAMP));
      });
    }

    @Override
    public void noteBegun(String place) throws IOException {
      begun.add(place);
      step.take();
    }

    @Override
    public boolean wasBegun(String place) {
      return begun.contains(place);
    }

    @Override
    public void recordIntent(String place, long serial, String intent) throws IOException {
      step.take();
      synchronized (intents) {
        if (intents.computeIfAbsent(place, _ -> new TreeMap<>()).putIfAbsent(serial, intent)
            != null) {
          throw new IOException("another node is publishing the same share of epoch " + number);
        }
      }
      step.take();
    }

    @Override
    public @Nullable String lastIntent(String place) throws IOException {
      step.take();
      synchronized (intents) {
        if (published) {
          throw new IOException("epoch " + number + " no longer waits to be published");
        }
        NavigableMap<Long, String> all = intents.get(place);
        return all == null ? null : all.lastEntry().getValue();
      }
    }
  }
}

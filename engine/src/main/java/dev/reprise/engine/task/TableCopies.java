package dev.reprise.engine.task;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.TraceWriter;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.SameBytes;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.TableChange;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.Stage;
import dev.reprise.engine.graph.TableHandle;
import dev.reprise.engine.output.Outbox;
import dev.reprise.engine.upgrade.StartingState;
import dev.reprise.state.Cell;
import dev.reprise.state.KeyedState;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A task's copies of the broadcast tables that it reads.
 *
 * <p>They are in no snapshot of its own. Each key's changes come from one task and in order, so at
 * a barrier every copy equals the state of the table's operator, and that is what a task starts
 * from. Outside a task, a table is a {@link Cell} whose parts are the changes that build it.
 */
public final class TableCopies {
  private final Map<Bytes, TableCopy> byKey = new LinkedHashMap<>();
  private final Map<Integer, TableCopy> byChannel = new HashMap<>();
  private final Plan plan;
  private final Stage stage;
  private final Outbox outbox;
  private boolean borrowed;

  TableCopies(Plan plan, Plan.Task task, Stage stage, Outbox outbox) {
    this.plan = plan;
    this.stage = stage;
    this.outbox = outbox;
    List<Plan.Operator> owners = plan.tablesReadBy(stage.name());
    owners.forEach(it -> byKey.put(TableChange.keyOf(it.name()), new TableCopy(it.name())));
    List<Plan.Channel> channels = owners.isEmpty() ? List.of() : plan.channels(task);
    for (int channel = 0; channel < channels.size(); channel++) {
      TableCopy copy = copy(channels.get(channel).producer().operator().name());
      if (copy != null) {
        byChannel.put(channel, copy);
      }
    }
    stage.tables().forEach(it -> bind(it, stage));
  }

  /** Makes this task, which only tries events out, read the copies of another and change none. */
  public void borrow(TableCopies live) {
    borrowed = true;
    byKey.putAll(live.byKey);
    stage.tables().forEach(it -> bind(it, stage));
  }

  /** Whether a channel brings a table's changes, and not the operator's own records. */
  public boolean isFedBy(int channel) {
    return byChannel.containsKey(channel);
  }

  private @Nullable TableCopy copy(String name) {
    return byKey.get(TableChange.keyOf(name));
  }

  private <K, V> void bind(TableHandle<K, V> handle, Stage stage) {
    TableCopy copy = copy(handle.name());
    if (copy == null) {
      throw new IllegalArgumentException("production did not read the table " + handle.name());
    }
    Plan.Operator owner = plan.operator(handle.name());
    var keys = Codecs.of(handle.table().keyType());
    if (!SameBytes.test(new Schema.Parser().parse(owner.keySchema()), keys.schema())) {
      throw new IllegalArgumentException(
          "the type of the keys of " + owner.name() + " has changed");
    }
    Schema values = new Schema.Parser().parse(owner.stateSchema());
    Class<V> type = handle.table().valueType();
    handle.bind(copy.view(keys, Codecs.reading(type, values), stage.mayChange(type)));
  }

  /**
   * The tables that must not hold a reader's watermark back. An untimed table's stays at its lowest
   * until its input ends, which only an operator that works in time order wants to wait for.
   */
  public static List<Plan.Operator> timeless(Dataflow dataflow, Plan plan, Plan.Operator reader) {
    if (dataflow.stage(reader.name()).logic() instanceof Logic.Processed<?, ?, ?, ?> it
        && it.outOfOrder() != null) {
      return List.of();
    }
    return plan.tablesReadBy(reader.name()).stream()
        .filter(table -> dataflow.isUntimed(plan, table.name()))
        .toList();
  }

  /** The keys that stand for the tables that an operator reads. */
  public static Set<Bytes> keys(Plan plan, String reader) {
    return plan.tablesReadBy(reader).stream()
        .map(table -> TableChange.keyOf(table.name()))
        .collect(Collectors.toSet());
  }

  /**
   * The tables that an operator reads, as they stand in an epoch's snapshots, which {@code written}
   * took.
   */
  public static List<Cell> read(
      Store store, Plan written, List<TaskSnapshot> epoch, Plan plan, String reader) {
    List<Cell> tables = new ArrayList<>();
    for (Plan.Operator owner : plan.tablesReadBy(reader)) {
      var state = StartingState.of(written, epoch, owner, 0, plan.keyGroups() - 1);
      List<byte[]> changes = new ArrayList<>();
      for (Cell cell : state.reader(store)) {
        var change = new ByteWriter();
        new TableChange(Bytes.of(cell.key()), Bytes.of(Objects.requireNonNull(cell.value())))
            .write(change);
        changes.add(change.toArray());
      }
      tables.add(cell(TableChange.keyOf(owner.name()), changes));
    }
    return tables;
  }

  /** The table that these encoded changes build. */
  public static Cell cell(Bytes key, List<byte[]> changes) {
    List<Cell.Part> parts = new ArrayList<>();
    changes.forEach(change -> parts.add(new Cell.Part(parts.size(), change)));
    return new Cell(key.toArray(), null, KeyedState.NO_WAKE, parts);
  }

  /** Fills an empty copy, and says whether the cell was one of these tables. */
  public boolean load(Cell cell) {
    TableCopy copy = byKey.isEmpty() ? null : byKey.get(Bytes.of(cell.key()));
    if (copy != null) {
      cell.parts().forEach(part -> copy.apply(part.bytes()));
    }
    return copy != null;
  }

  /** The table that a key stands for, as it is now, or null if the key is an ordinary one. */
  public @Nullable Cell cell(Bytes key) {
    TableCopy copy = byKey.get(key);
    return copy == null ? null : cell(key, copy.changes());
  }

  /** All of them, as they are now. */
  public List<Cell> cells() {
    return byKey.entrySet().stream().map(it -> cell(it.getKey(), it.getValue().changes())).toList();
  }

  /** Applies a batch, each of whose records is an event, if it comes from a table. */
  boolean apply(LogEntry.Input input) {
    TableCopy copy = byChannel.isEmpty() ? null : byChannel.get(input.channel());
    if (copy == null) {
      return false;
    }
    Bytes batch = input.records();
    for (var all = new Records().reset(batch.array(), batch.from(), batch.to()); all.next(); ) {
      byte[] change = Arrays.copyOfRange(batch.array(), all.valueOffset(), all.end());
      if (!borrowed) {
        copy.apply(change);
      }
      TraceWriter trace = outbox.trace();
      if (trace.on()) {
        trace.key(all.keyHash());
        trace.endEvent(Keys.hash(change, 0, change.length));
      }
      outbox.endEvent();
    }
    return true;
  }
}

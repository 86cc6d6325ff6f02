package dev.reprise.engine.upgrade;

import static dev.reprise.state.KeyedState.NO_WAKE;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.AvroSkip;
import dev.reprise.state.Cell;
import dev.reprise.state.CellRewrite;
import dev.reprise.state.PartBuffer;
import dev.reprise.state.collection.PartTree;
import dev.reprise.state.collection.Parts;
import dev.reprise.state.collection.TimerSet;
import dev.reprise.state.collection.TreeSchemas;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** One key's state in the form of {@link TreeSchemas#withFields}, opened to change its times. */
final class TimedCell implements Parts {
  private final Cell cell;
  private final CellRewrite.PartMap parts;
  private final List<PartTree> trees = new ArrayList<>();
  private final List<PartTree> collections = new ArrayList<>();
  private final long wake;
  private long nextId;
  private long firstDue;
  private long valueTime;
  private byte @Nullable [] value;

  /** The cell must have a value. Its parts are changed in place. */
  TimedCell(Schema schema, Cell cell, CellRewrite.PartMap parts) {
    this.cell = cell;
    this.parts = parts;
    var in = new ByteReader(Objects.requireNonNull(cell.value()));
    nextId = in.readZigzag();
    firstDue = wake = in.readZigzag() == 0 ? NO_WAKE : in.readZigzag();
    if (in.readZigzag() != 0) {
      valueTime = in.readZigzag();
      int start = in.position();
      AvroSkip.skip(TreeSchemas.valueType(schema), in, 0);
      value = Arrays.copyOfRange(in.array(), start, in.position());
    }
    for (Schema.Field field : schema.getFields()) {
      if (TreeSchemas.holdsATree(field.schema())) {
        load(field.schema().getTypes().getLast().getName(), in);
      }
    }
  }

  private void load(String name, ByteReader in) {
    PartTree tree = name.equals("waiting") ? PartTree.byTime(this) : new PartTree(this);
    tree.loadOptional(in);
    trees.add(tree);
    if (name.equals("waiting")) {
      firstDue = Math.min(firstDue, tree.earliestTime());
    } else if (name.startsWith("timers_")) {
      firstDue = Math.min(firstDue, TimerSet.firstOf(tree));
    } else if (!name.startsWith("clock_timers_")) {
      collections.add(tree);
    }
  }

  /** When one of the key's functions must next be called. */
  long firstDue() {
    return firstDue;
  }

  long earliestWritten() {
    return collections.stream()
        .mapToLong(PartTree::earliestTime)
        .reduce(value == null ? Long.MAX_VALUE : valueTime, Math::min);
  }

  /** Removes what was last written at or before a time. */
  TimedCell expire(long upTo) {
    value = valueTime <= upTo ? null : value;
    collections.forEach(tree -> tree.expire(upTo));
    return this;
  }

  /** Has all that was written before a time count as written then. */
  TimedCell renew(long time) {
    valueTime = Math.max(valueTime, time);
    collections.forEach(tree -> tree.renew(time));
    return this;
  }

  /** The same for a value that had no time. */
  TimedCell date(long time) {
    valueTime = time;
    return this;
  }

  Cell close() {
    var out = new ByteWriter();
    out.writeZigzag(nextId);
    out.writeZigzag(wake == NO_WAKE ? 0 : 1);
    if (wake != NO_WAKE) {
      out.writeZigzag(wake);
    }
    out.writeZigzag(value == null ? 0 : 1);
    if (value != null) {
      out.writeZigzag(valueTime);
      out.write(value);
    }
    trees.forEach(tree -> tree.writeOptional(out));
    return new Cell(cell.key(), out.toArray(), cell.wake());
  }

  @Override
  public PartBuffer read(long id) {
    return PartBuffer.of(
        id, Objects.requireNonNull(parts.get(id), "a part of the key's state is missing"));
  }

  @Override
  public void write(PartBuffer part) {
    parts.set(part.id(), part.toArray());
  }

  @Override
  public void remove(long id) {
    parts.set(id, null);
  }

  @Override
  public PartBuffer create() {
    return PartBuffer.of(nextId++, new byte[0]);
  }
}

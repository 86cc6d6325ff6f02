package dev.reprise.engine.upgrade;

import static dev.reprise.state.KeyedState.NO_WAKE;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.SameBytes;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.ZoneHistory;
import dev.reprise.state.Cell;
import dev.reprise.state.CellRewrite;
import dev.reprise.state.collection.TreeSchemas;
import dev.reprise.state.collection.TreeUpgrade;
import dev.reprise.store.manifest.Plan;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a key's state for another version of its operator. An upgrade, the replay of the epoch
 * after it, and a kept test all use this, so they see the same bytes. It is thread-safe.
 */
public final class StateUpgrade implements CellRewrite {
  private static final int ABSENT = 0;
  private static final int PRESENT = 1;

  private final boolean wraps;
  private final boolean unwraps;
  private final long watermark;
  private final TreeUpgrade trees;
  private final Schema valueWas;
  private final Schema valueNow;
  private final UnaryOperator<byte[]> values;

  private StateUpgrade(Schema was, Schema now, long watermark) {
    this.wraps = hasFields(now) && !hasFields(was);
    this.unwraps = hasFields(was) && !hasFields(now);
    this.watermark = watermark;
    Schema from = wraps ? TreeSchemas.withFields(was, List.of()) : was;
    Schema to = unwraps ? TreeSchemas.withFields(now, List.of()) : now;
    this.trees = new TreeUpgrade(from, to);
    this.valueWas = TreeUpgrade.withoutEntryTypes(from);
    this.valueNow = TreeUpgrade.withoutEntryTypes(to);
    this.values = Codecs.upgrade(valueWas, valueNow);
  }

  /**
   * Returns null if the state's bytes stay as they are.
   *
   * @param watermark the operator's; a value that begins to expire counts as written then
   * @throws IllegalArgumentException naming the field, if some state would not survive
   */
  public static @Nullable StateUpgrade between(
      Plan.Operator was, Plan.Operator is, long watermark) {
    if (was.kind() != is.kind()) {
      throw new IllegalArgumentException("it was a " + was.kind() + ", and is now a " + is.kind());
    }
    String stateWas = ZoneHistory.withoutEarlier(was.stateSchema());
    String stateNow = ZoneHistory.withoutEarlier(is.stateSchema());
    if (Objects.equals(was.keySchema(), is.keySchema()) && Objects.equals(stateWas, stateNow)) {
      return null;
    }
    if (!SameBytes.test(parse(was.keySchema()), parse(is.keySchema()))) {
      throw new IllegalArgumentException("the type of its key has changed");
    }
    Schema before = parse(stateWas);
    Schema after = parse(stateNow);
    var upgrade = new StateUpgrade(before, after, watermark);
    boolean same =
        upgrade.trees.keepsEntries()
            && SameBytes.test(
                TreeUpgrade.withoutEntryTypes(before), TreeUpgrade.withoutEntryTypes(after));
    return same ? null : upgrade;
  }

  /**
   * See {@link Codecs#refuseRenames}. Only a new upgrade is asked, so that those already made
   * replay as they ran.
   */
  public void refuseRenames() {
    trees.forEachType(Codecs::refuseRenames);
    Codecs.refuseRenames(valueWas, valueNow);
  }

  public static Schema parse(@Nullable String schema) {
    return new Schema.Parser().parse(Objects.requireNonNull(schema, "a source has no state"));
  }

  private static boolean hasFields(Schema state) {
    return state.getFullName().equals("dev.reprise.Fields");
  }

  @Override
  public Cell apply(Cell stored, PartMap parts) {
    Cell cell = wraps ? wrap(stored) : stored;
    byte[] value = cell.value();
    if (value == null) {
      return cell;
    }
    byte[] rewritten = values.apply(trees.apply(value, parts));
    if (unwraps) {
      return unwrap(cell.key(), new ByteReader(rewritten));
    }
    return new Cell(cell.key(), rewritten, cell.wake());
  }

  /** Gives a plain value the form of {@link TreeSchemas#withFields}. */
  private Cell wrap(Cell plain) {
    var out = new ByteWriter();
    out.writeZigzag(0);
    out.writeZigzag(plain.wake() == NO_WAKE ? ABSENT : PRESENT);
    if (plain.wake() != NO_WAKE) {
      out.writeZigzag(plain.wake());
    }
    byte[] value = plain.value();
    out.writeZigzag(value == null ? ABSENT : PRESENT);
    if (value != null) {
      out.writeZigzag(Math.clamp(watermark, 0, Logic.MAX_TIME));
      out.write(value);
    }
    return new Cell(plain.key(), out.toArray(), plain.wake());
  }

  /** The key's own timer takes the place of any that was set to expire its state. */
  private static Cell unwrap(byte[] key, ByteReader in) {
    in.readZigzag();
    long wake = in.readZigzag() == PRESENT ? in.readZigzag() : NO_WAKE;
    if (in.readZigzag() == ABSENT) {
      return new Cell(key, null, wake);
    }
    in.readZigzag();
    return new Cell(key, Arrays.copyOfRange(in.array(), in.position(), in.limit()), wake);
  }
}

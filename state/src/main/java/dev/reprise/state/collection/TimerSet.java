package dev.reprise.state.collection;

import dev.reprise.api.TimerState;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shows a {@link PartTree} as timers. Each has two entries, so that both the earliest and the one
 * with a given id are found without a search.
 *
 * <pre>
 * 0 | time, as in a {@link TimeOrderedView} | id  ->  nothing
 * 1 | id                             ->  time: zigzag
 * </pre>
 */
public final class TimerSet<I> implements TimerState<I> {
  /** What {@link #first} gives if no timer is set. */
  public static final long NONE = Long.MAX_VALUE;

  /**
   * A timer that is set.
   *
   * @param eventTime what {@link #noteEventTimes} gave as it was set, or 0
   */
  public record Entry(Bytes id, long time, long eventTime) {}

  private static final int BY_TIME = 0;
  static final int BY_ID = 1;
  private static final int ID_OFFSET = 1 + Long.BYTES;

  private final PartTree tree;
  private final Codec<I> codec;
  private final ByteWriter idKey = new ByteWriter();
  private final ByteWriter timeKey = new ByteWriter();
  private final ByteWriter value = new ByteWriter();
  private @Nullable I firing;
  private long everSet;
  private @Nullable LongSupplier eventTime;

  // The earliest timer's time, as of so many changes to the tree.
  private long first;
  private long changesSeen = -1;

  public TimerSet(PartTree tree, Codec<I> codec) {
    this.tree = tree;
    this.codec = codec;
    tree.useSmallNodes();
  }

  /** Has an event time kept with each timer that is set from now on. */
  public void noteEventTimes(LongSupplier time) {
    eventTime = time;
  }

  /** The earliest timer that passes a test. */
  public @Nullable Entry find(Predicate<Entry> test) {
    List<Entry> found = new ArrayList<>(1);
    tree.scan(
        PartTree.key(PartTree.NOTHING),
        at -> {
          byte[] key = at.key();
          if (key[0] != BY_TIME) {
            return false;
          }
          var timer = new Entry(Bytes.of(idOf(key)), TimeOrderedView.time(key, 1), at.time());
          if (test.test(timer)) {
            found.add(timer);
          }
          return found.isEmpty();
        });
    return found.isEmpty() ? null : found.getFirst();
  }

  /** Every timer, in order of time. */
  public List<Entry> entries() {
    List<Entry> all = new ArrayList<>();
    find(timer -> !all.add(timer));
    return all;
  }

  /** The earliest timer's time. */
  public long first() {
    if (changesSeen != tree.changes()) {
      first = firstOf(tree);
      changesSeen = tree.changes();
    }
    return first;
  }

  /** The same for a tree that holds timers. */
  public static long firstOf(PartTree tree) {
    TreeNode first = tree.first();
    if (first == null) {
      return NONE;
    }
    ByteReader key = first.keyReader();
    return TimeOrderedView.time(key.array(), key.skip(ID_OFFSET) + 1);
  }

  /** How many timers have been set through this view, for any key. */
  public long everSet() {
    return everSet;
  }

  /**
   * Removes the earliest timer, and has it be the one that is firing while {@code handler} runs.
   */
  public void fireFirst(Runnable handler) {
    fire(Objects.requireNonNull(tree.first()).key(), handler);
  }

  /** The same for an {@link Entry}'s id, at whatever time it now has, unless it is not set. */
  public void fire(Bytes id, Runnable handler) {
    ByteWriter byId = PartTree.key(id.toArray());
    ByteReader time = tree.get(byId);
    if (time != null) {
      fire(byTime(time.readZigzag(), byId).toArray(), handler);
    }
  }

  private static byte[] idOf(byte[] byTime) {
    byte[] byId = Arrays.copyOfRange(byTime, ID_OFFSET - 1, byTime.length);
    byId[0] = BY_ID;
    return byId;
  }

  private void fire(byte[] key, Runnable handler) {
    byte[] byId = idOf(key);
    if (!tree.remove(key)) { // It would fire for ever.
      throw new Malformed("the key's timers are out of order");
    }
    tree.remove(byId);
    firing = codec.read(new ByteReader().reset(byId, 1, byId.length));
    try {
      handler.run();
    } finally {
      firing = null;
    }
  }

  @Override
  public void set(I id, long timeMillis) {
    // The two extreme values mean "no timer" and "no watermark yet".
    long time = Math.clamp(timeMillis, Long.MIN_VALUE + 1, NONE - 1);
    ByteWriter byId = byId(id);
    everSet++;
    ByteReader old = tree.get(byId);
    long oldTime = old == null ? NONE : old.readZigzag();
    if (time == oldTime && eventTime == null && tree.isPacked()) {
      return; // A plain tree is changed all the same, since the logs of old releases say so.
    }
    value.clear();
    value.writeZigzag(time);
    tree.put(byId, 0, value.array(), 0, value.size());
    if (old != null) {
      tree.remove(byTime(oldTime, byId));
    }
    tree.put(
        byTime(time, byId), eventTime == null ? 0 : eventTime.getAsLong(), value.array(), 0, 0);
  }

  @Override
  public boolean cancel(I id) {
    ByteWriter byId = byId(id);
    ByteReader old = tree.get(byId);
    if (old == null) {
      return false;
    }
    ByteWriter byTime = byTime(old.readZigzag(), byId);
    return tree.remove(byId) && tree.remove(byTime);
  }

  @Override
  public @Nullable Long timeOf(I id) {
    ByteReader time = tree.get(byId(id));
    return time == null ? null : time.readZigzag();
  }

  @Override
  public @Nullable I firing() {
    return firing;
  }

  @Override
  public long size() {
    return tree.size() / 2;
  }

  @Override
  public void clear() {
    tree.clear();
  }

  private ByteWriter byId(I id) {
    idKey.release();
    idKey.writeByte(BY_ID);
    codec.write(Objects.requireNonNull(id, "a timer's id can't be null"), idKey);
    return idKey;
  }

  private ByteWriter byTime(long time, ByteWriter byId) {
    timeKey.clear();
    timeKey.writeByte(BY_TIME);
    TimeOrderedView.writeKey(time, timeKey);
    timeKey.writeFew(byId.array(), 1, byId.size() - 1);
    return timeKey;
  }
}

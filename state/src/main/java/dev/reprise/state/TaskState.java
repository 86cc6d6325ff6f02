package dev.reprise.state;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.state.memory.CellTable;
import dev.reprise.state.memory.Prefetched;
import dev.reprise.state.memory.TimerWheel;
import dev.reprise.state.run.PartKeys;
import dev.reprise.state.run.StoredCell;
import dev.reprise.state.run.Timer;
import dev.reprise.store.manifest.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A task's way to its cells. Timers are lazy: moving a wake time later changes only the cell, and
 * its old timer is queued again when it comes up.
 */
final class TaskState implements KeyedState {
  private static final byte[] NO_BYTES = {};

  private final Residency residency;
  private final CellTable table;
  private final TimerWheel wheel;
  private final ByteWriter partKey = new ByteWriter();
  private byte[] key = NO_BYTES;
  private int keyOffset;
  private int keyLength;
  private long hash;
  private int entry;
  private boolean mayHaveParts;
  private boolean closed;

  TaskState(StateEngine engine, StateSpec spec) {
    residency = new Residency(engine, spec);
    table = residency.table;
    wheel = residency.wheel;
    mayHaveParts = !spec.runs().isEmpty();
  }

  @Override
  public void prefetch(byte[] keys, int[] keyOffsets, int[] keyLengths, long[] hashes, int count) {
    maintain();
    table.prefetch(hashes, count, residency.isComplete());
    fetch(keys, keyOffsets, keyLengths, hashes, count, true);
  }

  @Override
  public void expect(byte[] keys, int[] keyOffsets, int[] keyLengths, long[] hashes, int count) {
    maintain();
    table.touch(hashes, count);
    fetch(keys, keyOffsets, keyLengths, hashes, count, false);
  }

  private void fetch(
      byte[] keys, int[] keyOffsets, int[] keyLengths, long[] hashes, int count, boolean waits) {
    if (!residency.isComplete()) {
      for (int i = 0; i < count; i++) {
        residency.want(keys, keyOffsets[i], keyLengths[i], hashes[i]);
      }
      try {
        residency.fetchWanted(waits);
      } catch (IOException e) {
        throw failure(e);
      }
    }
  }

  @Override
  public boolean readsSlowly() {
    return residency.readsSlowly();
  }

  @Override
  public Prefetched prefetched() {
    return table.prefetched();
  }

  private void maintain() {
    if (closed) {
      throw new IllegalStateException("the state is closed");
    }
    entry = CellTable.NONE;
    try {
      residency.maintain();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private static UncheckedIOException failure(IOException cause) {
    return new UncheckedIOException(cause.getMessage(), cause);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void select(byte[] newKey, int offset, int length, long newHash) {
    if (residency.needsMaintenance() || closed) {
      maintain();
    }
    if (key != newKey) { // Spares the collector's write barrier.
      key = newKey;
    }
    keyOffset = offset;
    keyLength = length;
    hash = newHash;
    entry = find(newKey, offset, length, newHash);
  }

  private int find(byte[] bytes, int offset, int length, long itsHash) {
    int found = table.find(bytes, offset, length, itsHash);
    if (found != CellTable.NONE || residency.isComplete()) {
      return found;
    }
    try {
      return residency.fetch(bytes, offset, length, itsHash);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public boolean read(ByteReader value) {
    return entry != CellTable.NONE && table.read(entry, value);
  }

  @Override
  public void write(byte[] value, int offset, int length) {
    KeyedState.checkSize(length);
    if (entry == CellTable.NONE) {
      entry = table.create(key, keyOffset, keyLength, hash, length, true);
    } else {
      coverWake();
    }
    entry = table.write(entry, value, offset, length);
  }

  @Override
  public void write(ByteWriter value, long wake) {
    if (entry != CellTable.NONE) {
      write(value.array(), 0, value.size());
      wake(wake);
      return;
    }
    KeyedState.checkSize(value.size());
    entry = table.add(key, keyOffset, keyLength, hash, value, wake);
    if (wake != NO_WAKE) {
      wheel.add(wake, hash);
    }
  }

  /** The run that covers a clean entry's wake time can't be relied on once the entry changes. */
  private void coverWake() {
    if (residency.isSpilled() && !table.isDirty(entry) && table.wake(entry) != NO_WAKE) {
      wheel.add(table.wake(entry), hash);
    }
  }

  @Override
  public void remove() {
    if (entry != CellTable.NONE && table.hasValue(entry)) {
      coverWake();
      entry = table.emptied(table.write(entry, NO_BYTES, 0, -1), residency.isComplete());
    }
  }

  @Override
  public long wake() {
    return entry == CellTable.NONE ? NO_WAKE : table.wake(entry);
  }

  @Override
  public void wake(long time) {
    long before = wake();
    if (time == before) {
      return;
    }
    if (entry == CellTable.NONE) {
      entry = table.create(key, keyOffset, keyLength, hash, 0, true);
    }
    if (time < before || (residency.isSpilled() && !table.isDirty(entry) && time != NO_WAKE)) {
      wheel.add(time, hash);
    }
    entry = table.wake(entry, time);
    if (time == NO_WAKE) {
      entry = table.emptied(entry, residency.isComplete());
    }
  }

  @Override
  public byte @Nullable [] readPart(long id) {
    int part = findPart(id);
    return part == CellTable.NONE ? null : table.copy(part).value();
  }

  @Override
  public boolean readPart(long id, PartBuffer into) {
    int part = findPart(id);
    int length = part == CellTable.NONE ? -1 : table.valueLength(part);
    if (length >= 0) {
      table.readValue(part, into.open(id, length));
      into.origin = table.mark(part);
    }
    return length >= 0;
  }

  @Override
  public boolean isCold(long partId) {
    return !residency.isComplete()
        && recallPart(partId) == CellTable.NONE
        && table.find(partKey.array(), 0, partKey.size(), PartKeys.hash(hash, partKey))
            == CellTable.NONE;
  }

  @Override
  public void prefetchParts(long[] ids) {
    for (long id : ids) {
      PartKeys.key(key, keyOffset, keyLength, id, partKey);
      residency.want(partKey.toArray(), 0, partKey.size(), PartKeys.hash(hash, partKey));
    }
    try {
      residency.fetchWanted();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private int findPart(long id) {
    int part = recallPart(id);
    if (part == CellTable.NONE) {
      part = find(partKey.array(), 0, partKey.size(), PartKeys.hash(hash, partKey));
      if (part != CellTable.NONE) {
        table.notePart(hash, id, part);
      }
    }
    return part;
  }

  @Override
  public void writePart(PartBuffer buffer) {
    int origin = table.marked(buffer.origin);
    if (origin != CellTable.NONE && patch(origin, buffer)) {
      return;
    }
    int part = entryForPart(buffer.id(), buffer.length());
    if (!patch(part, buffer)) {
      table.notePart(hash, buffer.id(), table.write(part, buffer.array(), 0, buffer.length()));
    }
  }

  private boolean patch(int part, PartBuffer buffer) {
    return table.patch(
        part, buffer.array(), buffer.length(), buffer.changedFrom(), buffer.changedTo());
  }

  @Override
  public void writePart(long id, byte @Nullable [] bytes) {
    if (bytes == null) {
      table.emptied(table.write(entryForPart(id, 0), NO_BYTES, 0, -1), residency.isComplete());
    } else {
      table.write(entryForPart(id, bytes.length), bytes, 0, bytes.length);
    }
  }

  /** A part's entry. If it has none in memory, this makes one with no value, and reads no run. */
  private int entryForPart(long id, int length) {
    if (length > MAX_PART_BYTES) {
      KeyedState.checkSize(length);
    }
    mayHaveParts = true;
    int part = recallPart(id);
    if (part != CellTable.NONE) {
      return part;
    }
    long partHash = PartKeys.hash(hash, partKey);
    part = table.find(partKey.array(), 0, partKey.size(), partHash);
    return part != CellTable.NONE
        ? part
        : table.create(
            partKey.array(),
            0,
            partKey.size(),
            partHash,
            length <= CellTable.MOST_ROOM ? length : 0,
            residency.isComplete());
  }

  /**
   * Sets {@link #partKey}, and returns the part's entry if that has not moved. One event may go
   * through more parts than memory holds, so this is a chance to evict.
   */
  private int recallPart(long id) {
    if (residency.needsMaintenance()) {
      select(key, keyOffset, keyLength, hash);
    }
    PartKeys.key(key, keyOffset, keyLength, id, partKey);
    return table.recallPart(hash, id, partKey);
  }

  @Override
  public Cell cell(long maxPartBytes) {
    byte[] own = Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength);
    List<StoredCell> stored;
    try {
      stored = mayHaveParts ? residency.parts(hash, maxPartBytes) : new ArrayList<>();
    } catch (IOException e) {
      throw failure(e);
    }
    if (entry != CellTable.NONE) {
      stored.add(table.copy(entry));
    }
    return Objects.requireNonNullElse(Cell.join(own, stored), new Cell(own, null, NO_WAKE));
  }

  @Override
  public long firstDue(long upTo, ByteWriter out) {
    if (residency.needsMaintenance() || closed) {
      maintain();
    }
    entry = CellTable.NONE;
    long limit = Math.min(upTo, NO_WAKE - 1);
    out.clear();
    if (residency.isComplete()) {
      return firstQueued(limit, out);
    }
    try {
      return firstOfBoth(limit, out);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private long firstQueued(long upTo, ByteWriter out) {
    long queuedWake = NO_WAKE;
    long queuedHash = 0;
    for (long time; (time = wheel.first(upTo)) <= upTo; ) {
      long itsHash = wheel.firstHash();
      int found = table.firstToWake(itsHash);
      long wake = found == CellTable.NONE ? NO_WAKE : table.wake(found);
      if (wake <= time) {
        table.takeDue(found, out);
        hash = itsHash;
        return wake;
      }
      wheel.removeFirst();
      // Keys of one hash share their timers, which would otherwise all follow the first to wake.
      if (wake != NO_WAKE && (wake != queuedWake || itsHash != queuedHash)) {
        wheel.add(wake, itsHash);
        queuedWake = wake;
        queuedHash = itsHash;
      }
    }
    return NO_WAKE;
  }

  private int entryOf(Timer firstCold) throws IOException {
    byte[] bytes = firstCold.key();
    int found = table.find(bytes, 0, bytes.length, firstCold.hash());
    if (found != CellTable.NONE) {
      return found;
    }
    residency.coldTimers.fetchFirst();
    return find(bytes, 0, bytes.length, firstCold.hash());
  }

  private long firstOfBoth(long upTo, ByteWriter out) throws IOException {
    Timer cold;
    while ((cold = residency.coldTimers.first(upTo)) != null
        && table.wake(entryOf(cold)) != cold.time()) {
      residency.coldTimers.removeFirst();
      if (residency.needsMaintenance()) {
        maintain();
        if (residency.isComplete()) {
          return firstQueued(upTo, out);
        }
      }
    }
    long time = firstQueued(cold == null ? upTo : cold.time(), out);
    if (cold == null
        || (time != NO_WAKE && new Timer(time, hash, out.toArray()).compareTo(cold) <= 0)) {
      return time;
    }
    out.clear();
    out.write(cold.key());
    return cold.time();
  }

  @Override
  public CompletableFuture<List<Run>> snapshot(long epoch) {
    entry = CellTable.NONE;
    try {
      return residency.snapshot(epoch);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public void closeForSuccessor() {
    closeBy(residency::closeForSuccessor);
  }

  @Override
  public void close() {
    closeBy(residency::close);
  }

  private void closeBy(Runnable closing) {
    if (!closed) {
      closed = true;
      entry = CellTable.NONE;
      closing.run();
    }
  }
}

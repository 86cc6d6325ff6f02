package dev.reprise.effects;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Keys;
import dev.reprise.state.Cell;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Run;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The state that a scout's task sees: the real one, with its own changes kept apart. A key's copy
 * has its value, but only the parts that tries have changed. So once the real task has moved on, a
 * try that needs another part can't go on with that copy.
 */
public final class DraftState implements KeyedState {
  /** Once the copies have taken so much, they all start again from the real state. */
  private static final long MOST_BYTES = 16 << 20;

  /** About what a part takes beside its bytes, even one that has been removed. */
  private static final int PART_BYTES = 64;

  /** A key's state as the events tried so far would leave it. */
  private static final class Copy {
    final Bytes key;
    final long realMoves;
    final Map<Long, byte @Nullable []> parts = new HashMap<>();
    byte @Nullable [] value;
    long wake;

    Copy(Bytes key, long realMoves) {
      this.key = key;
      this.realMoves = realMoves;
    }
  }

  private final KeyedState real;
  private final Map<Bytes, Copy> kept = new HashMap<>();
  private Map<Bytes, Copy> copies = kept;
  private Copy current = new Copy(Bytes.EMPTY, 0);
  private long realMoves;
  private long bytesTaken;
  private boolean outdated;
  private @Nullable Bytes waking;
  private @Nullable UncheckedIOException failure;

  /** Whether the event being tried is waiting for an answer, so that its changes don't count. */
  public boolean frozen;

  public DraftState(KeyedState real) {
    this.real = real;
  }

  /**
   * Starts a try.
   *
   * @param keeps whether it goes on from its key's earlier tries, and leaves its changes to later
   *     ones
   * @param timer the only key whose timer may fire
   */
  public void use(boolean keeps, @Nullable Bytes timer) {
    if (bytesTaken > MOST_BYTES) {
      kept.clear();
      bytesTaken = 0;
    }
    copies = keeps ? kept : new HashMap<>();
    waking = timer;
    frozen = false;
    outdated = false;
  }

  /** Ends a try, and says whether it must be made again, from the real state. */
  public boolean dropIfOutdated() {
    if (outdated) {
      forget(current.key);
    }
    return outdated;
  }

  public void forget(Bytes key) {
    kept.remove(key);
  }

  /** Says that the real task is about to handle events. */
  public void realMoves() {
    realMoves++;
  }

  /** A failure of the real state ends the task, whatever the code made of it. */
  public void checkReads() {
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public void prefetch(byte[] keys, int[] keyOffsets, int[] keyLengths, long[] hashes, int count) {}

  @Override
  public void select(byte[] key, int offset, int length, long hash) {
    try {
      real.select(key, offset, length, hash);
    } catch (UncheckedIOException e) {
      failure = e;
      throw e;
    }
    var own = Bytes.of(Arrays.copyOfRange(key, offset, offset + length));
    current = copies.computeIfAbsent(own, this::copyOfReal);
  }

  private Copy copyOfReal(Bytes key) {
    var copy = new Copy(key, realMoves);
    var stored = new ByteReader();
    if (real.read(stored)) {
      copy.value = Arrays.copyOfRange(stored.array(), stored.position(), stored.limit());
      bytesTaken += copy.value.length;
    }
    copy.wake = real.wake();
    return copy;
  }

  @Override
  public boolean read(ByteReader value) {
    if (current.value != null) {
      value.reset(current.value, 0, current.value.length);
    }
    return current.value != null;
  }

  @Override
  public void write(byte[] value, int offset, int length) {
    if (!frozen) {
      bytesTaken += length - length(current.value);
      current.value = Arrays.copyOfRange(value, offset, offset + length);
    }
  }

  @Override
  public void remove() {
    current.value = frozen ? current.value : null;
  }

  @Override
  public long wake() {
    return current.wake;
  }

  @Override
  public void wake(long time) {
    current.wake = frozen ? current.wake : time;
  }

  @Override
  public byte @Nullable [] readPart(long id) {
    if (current.parts.containsKey(id)) {
      return current.parts.get(id);
    }
    if (current.realMoves != realMoves) {
      outdated = true;
      frozen = true;
      throw new IllegalStateException("the real state has moved on");
    }
    try {
      return real.readPart(id);
    } catch (UncheckedIOException e) {
      failure = e;
      throw e;
    }
  }

  @Override
  public void writePart(long id, byte @Nullable [] bytes) {
    if (!frozen) {
      byte[] replaced = current.parts.put(id, bytes);
      bytesTaken += PART_BYTES + length(bytes) - length(replaced);
    }
  }

  private static int length(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }

  /** Only a crash's evidence asks, and a try leaves none. */
  @Override
  public Cell cell(long maxPartBytes) {
    return Cell.empty(new byte[0]);
  }

  @Override
  public long firstDue(long upTo, ByteWriter key) {
    key.clear();
    Bytes timer = waking;
    waking = null;
    if (timer == null) {
      return NO_WAKE;
    }
    key.write(timer.array(), timer.from(), timer.length());
    select(key.array(), 0, key.size(), Keys.hash(key.array(), 0, key.size()));
    return current.wake;
  }

  @Override
  public CompletableFuture<List<Run>> snapshot(long epoch) {
    throw new UnsupportedOperationException("a draft is never kept");
  }

  @Override
  public void close() {}
}

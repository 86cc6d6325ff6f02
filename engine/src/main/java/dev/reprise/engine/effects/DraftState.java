package dev.reprise.engine.effects;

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

/** The state that a {@code Scout}'s task sees: the real one, with its own changes kept apart. */
public final class DraftState implements KeyedState {
  /** A key's state as the events tried so far would leave it. */
  public static final class Copy {
    private byte @Nullable [] value;
    private long wake;
    private final Map<Long, byte @Nullable []> parts = new HashMap<>();
  }

  private final KeyedState real;
  private Map<Bytes, Copy> copies = new HashMap<>();
  private Copy current = new Copy();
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
   * @param timer the only key whose timer may fire
   */
  public void use(Map<Bytes, Copy> changed, @Nullable Bytes timer) {
    copies = changed;
    waking = timer;
    frozen = false;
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
    current = copies.computeIfAbsent(own, _ -> copyOfReal());
  }

  private Copy copyOfReal() {
    var copy = new Copy();
    var stored = new ByteReader();
    if (real.read(stored)) {
      copy.value = Arrays.copyOfRange(stored.array(), stored.position(), stored.limit());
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
    current.value = frozen ? current.value : Arrays.copyOfRange(value, offset, offset + length);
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
    try {
      return current.parts.containsKey(id) ? current.parts.get(id) : real.readPart(id);
    } catch (UncheckedIOException e) {
      failure = e;
      throw e;
    }
  }

  @Override
  public void writePart(long id, byte @Nullable [] bytes) {
    if (!frozen) {
      current.parts.put(id, bytes);
    }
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

package dev.reprise.state.run;

import java.util.LinkedHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Blocks that one task has begun to read from a distant store, for keys that it will soon want. A
 * run never changes, so they can't go out of date. One thread at a time may use it.
 */
final class BlocksAhead {
  private record Block(OpenRun run, long start, int length) {}

  private final long mostBytes;

  /** The oldest is first. */
  private final LinkedHashMap<Block, Future<byte[]>> started = new LinkedHashMap<>();

  private long bytes;

  BlocksAhead(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Starts a read, if there is room once blocks that have come and gone unused are forgotten. */
  void start(OpenRun run, long start, int length) {
    var block = new Block(run, start, length);
    if (started.containsKey(block)) {
      return;
    }
    while (bytes + length > mostBytes
        && !started.isEmpty()
        && started.firstEntry().getValue().isDone()) {
      bytes -= started.pollFirstEntry().getKey().length;
    }
    if (bytes + length <= mostBytes) {
      started.put(block, run.source.readAhead(start, length));
      bytes += length;
    }
  }

  @Nullable Future<byte[]> get(OpenRun run, long start, int length) {
    return started.isEmpty() ? null : started.get(new Block(run, start, length));
  }

  void forget(OpenRun run, long start, int length) {
    bytes -= started.remove(new Block(run, start, length)) == null ? 0 : length;
  }
}

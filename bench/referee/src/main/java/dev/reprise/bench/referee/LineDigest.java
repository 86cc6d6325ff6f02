package dev.reprise.bench.referee;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Sums up an output so that neither the order of its lines nor its files matter. */
final class LineDigest {
  private LineDigest() {}

  /** The number of lines, and the sum of their hashes. */
  static String of(Outputs outputs, String name) {
    var lines = new LongAdder();
    var sum = new LongAdder();
    outputs.read(
        Map.of(
            name,
            chunk ->
                JsonLines.split(
                    chunk,
                    (bytes, from, length, _, terminated) -> {
                      lines.increment();
                      sum.add(hash(ByteBuffer.wrap(bytes, from, length)) + (terminated ? 0 : 1));
                    })));
    return lines + ":" + Long.toHexString(sum.sum());
  }

  private static long hash(ByteBuffer line) {
    long hash = line.remaining();
    while (line.hasRemaining()) {
      hash = Dice.mix(hash + (line.remaining() < Long.BYTES ? line.get() : line.getLong()));
    }
    return hash;
  }
}

package dev.reprise.effects;

import dev.reprise.capture.log.Origin;
import dev.reprise.data.bytes.Malformed;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a waiting record draws from while it is handled. Its random values follow from the seed
 * alone, so they stay the same whichever timer releases it, and whatever else that releases.
 */
final class RecordSeed {
  private static final int BYTES = 16;

  private final long high;
  private final long low;
  private @Nullable RandomDraws draws;
  private long reads;

  RecordSeed(byte[] seed) {
    if (seed.length != BYTES) {
      throw new Malformed("a waiting record has a seed of " + seed.length + " bytes");
    }
    high = ByteBuffer.wrap(seed).getLong(0);
    low = ByteBuffer.wrap(seed).getLong(Long.BYTES);
  }

  static byte[] bytesOf(UUID drawn) {
    return ByteBuffer.allocate(BYTES)
        .putLong(drawn.getMostSignificantBits())
        .putLong(drawn.getLeastSignificantBits())
        .array();
  }

  long nextLong() {
    return draws().nextLong(0);
  }

  UUID nextUuid() {
    return draws().nextUuid(0);
  }

  RandomDraws draws() {
    if (draws == null) {
      draws = new RandomDraws(new Origin(0, high, low, true), true, null);
    }
    return draws;
  }

  /**
   * The number by which a log knows the record's next read of the clock. They count on from a place
   * that the seed chooses, far above an event's own reads.
   */
  long nextRead() {
    return (((high ^ low) >>> 3) | (1L << 61)) + reads++;
  }
}

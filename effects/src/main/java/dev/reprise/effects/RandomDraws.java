package dev.reprise.effects;

import dev.reprise.capture.log.Origin;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * One task's random values in one epoch. Each is a function of the seed, the event and how many
 * values the event has drawn.
 *
 * <p>Numbers come from SplitMix64, which is quick and, like the JDK's generators, can be run
 * backwards. UUIDs are used as tokens, so they are AES blocks with the seed as the key, and each
 * event's numbers start from another block, which tells nothing of the key or of other events'.
 */
final class RandomDraws {
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;
  private static final int BLOCK_BYTES = 16;

  private final @Nullable Cipher cipher;
  private final ByteBuffer plain = ByteBuffer.allocate(BLOCK_BYTES);
  private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
  private long seedHigh;
  private long seedLow;
  private long drawingEvent;
  private long draws;

  private record Place(long event, long count, boolean isUuid) {}

  private final Map<Place, Origin.Drawn> kept = new HashMap<>();
  private final @Nullable BiConsumer<Origin, Origin.Drawn> listener;
  private final Origin origin;
  private final boolean byEvent;
  private boolean seeded;
  private boolean guessed;

  /** Without {@code byEvent}, all of an epoch's numbers start from one block. */
  RandomDraws(Origin origin, boolean byEvent, @Nullable BiConsumer<Origin, Origin.Drawn> listener) {
    this.origin = origin;
    this.byEvent = byEvent;
    this.listener = listener;
    origin.drawn().forEach(it -> kept.put(new Place(it.event(), it.count(), it.low() != null), it));
    seedHigh = origin.seedHigh();
    seedLow = origin.seedLow();
    cipher = origin.keyed() ? cipher(bytes(seedHigh, seedLow)) : null;
  }

  /** Gives the same values from here on, and tells no listener of them. */
  RandomDraws copy() {
    var copy = new RandomDraws(origin, byEvent, null);
    copy.drawingEvent = drawingEvent;
    copy.draws = draws;
    return copy;
  }

  /** Whether it has given a value of its own where production may have drawn another. */
  boolean guessed() {
    return guessed;
  }

  long nextLongOfEvent() {
    return nextLong(drawingEvent);
  }

  UUID nextUuidOfEvent() {
    return nextUuid(drawingEvent);
  }

  long nextLong(long event) {
    long value = derive(event);
    return cipher != null || !settles()
        ? value
        : settle(new Origin.Drawn(event, draws, value, null)).high();
  }

  /** Draws use each half of the seed in turn. */
  private long derive(long event) {
    count(event);
    if (cipher != null && !seeded) {
      seed(cipher, event);
    }
    long seed = (draws & 1) == 0 ? seedLow : seedHigh;
    return mix(mix(seed + event * GOLDEN_GAMMA) + draws * GOLDEN_GAMMA);
  }

  /**
   * A bundle of only some events has this block in place of the numbers that follow from it,
   * however many.
   */
  private void seed(Cipher aes, long event) {
    if (byEvent) {
      encrypt(aes, event, -1);
    } else {
      encrypt(aes, 0, 0); // Draws count from 1.
    }
    seedHigh = block.getLong(0);
    seedLow = block.getLong(8);
    if (settles()) {
      Origin.Drawn own = settle(new Origin.Drawn(event, 0, seedHigh, seedLow));
      seedHigh = own.high();
      seedLow = Objects.requireNonNull(own.low());
    }
    seeded = true;
  }

  private boolean settles() {
    return !kept.isEmpty() || listener != null || origin.incomplete();
  }

  UUID nextUuid(long event) {
    UUID value;
    if (cipher == null) {
      value = uuid(derive(event), derive(event));
    } else {
      encrypt(cipher, event, count(event));
      value = uuid(block.getLong(0), block.getLong(8));
    }
    if (!settles()) {
      return value;
    }
    Origin.Drawn drawn =
        settle(
            new Origin.Drawn(
                event, draws, value.getMostSignificantBits(), value.getLeastSignificantBits()));
    return new UUID(drawn.high(), Objects.requireNonNull(drawn.low()));
  }

  /** Production's value, where a bundle has that in place of its seed. */
  private Origin.Drawn settle(Origin.Drawn derived) {
    var place = new Place(derived.event(), derived.count(), derived.low() != null);
    Origin.Drawn drawn = kept.getOrDefault(place, derived);
    guessed |= origin.incomplete() && !kept.containsKey(place);
    if (listener != null) {
      listener.accept(origin, drawn);
    }
    return drawn;
  }

  private long count(long event) {
    return ++turnedTo(event).draws;
  }

  /** Starts the count afresh, unless this event was the last to draw. */
  RandomDraws turnedTo(long event) {
    if (event != drawingEvent) {
      seeded = false;
      draws = 0;
      drawingEvent = event;
    }
    return this;
  }

  private static UUID uuid(long high, long low) {
    return new UUID((high & ~0xF000L) | 0x4000, (low >>> 2) | Long.MIN_VALUE);
  }

  /** The finalizer of SplitMix64. */
  private static long mix(long z) {
    z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }

  @SuppressWarnings("InsecureCryptoUsage") // It encrypts counters, one block at a time.
  private static Cipher cipher(byte[] key) {
    try {
      Cipher aes = Cipher.getInstance("AES/ECB/NoPadding");
      aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"));
      return aes;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES", e);
    }
  }

  private byte[] bytes(long high, long low) {
    plain.putLong(0, high).putLong(8, low);
    return plain.array();
  }

  private void encrypt(Cipher aes, long event, long draw) {
    try {
      aes.update(bytes(event, draw), 0, BLOCK_BYTES, block.array());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("a block fits a block", e);
    }
  }
}

package dev.reprise.engine.effects;

import dev.reprise.capture.log.Origin;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.UUID;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * One task's random values in one epoch. Each is a function of the seed, the event and how many
 * values the event has drawn.
 *
 * <p>Numbers come from SplitMix64, which is quick and, like the JDK's generators, can be run
 * backwards. UUIDs are used as tokens, so they are AES blocks with the seed as the key, and the
 * numbers start from another block, which tells nothing of the key.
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

  RandomDraws(Origin origin) {
    seedHigh = origin.seedHigh();
    seedLow = origin.seedLow();
    cipher = origin.keyed() ? cipher(bytes(seedHigh, seedLow)) : null;
    if (cipher != null) {
      encrypt(cipher, 0, 0); // Draws count from 1.
      seedHigh = block.getLong(0);
      seedLow = block.getLong(8);
    }
  }

  /** Draws use each half of the seed in turn. */
  long nextLong(long event) {
    long seed = (count(event) & 1) == 0 ? seedLow : seedHigh;
    return mix(mix(seed + event * GOLDEN_GAMMA) + draws * GOLDEN_GAMMA);
  }

  UUID nextUuid(long event) {
    if (cipher == null) {
      return uuid(nextLong(event), nextLong(event));
    }
    encrypt(cipher, event, count(event));
    return uuid(block.getLong(0), block.getLong(8));
  }

  private long count(long event) {
    draws = event == drawingEvent ? draws + 1 : 1;
    drawingEvent = event;
    return draws;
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

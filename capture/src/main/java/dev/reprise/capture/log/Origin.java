package dev.reprise.capture.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where one task's clock and random values start in an epoch. The seed has 128 bits, so that random
 * UUIDs collide no more often than the JDK's.
 *
 * @param keyed whether the seed is a cipher's key, and static initializers take no part in events.
 *     It is false in logs of release 0.2.0
 * @param drawn in a bundle of only some events, whose seed is not production's, the values that
 *     they drew there
 * @param incomplete whether those events may have drawn other values too, which are not known
 */
public record Origin(
    long clock,
    long seedHigh,
    long seedLow,
    boolean keyed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<Drawn> drawn,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean incomplete) {
  /**
   * One random value.
   *
   * @param count how many its event had drawn with it, or 0 for the block that all its numbers
   *     follow from
   * @param low the second half of that block or of a UUID, or null for a number of release 0.2.0
   */
  public record Drawn(
      long event,
      long count,
      long high,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long low) {}

  private static final SecureRandom SEEDS = new SecureRandom();

  public Origin {
    drawn = drawn == null ? List.of() : drawn;
  }

  public Origin(long clock, long seedHigh, long seedLow, boolean keyed) {
    this(clock, seedHigh, seedLow, keyed, List.of(), false);
  }

  @Override
  public List<Drawn> drawn() {
    return Objects.requireNonNull(drawn);
  }

  /**
   * This one with another seed, and only these of the old seed's values. The new seed is a hash of
   * the old, so it tells nothing of that, and yet is the same each time.
   */
  public Origin reseeded(List<Drawn> kept, boolean lacksSome) {
    byte[] old = ByteBuffer.allocate(2 * Long.BYTES).putLong(seedHigh).putLong(seedLow).array();
    try {
      var hash = ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(old));
      return new Origin(clock, hash.getLong(), hash.getLong(), keyed, kept, lacksSome);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** Whether both are of one log, though either may have been {@link #reseeded}. */
  public boolean isOfTheSameLogAs(Origin other) {
    return clock == other.clock
        && (hasTheSeedOf(other)
            || hasTheSeedOf(other.reseeded(List.of(), false))
            || other.hasTheSeedOf(reseeded(List.of(), false)));
  }

  private boolean hasTheSeedOf(Origin other) {
    return seedHigh == other.seedHigh && seedLow == other.seedLow;
  }

  /** The same with only some of the values that were drawn. */
  public Origin keeping(Predicate<Drawn> wanted) {
    return new Origin(
        clock, seedHigh, seedLow, keyed, drawn().stream().filter(wanted).toList(), incomplete);
  }

  public static Origin fresh() {
    return new Origin(System.currentTimeMillis(), SEEDS.nextLong(), SEEDS.nextLong(), true);
  }
}

package dev.reprise.capture.log;

/**
 * What is known of the {@link StateHash hash} of the state that an event left. A log of release
 * 0.3.0 or earlier keeps only its top bits, which locate a difference but can't show that there is
 * none.
 *
 * @param hash the known bits, in place
 */
public record Fingerprint(long hash, int bits) {
  /** Of an event that has no state, or that never ended. */
  public static final Fingerprint NONE = new Fingerprint(0, Byte.SIZE);

  /** Whether the two differ in a bit that both know. */
  public boolean differsFrom(Fingerprint other) {
    return (hash ^ other.hash) >>> (Long.SIZE - Math.min(bits, other.bits)) != 0;
  }

  /** This one, cut to no more bits than the other has. */
  public Fingerprint asShortAs(Fingerprint other) {
    int kept = Math.min(bits, other.bits);
    return new Fingerprint(hash & (-1L << (Long.SIZE - kept)), kept);
  }

  @Override
  public String toString() {
    return "%016x".formatted(hash).substring(0, bits / 4);
  }
}

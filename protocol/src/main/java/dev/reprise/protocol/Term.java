package dev.reprise.protocol;

import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.backup.StoreCopy;
import dev.reprise.store.manifest.FeatureLevel;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One node's time as controller, stored as {@code cluster/terms/NUMBER}. Whoever creates the
 * highest number is the controller, and rewrites the object every second to show that it lives.
 *
 * @param pulseMillis the controller's time of day at the last write
 * @param pulses how many writes the controller had begun by then; 0 in 0.3.0 and earlier
 * @param storeUrl as the controller knows it; null in those releases
 * @param level the cluster's {@link FeatureLevel}, which is that of the term before unless this one
 *     was claimed to raise it; 0 in 0.4.0 and earlier
 * @param heirs a few of the other nodes, for a client that finds the controller gone; null before
 *     the first pulse, and in 0.7.0 and earlier
 */
public record Term(
    long number,
    Member controller,
    long pulseMillis,
    long pulses,
    @Nullable String storeUrl,
    int level,
    @Nullable List<Member> heirs) {
  private static final String FOLDER = "cluster/terms/";
  private static final int KEPT = 8;

  public Term(long number, Member controller, long pulseMillis, int level) {
    this(number, controller, pulseMillis, 1, null, level, null);
  }

  /** Whether its level is too low for this release to run at. */
  public boolean comesFromAnEarlierRelease() {
    return level < FeatureLevel.Supported.BY_THIS_RELEASE.oldest();
  }

  /**
   * The feature level of a store's cluster. A copy has its original's before it has any term, and a
   * new store has this release's highest.
   */
  public static int levelOf(Store store) throws IOException {
    var supported = FeatureLevel.Supported.BY_THIS_RELEASE;
    Term term = current(store).orElse(null);
    int level = term != null ? term.level : StoreCopy.level(store).orElse(supported.newest());
    return Math.max(level, supported.oldest());
  }

  /** The URL at which a store last had a cluster. For a copy, that is its original's. */
  public static String urlOf(Store store) throws IOException {
    Optional<String> known = current(store).map(Term::storeUrl);
    return known.isPresent() ? known.get() : StoreCopy.original(store).orElse(store.url());
  }

  /** The newest term, if any node has ever started. Its controller may have died since. */
  public static Optional<Term> current(Store store) throws IOException {
    while (true) {
      List<Store.Listed> terms = store.list(FOLDER, "");
      if (terms.isEmpty()) {
        return Optional.empty();
      }
      String name = terms.getLast().name();
      try {
        return Optional.of(VersionedJson.open(name, store.read(name), Term.class));
      } catch (NoSuchFileException _) {
        // Later terms have come since the listing.
      }
    }
  }

  /**
   * Gives the controller a term beyond one that a manifest has, if the store has lost that, as when
   * a backup copied its terms first. Otherwise no leader of its choosing could outrank that fence.
   */
  public static void reach(Store store, long number, long nowMillis) throws IOException {
    Term newest = current(store).orElseThrow();
    if (newest.number < number) {
      new Term(number + 1, newest.controller, nowMillis, newest.level).claim(store);
    }
  }

  /** Tries to create this term, and returns the newest, which may be a rival's or a later one. */
  public Term claim(Store store) throws IOException {
    store.create(
        name(),
        VersionedJson.seal(
            new Term(number, controller, pulseMillis, pulses, store.url(), level, heirs)));
    return current(store).orElseThrow();
  }

  /** Writes this term's pulse and returns the newest term. */
  public Term pulse(Store store, long nowMillis, long count, List<Member> others)
      throws IOException {
    var pulsed = new Term(number, controller, nowMillis, count, store.url(), level, others);
    try {
      store.put(name(), ByteBuffer.wrap(VersionedJson.seal(pulsed)));
    } catch (StoreFull _) {
      // No rival can claim a term either.
      return current(store).orElseThrow();
    }
    List<Store.Listed> terms = store.list(FOLDER, "");
    if (terms.size() > KEPT) {
      store.delete(terms.getFirst().name());
    }
    return terms.getLast().name().equals(name()) ? pulsed : current(store).orElseThrow();
  }

  /** This term's latest pulse, for the price of one read. It does not look for later terms. */
  public Term reread(Store store) throws IOException {
    try {
      return VersionedJson.open(name(), store.read(name()), Term.class);
    } catch (NoSuchFileException _) {
      return current(store).orElseThrow();
    }
  }

  public String name() {
    return FOLDER + Layout.number(number);
  }
}

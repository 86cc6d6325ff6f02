package dev.reprise.cluster.control;

import dev.reprise.protocol.Checkup;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.Patience;
import dev.reprise.protocol.Roster.Sickness;
import dev.reprise.runtime.ProcessorShare;
import dev.reprise.runtime.ProcessorWatch;
import java.util.Collection;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ways in which a node can answer and yet be unfit for work. A node has one only if its {@link
 * Checkup} is bad in itself, and far worse than its peers' at the same moment. So a store that is
 * slow for all, or a cluster that is full, makes no node sick.
 */
enum Ailment {
  FAILING_DISK,
  CANNOT_WRITE,
  SLOW_PROCESSOR,
  SLOW_DISK,
  SLOW_UPLOADS;

  private static final double SLOWER_PROCESSOR = 1 / ProcessorShare.SLOW;

  /** Busy hosts leave their guests more than this, even at their worst moments. */
  private static final double CRAWLING = 0.2;

  /** Where most nodes get less than this, what each gets from moment to moment is chance. */
  private static final double STARVED = 0.25;

  private static final double SLOWER_WRITES = 5;
  private static final long SLOW_DISK_MILLIS = 1_500;
  private static final long SLOW_STORE_MILLIS = 500;

  /** What the checkup suggests, before it is compared with any other. */
  static boolean anySign(Checkup checkup) {
    for (Ailment each : values()) {
      if (each.shows(checkup)) {
        return true;
      }
    }
    return false;
  }

  static @Nullable Ailment of(Checkup checkup, Collection<Checkup> peers) {
    for (Ailment each : values()) {
      if (!peers.isEmpty() && each.shows(checkup) && each.standsOut(checkup, peers)) {
        return each;
      }
    }
    return null;
  }

  /**
   * Whether it has been slow for as long as a node may be silent. One that has all but stopped gets
   * only the short silence.
   */
  static boolean starves(ProcessorWatch.Reading own, Patience patience) {
    long borne = own.got() < CRAWLING ? Context.SHORT_SILENCE_MILLIS : Context.SILENCE_MILLIS;
    return own.slowMillis() >= patience.millis(borne);
  }

  /** Whether it gets far less than the nodes that have other cores. */
  static boolean starvesAlone(ProcessorWatch.Reading own, Stream<ProcessorWatch.Reading> all) {
    double[] others =
        all.filter(it -> !it.cores().equals(own.cores()))
            .mapToDouble(ProcessorWatch.Reading::got)
            .sorted()
            .toArray();
    return others.length > 0
        && others[others.length / 2] > Math.max(STARVED, SLOWER_PROCESSOR * own.got());
  }

  static Sickness slowProcessor(double got) {
    return new Sickness(
        "it gets " + Math.round(100 * got) + "% of the processor time that it needs", false, got);
  }

  /** Whether the store, and not the node, could be to blame. */
  boolean restsOnTheStore() {
    return this == CANNOT_WRITE || this == SLOW_UPLOADS;
  }

  Sickness sickness(Checkup checkup) {
    return switch (this) {
      case FAILING_DISK -> disabled("it can't write to its folder", checkup.disk());
      case CANNOT_WRITE -> disabled("it can't write to the store", checkup.store());
      case SLOW_PROCESSOR -> slowProcessor(checkup.processor().got());
      case SLOW_DISK -> slow("its disk took " + checkup.disk().millis() + " ms over a small write");
      case SLOW_UPLOADS -> slow("its writes to the store are far slower than other nodes'");
    };
  }

  private static Sickness disabled(String why, Checkup.Write write) {
    return new Sickness(write.failure() == null ? why : why + ": " + write.failure(), true, 0);
  }

  private static Sickness slow(String why) {
    return new Sickness(why, false, 0);
  }

  private boolean shows(Checkup checkup) {
    return switch (this) {
      case FAILING_DISK -> checkup.disk().failure() != null;
      case CANNOT_WRITE ->
          checkup.store().failure() != null
              || checkup.store().millis() >= Context.STORE_SILENCE_MILLIS;
      case SLOW_PROCESSOR -> checkup.processor().got() * SLOWER_PROCESSOR < 1;
      case SLOW_DISK -> checkup.disk().millis() >= SLOW_DISK_MILLIS;
      case SLOW_UPLOADS -> checkup.store().millis() >= SLOW_STORE_MILLIS;
    };
  }

  private boolean standsOut(Checkup checkup, Collection<Checkup> peers) {
    return switch (this) {
      case FAILING_DISK -> peers.stream().anyMatch(peer -> !shows(peer));
      case CANNOT_WRITE ->
          peers.stream().anyMatch(peer -> !shows(peer) && !SLOW_UPLOADS.shows(peer));
      // Nodes that share their cores starve together, and by turns, unless one is being stopped.
      case SLOW_PROCESSOR ->
          starves(ProcessorShare::awake, checkup, peers)
              || starves(
                  ProcessorShare::got,
                  checkup,
                  peers.stream()
                      .filter(it -> !it.processor().cores().equals(checkup.processor().cores()))
                      .toList());
      case SLOW_DISK -> isSlower(Checkup::disk, _ -> 1, checkup, peers);
      // A node that has much to upload is slow at each write, and none the worse for it.
      case SLOW_UPLOADS ->
          isSlower(Checkup::store, _ -> 1, checkup, peers)
              && isSlower(Checkup::store, it -> 1 + it.uploads(), checkup, peers);
    };
  }

  /** Compares the least that its write can have taken with the most that the peers' can. */
  private static boolean isSlower(
      Function<Checkup, Checkup.Write> write,
      ToDoubleFunction<Checkup> sharers,
      Checkup own,
      Collection<Checkup> peers) {
    Checkup.Write its = write.apply(own);
    double least = its.failure() == null ? its.millis() : Double.POSITIVE_INFINITY;
    return least / sharers.applyAsDouble(own)
        > SLOWER_WRITES
            * median(it -> write.apply(it).mostMillis() / sharers.applyAsDouble(it), peers);
  }

  private static boolean starves(
      ToDoubleFunction<ProcessorShare> share, Checkup own, Collection<Checkup> peers) {
    ToDoubleFunction<Checkup> cost = it -> 1 / share.applyAsDouble(it.processor());
    return !peers.isEmpty()
        && cost.applyAsDouble(own) > SLOWER_PROCESSOR * median(cost, peers)
        && median(cost, peers) < 1 / STARVED;
  }

  private static double median(ToDoubleFunction<Checkup> cost, Collection<Checkup> peers) {
    double[] costs = peers.stream().mapToDouble(cost).sorted().toArray();
    return costs[(costs.length - 1) / 2];
  }
}

package dev.reprise.replay;

import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.stored.Archive;
import dev.reprise.store.manifest.Epoch;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Which epochs to search.
 *
 * @param atMillis those near this moment; null for all that are retained
 * @param withinMillis how near
 */
public record Span(@Nullable Long atMillis, long withinMillis) {
  /** How rough a time may be, unless the user says. */
  public static final Duration AROUND = Duration.ofMinutes(5);

  /** A moment this near an epoch may lie in a restart, or in the epoch that is open. */
  private static final long BETWEEN_EPOCHS_MILLIS = 60_000;

  public static final Span ALL = around(null, AROUND);

  public static Span around(@Nullable Instant at, Duration within) {
    return new Span(at == null ? null : at.toEpochMilli(), within.toMillis());
  }

  public long fromMillis() {
    return atMillis == null ? Long.MIN_VALUE : Math.subtractExact(atMillis, withinMillis);
  }

  public long toMillis() {
    return atMillis == null ? Long.MAX_VALUE : Math.addExact(atMillis, withinMillis);
  }

  /** A sentence for a search that had a time, and so left other epochs out. */
  public Optional<String> reach() {
    return Optional.ofNullable(atMillis)
        .map(at -> "Only the epochs %s were searched.".formatted(within(at)));
  }

  private String within(long at) {
    return "within %s of %s"
        .formatted(
            withinMillis % 60_000 == 0
                ? Plurals.of(withinMillis / 60_000, "minute")
                : Plurals.of(Math.ceilDiv(withinMillis, 1_000), "second"),
            Instant.ofEpochMilli(at));
  }

  /** Nearest first, or else newest first. Says in {@code notes} if the moment has no capture. */
  public List<Epoch> epochs(Archive archive, List<String> notes) throws CannotVerify {
    List<Epoch> all =
        archive
            .history()
            .epochTable()
            .inPages(page ->
                atMillis == null
                    || Math.max(page.earliestStart() - atMillis, atMillis - page.latestCommit())
                        <= withinMillis)
            .toList()
            .reversed();
    List<Epoch> retained = all.stream().filter(it -> it.status() != Epoch.Status.EXPIRED).toList();
    if (atMillis == null) {
      return retained;
    }
    long at = atMillis;
    Instant moment = Instant.ofEpochMilli(at);
    boolean expired =
        all.stream().anyMatch(it -> it.status() == Epoch.Status.EXPIRED && it.overlaps(at, at));
    boolean maybeExpired = Expiries.within(archive.history(), at, at).isPresent();
    String why =
        expired
            ? "it has expired"
            : maybeExpired
                ? "it has expired, or the pipeline was not running"
                : "the pipeline was not running";
    List<Epoch> near =
        retained.stream()
            .filter(epoch -> distance(epoch, at) <= withinMillis)
            .sorted(Comparator.comparingLong(epoch -> distance(epoch, at)))
            .toList();
    if (near.isEmpty()) {
      throw new CannotVerify(
          "%s has no epoch %s: %s. %s"
              .formatted(
                  archive.pipeline(),
                  archive.history().epochs().stream()
                          .allMatch(it -> it.status() == Epoch.Status.EXPIRED)
                      ? "at " + moment
                      : within(at),
                  why,
                  archive.nearest(moment)));
    }
    Epoch nearest = near.getFirst();
    if (nearest.overlaps(at, at) && !nearest.gaps().isEmpty()) {
      String operator = new TreeSet<>(nearest.gaps().keySet()).first();
      notes.add(
          "%s is in epoch %s, which %s. %s"
              .formatted(
                  moment,
                  nearest.number(),
                  archive.whyNone(nearest.number(), operator),
                  archive.nearest(nearest.number(), operator)));
    } else if (expired || maybeExpired || distance(nearest, at) > BETWEEN_EPOCHS_MILLIS) {
      notes.add("There is no epoch at %s: %s. %s".formatted(moment, why, archive.nearest(moment)));
    }
    return near;
  }

  private static long distance(Epoch epoch, long millis) {
    return Math.max(0, Math.max(epoch.startMillis() - millis, millis - epoch.commitMillis()));
  }
}

package dev.reprise.history;

import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which epochs a user asks for. An end that is not given is left open.
 *
 * @param newest how many of the last epochs with events, in place of a start
 */
public record EpochRange(
    @Nullable Instant from,
    @Nullable Instant to,
    @Nullable Long fromEpoch,
    @Nullable Long toEpoch,
    @Nullable Integer newest) {
  public static final EpochRange USUAL = new EpochRange(null, null, null, null, null);

  /** With no start, a range has up to so many epochs with events, and about so many events. */
  private static final int USUAL_EPOCHS = 120;

  private static final long USUAL_EVENTS = 100_000_000;

  public EpochRange {
    if (Stream.of(from, fromEpoch, newest).filter(Objects::nonNull).count() > 1
        || (to != null && toEpoch != null)) {
      throw new IllegalArgumentException("give the range one start, and one end at most");
    }
    if (Stream.<@Nullable Number>of(fromEpoch, toEpoch, newest)
        .anyMatch(it -> it != null && it.longValue() < 1)) {
      throw new IllegalArgumentException("epochs are counted from 1");
    }
  }

  public static EpochRange newest(int count) {
    return new EpochRange(null, null, null, null, count);
  }

  public static EpochRange fromEpoch(long number) {
    return new EpochRange(null, null, number, null, null);
  }

  /**
   * {@code trusting} says whether the user chose the start, and so takes the state there as right.
   */
  public record Chosen(long first, long last, boolean trusting) {}

  public Chosen in(History history) {
    return new Chosen(
        first(history), last(history), from != null || fromEpoch != null || newest != null);
  }

  /**
   * The last epoch. Those at the end whose logs are still on their way are left out. If the end is
   * a time whose epochs have left the manifest, the first of those is taken, to be reported.
   */
  long last(History history) {
    if (toEpoch != null) {
      return Math.min(toEpoch, history.lastEpoch());
    }
    return history.epochs().reversed().stream()
        .filter(it -> to == null || it.startMillis() <= to.toEpochMilli())
        .dropWhile(it -> it.status() == Epoch.Status.PENDING)
        .mapToLong(it ->
            it.number() + (to != null && history.mayHaveForgotten(it, to.toEpochMilli()) ? 1 : 0))
        .findFirst()
        .orElse(0);
  }

  /** The first epoch, which may have expired. It is beyond the last if the range is empty. */
  long first(History history) {
    if (fromEpoch != null) {
      return fromEpoch;
    }
    long last = last(history);
    List<Epoch> backwards =
        history.epochs().reversed().stream().filter(it -> it.number() <= last).toList();
    return from == null ? firstOfNewest(backwards, last) : firstSince(from, backwards, last);
  }

  /** If epochs from that time on may have expired, the last of those is taken, to be reported. */
  private static long firstSince(Instant from, List<Epoch> backwards, long last) {
    long first = last + 1;
    for (Epoch epoch : backwards) {
      if (epoch.commitMillis() < from.toEpochMilli()) {
        return epoch.number() + 1;
      }
      first = epoch.number();
      if (epoch.startMillis() <= from.toEpochMilli()) {
        return first;
      }
    }
    return Math.max(1, first - 1);
  }

  private long firstOfNewest(List<Epoch> backwards, long last) {
    long first = last + 1;
    long epochs = 0;
    long events = 0;
    for (Epoch epoch : backwards) {
      if (newest == null
          ? epochs == USUAL_EPOCHS || events >= USUAL_EVENTS || (epochs > 0 && epoch.isRestored())
          : epochs == newest) {
        break;
      }
      if (!epoch.operators().isEmpty() && epoch.sizes().events() > 0) {
        first = epoch.number();
        epochs++;
        events += epoch.sizes().events();
      }
    }
    return first;
  }
}

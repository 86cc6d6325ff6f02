package dev.reprise.cluster.leader;

import dev.reprise.cluster.protocol.Environment.Pressure;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Version;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how much to record while the store can't take it all. One choice holds for every node,
 * because nodes that each gave up different epochs would leave nothing whole to list.
 *
 * <pre>
 * EVERYTHING --overloaded--&gt; NO_SOURCES --overloaded--&gt; NOTHING
 *            &lt;---calm------             &lt;---drained----
 * </pre>
 *
 * <p>Trying the sources too soon would cost the other operators their run of epochs, and a queue
 * that is empty says nothing of the room to spare. An epoch's <em>lag</em> does: the time from its
 * barrier until all that it wrote is durable. The store is calm once that is back to normal.
 *
 * <p>Busy cores make logs late too, and keep the lag up. So when logs were only late, and no node
 * found the store slow, the sources are tried again after one epoch, and after twice as many each
 * time that fails.
 */
final class Shedding {
  enum Level {
    EVERYTHING,
    NO_SOURCES,
    NOTHING
  }

  static final String REASON = "shed under storage pressure";
  static final String BEHIND = "shed while the pipeline was behind; --capture all keeps it";

  /** Sources are tried again after this many epochs at most, even if the store still looks slow. */
  private static final int PROBE_EPOCHS = 16;

  private static final int NORMAL_LAGS = 9;
  private static final long LAG_NOISE_MILLIS = 100;

  private final Version version;

  /** Of the last epochs that were recorded in full with no sign of pressure. */
  private final Deque<Long> normalLags = new ArrayDeque<>();

  private Level level = Level.EVERYTHING;
  private int epochsAtLevel;
  private boolean wasFull;

  /** How many epochs the sources stay shed. It is 0 once they have been recorded in good time. */
  private int probeAfter;

  // What has been seen since the last choice.
  private @Nullable Level overloaded;
  private boolean pressed;
  private long lag = Long.MAX_VALUE;

  Shedding(Version version) {
    this.version = version;
  }

  void pressure(Pressure pressure) {
    pressed |= pressure != Pressure.NONE;
  }

  /** An epoch that was recorded at this level has lost a log, or is well on the way to. */
  void overloaded(Level at) {
    if (overloaded == null || at.compareTo(overloaded) > 0) {
      overloaded = at;
    }
  }

  /** All that an epoch wrote was durable this long after its barrier. */
  void landed(Level at, long lagMillis) {
    lag = lagMillis;
    if (at == Level.EVERYTHING && level == at && overloaded == null && !pressed) {
      probeAfter = 0;
      normalLags.add(lagMillis);
      if (normalLags.size() > NORMAL_LAGS) {
        normalLags.remove();
      }
    }
  }

  /** The next epoch's level. {@code behind}: a committed epoch's logs are still uploading. */
  Level next(boolean storeFull, boolean behind) {
    boolean halfway = !operators(Level.NO_SOURCES).equals(operators(Level.EVERYTHING));
    Level next = level;
    if (storeFull || wasFull) {
      // Lack of space says nothing of speed, so there is no need to come back by steps.
      next = storeFull ? Level.NOTHING : Level.EVERYTHING;
    } else if (level == Level.NOTHING) {
      next = behind ? level : halfway && !calm() ? Level.NO_SOURCES : Level.EVERYTHING;
    } else if ((pressed || behind) && overloaded != null && overloaded.compareTo(level) >= 0) {
      next = level == Level.EVERYTHING && halfway ? Level.NO_SOURCES : Level.NOTHING;
      boolean certain = pressed || next == Level.NOTHING;
      probeAfter = certain ? PROBE_EPOCHS : Math.clamp(2L * probeAfter, 1, PROBE_EPOCHS);
    } else if (!behind && (calm() || epochsAtLevel >= probeAfter)) {
      next = Level.EVERYTHING;
    }
    epochsAtLevel = next == level ? epochsAtLevel + 1 : 1;
    level = next;
    wasFull = storeFull;
    overloaded = null;
    pressed = false;
    lag = Long.MAX_VALUE;
    return level;
  }

  private boolean calm() {
    long normal = normalLags.stream().sorted().skip(normalLags.size() / 2).findFirst().orElse(0L);
    return lag <= normal + normal / 2 + LAG_NOISE_MILLIS;
  }

  Set<String> operators(Level at) {
    Set<String> names = new TreeSet<>();
    for (Plan.Operator operator : version.plan().operators()) {
      boolean kept =
          at == Level.EVERYTHING || (at == Level.NO_SOURCES && operator.kind() != Plan.Kind.SOURCE);
      if (kept && version.submission().capture().contains(operator.name())) {
        names.add(operator.name());
      }
    }
    return names;
  }

  List<String> shed(Level at) {
    Set<String> names = operators(Level.EVERYTHING);
    names.removeAll(operators(at));
    return List.copyOf(names);
  }
}

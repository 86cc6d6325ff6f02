package dev.reprise.cluster.control;

import dev.reprise.cluster.control.Environment.Pressure;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Version;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how much to record while the store can't take it all. One choice holds for every node,
 * because nodes that each gave up different epochs would leave nothing whole to list.
 *
 * <p>It steps down only after a log was really lost. Recording nothing lasts just until the backlog
 * has drained, so that what is captured comes in runs of epochs.
 */
final class Shedding {
  enum Level {
    EVERYTHING,
    NO_SOURCES,
    NOTHING
  }

  static final String REASON = "shed under storage pressure";

  /** Sources are tried again after this many epochs, even if the store still looks slow. */
  private static final int PROBE_EPOCHS = 16;

  private final Version version;
  private Level level = Level.EVERYTHING;
  private @Nullable Level overloaded;
  private int epochsAtLevel;
  private long pressedAt = -1;
  private long choseAt;

  Shedding(Version version) {
    this.version = version;
  }

  void pressure(Pressure pressure, long now) {
    if (pressure != Pressure.NONE) {
      pressedAt = now;
    }
  }

  /** An epoch that was recorded at this level lost a log. */
  void overloaded(Level at) {
    if (overloaded == null || at.compareTo(overloaded) > 0) {
      overloaded = at;
    }
  }

  /** The next epoch's level. {@code behind}: a committed epoch's logs are still uploading. */
  Level next(boolean storeFull, boolean behind, long now) {
    boolean pressed = pressedAt >= Math.min(choseAt, now - 2 * Context.BEAT_MILLIS);
    boolean halfway = !operators(Level.NO_SOURCES).equals(operators(Level.EVERYTHING));
    Level next = level;
    if (storeFull) {
      next = Level.NOTHING;
    } else if (level == Level.NOTHING) {
      next = behind ? level : halfway ? Level.NO_SOURCES : Level.EVERYTHING;
    } else if (pressed && overloaded != null && overloaded.compareTo(level) >= 0) {
      next = level == Level.EVERYTHING && halfway ? Level.NO_SOURCES : Level.NOTHING;
    } else if (!pressed || epochsAtLevel >= PROBE_EPOCHS) {
      next = Level.EVERYTHING;
    }
    epochsAtLevel = next == level ? epochsAtLevel + 1 : 1;
    level = next;
    overloaded = null;
    choseAt = now;
    return level;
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

  List<String> shed() {
    Set<String> names = operators(Level.EVERYTHING);
    names.removeAll(operators(level));
    return List.copyOf(names);
  }
}

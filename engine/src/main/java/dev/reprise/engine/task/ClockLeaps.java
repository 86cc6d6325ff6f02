package dev.reprise.engine.task;

import dev.reprise.store.manifest.SourceNotes;
import dev.reprise.store.manifest.SourceNotes.Leap;
import dev.reprise.store.manifest.TaskSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Judges a record that takes its partition's watermark some way past the clock, as a wrong zone
 * does. {@link FutureTimes} lets that in, since simulated times leap so too.
 *
 * <p>The leap is wrong at once if the input's times have kept pace with the clock. Otherwise it is
 * in doubt until times go on in like steps, and is wrong if it would first make a sound record
 * late. A live input's record that was refused stays so, also once the clock has reached its time.
 */
final class ClockLeaps {
  /** More than a clock is out by, and less than any two zones differ. */
  private static final long SLACK = Duration.ofMinutes(10).toMillis();

  /** For how long event times must keep pace with the clock. */
  private static final long PACE_MILLIS = 1000;

  private static final long ASK_EVERY_MILLIS = 10_000;

  /** What a record shows. */
  enum Finding {
    NOTHING,
    DOUBTFUL_LEAP,
    WRONG_LEAP,
    /** It is sound, and the leap that was in doubt would make it late. */
    MADE_LATE
  }

  private final LongSupplier clock;
  private final Supplier<List<TaskSnapshot>> lastCommit;
  private final long watermarkDelay;

  /** Gives the exception of the crash that the input has yet to get past. Null if it need not. */
  private @Nullable Supplier<String> lastCrash;

  private boolean askedForCrash;
  private long refusedTime = Long.MIN_VALUE;
  private boolean live;
  private @Nullable Leap doubted;

  private long now;
  private long askedAt;
  private long pacedAt;
  private long pacedTime = Long.MIN_VALUE;

  /** The watermark that the input, or a consumer of it, has reached. */
  private long passed;

  /** Whether a record in the present could be late because of a leap. */
  private boolean wary;

  /** {@code lastCommit} has the input's other tasks too. It reads the store. */
  ClockLeaps(LongSupplier clock, Supplier<List<TaskSnapshot>> lastCommit, long watermarkDelay) {
    this.clock = clock;
    this.lastCommit = lastCommit;
    this.watermarkDelay = watermarkDelay;
  }

  /** For the replay of a crash. It refuses only the time that production did. */
  static ClockLeaps after(String exception, long watermarkDelay) {
    var leaps = new ClockLeaps(() -> Long.MAX_VALUE / 2, List::of, watermarkDelay);
    leaps.refusedTime = FutureTimes.refusedIn(exception);
    return leaps;
  }

  /** Starts from the input's snapshots. {@code crash} reads the store, and is asked at a leap. */
  void restore(List<TaskSnapshot> snapshots, Supplier<String> crash) {
    learnFrom(snapshots);
    lastCrash = live ? crash : null;
  }

  /** Takes over what the input's tasks had learnt at a commit. */
  private void learnFrom(List<TaskSnapshot> snapshots) {
    long highest = IdleWatermark.highestIn(snapshots);
    for (TaskSnapshot each : snapshots) {
      SourceNotes notes = each.sourceNotes();
      if (notes != null) {
        live |= notes.live();
        Leap leap = notes.leap();
        if (doubted == null && leap != null && highest <= leap.to() + SLACK) {
          doubted = leap;
        }
      }
    }
  }

  /** Call it before each read's records. */
  void begin(long watermarkInForce) {
    now = clock.getAsLong();
    passed = watermarkInForce;
    wary = doubted != null || refusedTime != Long.MIN_VALUE || isAhead(passed);
  }

  /** Whether a record that allows this watermark must be judged. Few are. */
  boolean looksAt(long allowed, long reached) {
    return wary
        || isAhead(allowed)
        || (lastCrash != null && !askedForCrash && allowed > reached + SLACK);
  }

  private boolean isAhead(long watermark) {
    return watermark > now + SLACK;
  }

  /** {@code before} is the watermark that the record follows, or {@link Long#MIN_VALUE}. */
  Finding judge(long allowed, long before) {
    if (allowed > before + SLACK && wasRefused(allowed + watermarkDelay)) {
      return Finding.WRONG_LEAP;
    }
    if (doubted != null && allowed > doubted.to() + SLACK) {
      doubted = goesOn(doubted, allowed) ? new Leap(doubted.from(), allowed) : null;
    }
    if (!isAhead(allowed)) {
      return isMadeLate(allowed, Math.max(before, passed)) ? Finding.MADE_LATE : Finding.NOTHING;
    }
    if (isAhead(before) || isAhead(passed) || allowed <= before + SLACK) {
      return Finding.NOTHING;
    }
    if (!live && before != Long.MIN_VALUE) {
      askOtherTasks();
    }
    if (live) {
      return Finding.WRONG_LEAP;
    }
    doubted = new Leap(before == Long.MIN_VALUE ? now - FutureTimes.LEAP : before, allowed);
    wary = true;
    return Finding.DOUBTFUL_LEAP;
  }

  /** A device in a wrong zone takes small steps after its leap. A simulation's steps are alike. */
  private boolean goesOn(Leap leap, long allowed) {
    return isAhead(allowed)
        && allowed <= now + FutureTimes.LEAP
        && allowed - leap.to() <= (leap.to() - leap.from()) / 2;
  }

  /** It asks again before it refuses, since that record may have been set aside meanwhile. */
  private boolean wasRefused(long time) {
    if (lastCrash != null && (!askedForCrash || time == refusedTime)) {
      refusedTime = FutureTimes.refusedIn(lastCrash.get());
      askedForCrash = true;
      wary |= refusedTime != Long.MIN_VALUE;
    }
    return time == refusedTime;
  }

  private boolean isMadeLate(long allowed, long watermark) {
    if (allowed + watermarkDelay + SLACK >= watermark) {
      return false;
    }
    if (doubted == null && isAhead(watermark)) {
      askOtherTasks();
    }
    return doubted != null
        && Math.abs(watermark - doubted.to()) <= SLACK
        && allowed + watermarkDelay > doubted.from();
  }

  private void askOtherTasks() {
    if (Math.abs(now - askedAt) >= ASK_EVERY_MILLIS) {
      askedAt = now;
      learnFrom(lastCommit.get());
    }
  }

  /** Call it after a read has raised its partition's watermark. */
  void rose(long watermark) {
    long time = watermark + watermarkDelay;
    if (live || time > now + SLACK || time < now - SLACK) {
      return;
    }
    long elapsed = now - pacedAt;
    if (pacedTime == Long.MIN_VALUE || elapsed >= PACE_MILLIS) {
      live = pacedTime != Long.MIN_VALUE && Math.abs(time - pacedTime - elapsed) <= elapsed / 2;
      pacedAt = now;
      pacedTime = time;
    }
  }

  boolean isLive() {
    return live;
  }

  @Nullable Leap doubted() {
    return doubted;
  }
}

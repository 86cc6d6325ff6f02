package dev.reprise.protocol;

import dev.reprise.store.manifest.FeatureLevel;
import java.util.List;
import java.util.Set;

/** What all the roles on one node share. */
public final class Context {
  public static final long TICK_MILLIS = 250;

  /** How often a node tells those who watch it that it lives. */
  public static final long BEAT_MILLIS = 500;

  /** How long a node may be silent before it is given up. */
  public static final long SILENCE_MILLIS = 4_500;

  /** The same for a node among prompt ones, if waiting is costly. */
  public static final long SHORT_SILENCE_MILLIS = 1_500;

  /** A node that is silent for longer is not prompt. */
  public static final long LATE_MILLIS = 1_000;

  /** How long a node may go without an answer from the store, while others have theirs. */
  public static final long STORE_SILENCE_MILLIS = 9_000;

  private static final long TROUBLE_MILLIS = 6_000;

  public final Member self;
  public final Environment env;
  public final Placement placement;
  public final FeatureLevel level;
  public final Patience patience;

  /** Tells the controller at once that a leader here has given its pipeline up. */
  public final Runnable resigned;

  public final SentErrands errands = new SentErrands(this);

  final RepeatedAsks repeatedAsks = new RepeatedAsks();

  private Roster roster = Roster.NONE;
  private Set<String> witnesses = Set.of();
  private boolean storeFullElsewhere;
  private boolean shuttingDown;
  private boolean stopping;
  private boolean recordsWaitElsewhere;
  private long recordsWaitUntil;
  private long mostCaptureBytes;
  private long tickedAt;
  private long tickedAtMonotonic;
  private long storeAnsweredAt;
  private long storeSteadySince;
  private long troubledUntil;
  private long wakingUntil;

  public Context(Member self, Environment env, Runnable resigned) {
    this.resigned = resigned;
    this.self = self;
    this.env = env;
    patience = env.patience();
    placement = new Placement(self);
    level = new FeatureLevel(env.levels());
    tickedAtMonotonic = env.monotonicMillis();
  }

  /**
   * The milliseconds for which this node has been running. Time that it spent paused or starved of
   * CPU does not count, so that it never blames another for a silence that it could not have heard.
   */
  public long now() {
    return tickedAt + Math.min(env.monotonicMillis() - tickedAtMonotonic, 2 * TICK_MILLIS);
  }

  /** Whether another node, last heard at that time, has been silent for longer than a limit. */
  public boolean silentSince(long heardAt, long limitMillis) {
    return now() - heardAt > patience.millis(limitMillis);
  }

  public void tick() {
    if (env.monotonicMillis() - tickedAtMonotonic > 2 * TICK_MILLIS) {
      trouble();
    }
    wakingUntil = hasJustStalled() ? now() + SILENCE_MILLIS : wakingUntil;
    tickedAt = now();
    tickedAtMonotonic = env.monotonicMillis();
  }

  /** Whether this node has lately stalled for so long that others may have hung up on it. */
  public boolean isWaking() {
    return hasJustStalled() || now() < wakingUntil;
  }

  private boolean hasJustStalled() {
    return env.monotonicMillis() - tickedAtMonotonic > SHORT_SILENCE_MILLIS;
  }

  /** Notes that work here is late or has failed, so that this node's health is worth checking. */
  public void trouble() {
    troubledUntil = now() + TROUBLE_MILLIS;
  }

  public boolean troubled() {
    return now() < troubledUntil;
  }

  public Roster roster() {
    return roster;
  }

  public void roster(Roster newest) {
    roster = newest;
    placement.roster(newest, now());
  }

  /** The ids of the nodes that may have told the store of lost commits before they joined. */
  public Set<String> witnesses() {
    return witnesses;
  }

  public void witnesses(List<String> ids) {
    witnesses = Set.copyOf(ids);
  }

  /** Whether this node's process has been told to end, and so has only seconds to drain. */
  public boolean stopping() {
    return stopping;
  }

  void beginStopping() {
    stopping = true;
  }

  /** Whether this node is about to stop, and no other could take its work. */
  public boolean shuttingDown() {
    return shuttingDown;
  }

  void shuttingDown(boolean now) {
    shuttingDown = now;
  }

  /** Whether any node has lately been refused a write for lack of space. */
  public boolean storeFull() {
    return storeFullElsewhere || env.storeFull();
  }

  public void newsOfTheStore(boolean full, boolean recordsWait, long mostCaptureBytes) {
    storeFullElsewhere = full;
    recordsWaitElsewhere = recordsWait;
    this.mostCaptureBytes = mostCaptureBytes;
  }

  /** The most that any pipeline could give up to a full store, as the controller last said. */
  public long mostCaptureBytes() {
    return mostCaptureBytes;
  }

  /** Notes that a pipeline which is led here is late with a commit while the store is full. */
  public void recordsWaitHere() {
    recordsWaitUntil = now() + 2 * TICK_MILLIS;
  }

  public boolean ownRecordsWait() {
    return now() < recordsWaitUntil || env.awaitsRoom();
  }

  /** Whether that is so on any node. */
  public boolean recordsWait() {
    return recordsWaitElsewhere || ownRecordsWait();
  }

  public void storeAnswered() {
    if (storeSilentMillis() > SILENCE_MILLIS) {
      storeSteadySince = now();
    }
    storeAnsweredAt = now();
  }

  public long storeSilentMillis() {
    return now() - storeAnsweredAt;
  }

  /** For how long the store has answered this node without a break. */
  public long storeSteadyMillis() {
    return storeSilentMillis() > SILENCE_MILLIS ? 0 : storeAnsweredAt - storeSteadySince;
  }

  /** Whether another node's long wait for the store is that node's fault, and not the store's. */
  public boolean cutOffFromStore(long itsSilentMillis) {
    return itsSilentMillis > patience.millis(STORE_SILENCE_MILLIS)
        && storeSteadyMillis() > STORE_SILENCE_MILLIS;
  }

  /** How long to wait before looking again at something that has been quiet for so long. */
  public static long recheckMillis(long quietMillis) {
    return Math.clamp(quietMillis, 15_000, 3_600_000);
  }

  /** Doubles from {@code firstMillis} with each failure, up to {@code maxMillis}. */
  public static long backOff(long firstMillis, long earlierFailures, long maxMillis) {
    return Math.min(maxMillis, firstMillis << Math.min(earlierFailures, 20));
  }
}

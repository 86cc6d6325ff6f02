package dev.reprise.cluster.leader;

import dev.reprise.connect.Connectors;
import dev.reprise.protocol.BlockingJob;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.Earmarks;
import dev.reprise.protocol.Request;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.upload.UploadQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a pipeline's storage bounded. It expires captures by age, by the byte budget and while
 * commits wait for room in the store, and has the {@link Sweeper} delete what that frees.
 */
final class Housekeeper {
  /** How long news that the store is full goes on arriving after it has room again. */
  private static final long FULL_ECHO_MILLIS = 4_000;

  /** Space set aside so that a full store can't refuse the change that would free some. */
  private static final int RESERVE_BYTES = 256 << 10;

  private final Context context;
  private final Store store;
  private final String reserve;
  private final String intentReserve;
  private final Earmarks earmarks;
  private final PendingCaptures captures;
  private final Shedding shedding;
  private final RestoreGuard guard;
  private final Sweeper sweeper;
  private final BlockingJob reserver;
  private final RoomProbe probe;

  /** Whether commits wait for room, and it has no capture to give up for them. */
  private boolean hasNoShare;

  private long writtenAt;
  private boolean reserved;
  private boolean reservedForOutputs;
  private boolean writeRefused;
  private boolean lastWriteSpent;
  private volatile boolean spendsBoth;
  private long published;
  private boolean outputsLag;
  private boolean reserveRefused;
  private boolean fullSinceCommit;
  private long consideredAt;
  private long term;
  private long lastAttempt;
  private long lastEpoch = -1;
  private long committedAt;

  Housekeeper(
      Context context,
      String pipeline,
      Manifest manifest,
      PendingCaptures captures,
      Shedding shedding,
      RestoreGuard guard,
      Runnable wake) {
    this.guard = guard;
    this.captures = captures;
    this.shedding = shedding;
    this.context = context;
    store = context.env.store();
    reserve = Layout.reserve(pipeline);
    intentReserve = Layout.intentReserve(pipeline);
    earmarks = new Earmarks(store, pipeline);
    sweeper = new Sweeper(context, manifest, guard, wake);
    reserver = new BlockingJob(context, "set space aside", wake);
    probe = new RoomProbe(context, pipeline, wake);
  }

  @Nullable String problem() {
    return sweeper.problem();
  }

  /**
   * Whether the store has refused a write for lack of space, and a commit that is due has yet to
   * show room. A full S3 server gives that reason for only some of the writes that it fails.
   */
  boolean storeSeemsFull() {
    return fullSinceCommit || context.storeFull();
  }

  /** Whether the objects of all that was purged or evicted have been deleted. */
  boolean evictionsSwept(History history) {
    return sweeper.evictionsSwept(history);
  }

  /** Whether all that a purge takes has left the store. Asking moves that work on. */
  boolean finishPurge(Request.Purge purge, History history) {
    return evictionsSwept(history) && sweeper.erasePacks(purge, history);
  }

  /** When an ended pipeline next needs it, or null if it is not done for now. */
  @Nullable Long nextDue(History history) {
    if (!sweeper.done(history) || reserver.running() || full()) {
      return null;
    }
    return guard.keepsFromAging(history)
        ? Long.MAX_VALUE
        : RestPolicy.nextDue(history, context.env.wallMillis());
  }

  /** Adds what has expired or been collected. It seldom causes a write unless {@code writing}. */
  void propose(ChangeDraft draft, boolean writing, long wroteAt) {
    long now = draft.nowMillis();
    History base = draft.history();
    Retention retention = base.version().submission().retention();
    // One round of eviction must be swept, and have had time to help, before the next.
    boolean due =
        full()
            && context.recordsWait()
            && evictionsSwept(base)
            && sweeper.millisSinceEviction() >= FULL_ECHO_MILLIS;
    long share = due ? shareOfRound(base) : 0;
    boolean makeRoom = share > 0;
    hasNoShare = due && !makeRoom;
    long patience = base.ended() ? Math.clamp(retention.millis() / 100, 1_000, 60_000) : 60_000;
    if (!writing && !makeRoom && context.now() - Math.max(wroteAt, consideredAt) < patience) {
      return;
    }
    consideredAt = context.now();
    boolean ages = !guard.keepsFromAging(base);
    if (ages) {
      Expiry.byAge(base, now).forEach(draft::add);
    }
    long bytes = Expiry.captureBytes(draft.history());
    if (makeRoom || (ages && bytes > retention.budgetBytes())) {
      long round = Expiry.afterEviction(bytes);
      long target = makeRoom ? Math.max(round, bytes - share) : retention.budgetBytes() / 10 * 9;
      Expiry.downTo(draft.history(), now, target).forEach(draft::add);
    }
    List<Long> collected = sweeper.unrecorded(base);
    boolean oldCrash =
        base.ended() && base.crashes().stream().anyMatch(crash -> !base.retains(crash, now));
    if (!collected.isEmpty() || oldCrash) {
      draft.add(new Entry.Collected(collected));
    }
  }

  /** Holds are allowed for only while the store is full, since that goes through every epoch. */
  long evictableBytes(History history) {
    long held = full() ? Expiry.heldBytes(history, context.env.wallMillis()) : 0;
    return Expiry.captureBytes(history) - held;
  }

  /**
   * The most that it is to give up in a round of eviction. A round brings all pipelines down to
   * what it leaves of the one that has the most, and so takes nothing from smaller ones.
   */
  private long shareOfRound(History history) {
    long own = evictableBytes(history);
    long most = context.mostCaptureBytes();
    return own >= most ? own : Math.max(0, own - Expiry.afterEviction(most));
  }

  /** Notes how the manifest's last write or read ended. */
  void manifestFailure(@Nullable Exception failure) {
    writeRefused = failure instanceof StoreFull;
    writtenAt = writeRefused ? writtenAt : context.now();
  }

  /**
   * A change that only makes room, if even the reserve left too little for the last one. Otherwise
   * null.
   */
  @Nullable ChangeDraft bareEviction(History base, ChangeDraft whole) {
    if (!writeRefused || !lastWriteSpent) {
      return null;
    }
    var bare = new ChangeDraft(base, whole.nowMillis());
    Expiry.downTo(base, whole.nowMillis(), Expiry.captureBytes(whole.history())).forEach(bare::add);
    return bare.entries().isEmpty() ? null : bare;
  }

  /** Whether the write of this change must be preceded by {@link #deleteReserve}. */
  boolean spendsReserve(ChangeDraft draft) {
    boolean spends =
        writeRefused && draft.entries().stream().anyMatch(e -> leadsToRoom(e) || freesOutput(e));
    spendsBoth = spends && lastWriteSpent && draft.entries().stream().anyMatch(this::freesOutput);
    reservedForOutputs &= !spendsBoth;
    reserved &= !spends;
    lastWriteSpent = spends;
    return spends;
  }

  /** Whether an entry makes garbage, or must be written before one that does. */
  private static boolean leadsToRoom(Entry entry) {
    return switch (entry) {
      case Entry.Expired _, Entry.Purged _, Entry.Gap _, Entry.Collected _, Entry.Held _ -> true;
      case Entry.AttemptStarted _, Entry.AttemptEnded _, Entry.Upgraded _, Entry.Stopped _ -> true;
      case Entry.Cancelled _, Entry.Finished _, Entry.HandedOver _, Entry.TakenOver _ -> true;
      default -> false;
    };
  }

  private boolean freesOutput(Entry entry) {
    return outputsLag && entry instanceof Entry.Published it && it.epoch() > published;
  }

  /** Blocks. */
  void deleteReserve(List<Entry> entries) throws IOException {
    earmarks.makeRoomFor(entries);
    if (spendsBoth) {
      store.delete(intentReserve);
    }
  }

  void step(History history, @Nullable Attempt attempt) {
    reserveRefused = reserver.failure() instanceof StoreFull && !history.epochs().isEmpty();
    watchCommits(history, attempt);
    sweeper.step(history, full(), () -> forfeit(history, attempt));
    reserved &= !context.storeFull(); // Any node may then spend it.
    // An election or a node's start may have spent it while no upload saw that the store was full.
    if (term != context.roster().term() || lastAttempt != history.attempt()) {
      reserved &= Expiry.captureBytes(history) == 0;
    }
    term = context.roster().term();
    lastAttempt = history.attempt();
    published = history.published();
    outputsLag = history.lastEpoch() - published >= Publisher.BACKLOG_EPOCHS / 2;
    boolean outputsNeedRoom =
        outputsLag
            || !history.version().submission().outputs().values().stream()
                .allMatch(Connectors::isFolder);
    if ((!reserved || (outputsNeedRoom && !reservedForOutputs))
        && reserver.idle()
        && !writeRefused
        && !context.storeFull()
        && !history.epochs().isEmpty()) {
      reserver.run(
          () -> {
            store.put(reserve, ByteBuffer.allocate(RESERVE_BYTES));
            if (outputsNeedRoom) {
              store.put(intentReserve, ByteBuffer.allocate(RESERVE_BYTES));
            }
            return true;
          },
          _ -> {
            reserved = true;
            reservedForOutputs = outputsNeedRoom;
          });
    }
  }

  private void watchCommits(History history, @Nullable Attempt attempt) {
    Submission submission = history.version().submission();
    long epochMillis = submission.longestEpochMillis();
    boolean between = attempt != null && attempt.isBetweenBarriers();
    boolean notDue = submission.epochMillis() == Submission.BY_WORK && between;
    if (!full() || writeRefused) {
      shedding.relieved(false);
    } else if (history.lastEpoch() != lastEpoch
        && fullSinceCommit
        && context.now() - committedAt > epochMillis + FULL_ECHO_MILLIS) {
      // Giving up logs would have helped sooner, so the room has come from elsewhere.
      shedding.relieved(true);
    } else if (history.lastEpoch() != lastEpoch
        && shedding.active()
        && !shedding.isRelieved()
        && context.now() - committedAt < FULL_ECHO_MILLIS / 3) {
      // Such short epochs would be shed by the dozen before the news had ended.
      probe.ask(history, () -> shedding.relieved(true));
    }
    if (history.lastEpoch() != lastEpoch) {
      probe.learn(history);
    }
    if (history.lastEpoch() != lastEpoch || history.ended() || history.stopped() || notDue) {
      lastEpoch = history.lastEpoch();
      committedAt = context.now();
      fullSinceCommit = false;
    } else if (full()) {
      fullSinceCommit = true;
      if (context.now() - committedAt > epochMillis + Math.max(1_000, epochMillis / 2)
          || (!between && context.now() - writtenAt >= UploadQueue.HELD_UP_MILLIS)) {
        context.recordsWaitHere();
        shedding.relieved(false);
      }
    } else if (between) {
      fullSinceCommit = false;
    }
  }

  /** Once no capture can be expired, the logs being uploaded are all that can make room. */
  private Set<Long> forfeit(History history, @Nullable Attempt attempt) {
    boolean desperate =
        full()
            && !shedding.isRelieved()
            && (writeRefused
                || hasNoShare
                || Expiry.downTo(history, context.env.wallMillis(), 0).isEmpty());
    long open =
        attempt != null && attempt.number() == history.attempt() && !attempt.isHandingOver()
            ? attempt.openEpoch()
            : 0;
    return desperate ? captures.forfeit(history.attempt(), open) : Set.of();
  }

  private boolean full() {
    return writeRefused || context.storeFull() || reserveRefused;
  }
}

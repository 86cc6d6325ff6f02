package dev.reprise.runtime.exchange;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One producer's end of a shuffle. Its public methods belong to the producer's thread. */
public final class Outlet {
  /**
   * Any credit lets a batch go, so large records could otherwise wait at every consumer at once.
   */
  private static final int MOST_OVERDRAFT_BYTES = 2 << 20;

  /**
   * What a producer has told its consumers, and last heard from them.
   *
   * @param room by consumer that moves with it, the bytes that it may leave waiting for that one
   */
  public record Said(
      long watermark,
      long idleness,
      List<Integer> woken,
      long consumersWatermark,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, Long> room) {
    /** For a producer that opens no sooner than those consumers. */
    public Said withoutRoom() {
      return new Said(watermark, idleness, woken, consumersWatermark, null);
    }
  }

  private final SendingEnd end;
  private final int producer;
  private final Runnable wake;

  /** The consumers that have had records, and so were woken, since it last said that it is idle. */
  private final BitSet woken = new BitSet();

  /** How many barriers the producer has sent in this attempt. */
  private long epoch;

  private long saidWatermark = Long.MIN_VALUE;
  private long saidIdleness = Idleness.AWAKE;
  private boolean spoken;

  /** Whether it has been idle ever since its last barrier, and tasks moved at that. */
  private boolean idleSinceMove;

  private volatile boolean unsent;
  private volatile int lastBlockedBy;
  private int lastConsumer;
  private volatile boolean awaitsSending;
  private volatile boolean awaitsGrant;
  private volatile boolean awaitsWatermark;

  Outlet(SendingEnd end, int producer, long epoch, Runnable wake) {
    this.end = end;
    this.epoch = epoch;
    this.producer = producer;
    this.wake = wake;
  }

  public String target() {
    return end.shuffle.target();
  }

  /** The producer's route to the first consumer. */
  public int firstRoute() {
    return end.shuffle.firstRoute();
  }

  /** The size at which a batch that begins now should go, so that no barrier waits long for it. */
  public int batchBytes(int consumer) {
    return end.batchBytes(consumer, epoch);
  }

  /** Sends a batch once it has credit. Nothing else may be sent while this {@link #isBlocked}. */
  public void send(int consumer, Batch batch) {
    noteSent(consumer, batch);
    lastConsumer = consumer;
    unsent = true;
    if (end.accounts.get(consumer).send(this, batch) && end.hurries) {
      nodeOf(consumer).hurry();
    }
  }

  /** Sends without credit, as the last records before a barrier may. */
  public void sendAtOnce(int consumer, Batch batch) {
    noteSent(consumer, batch);
    end.accounts.get(consumer).sendAtOnce(this, batch);
  }

  private void noteSent(int consumer, Batch batch) {
    if (saidIdleness != Idleness.AWAKE) {
      woken.set(consumer, !Idleness.is(batch.watermark()));
    }
  }

  /** Whether the last batch still waits for credit. If so, the producer is woken when it goes. */
  public boolean isBlocked() {
    if (unsent) {
      lastBlockedBy = lastConsumer;
      awaitsSending = true;
    }
    return unsent;
  }

  /** Whether too much is in flight beyond the credit. If so, the next grant wakes the producer. */
  public boolean isOverdrawn() {
    awaitsGrant = true;
    return end.accounts.stream().mapToLong(it -> it.overdraft(epoch)).sum() > MOST_OVERDRAFT_BYTES;
  }

  /** The {@link Peer#OWN_SHARE} of the consumer that last blocked it. Any thread may ask. */
  public double consumersOwnShare() {
    return end.accounts.get(lastBlockedBy).ownPercent / 100.0;
  }

  public boolean hasSpoken() {
    return spoken;
  }

  /** Says that the producer has input, unless the consumers know. */
  public void sayAwake() {
    if (!spoken || saidIdleness != Idleness.AWAKE) {
      announce(saidWatermark, null);
    }
  }

  /** Whether some consumer has yet to hear that the producer stands so. */
  public boolean isNews(long watermark, long idleness) {
    return isNewsToAll(watermark, idleness) || !woken.isEmpty();
  }

  private boolean isNewsToAll(long watermark, long idleness) {
    return !spoken || saidWatermark < watermark || saidIdleness != idleness;
  }

  /**
   * Says how the producer stands, after all its records so far. It is idle only once its watermark
   * has gone, so that may take two calls. Its first words tell consumers at once whether it has
   * input, since records of other producers may be waiting for that.
   *
   * @param last its last watermark short of the end, which consumers hear before the end
   */
  public void say(long watermark, long last, long idleness, @Nullable Barrier barrier) {
    if (!spoken && watermark != Long.MAX_VALUE && watermark != Inbox.WOKE) {
      announce(idleness == Idleness.AWAKE ? Inbox.WOKE : watermark, null);
    } else if (watermark == Long.MAX_VALUE && saidWatermark < last) {
      announce(last, null);
    }
    if (barrier != null || isNewsToAll(watermark, idleness)) {
      announce(
          idleness != Idleness.AWAKE && saidWatermark >= watermark ? idleness : watermark, barrier);
      return;
    }
    // Each of these follows a batch that had credit.
    for (int next = woken.nextSetBit(0); next >= 0; next = woken.nextSetBit(next + 1)) {
      sendAtOnce(next, Batch.saying(saidIdleness));
    }
  }

  private void announce(long said, @Nullable Barrier barrier) {
    if (said != saidIdleness) {
      woken.clear();
    }
    boolean idle = Idleness.is(said);
    saidIdleness = idle ? said : Idleness.AWAKE;
    saidWatermark = idle ? saidWatermark : said;
    spoken = true;
    if (barrier != null) {
      end.endEpoch(epoch);
    }
    end.announce(producer, epoch, said, barrier);
    if (idleSinceMove && !idle && barrier == null) {
      end.announceWakingBehindMove(producer, epoch, said);
    }
    idleSinceMove = idle && (barrier == null ? idleSinceMove : barrier.moves());
    epoch += barrier == null ? 0 : 1;
  }

  /** Closes it after the barrier at which its producer leaves the node. */
  public Said leave() {
    end.close(this);
    return new Said(
        saidWatermark,
        saidIdleness,
        woken.stream().boxed().toList(),
        consumersWatermark(),
        end.roomOfOne);
  }

  /** Goes on from the outlet that the producer had on another node. */
  public void takeOver(Said said) {
    saidWatermark = said.watermark;
    saidIdleness = said.idleness;
    spoken = true;
    said.woken.forEach(woken::set);
    var _ = end.raiseConsumersWatermark(said.consumersWatermark);
    if (said.room != null) {
      said.room.forEach((consumer, bytes) -> end.accounts.get(consumer).addRoom(epoch, bytes));
    }
  }

  /**
   * Has one consumer send its watermark, which wakes the producer if it has risen. The producer
   * must have said how it stands, and may now be {@link #isBlocked blocked}.
   */
  public void askForWatermark() {
    awaitsWatermark = true;
    long said = saidIdleness == Idleness.AWAKE ? saidWatermark : saidIdleness;
    send(producer % end.accounts.size(), Batch.saying(said));
  }

  /** The highest watermark that any consumer is known to have. */
  public long consumersWatermark() {
    return end.consumersWatermark();
  }

  /** Whether a consumer, or a task behind it, has timers to catch up with before more input. */
  public boolean paused() {
    return end.paused();
  }

  long epoch() {
    return epoch;
  }

  Peer nodeOf(int consumer) {
    return end.nodeOf(consumer, epoch);
  }

  int channel() {
    return end.shuffle.firstChannel() + producer;
  }

  boolean isWaiting() {
    return unsent;
  }

  void sent() {
    unsent = false;
    if (awaitsSending) {
      awaitsSending = false;
      wake();
    }
  }

  void granted(boolean watermarkRose) {
    if (awaitsGrant || (watermarkRose && awaitsWatermark)) {
      awaitsGrant = false;
      awaitsWatermark = false;
      wake();
    }
  }

  void wake() {
    wake.run();
  }
}

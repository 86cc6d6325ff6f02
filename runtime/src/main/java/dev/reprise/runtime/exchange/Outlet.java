package dev.reprise.runtime.exchange;

import dev.reprise.store.manifest.Plan;
import java.util.concurrent.atomic.AtomicInteger;

/** The producer's end of one channel. */
public final class Outlet {
  private final Peer peer;
  private final int consumer;
  private final int channel;
  private final AtomicInteger credit;
  private final int window;
  private final EarnedCredit earned;
  private long sentBytes;
  private long sentWatermark = Long.MIN_VALUE;
  private long sentIdleness = Idleness.AWAKE;
  private boolean spoken;

  /** {@code channels} is how many the consumer has in all. It takes so many windows of credit. */
  public Outlet(
      Peer peer, Plan.Task consumer, int channel, int channels, int windows, EarnedCredit earned) {
    this.peer = peer;
    this.consumer = consumer.id();
    this.channel = channel;
    this.window = windows * Credit.window(channels);
    this.credit = new AtomicInteger(window);
    this.earned = earned;
  }

  public boolean hasCredit() {
    int left = credit.get();
    if (left > 0) {
      return true;
    }
    earned.review(sentBytes - (window - left), window);
    return credit.get() + earned.bytes() > 0; // Read again, as a grant may have missed the review.
  }

  /**
   * Sends at once. Only a barrier or a word of waking may go without credit, since they are few.
   */
  public void send(Batch batch) {
    int cost = Credit.cost(batch);
    sentBytes += cost;
    credit.addAndGet(-cost);
    boolean idle = Idleness.is(batch.watermark());
    sentIdleness = idle ? batch.watermark() : Idleness.AWAKE;
    sentWatermark = idle ? sentWatermark : batch.watermark();
    spoken = true;
    peer.deliver(consumer, channel, batch);
  }

  /** What is in flight beyond the channel's credit. */
  public int overdraft() {
    return Math.max(0, -(credit.get() + earned.bytes()));
  }

  /** Says that the producer has input, unless the consumer knows. */
  public void sayAwake() {
    if (!spoken || sentIdleness != Idleness.AWAKE) {
      send(new Batch(new byte[0], sentWatermark, null));
    }
  }

  public boolean isBehind(long watermark) {
    return sentWatermark < watermark;
  }

  /** Whether the consumer has yet to hear that the producer stands so. */
  public boolean isNews(long watermark, long idleness) {
    return !spoken || sentWatermark < watermark || sentIdleness != idleness;
  }

  /** What to send with no records. A producer is idle only once its watermark has gone. */
  public long toSay(long watermark, long idleness) {
    return idleness != Idleness.AWAKE && sentWatermark >= watermark ? idleness : watermark;
  }

  /** Takes credit back, from any thread, and returns whether there was none before. */
  public boolean grant(int bytes) {
    return credit.getAndAdd(bytes) + earned.bytes() <= 0;
  }
}

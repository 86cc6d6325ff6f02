package dev.reprise.runtime;

import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Handover;
import dev.reprise.runtime.exchange.Peer;
import dev.reprise.runtime.exchange.SourceNote;
import dev.reprise.store.Json;
import java.io.IOException;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One way between two nodes. It keeps its order, now and then stalls, and drops all once cut. */
final class SlowWire implements Peer {
  private interface Frame {
    void giveTo(Peer node) throws IOException;
  }

  private final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
  private final AtomicInteger underWay = new AtomicInteger();
  private final Thread carrier;
  private final Predicate<SourceNote> loses;

  /** Nothing passes until it is done. */
  volatile CompletableFuture<?> stall = CompletableFuture.completedFuture(null);

  SlowWire(
      Supplier<Peer> to, long seed, Predicate<SourceNote> loses, Consumer<Throwable> onFailure) {
    this.loses = loses;
    var random = new Random(seed);
    carrier =
        Thread.startVirtualThread(() -> {
          try {
            while (true) {
              Frame next = frames.take();
              stall.get();
              if (random.nextInt(40) == 0) {
                Thread.sleep(random.nextInt(10));
              }
              next.giveTo(to.get());
              underWay.decrementAndGet();
            }
          } catch (InterruptedException _) {
            // It has been cut.
          } catch (IOException | ExecutionException | RuntimeException e) {
            onFailure.accept(e);
          }
        });
  }

  private void add(Frame frame) {
    underWay.incrementAndGet();
    frames.add(frame);
  }

  boolean isEmpty() {
    return underWay.get() == 0;
  }

  void cut() {
    carrier.interrupt();
  }

  @Override
  public void deliver(int task, int channel, Batch batch) {
    add(node -> node.deliver(task, channel, batch));
  }

  @Override
  public void announce(int shuffle, int producer, long watermark, Barrier barrier) {
    add(node -> node.announce(shuffle, producer, watermark, barrier));
  }

  @Override
  public void grant(int shuffle, int consumer, int bytes, long consumerWatermark) {
    add(node -> node.grant(shuffle, consumer, bytes, consumerWatermark));
  }

  @Override
  public void handOver(int task, Handover handover) {
    add(node -> node.handOver(task, Json.parse(Json.bytes(handover), Handover.class)));
  }

  @Override
  public void stopped(int seat, long millis) {
    add(node -> node.stopped(seat, millis));
  }

  @Override
  public void note(SourceNote note) {
    add(node -> {
      if (!loses.test(note)) {
        node.note(Json.parse(Json.bytes(note), SourceNote.class));
      }
    });
  }
}

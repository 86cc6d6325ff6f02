package dev.reprise.protocol.net;

import dev.reprise.host.Beats;
import dev.reprise.protocol.Member;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Handover;
import dev.reprise.runtime.exchange.Peer;
import dev.reprise.runtime.exchange.SourceNote;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What this process sends to one other, from the first call until a connection between them ends. A
 * link writes to one socket only and never reconnects: when it closes, each of its streams is told,
 * and later traffic takes a new link. So a batch can't arrive after an earlier one was lost.
 *
 * <p>Messages go first, and streams take turns. Batches wait here until the socket has room, and a
 * large one goes in pieces, so a message queues behind at most the socket's buffers.
 *
 * <p>A quiet link sends at once. A busy one is flushed by its event loop's own timer, or when a
 * packet is full, so that tasks seldom pay for waking the loop, and small batches and grants share
 * system calls. One that is {@linkplain Peer#hurry hurried} sends at once for a moment.
 */
final class Link {
  /**
   * How long a link stays hurried. One whose ticks are under a quarter of this never needs to be.
   */
  private static final long HURRY_NANOS = 64_000_000;

  private final Transport transport;
  private final Member remote;
  private final boolean onlyMessages;

  /** Only the socket's event loop uses it. */
  private final PacketWriter packet = new PacketWriter();

  private final CompletableFuture<Void> settled = new CompletableFuture<>();

  // Tasks take no lock here. One that waited for it would keep the network's thread waiting too,
  // for as long as it then queued for a core.
  private final Queue<Stream> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean flushQueued = new AtomicBoolean();
  private volatile boolean timerRunning;
  private volatile long hurriedAt = System.nanoTime() - HURRY_NANOS;
  private volatile @Nullable Channel writtenTo;

  // The rest is guarded by this.
  private final Queue<Consumer<PacketWriter>> messages = new ArrayDeque<>();
  private final Set<Stream> streams = new HashSet<>();

  /** The first is written to. There is a second only if both ends called at the same moment. */
  private final List<Channel> sockets = new ArrayList<>();

  /** A large batch of which some has been sent. Only messages pass it. */
  private @Nullable Sending sending;

  private boolean called;
  private boolean answered;
  private @Nullable String closeReason;

  Link(Transport transport, Member remote, boolean onlyMessages) {
    this.onlyMessages = onlyMessages;
    this.transport = transport;
    this.remote = remote;
  }

  Member remote() {
    return remote;
  }

  boolean onlyMessages() {
    return onlyMessages;
  }

  /** Whether messages to the same process take another link. */
  boolean onlyBatches() {
    return !onlyMessages && transport.betweenNodes(remote);
  }

  /** Starts to connect, unless that is done or under way. */
  synchronized void call() {
    if (!called && sockets.isEmpty() && closeReason == null) {
      called = true;
      transport.call(this);
    }
  }

  /** Runs {@code action}, which must not block, once this link has connected or closed. */
  void whenSettled(Runnable action) {
    var _ = settled.thenRun(action);
  }

  /** Whether the other end may be calling for this link. It calls once for each of its own. */
  synchronized boolean answerOnce() {
    boolean first = !answered;
    answered = true;
    return first;
  }

  synchronized void attach(Channel socket) {
    if (closeReason != null) {
      var _ = socket.close();
      return;
    }
    sockets.add(socket);
    writtenTo = sockets.getFirst();
    settled.complete(null);
    flushSoon();
  }

  /** Sends a frame ahead of every stream's. */
  synchronized void sendFirst(Consumer<PacketWriter> message) {
    if (closeReason == null) {
      messages.add(message);
      call();
      flushSoon();
    }
  }

  /** Opens a stream, whose loss is reported to {@code onLoss} with the reason. */
  Stream open(String attempt, Consumer<String> onLoss, LongSupplier tickNanos) {
    Stream stream = new Stream(attempt, onLoss, tickNanos);
    String reason;
    synchronized (this) {
      reason = closeReason;
      if (reason == null) {
        streams.add(stream);
        return stream;
      }
    }
    stream.lose(reason);
    return stream;
  }

  void close(String reason) {
    List<Stream> lost;
    List<Channel> open;
    transport.forget(this);
    synchronized (this) {
      if (closeReason != null) {
        return;
      }
      closeReason = reason;
      lost = List.copyOf(streams);
      open = List.copyOf(sockets);
      messages.clear();
    }
    for (Channel socket : open) {
      var _ = socket.close();
    }
    if (onlyBatches()) {
      transport.listener().batchesCut(remote);
    } else {
      transport.listener().disconnected(remote, reason);
    }
    lost.forEach(stream -> stream.lose(reason));
    settled.complete(null);
  }

  void hurry() {
    hurriedAt = System.nanoTime();
    flushSoon();
  }

  private boolean waitsForTimer() {
    return timerRunning && System.nanoTime() - hurriedAt >= HURRY_NANOS;
  }

  void flushSoon() {
    Channel socket = writtenTo;
    if (socket == null || flushQueued.getAndSet(true)) {
      return;
    }
    try {
      socket.eventLoop().execute(() -> flush(socket, false));
    } catch (RejectedExecutionException e) {
      // The transport is closing, and this link with it.
    }
  }

  private void flush(Channel socket, boolean onTimer) {
    try {
      writePacket(socket, onTimer);
    } catch (RuntimeException | OutOfMemoryError e) {
      close("a packet could not be sent: " + e);
    }
  }

  private void writePacket(Channel socket, boolean onTimer) {
    boolean startTimer;
    long tick;
    synchronized (this) {
      if (onTimer) {
        timerRunning = false;
      } else {
        flushQueued.set(false);
      }
      while (!messages.isEmpty() && !packet.isFull()) {
        messages.remove().accept(packet);
      }
      boolean hasData = socket.isWritable() && takeFromStreams();
      startTimer = hasData && !timerRunning;
      if (startTimer) {
        timerRunning = true;
      }
      tick = startTimer ? shortestTickNanos() : 0;
      if (packet.isFull()) {
        flushSoon();
      }
    }
    if (!packet.isEmpty()) {
      Connection.write(socket, packet.finish(socket.alloc()));
    }
    if (startTimer) {
      // Every link ticks at the same moments, so the loop wakes once for all of them.
      long delay = Beats.untilNext(System.nanoTime(), tick);
      var _ = socket.eventLoop().schedule(() -> flush(socket, true), delay, TimeUnit.NANOSECONDS);
    }
  }

  private long shortestTickNanos() {
    return streams.stream().mapToLong(stream -> stream.tickNanos.getAsLong()).min().orElse(1);
  }

  private boolean takeFromStreams() {
    boolean any = !waiting.isEmpty() || sending != null;
    if (sending != null && !packet.isFull()) {
      sendMore(sending);
    }
    while (!waiting.isEmpty() && !packet.isFull()) {
      Stream stream = waiting.remove();
      packet.attempt(stream.attempt);
      for (Frame frame; !packet.isFull() && (frame = stream.frames.poll()) != null; ) {
        queuedBytes.addAndGet(-frame.bytes());
        if (stream.closed) {
          continue;
        }
        if (frame instanceof Delivery large && large.bytes() > 2 * PacketWriter.FULL_BYTES) {
          sendMore(new Sending(stream.attempt, large, 0));
        } else {
          frame.writeTo(packet);
        }
      }
      stream.inLine.set(false);
      if (!stream.frames.isEmpty()) {
        stream.joinLine();
      }
    }
    return any;
  }

  /** A piece fills the packet, so no other batch follows until this one has ended. */
  private void sendMore(Sending large) {
    Delivery whole = large.delivery;
    if (whole.bytes() - large.sent > PacketWriter.FULL_BYTES) {
      packet.piece(whole.batch, large.sent);
      sending = new Sending(large.attempt, whole, large.sent + PacketWriter.FULL_BYTES);
    } else {
      packet.attempt(large.attempt).deliver(whole.task, whole.channel, whole.batch, large.sent);
      sending = null;
    }
  }

  private record Sending(String attempt, Delivery delivery, int sent) {}

  private sealed interface Frame {
    int bytes();

    void writeTo(Peer packet);
  }

  private record Delivery(int task, int channel, Batch batch) implements Frame {
    @Override
    public int bytes() {
      return batch.length();
    }

    @Override
    public void writeTo(Peer packet) {
      packet.deliver(task, channel, batch);
    }
  }

  private record Announcement(int shuffle, int producer, long watermark, @Nullable Barrier barrier)
      implements Frame {
    @Override
    public int bytes() {
      return 0;
    }

    @Override
    public void writeTo(Peer packet) {
      packet.announce(shuffle, producer, watermark, barrier);
    }
  }

  private record Grant(int shuffle, int consumer, int credit, long watermark) implements Frame {
    @Override
    public int bytes() {
      return 0;
    }

    @Override
    public void writeTo(Peer packet) {
      packet.grant(shuffle, consumer, credit, watermark);
    }
  }

  private record Word(Consumer<Peer> frame) implements Frame {
    @Override
    public int bytes() {
      return 0;
    }

    @Override
    public void writeTo(Peer packet) {
      frame.accept(packet);
    }
  }

  private record Hurry() implements Frame {
    @Override
    public int bytes() {
      return 0;
    }

    @Override
    public void writeTo(Peer packet) {
      packet.hurry();
    }
  }

  /** One attempt's traffic on this link. Once closed or lost, it drops what it is given. */
  final class Stream implements Peer {
    private final String attempt;
    private final Consumer<String> onLoss;
    private final LongSupplier tickNanos;
    private final Queue<Frame> frames = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean inLine = new AtomicBoolean();
    private volatile boolean closed;

    private Stream(String attempt, Consumer<String> onLoss, LongSupplier tickNanos) {
      this.tickNanos = tickNanos;
      this.attempt = attempt;
      this.onLoss = onLoss;
    }

    @Override
    public void deliver(int task, int channel, Batch batch) {
      if (batch.length() > PacketFormat.MAX_PAYLOAD_BYTES) {
        lose(
            "a batch has %d bytes, but the limit is %d"
                .formatted(batch.length(), PacketFormat.MAX_PAYLOAD_BYTES));
      } else {
        add(new Delivery(task, channel, batch));
      }
    }

    @Override
    public void announce(int shuffle, int producer, long watermark, @Nullable Barrier barrier) {
      add(new Announcement(shuffle, producer, watermark, barrier));
      if (barrier != null) {
        flushSoon();
      }
    }

    @Override
    public void grant(int shuffle, int consumer, int bytes, long consumerWatermark) {
      add(new Grant(shuffle, consumer, bytes, consumerWatermark));
    }

    @Override
    public void handOver(int task, Handover handover) {
      add(new Word(packet -> packet.handOver(task, handover)));
      flushSoon();
    }

    @Override
    public void note(SourceNote note) {
      add(new Word(packet -> packet.note(note)));
      flushSoon();
    }

    @Override
    public void hurry() {
      if (tickNanos.getAsLong() >= HURRY_NANOS / 4) {
        add(new Hurry());
        Link.this.hurry();
      }
    }

    @Override
    public void stopped(int seat, long millis) {
      add(new Word(packet -> packet.stopped(seat, millis)));
    }

    private void add(Frame frame) {
      if (closed) {
        return;
      }
      long queued = queuedBytes.addAndGet(frame.bytes());
      frames.add(frame);
      joinLine();
      Channel socket = writtenTo;
      if (socket == null) {
        call();
      } else if ((!waitsForTimer() || queued >= PacketWriter.FULL_BYTES) && socket.isWritable()) {
        flushSoon();
      }
    }

    private void joinLine() {
      if (!inLine.getAndSet(true)) {
        waiting.add(this);
      }
    }

    private void lose(String reason) {
      if (close()) {
        onLoss.accept("lost the connection to node " + remote + ": " + reason);
      }
    }

    /** Returns whether it was open. */
    boolean close() {
      boolean unneeded;
      synchronized (Link.this) {
        if (closed) {
          return false;
        }
        closed = true;
        for (Frame frame; (frame = frames.poll()) != null; ) {
          queuedBytes.addAndGet(-frame.bytes());
        }
        streams.remove(this);
        unneeded = streams.isEmpty() && sockets.isEmpty() && !called && !answered;
      }
      if (unneeded) {
        transport.forget(Link.this);
      }
      return true;
    }
  }
}

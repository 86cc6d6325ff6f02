package dev.reprise.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Member;
import dev.reprise.protocol.Patience;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Peer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A listening transport that keeps whatever it is told. */
final class Party implements Transport.Listener, Peer, AutoCloseable {
  record Delivered(int task, int channel, ByteBuffer records, long watermark, Barrier barrier) {}

  record Granted(int task, int route, int bytes, long watermark) {}

  static final int MOST_STRANGERS = 32;

  /**
   * A message that holds up the thread that receives it, for longer than a connection may be
   * silent.
   */
  static final String PAUSE = "pause";

  /** One that holds it up until {@link #held} is released. */
  static final String HOLD = "hold";

  final Semaphore held = new Semaphore(0);

  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  /** Messages as strings, and frames, in order of arrival. */
  final BlockingQueue<Object> received = new LinkedBlockingQueue<>();

  final BlockingQueue<String> disconnections = new LinkedBlockingQueue<>();
  final BlockingQueue<String> losses = new LinkedBlockingQueue<>();
  final BlockingQueue<Query> queries = new LinkedBlockingQueue<>();
  final Transport transport;
  final Member member;

  Party(Secret secret) throws IOException {
    this(secret, LOOPBACK.getHostAddress());
  }

  Party(Secret secret, String advertisedHost) throws IOException {
    this(
        new Credential(0, Credential.NO_TOKEN, secret),
        advertisedHost,
        WireVersions.OF_THIS_RELEASE,
        Duration.ofMinutes(1));
  }

  Party(
      Credentials credentials,
      String advertisedHost,
      WireVersions versions,
      Duration renewalPatience)
      throws IOException {
    transport = new Transport(credentials, 1, this, Patience.USUAL, versions, renewalPatience);
    member = transport.listen(new InetSocketAddress(LOOPBACK, 0), advertisedHost, MOST_STRANGERS);
  }

  static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T next = queue.poll(30, TimeUnit.SECONDS);
    assertThat(next).as("something should have arrived").isNotNull();
    return next;
  }

  Exchange join(String attempt) {
    Exchange exchange = transport.exchange(attempt, losses::add);
    exchange.receiveInto(this);
    return exchange;
  }

  void ping(Member to, String message) {
    transport.sendAmongBatches(to, message.getBytes(UTF_8));
  }

  void say(Member to, String message) {
    transport.send(to, message.getBytes(UTF_8));
  }

  @Override
  public void received(Member from, byte[] message) {
    received.add(new String(message, UTF_8));
    if (new String(message, UTF_8).equals(PAUSE)) {
      pause();
    } else if (new String(message, UTF_8).equals(HOLD)) {
      held.acquireUninterruptibly();
    }
  }

  @Override
  public void queried(Query query) {
    queries.add(query);
  }

  @Override
  public void disconnected(Member peer, String reason) {
    disconnections.add(reason);
  }

  @Override
  public void batchesCut(Member node) {
    disconnections.add("batches");
  }

  @Override
  public void deliver(int task, int channel, Batch batch) {
    received.add(
        new Delivered(
            task,
            channel,
            ByteBuffer.wrap(batch.array(), 0, batch.length()),
            batch.watermark(),
            batch.barrier()));
  }

  @Override
  public void announce(int shuffle, int producer, long watermark, Barrier barrier) {
    received.add(new Delivered(shuffle, producer, null, watermark, barrier));
  }

  @Override
  public void grant(int task, int route, int bytes, long consumerWatermark) {
    received.add(new Granted(task, route, bytes, consumerWatermark));
  }

  @Override
  public void close() {
    transport.close();
  }

  private void pause() {
    try {
      Thread.sleep(7_500);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    received.add("awake");
  }
}

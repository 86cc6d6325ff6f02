package dev.reprise.protocol.net;

import dev.reprise.host.Threads;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Patience;
import dev.reprise.runtime.exchange.Peer;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A process's authenticated connections to the others, made when first needed. They carry the
 * control plane's messages, which may be lost, and attempts' batches, whose loss is reported.
 *
 * <p>Two nodes have one connection for batches and another for messages, and the second kind has a
 * thread of its own, so that no heartbeat waits behind data. A client has one for both.
 */
public final class Transport implements AutoCloseable {
  /** Called on the network's threads, so it must not block. */
  public interface Listener {
    /** If this throws, the connection is closed. */
    void received(Member from, byte[] message);

    /** The same, from a client. Only a listener that checks what a token allows may take more. */
    default void asked(Visitor client, byte[] message) {
      if (client.token() != Credential.NO_TOKEN) {
        throw new UnsupportedOperationException("this process takes no tokens");
      }
      received(client.member(), message);
    }

    /** The query must be answered, on another thread. Only nodes are asked. */
    default void queried(Query query) {
      throw new UnsupportedOperationException("a client answers no queries");
    }

    /** A connection ended or could not be made, so messages either way may have been lost. */
    void disconnected(Member peer, String reason);

    /** Bytes are arriving on a node's connection for batches. It is said about once a second. */
    default void batchesFlow(Member node) {}

    /** That connection ended or could not be made. It is said before any attempt is told. */
    default void batchesCut(Member node) {}
  }

  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;

  final WireVersions versions;
  final Patience patience;
  private final Credentials credentials;
  private final Duration renewalPatience;
  private final Set<SecretRenewal> renewals = ConcurrentHashMap.newKeySet();
  private final Tls tls = new Tls();
  private final Listener listener;
  private final EventLoopGroup loops;
  private final EventLoopGroup messageLoop;
  private final ExecutorService callers =
      Executors.newCachedThreadPool(Threads.shared("reprise-call"));
  private final Map<String, Link> links = new ConcurrentHashMap<>();
  private final Map<String, Link> messageLinks = new ConcurrentHashMap<>();
  private final Map<String, Peer> attempts = new ConcurrentHashMap<>();

  @SuppressWarnings("NullAway.Init") // A client has none, and nobody calls it.
  private volatile Strangers<Channel> strangers;

  /** The id is random, so a restarted process is a stranger to those that knew its predecessor. */
  private volatile Member self =
      new Member(HexFormat.of().formatHex(Secret.randomBytes(8)), "client", 0, 0);

  public Transport(Credentials credentials, int threads, Listener listener) {
    this(credentials, threads, listener, Patience.USUAL);
  }

  public Transport(Credentials credentials, int threads, Listener listener, Patience patience) {
    this(
        credentials,
        threads,
        listener,
        patience,
        WireVersions.OF_THIS_RELEASE,
        Duration.ofSeconds(Handshake.TIMEOUT_SECONDS));
  }

  Transport(
      Credentials credentials,
      int threads,
      Listener listener,
      Patience patience,
      WireVersions versions,
      Duration renewalPatience) {
    this.patience = patience;
    this.credentials = credentials;
    this.versions = versions;
    this.renewalPatience = renewalPatience;
    credentials.onNewSecret(() -> renewals.forEach(SecretRenewal::renew));
    this.listener = listener;
    this.loops = loops("reprise-net", threads);
    this.messageLoop = loops("reprise-messages", 1);
  }

  private static EventLoopGroup loops(String name, int threads) {
    var netty = new DefaultThreadFactory(name, true);
    ThreadFactory vital =
        work -> {
          Thread thread = netty.newThread(work);
          thread.setUncaughtExceptionHandler(Threads.VITAL);
          return thread;
        };
    return new MultiThreadIoEventLoopGroup(threads, vital, NioIoHandler.newFactory());
  }

  /** This process, which counts as a client until it listens. */
  public Member self() {
    return self;
  }

  /** Starts to take calls, which others are to make to {@code advertisedHost}. */
  public Member listen(InetSocketAddress address, String advertisedHost) throws IOException {
    return listen(address, advertisedHost, Strangers.mostSockets());
  }

  Member listen(InetSocketAddress address, String advertisedHost, int mostStrangers)
      throws IOException {
    strangers = new Strangers<>(mostStrangers, Transport::hangUp);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(onNewSocket(socket -> Connection.answer(this, socket)))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause()),
          bound.cause());
    }
    int port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
    Member node =
        new Member(self.id(), advertisedHost, port, Runtime.getRuntime().availableProcessors());
    if (Tls.guards(node)) {
      // Both take a while to make, which would hold up the first connections.
      tls.answering();
      tls.calling();
    }
    self = node;
    bound.channel().config().setAutoRead(true);
    return node;
  }

  /** Sends a message without blocking. One for a client is dropped unless it is connected. */
  public void send(Member to, byte[] message) {
    checkLength(message);
    Link link = to.port() == 0 ? links.get(to.id()) : link(to, betweenNodes(to));
    if (link != null) {
      link.sendFirst(packet -> packet.message(message));
    }
  }

  /** Sends a node a message on the connection for batches, to show that this still works. */
  public void sendAmongBatches(Member node, byte[] message) {
    checkLength(message);
    link(node).sendFirst(packet -> packet.message(message));
  }

  /** Asks a node a {@link Query}. Reading throws if the node fails or the connection is lost. */
  public InputStream query(Member node, byte[] request) {
    checkLength(request);
    return new ReplyInput(this, node, request);
  }

  /**
   * Opens this node's end of an attempt's traffic.
   *
   * @param attempt a name that no other attempt of any pipeline has
   * @param onLoss is told, on any thread, that batches may have been lost, and must fail the
   *     attempt
   */
  public Exchange exchange(String attempt, Consumer<String> onLoss) {
    return new Exchange(this, attempt, onLoss);
  }

  /** Sends the messages that are queued for open connections, and closes them. */
  @Override
  public void close() {
    callers.close();
    for (EventLoopGroup group : List.of(messageLoop, loops)) {
      group.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  Credentials credentials() {
    return credentials;
  }

  SecretRenewal keepRenewed(Handshake.Agreement agreed, Channel channel) {
    var renewal = new SecretRenewal(credentials, agreed, channel, renewalPatience);
    renewals.add(renewal);
    var _ = channel.closeFuture().addListener(_ -> renewals.remove(renewal));
    renewal.renew(); // The secret may have changed during the handshake.
    return renewal;
  }

  Strangers<Channel> strangers() {
    return strangers;
  }

  Tls tls() {
    return tls;
  }

  Listener listener() {
    return listener;
  }

  EventLoopGroup messageLoop() {
    return messageLoop;
  }

  boolean betweenNodes(Member remote) {
    return self.port() != 0 && remote.port() != 0;
  }

  Link link(Member remote) {
    return link(remote, false);
  }

  private Link link(Member remote, boolean forMessages) {
    return (forMessages ? messageLinks : links)
        .computeIfAbsent(remote.id(), _ -> new Link(this, remote, forMessages));
  }

  Link linkOfCaller(Member remote, boolean forMessages) {
    Link link = link(remote, forMessages);
    if (link.answerOnce()) {
      return link;
    }
    link.close("it gave the connection up, and called again");
    return linkOfCaller(remote, forMessages);
  }

  void forget(Link link) {
    (link.onlyMessages() ? messageLinks : links).remove(link.remote().id(), link);
  }

  void register(String attempt, Peer tasks) {
    attempts.put(attempt, tasks);
  }

  void unregister(String attempt) {
    attempts.remove(attempt);
  }

  Peer tasksOf(String attempt) {
    return attempts.getOrDefault(attempt, Peer.NOWHERE);
  }

  /** Connects from another thread, because looking a host's name up blocks. */
  void call(Link link) {
    try {
      callers.execute(() -> connect(link));
    } catch (RejectedExecutionException e) {
      // The transport is closing, and the link with it.
    }
  }

  private void connect(Link link) {
    if (link.remote().port() == 0) {
      link.close("the client has gone");
      return;
    }
    var address = new InetSocketAddress(link.remote().host(), link.remote().port());
    if (address.isUnresolved()) {
      link.close("its host's name can't be resolved; check its --advertise");
      return;
    }
    new Bootstrap()
        .group(link.onlyMessages() ? messageLoop : loops)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .disableResolver()
        .handler(onNewSocket(socket -> Connection.call(this, socket, link)))
        .connect(address)
        .addListener(connected -> {
          if (!connected.isSuccess()) {
            link.close(String.valueOf(connected.cause().getMessage()));
          }
        });
  }

  private static void hangUp(Channel socket) {
    var _ = socket.close();
  }

  private static void checkLength(byte[] message) {
    if (message.length > PacketFormat.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "a message has %d bytes, but the limit is %d"
              .formatted(message.length, PacketFormat.MAX_PAYLOAD_BYTES));
    }
  }

  private static ChannelInitializer<Channel> onNewSocket(Consumer<Channel> action) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel socket) {
        socket
            .config()
            .setWriteBufferWaterMark(
                new WriteBufferWaterMark(PacketWriter.FULL_BYTES, 2 * PacketWriter.FULL_BYTES))
            .setRecvByteBufAllocator(
                new AdaptiveRecvByteBufAllocator(1 << 10, 4 << 10, 2 * PacketWriter.FULL_BYTES));
        action.accept(socket);
      }
    };
  }
}

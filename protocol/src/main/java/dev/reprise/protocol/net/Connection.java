package dev.reprise.protocol.net;

import dev.reprise.data.bytes.Malformed;
import dev.reprise.protocol.Member;
import dev.reprise.runtime.exchange.Peer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One socket's life: it is authenticated, joins its link, and takes the link down when it ends. */
final class Connection extends ChannelInboundHandlerAdapter implements PacketReader.Frames {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int KEEP_ALIVE_SECONDS = 1;
  private static final int SILENCE_SECONDS = 6;
  private static final long FLOW_NANOS = 1_000_000_000;

  private final Transport transport;
  private final Channel channel;

  /** The listening end learns its link from the caller's first frame. */
  private @Nullable Link link;

  private String closeReason = "it closed the connection without authenticating";

  /** Counted one by one, so that a pause of this process, however long, adds only one. */
  private int silentSeconds;

  private long flowedAt = System.nanoTime();

  /** The caller's token. With one, it counts as a client, whatever it says of itself. */
  private long token = Credential.NO_TOKEN;

  private @Nullable SecretRenewal renewal;

  private Connection(Transport transport, Channel channel, @Nullable Link link) {
    this.transport = transport;
    this.channel = channel;
    this.link = link;
    if (transport.credentials().own().token() != Credential.NO_TOKEN) {
      closeReason =
          "it refused the token, which has been revoked or is of another cluster, or which a"
              + " restore has suspended";
    }
  }

  static void call(Transport transport, Channel channel, Link link) {
    if (Tls.guards(link.remote())) {
      channel.pipeline().addLast(encrypting(transport.tls().calling(), channel));
    }
    new Connection(transport, channel, link).install(Handshake.Role.CALLER, link.remote().id());
  }

  static void answer(Transport transport, Channel channel) {
    transport.strangers().arrived(channel);
    var _ = channel.closeFuture().addListener(_ -> transport.strangers().left(channel));
    if (Tls.guards(transport.self())) {
      channel.pipeline().addLast(encrypting(transport.tls().answering(), channel));
    }
    new Connection(transport, channel, null)
        .install(Handshake.Role.LISTENER, transport.self().id());
  }

  private static SslHandler encrypting(SslContext tls, Channel channel) {
    SslHandler handler = tls.newHandler(channel.alloc());
    handler.setHandshakeTimeoutMillis(0); // Our own handshake's limit covers it.
    return handler;
  }

  /** A write that fails closes the connection, so nothing is ever sent after something lost. */
  static void write(Channel channel, ByteBuf bytes) {
    channel.writeAndFlush(bytes).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private void install(Handshake.Role role, String listenerId) {
    channel
        .pipeline()
        .addLast(
            "handshake",
            new Handshake(
                transport.credentials(), transport.versions, role, listenerId, this::open))
        .addLast(this);
  }

  private void open(Handshake.Agreement agreed) {
    LOG.debug("Speaking wire version {} with {}", agreed.version(), channel.remoteAddress());
    closeReason = "the connection was closed";
    if (link == null) {
      transport.strangers().left(channel);
      token = agreed.credential().token();
    }
    channel.pipeline().addAfter("handshake", "packets", new PacketReader(this));
    if (link != null) {
      var hello = new PacketWriter().hello(transport.self(), link.onlyMessages());
      write(channel, hello.finish(channel.alloc()));
    }
    watch();
    if (agreed.credential().token() == Credential.NO_TOKEN) {
      renewal = transport.keepRenewed(agreed, channel);
    }
    if (link != null) {
      link.attach(channel);
    }
  }

  private void watch() {
    channel.pipeline().addBefore("packets", "idle", new IdleStateHandler(1, KEEP_ALIVE_SECONDS, 0));
  }

  @Override
  public void hello(Member caller, boolean forMessages) {
    if (link != null) {
      throw new Malformed("a second greeting");
    }
    if (token != Credential.NO_TOKEN && (caller.port() != 0 || forMessages)) {
      throw new Malformed("a node needs the cluster's secret");
    }
    Member known =
        token == Credential.NO_TOKEN
            ? caller
            : new Member(token + "/" + caller.id(), "client", 0, 0);
    link = transport.linkOfCaller(known, forMessages);
    if (forMessages) {
      moveToMessageLoop(link);
    } else {
      link.attach(channel);
    }
  }

  private void moveToMessageLoop(Link its) {
    channel.pipeline().remove("idle"); // Its timers would stay behind.
    ChannelFutureListener arrived =
        registered -> {
          if (registered.isSuccess() && channel.isActive()) {
            watch();
            its.attach(channel);
          } else {
            its.close(closeReason);
          }
        };
    var _ =
        channel
            .deregister()
            .addListener(_ -> {
              var _ = transport.messageLoop().register(channel).addListener(arrived);
            });
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (link != null && link.onlyBatches() && System.nanoTime() - flowedAt >= FLOW_NANOS) {
      flowedAt = System.nanoTime();
      transport.listener().batchesFlow(link.remote());
    }
  }

  @Override
  public void message(byte[] message) {
    if (greeted().remote().port() == 0) {
      transport.listener().asked(visitor(), message);
    } else {
      transport.listener().received(greeted().remote(), message);
    }
  }

  @Override
  public void proof(byte[] proof) {
    if (renewal != null) {
      renewal.received(proof);
    }
  }

  @Override
  public void hurried() {
    greeted().hurry();
  }

  @Override
  public void query(String name, byte[] request) {
    transport.listener().queried(new Query(transport, visitor(), allowed(name), request));
  }

  @Override
  public Peer attempt(String name) {
    greeted();
    return transport.tasksOf(allowed(name));
  }

  /**
   * Returns the name of a stream, unless it may be a pipeline's and the caller has only a token.
   */
  private String allowed(String stream) {
    if (token != Credential.NO_TOKEN && !stream.startsWith(ReplyInput.NAMES)) {
      throw new Malformed("a pipeline's traffic needs the cluster's secret");
    }
    return stream;
  }

  private Visitor visitor() {
    String host =
        channel.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "";
    return new Visitor(greeted().remote(), token, host);
  }

  private Link greeted() {
    if (link == null) {
      throw new Malformed("a frame before the greeting");
    }
    return link;
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (link != null && channel.isWritable()) {
      link.flushSoon();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      if (idle.state() == IdleState.WRITER_IDLE) {
        write(channel, new PacketWriter().finish(channel.alloc()));
      } else {
        silentSeconds = idle.isFirst() ? 1 : silentSeconds + 1;
        if (silentSeconds >= transport.patience.seconds(SILENCE_SECONDS)) {
          close("nothing was heard from it for " + SILENCE_SECONDS + " s");
        }
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    if (!channel.isOpen()) {
      return;
    }
    Throwable cause =
        thrown instanceof DecoderException
            ? Objects.requireNonNullElse(thrown.getCause(), thrown)
            : thrown;
    if (cause instanceof ProtocolException || cause instanceof Malformed) {
      LOG.warn("Hung up on {}: {}", channel.remoteAddress(), cause.getMessage());
    } else if (!(cause instanceof IOException)) {
      LOG.error("Hung up on {}", channel.remoteAddress(), cause);
    }
    close(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }

  private void close(String reason) {
    closeReason = reason;
    var _ = channel.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (link != null) {
      link.close(closeReason);
    }
  }
}

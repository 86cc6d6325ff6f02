package dev.reprise.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Has both ends of a new connection prove that they know the cluster's secret. Until then only
 * these fields of fixed length are read:
 *
 * <pre>
 * each end:           | "RPRS" | wire version: 4 bytes | challenge: 32 random bytes |
 * then the caller:    | proof: 32 bytes |
 * then the listener:  | proof: 32 bytes |
 * </pre>
 *
 * <p>A proof covers both challenges, the prover's role, the listener's id and, under {@link Tls},
 * its key. So it can be neither replayed nor reflected, and whoever takes over a dead node's port
 * cannot pass a call on to a live node.
 */
final class Handshake extends ByteToMessageDecoder {
  enum Role {
    CALLER,
    LISTENER
  }

  static final int MAGIC = 0x52505253;

  private static final int CHALLENGE_BYTES = 32;
  private static final int GREETING_BYTES = 2 * Integer.BYTES + CHALLENGE_BYTES;

  /**
   * Generous, since a node that is starved of CPU is slow here first. The control plane gives up a
   * node that hangs much sooner, by its silence.
   */
  private static final int TIMEOUT_SECONDS = 20;

  private final Secret secret;
  private final Role role;
  private final String listenerId;
  private final Consumer<Channel> onAuthenticated;
  private final byte[] ownChallenge = Secret.randomBytes(CHALLENGE_BYTES);
  private byte @Nullable [] theirChallenge;
  private @Nullable Future<?> timeout;
  private String listenersKey = "";
  private boolean refused;

  Handshake(Secret secret, Role role, String listenerId, Consumer<Channel> onAuthenticated) {
    this.secret = secret;
    this.role = role;
    this.listenerId = listenerId;
    this.onAuthenticated = onAuthenticated;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    send(
        context,
        Unpooled.buffer().writeInt(MAGIC).writeInt(PacketFormat.VERSION).writeBytes(ownChallenge));
    timeout =
        context
            .executor()
            .schedule(
                () -> {
                  refuse(context, "it did not authenticate within " + TIMEOUT_SECONDS + " s");
                },
                TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
    context.fireChannelActive();
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
      throws SSLException {
    if (refused) {
      in.skipBytes(in.readableBytes());
    } else if (theirChallenge == null && in.readableBytes() >= GREETING_BYTES) {
      readGreeting(context, in);
    } else if (theirChallenge != null && in.readableBytes() >= Secret.PROOF_BYTES) {
      readProof(context, in, theirChallenge);
    }
  }

  private void readGreeting(ChannelHandlerContext context, ByteBuf in) throws SSLException {
    int magic = in.readInt();
    int version = in.readInt();
    if (magic != MAGIC) {
      refuse(context, "it is not a Reprise process");
    } else if (version != PacketFormat.VERSION) {
      refuse(
          context,
          "it speaks wire version %d and this process speaks %d; run one release on both"
              .formatted(version, PacketFormat.VERSION));
    } else {
      theirChallenge = new byte[CHALLENGE_BYTES];
      in.readBytes(theirChallenge);
      listenersKey = Tls.listenersKey(context.channel());
      if (role == Role.CALLER) {
        sendProof(context, theirChallenge);
      }
    }
  }

  private void readProof(ChannelHandlerContext context, ByteBuf in, byte[] challenge) {
    byte[] proof = new byte[Secret.PROOF_BYTES];
    in.readBytes(proof);
    Role theirRole = role == Role.CALLER ? Role.LISTENER : Role.CALLER;
    if (!MessageDigest.isEqual(proof, secret.prove(claim(theirRole), ownChallenge, challenge))) {
      refuse(context, "it has another cluster's secret, or wanted an earlier node at this address");
      return;
    }
    if (role == Role.LISTENER) {
      sendProof(context, challenge);
    }
    onAuthenticated.accept(context.channel());
    context.pipeline().remove(this);
  }

  private void sendProof(ChannelHandlerContext context, byte[] challenge) {
    send(context, Unpooled.wrappedBuffer(secret.prove(claim(role), challenge, ownChallenge)));
  }

  private String claim(Role prover) {
    return prover + " " + listenerId + listenersKey;
  }

  private static void send(ChannelHandlerContext context, ByteBuf bytes) {
    Connection.write(context.channel(), bytes);
  }

  private void refuse(ChannelHandlerContext context, String reason) {
    refused = true;
    context.fireExceptionCaught(new ProtocolException(reason));
  }
}

package dev.reprise.protocol.net;

import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import java.net.ProtocolException;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Has both ends of a new connection agree on a wire version, and prove that they know the cluster's
 * secret, or the key of the caller's token. Until then only these fields of fixed length are read:
 *
 * <pre>
 * each end:           | "RPRS" | earlier versions: 2 bytes | wire version: 2 | challenge: 32 |
 *                     | generation of the secret: 4 | token: 8 |
 * then the caller:    | proof: 32 |
 * then the listener:  | proof: 32 |
 * </pre>
 *
 * <p>An end speaks its wire version and that many before it, and they use the highest that both do.
 * If their generations differ, both read the secret again. Every later release must keep this
 * layout.
 *
 * <p>A proof covers both challenges, both ranges of versions, the prover's role, the listener's id
 * and, under {@link Tls}, its key. So it can be neither replayed nor reflected, and whoever takes
 * over a dead node's port cannot pass a call on to a live node. A token's holder knows nodes only
 * by address, so its proofs cover the token's id instead.
 */
final class Handshake extends ByteToMessageDecoder {
  enum Role {
    CALLER,
    LISTENER
  }

  record Agreement(int version, Credential credential, Proofs proofs) {}

  static final int MAGIC = 0x52505253;

  private static final int CHALLENGE_BYTES = 32;

  /** All that release 0.4.0 sends before it waits, and so all that is needed to refuse it. */
  private static final int VERSIONS_BYTES = 2 * Integer.BYTES + CHALLENGE_BYTES;

  static final int GREETING_BYTES = VERSIONS_BYTES + Integer.BYTES + Long.BYTES;

  /**
   * Generous, since a node that is starved of CPU is slow here first. The control plane gives up a
   * node that hangs much sooner, by its silence.
   */
  static final int TIMEOUT_SECONDS = 20;

  private final Credentials credentials;
  private final Credential named;
  private final WireVersions versions;
  private final Role role;
  private final String listenerId;
  private final Consumer<Agreement> onAuthenticated;
  private final byte[] ownChallenge = Secret.randomBytes(CHALLENGE_BYTES);
  private @Nullable Future<?> timeout;
  private @Nullable Agreement agreement;
  private byte @Nullable [] theirProof;
  private boolean greeted;
  private boolean refused;

  Handshake(
      Credentials credentials,
      WireVersions versions,
      Role role,
      String listenerId,
      Consumer<Agreement> onAuthenticated) {
    this.credentials = credentials;
    this.named = credentials.own();
    this.versions = versions;
    this.role = role;
    this.listenerId = listenerId;
    this.onAuthenticated = onAuthenticated;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    send(
        context,
        Unpooled.buffer()
            .writeInt(MAGIC)
            .writeInt(versions.packed())
            .writeBytes(ownChallenge)
            .writeInt(named.generation())
            .writeLong(named.token()));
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
    } else if (!greeted && in.readableBytes() >= VERSIONS_BYTES) {
      checkGreeting(context, in);
    } else if (theirProof != null) {
      refuse(context, "it did not wait for this end's proof");
    } else if (greeted && in.readableBytes() >= Secret.PROOF_BYTES) {
      theirProof = new byte[Secret.PROOF_BYTES];
      in.readBytes(theirProof);
      checkProof(context);
    }
  }

  private void checkGreeting(ChannelHandlerContext context, ByteBuf in) throws SSLException {
    var theirs = WireVersions.unpack(in.getInt(in.readerIndex() + Integer.BYTES));
    OptionalInt version = versions.sharedWith(theirs);
    if (in.getInt(in.readerIndex()) != MAGIC) {
      refuse(context, "it is not a Reprise process");
    } else if (version.isEmpty()) {
      refuse(
          context,
          "it speaks wire version %s and this process speaks %s; run one release on both"
              .formatted(theirs, versions));
    } else if (in.readableBytes() >= GREETING_BYTES) {
      readGreeting(context, in.skipBytes(2 * Integer.BYTES), theirs, version.getAsInt());
    }
  }

  private void readGreeting(
      ChannelHandlerContext context, ByteBuf in, WireVersions theirs, int version)
      throws SSLException {
    greeted = true;
    byte[] theirChallenge = new byte[CHALLENGE_BYTES];
    in.readBytes(theirChallenge);
    int generation = in.readInt();
    long theirToken = in.readLong();
    long token = role == Role.CALLER ? named.token() : theirToken;
    String listener =
        (token == Credential.NO_TOKEN ? listenerId : "token " + token)
            + Tls.listenersKey(context.channel());
    Role theirRole = role == Role.CALLER ? Role.LISTENER : Role.CALLER;
    var proofs =
        new Proofs(
            claim(role, versions, theirs, listener),
            claim(theirRole, theirs, versions, listener),
            ownChallenge,
            theirChallenge);
    if (token == named.token() && generation == named.generation()) {
      agree(context, new Agreement(version, named, proofs));
      return;
    }
    var _ =
        credentials
            .matching(token)
            .whenCompleteAsync(
                (found, failure) -> {
                  if (failure == null) {
                    agree(context, new Agreement(version, found, proofs));
                  } else {
                    refuse(
                        context,
                        String.valueOf(
                            requireNonNullElse(failure.getCause(), failure).getMessage()));
                  }
                },
                context.executor());
  }

  static String claim(Role prover, WireVersions provers, WireVersions others, String listener) {
    return "%s %s/%s %s".formatted(prover, provers.packed(), others.packed(), listener);
  }

  private void agree(ChannelHandlerContext context, Agreement agreed) {
    agreement = agreed;
    if (role == Role.CALLER) {
      sendProof(context, agreed);
    }
    checkProof(context);
  }

  private void checkProof(ChannelHandlerContext context) {
    Agreement agreed = agreement;
    if (agreed == null || theirProof == null || refused || !context.channel().isActive()) {
      return;
    }
    if (!agreed.proofs.isTheirs(theirProof, agreed.credential.secret())) {
      refuse(context, "it has another cluster's secret, or wanted an earlier node at this address");
      return;
    }
    if (role == Role.LISTENER) {
      sendProof(context, agreed);
    }
    onAuthenticated.accept(agreed);
    context.pipeline().remove(this);
  }

  private static void sendProof(ChannelHandlerContext context, Agreement agreed) {
    send(context, Unpooled.wrappedBuffer(agreed.proofs.own(agreed.credential.secret())));
  }

  private static void send(ChannelHandlerContext context, ByteBuf bytes) {
    Connection.write(context.channel(), bytes);
  }

  private void refuse(ChannelHandlerContext context, String reason) {
    refused = true;
    context.fireExceptionCaught(new ProtocolException(reason));
  }
}

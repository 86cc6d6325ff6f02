package dev.reprise.protocol.net;

import dev.reprise.protocol.Member;
import io.netty.channel.Channel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.Certificate;
import java.util.HexFormat;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts connections to a node that advertises anything but a loopback address.
 *
 * <p>The node makes a key and a certificate as it starts, and no authority vouches for them.
 * Instead, both proofs of the {@link Handshake} cover the certificate's key. Someone in the middle
 * must show the caller another key, and then neither proof holds.
 */
public final class Tls {
  private static final String PROTOCOL = "TLSv1.3";

  private @Nullable SslContext calling;
  private @Nullable SslContext answering;

  static boolean guards(Member node) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(node.host());
    return literal == null || !literal.isLoopbackAddress();
  }

  /** For a server whose callers can't check a certificate, but must not be overheard. */
  public static SSLContext selfSigned() {
    return ((JdkSslContext) build(withNewKey().sslProvider(SslProvider.JDK))).context();
  }

  synchronized SslContext calling() {
    if (calling == null) {
      calling =
          build(
              SslContextBuilder.forClient()
                  .trustManager(InsecureTrustManagerFactory.INSTANCE)
                  .endpointIdentificationAlgorithm(null));
    }
    return calling;
  }

  synchronized SslContext answering() {
    if (answering == null) {
      answering = build(withNewKey());
    }
    return answering;
  }

  private static SslContextBuilder withNewKey() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      KeyPair keys = generator.generateKeyPair();
      return SslContextBuilder.forServer(keys.getPrivate(), SelfSigned.certificate(keys));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has ECDSA on P-256", e);
    }
  }

  /** The listener's public key as this end of the connection sees it, or "" without TLS. */
  static String listenersKey(Channel channel) throws SSLException {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      return "";
    }
    SSLSession session = tls.engine().getSession();
    Certificate[] chain =
        tls.engine().getUseClientMode()
            ? session.getPeerCertificates()
            : session.getLocalCertificates();
    return HexFormat.of().formatHex(chain[0].getPublicKey().getEncoded());
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder.protocols(PROTOCOL).build();
    } catch (SSLException e) {
      throw new IllegalStateException("can't set up " + PROTOCOL, e);
    }
  }
}

package dev.reprise.effects;

import static dev.reprise.effects.OwnSettings.Setting.AUTHENTICATOR;
import static dev.reprise.effects.OwnSettings.Setting.FOLLOW_REDIRECTS;
import static dev.reprise.effects.OwnSettings.Setting.HOSTNAME_VERIFIER;
import static dev.reprise.effects.OwnSettings.Setting.PROXY_SELECTOR;
import static dev.reprise.effects.OwnSettings.Setting.SSL_CONTEXT;
import static dev.reprise.effects.OwnSettings.Setting.SSL_SOCKET_FACTORY;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles.Lookup;
import java.net.Authenticator;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyManagementException;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import javax.net.SocketFactory;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Gives the connections that a pipeline's classes make the proxy, login and certificates that it
 * has set as defaults. Where it has set none, they get the JVM's.
 */
public final class OwnNetwork {
  static final Pattern STORES =
      Pattern.compile("javax\\.net\\.ssl\\.(key|trust)Store(Type|Password)?");

  private static final String KEYS = "javax.net.ssl.keyStore";
  private static final String TRUSTED = "javax.net.ssl.trustStore";

  private final Compartment compartment;
  private volatile boolean ownProxies;
  private volatile boolean ownStores;
  private volatile @Nullable SSLContext ofStores;
  private volatile Map.@Nullable Entry<SSLContext, SSLSocketFactory> sockets;

  OwnNetwork(Compartment compartment) {
    this.compartment = compartment;
  }

  /** Hears that a property has changed, and returns whether connections will follow it. */
  boolean follows(String property) {
    if (OwnProxies.PROPERTIES.matcher(property).matches()) {
      ownProxies = true;
    } else if (STORES.matcher(property).matches()) {
      ownStores = true;
      ofStores = null;
    } else {
      return false;
    }
    return true;
  }

  public static @Nullable ProxySelector proxySelector(Lookup caller) {
    Compartment own = Compartment.of(caller);
    if (own.settings.has(PROXY_SELECTOR)) {
      return own.settings.get(PROXY_SELECTOR, ProxySelector.class);
    }
    return own.network.ownProxies ? new OwnProxies(own.properties()) : ProxySelector.getDefault();
  }

  private boolean choosesProxies() {
    return ownProxies || compartment.settings.has(PROXY_SELECTOR);
  }

  public static SSLContext sslContext(Lookup caller) throws NoSuchAlgorithmException {
    SSLContext own = Compartment.of(caller).network.context();
    return own == null ? SSLContext.getDefault() : own;
  }

  public static SocketFactory sslSockets(Lookup caller) {
    SSLContext own = Compartment.of(caller).network.context();
    return own == null ? SSLSocketFactory.getDefault() : own.getSocketFactory();
  }

  public static SSLSocketFactory getDefaultSSLSocketFactory(Lookup caller) {
    Compartment own = Compartment.of(caller);
    SSLSocketFactory given = own.settings.get(SSL_SOCKET_FACTORY, SSLSocketFactory.class);
    if (given != null) {
      return given;
    }
    SSLContext context = own.network.context();
    return context == null
        ? HttpsURLConnection.getDefaultSSLSocketFactory()
        : own.network.socketsOf(context);
  }

  /** The JDK reuses a connection only for the same factory, and a context makes one each time. */
  private SSLSocketFactory socketsOf(SSLContext context) {
    var last = sockets;
    if (last == null || !last.getKey().equals(context)) {
      sockets = last = Map.entry(context, context.getSocketFactory());
    }
    return last.getValue();
  }

  public static void init(TrustManagerFactory factory, @Nullable KeyStore given, Lookup caller)
      throws KeyStoreException {
    factory.init(given == null ? Compartment.of(caller).network.store(TRUSTED) : given);
  }

  public static void init(
      SSLContext context,
      KeyManager @Nullable [] keys,
      TrustManager @Nullable [] trust,
      @Nullable SecureRandom random,
      Lookup caller)
      throws KeyManagementException {
    OwnNetwork own = Compartment.of(caller).network;
    try {
      context.init(keys, trust == null && own.ownStores ? own.trust() : trust, random);
    } catch (KeyStoreException | NoSuchAlgorithmException e) {
      throw new KeyManagementException(e);
    }
  }

  public static HttpClient.Builder newBuilder(Lookup caller) {
    OwnNetwork own = Compartment.of(caller).network;
    HttpClient.Builder builder = HttpClient.newBuilder();
    if (own.choosesProxies()) {
      builder.proxy(Objects.requireNonNullElse(proxySelector(caller), HttpClient.Builder.NO_PROXY));
    }
    SSLContext context = own.context();
    return context == null ? builder : builder.sslContext(context);
  }

  public static HttpClient newHttpClient(Lookup caller) {
    return newBuilder(caller).build();
  }

  public static InputStream openStream(URL url, Lookup caller) throws IOException {
    return openConnection(url, caller).getInputStream();
  }

  public static URLConnection openConnection(URL url, Lookup caller) throws IOException {
    if (!Compartment.of(caller).network.choosesProxies() || !url.getProtocol().matches("https?")) {
      return configured(url.openConnection(), caller);
    }
    ProxySelector selector = proxySelector(caller);
    List<Proxy> proxies = selector == null ? List.of() : selector.select(asUri(url));
    return openConnection(url, proxies.isEmpty() ? Proxy.NO_PROXY : proxies.getFirst(), caller);
  }

  /** A URL may have characters that a URI may not. */
  private static URI asUri(URL url) {
    try {
      return URI.create(url.toString());
    } catch (IllegalArgumentException _) {
      return URI.create(url.getProtocol() + "://" + url.getAuthority());
    }
  }

  public static URLConnection openConnection(URL url, Proxy proxy, Lookup caller)
      throws IOException {
    return configured(url.openConnection(proxy), caller);
  }

  private static URLConnection configured(URLConnection connection, Lookup caller) {
    Compartment own = Compartment.of(caller);
    if (connection instanceof HttpURLConnection http) {
      Authenticator login = own.settings.get(AUTHENTICATOR, Authenticator.class);
      if (login != null) {
        http.setAuthenticator(login);
      }
      Boolean follows = own.settings.get(FOLLOW_REDIRECTS, Boolean.class);
      if (follows != null) {
        http.setInstanceFollowRedirects(follows);
      }
    }
    if (connection instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(getDefaultSSLSocketFactory(caller));
      HostnameVerifier verifier = own.settings.get(HOSTNAME_VERIFIER, HostnameVerifier.class);
      if (verifier != null) {
        https.setHostnameVerifier(verifier);
      }
    }
    return connection;
  }

  /** Null if the JVM's will do. */
  private @Nullable SSLContext context() {
    SSLContext given = compartment.settings.get(SSL_CONTEXT, SSLContext.class);
    if (given != null || !ownStores) {
      return given;
    }
    SSLContext context = ofStores;
    if (context == null) {
      try {
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store(KEYS), password(KEYS));
        context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust(), null);
        ofStores = context;
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("can't use the pipeline's javax.net.ssl settings: " + e, e);
      }
    }
    return context;
  }

  private TrustManager[] trust() throws KeyStoreException, NoSuchAlgorithmException {
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store(TRUSTED));
    return trust.getTrustManagers();
  }

  private @Nullable KeyStore store(String property) throws KeyStoreException {
    String file = ownStores ? compartment.properties().getProperty(property, "") : "";
    // The JDK too falls back on its own certificates if it can't open the file.
    if (file.isEmpty()
        || (property.equals(TRUSTED) && !file.equals("NONE") && !Files.isReadable(Path.of(file)))) {
      return null;
    }
    var store =
        KeyStore.getInstance(
            compartment.properties().getProperty(property + "Type", KeyStore.getDefaultType()));
    try (InputStream in = file.equals("NONE") ? null : Files.newInputStream(Path.of(file))) {
      store.load(in, password(property));
      return store;
    } catch (IOException | GeneralSecurityException e) {
      throw new KeyStoreException("can't read " + file + ", which " + property + " names: " + e, e);
    }
  }

  private char @Nullable [] password(String store) {
    String password = compartment.properties().getProperty(store + "Password", "");
    return password.isEmpty() ? null : password.toCharArray();
  }
}

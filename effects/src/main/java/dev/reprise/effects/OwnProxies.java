package dev.reprise.effects;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Pattern;

/** Chooses proxies by a pipeline's own properties, as the JDK does by the JVM's. */
final class OwnProxies extends ProxySelector {
  static final Pattern PROPERTIES =
      Pattern.compile("(https?\\.p|p|socksP)roxy(Host|Port)|(http\\.n|socksN)onProxyHosts");

  private static final String LOOPBACK = "localhost|127.*|[::1]|0.0.0.0|[::0]";

  private final Properties properties;

  OwnProxies(Properties properties) {
    this.properties = properties;
  }

  @Override
  public List<Proxy> select(URI uri) {
    String scheme = String.valueOf(uri.getScheme()).toLowerCase(Locale.ROOT);
    boolean web = scheme.matches("https?");
    String host = Objects.requireNonNullElse(uri.getHost(), "").toLowerCase(Locale.ROOT);
    if (!isExempt(host, web ? "http.nonProxyHosts" : "socksNonProxyHosts")) {
      for (String prefix :
          web ? List.of(scheme + ".proxy", "proxy", "socksProxy") : List.of("socksProxy")) {
        String proxy = properties.getProperty(prefix + "Host", "");
        if (!proxy.isEmpty()) {
          boolean socks = prefix.equals("socksProxy");
          String port = properties.getProperty(prefix + "Port", "");
          int usual = socks ? 1080 : scheme.equals("https") ? 443 : 80;
          return List.of(
              new Proxy(
                  socks ? Proxy.Type.SOCKS : Proxy.Type.HTTP,
                  InetSocketAddress.createUnresolved(
                      proxy, port.matches("[0-9]{1,5}") ? Integer.parseInt(port) : usual)));
        }
      }
    }
    return List.of(Proxy.NO_PROXY);
  }

  /** Loopback is exempt too, unless the property is set to nothing. */
  private boolean isExempt(String host, String property) {
    String hosts = properties.getProperty(property, LOOPBACK).toLowerCase(Locale.ROOT);
    return !hosts.isEmpty()
        && Arrays.stream((hosts + "|" + LOOPBACK).split("\\|", -1))
            .anyMatch(it -> host.matches(Pattern.quote(it).replace("*", "\\E.*\\Q")));
  }

  @Override
  public void connectFailed(URI uri, SocketAddress proxy, IOException failure) {}
}

package dev.reprise.effects;

import java.io.IOException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the JDK's XML code from fetching an address for {@link Confined} code. A document can name
 * one, so no check of calls would find it. But each connection first asks the JVM for a proxy.
 */
final class XmlFetches extends ProxySelector {
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private final @Nullable ProxySelector jvms;

  private XmlFetches(@Nullable ProxySelector jvms) {
    this.jvms = jvms;
  }

  static synchronized void watch() {
    if (!(getDefault() instanceof XmlFetches)) {
      setDefault(new XmlFetches(getDefault()));
    }
  }

  @Override
  public List<Proxy> select(URI uri) {
    Compartment calling = isForXml() ? Compartment.calling() : null;
    if (calling != null && calling.confined) {
      Confined.refuse("an XML parser that opens a connection", calling);
    }
    return jvms == null ? List.of(Proxy.NO_PROXY) : jvms.select(uri);
  }

  /** A parser's handler may read state, and so the store. */
  private static boolean isForXml() {
    return STACK.walk(frames ->
        frames
            .map(StackWalker.StackFrame::getDeclaringClass)
            .dropWhile(XmlFetches.class::equals)
            .map(Class::getModule)
            .takeWhile(Module::isNamed)
            .anyMatch(module -> module.getName().equals("java.xml")));
  }

  @Override
  public void connectFailed(URI uri, SocketAddress proxy, IOException cause) {
    if (jvms != null) {
      jvms.connectFailed(uri, proxy, cause);
    }
  }
}

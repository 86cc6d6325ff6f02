package dev.reprise.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.reprise.cluster.net.Strangers;
import dev.reprise.cluster.net.Tls;
import dev.reprise.data.host.Threads;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.MessageDigest;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** Serves a site over HTTP to those who hold a token, as a bearer or in a cookie. */
public final class WebServer implements AutoCloseable {
  /** Pages hold production's text, so nothing in them may run, or load from elsewhere. */
  private static final String POLICY =
      "default-src 'none'; style-src 'self'; form-action 'self'; frame-ancestors 'none'";

  private static final String COOKIE = "reprise";
  private static final int PAGES_AT_ONCE = 8;
  private static final int MOST_STRANGERS = 64;
  private static final int BACKLOG = 1024;

  private final HttpServer server;
  private final Site site;
  private final String token;

  /**
   * Where a browser sees the pages. A host's ports share their cookies, so only a path that no
   * other server knows keeps the cookie from them.
   */
  private final String scope = "/" + UUID.randomUUID();

  /** Platform threads, so that busy tasks can't keep a scrape waiting. */
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Threads.shared("reprise-http"));

  /**
   * The JDK reads a request on the thread that will serve it. An interrupt drops its connection.
   */
  private final Strangers<Thread> strangers = new Strangers<>(MOST_STRANGERS, Thread::interrupt);

  private final Semaphore turns = new Semaphore(PAGES_AT_ONCE, true);

  /** Starts serving, with TLS beyond loopback. */
  public WebServer(InetSocketAddress listen, String token, Site site) throws IOException {
    this.site = site;
    this.token = token;
    // The JDK's server would otherwise wait for ever for a request that never ends.
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(Strangers.mostSockets()));
    server = listen.getAddress().isLoopbackAddress() ? HttpServer.create() : secure();
    try {
      server.bind(listen, BACKLOG);
    } catch (BindException e) {
      throw new IOException("can't serve HTTP on " + listen + ": " + e.getMessage(), e);
    }
    server.setExecutor(exchange -> threads.execute(() -> asStranger(exchange)));
    server.createContext("/", this::handle);
    server.start();
  }

  private void asStranger(Runnable exchange) {
    strangers.arrived(Thread.currentThread());
    try {
      exchange.run();
    } finally {
      strangers.left(Thread.currentThread());
    }
  }

  private static HttpServer secure() throws IOException {
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(Tls.selfSigned()));
    return server;
  }

  public int port() {
    return server.getAddress().getPort();
  }

  /** An exception that leaves here drops the connection, so a short body never looks whole. */
  private void handle(HttpExchange exchange) throws IOException {
    URI target = withoutScope(exchange.getRequestURI());
    PageAddress address = PageAddress.of(target);
    if (!exchange.getRequestMethod().equals("GET")) {
      exchange.getResponseHeaders().set("Allow", "GET");
      say(exchange, 405, "The console only reads.");
    } else if (address.path().equals("/healthz")) {
      say(exchange, 200, "ok");
    } else if (same(address.get("token"), token)) {
      signIn(exchange);
    } else if (holdsToken(exchange)) {
      strangers.left(Thread.currentThread());
      serveInTurn(exchange, target);
    } else {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      say(exchange, 401, "This needs a token; see `reprise console --help`.");
    }
    exchange.close();
  }

  private URI withoutScope(URI target) {
    String asked = target.toString();
    return asked.startsWith(scope + "/") ? URI.create(asked.substring(scope.length())) : target;
  }

  private void serveInTurn(HttpExchange exchange, URI target) throws IOException {
    try {
      turns.acquire();
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    }
    try {
      serve(exchange, target);
    } finally {
      turns.release();
    }
  }

  private void serve(HttpExchange exchange, URI target) throws IOException {
    try {
      site.get(target, head -> begin(exchange, head));
    } catch (IOException e) {
      if (exchange.getResponseCode() > 0) {
        throw e;
      }
      exchange.getResponseHeaders().set("Refresh", "5");
      say(exchange, 502, "The cluster did not answer, and will be asked again: " + e.getMessage());
    }
  }

  /** Moves the token from the address, where it would be seen and shared, into a cookie. */
  private void signIn(HttpExchange exchange) throws IOException {
    var headers = exchange.getResponseHeaders();
    headers.set(
        "Set-Cookie", COOKIE + "=" + token + "; Path=" + scope + "/; HttpOnly; SameSite=Lax");
    headers.set("Location", scope + "/");
    say(exchange, 303, "Signed in.");
  }

  private boolean holdsToken(HttpExchange exchange) {
    return values(exchange, "Authorization").anyMatch(value -> same(value, "Bearer " + token))
        || values(exchange, "Cookie")
            .flatMap(value -> ServerCookieDecoder.LAX.decodeAll(value).stream())
            .anyMatch(it -> it.name().equals(COOKIE) && same(it.value(), token));
  }

  private static Stream<String> values(HttpExchange exchange, String header) {
    return exchange.getRequestHeaders().getOrDefault(header, List.of()).stream();
  }

  private static boolean same(String given, String token) {
    return MessageDigest.isEqual(token.getBytes(UTF_8), given.getBytes(UTF_8));
  }

  private static void say(HttpExchange exchange, int status, String text) throws IOException {
    begin(exchange, new Site.Head(status, "text/plain; charset=utf-8", null))
        .write((text + "\n").getBytes(UTF_8));
  }

  private static OutputStream begin(HttpExchange exchange, Site.Head head) throws IOException {
    var headers = exchange.getResponseHeaders();
    headers.set("Content-Type", head.contentType());
    headers.set("Content-Security-Policy", POLICY);
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Referrer-Policy", "no-referrer");
    headers.set("Cache-Control", "no-store");
    if (head.download() != null) {
      String name = head.download().replaceAll("[^A-Za-z0-9._-]", "_");
      headers.set("Content-Disposition", "attachment; filename=\"" + name + "\"");
    }
    exchange.sendResponseHeaders(head.status(), 0);
    return exchange.getResponseBody();
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}

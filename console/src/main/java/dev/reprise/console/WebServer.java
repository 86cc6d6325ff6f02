package dev.reprise.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.host.Threads;
import dev.reprise.protocol.net.Strangers;
import dev.reprise.protocol.net.Tls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Serves a site over HTTP to those who hold a token, as a bearer or in a cookie. */
public final class WebServer implements AutoCloseable {
  /** Finds, without blocking, what the holder of a bearer token may see. */
  public interface Bearers {
    CompletableFuture<Optional<Site>> siteFor(String token);
  }

  private static final String COOKIE = "reprise";
  private static final int PAGES_AT_ONCE = 8;
  private static final int LONGEST_HEAD_BYTES = 64 << 10;

  /** It has room for a key of 64 KB, each byte of which may be spelt with three. */
  private static final int LONGEST_ADDRESS_BYTES = 200 << 10;

  private static final Duration REQUEST_TIME = Duration.ofSeconds(10);

  private final int port;
  private final Duration requestTime;
  private final Bearers bearers;
  private final @Nullable Site site;
  private final String token;

  /**
   * Where a browser sees the pages. A host's ports share their cookies, so only a path that no
   * other server knows keeps the cookie from them.
   */
  private final String scope = "/" + UUID.randomUUID();

  /** Platform threads, so that busy tasks can't keep a scrape waiting. */
  private final ExecutorService threads =
      Executors.newFixedThreadPool(PAGES_AT_ONCE, Threads.shared("reprise-http"));

  /** It reads every request, and itself answers those that need no token. */
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(1, Threads.shared("reprise-web"), NioIoHandler.newFactory());

  private final Strangers<Channel> strangers =
      new Strangers<>(Strangers.mostSockets(), WebServer::hangUp);

  /** Starts serving, with TLS beyond loopback. */
  public WebServer(InetSocketAddress listen, String token, Site site) throws IOException {
    this(listen, token, site, REQUEST_TIME);
  }

  /** The same, with the time that a request may take to arrive. */
  public WebServer(InetSocketAddress listen, String token, Site site, Duration requestTime)
      throws IOException {
    this(
        listen, token, site, _ -> CompletableFuture.completedFuture(Optional.empty()), requestTime);
  }

  /** The same for programs, which have no cookie, and each of which may see a site of its own. */
  public WebServer(InetSocketAddress listen, Bearers bearers) throws IOException {
    this(listen, "", null, bearers, REQUEST_TIME);
  }

  private WebServer(
      InetSocketAddress listen,
      String token,
      @Nullable Site site,
      Bearers bearers,
      Duration requestTime)
      throws IOException {
    this.requestTime = requestTime;
    this.bearers = bearers;
    this.site = site;
    this.token = token;
    SSLContext tls = listen.getAddress().isLoopbackAddress() ? null : Tls.selfSigned();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    answer(socket, tls);
                  }
                })
            .bind(listen)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "can't serve HTTP on " + listen + ": " + bound.cause().getMessage(), bound.cause());
    }
    port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  private void answer(Channel socket, @Nullable SSLContext tls) {
    strangers.arrived(socket);
    Future<?> timeout =
        socket
            .eventLoop()
            .schedule(() -> hangUp(socket), requestTime.toMillis(), TimeUnit.MILLISECONDS);
    Runnable known =
        () -> {
          strangers.left(socket);
          timeout.cancel(false);
        };
    var _ = socket.closeFuture().addListener(_ -> known.run());
    if (tls != null) {
      SSLEngine engine = tls.createSSLEngine();
      engine.setUseClientMode(false);
      socket.pipeline().addLast(new SslHandler(engine));
    }
    var limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(LONGEST_ADDRESS_BYTES)
            .setMaxHeaderSize(LONGEST_HEAD_BYTES);
    socket.pipeline().addLast(new HttpServerCodec(limits), new FirstRequest(known));
  }

  private static void hangUp(Channel socket) {
    var _ = socket.close();
  }

  private final class FirstRequest extends SimpleChannelInboundHandler<HttpObject> {
    private final Runnable onToken;
    private @Nullable WebExchange exchange;

    FirstRequest(Runnable onToken) {
      this.onToken = onToken;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
      if (exchange == null && part instanceof HttpRequest request) {
        exchange = new WebExchange(context.channel(), request);
        handle(exchange, onToken);
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (!(event instanceof ChannelInputShutdownEvent)) {
        return;
      }
      if (exchange == null) {
        hangUp(context.channel());
      } else {
        exchange.probe();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
      hangUp(context.channel());
    }
  }

  public int port() {
    return port;
  }

  private void handle(WebExchange exchange, Runnable onToken) {
    URI target;
    PageAddress address;
    try {
      target = withoutScope(URI.create(exchange.request.uri()));
      address = PageAddress.of(target);
    } catch (IllegalArgumentException _) {
      exchange.say(400, "That is not an address.");
      return;
    }
    if (exchange.request.decoderResult().cause() instanceof TooLongHttpLineException) {
      exchange.say(
          414,
          "That is too long for the console. Give it to `reprise find` or `reprise trace`"
              + " instead.");
    } else if (exchange.request.decoderResult().isFailure()) {
      exchange.say(400, "That request can't be read.");
    } else if (!exchange.request.method().equals(HttpMethod.GET)) {
      exchange.answered.set("Allow", "GET");
      exchange.say(405, "The console only reads.");
    } else if (address.path().equals("/healthz")) {
      exchange.say(200, "ok");
    } else if (site != null && same(address.get("token"), token)) {
      signIn(exchange);
    } else if (site != null && holdsToken(exchange)) {
      begin(site, exchange, target, onToken);
    } else {
      String bearer =
          exchange.request.headers().get("Authorization", "").replaceFirst("^Bearer ", "");
      var _ =
          bearers
              .siteFor(bearer)
              .thenAccept(found ->
                  found.ifPresentOrElse(
                      its -> begin(its, exchange, target, onToken), () -> askForToken(exchange)));
    }
  }

  private static void askForToken(WebExchange exchange) {
    exchange.answered.set("WWW-Authenticate", "Bearer");
    exchange.say(401, "This needs a token; see `reprise console --help`.");
  }

  private void begin(Site allowed, WebExchange exchange, URI target, Runnable onToken) {
    onToken.run();
    var page = new FutureTask<>(() -> serve(allowed, exchange, target), null);
    exchange.onClose(() -> page.cancel(true));
    threads.execute(page);
  }

  private URI withoutScope(URI target) {
    String asked = target.toString();
    return asked.startsWith(scope + "/") ? URI.create(asked.substring(scope.length())) : target;
  }

  private static void serve(Site site, WebExchange exchange, URI target) {
    try {
      site.get(target, exchange::begin);
      exchange.finish();
    } catch (IOException e) {
      if (exchange.hasBegun()) {
        exchange.drop();
      } else {
        exchange.answered.set("Refresh", "5");
        exchange.say(502, "The cluster did not answer, and will be asked again: " + e.getMessage());
      }
    } catch (RuntimeException | Error e) {
      exchange.drop();
      LoggerFactory.getLogger(WebServer.class).error("A page failed", e);
    }
  }

  /** Moves the token from the address, where it would be seen and shared, into a cookie. */
  private void signIn(WebExchange exchange) {
    exchange.answered.set(
        "Set-Cookie", COOKIE + "=" + token + "; Path=" + scope + "/; HttpOnly; SameSite=Lax");
    exchange.answered.set("Location", scope + "/");
    exchange.say(303, "Signed in.");
  }

  private boolean holdsToken(WebExchange exchange) {
    return exchange.header("Authorization").stream().anyMatch(it -> same(it, "Bearer " + token))
        || exchange.header("Cookie").stream()
            .flatMap(value -> ServerCookieDecoder.LAX.decodeAll(value).stream())
            .anyMatch(it -> it.name().equals(COOKIE) && same(it.value(), token));
  }

  private static boolean same(String given, String token) {
    return MessageDigest.isEqual(token.getBytes(UTF_8), given.getBytes(UTF_8));
  }

  @Override
  public void close() {
    threads.shutdownNow();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}

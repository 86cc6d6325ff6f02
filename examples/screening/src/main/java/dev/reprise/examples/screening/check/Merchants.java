package dev.reprise.examples.screening.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Stands in for the merchants' service: it is slow, sometimes fails, and for some always does. */
public final class Merchants implements AutoCloseable {
  static final int COUNT = 2000;
  static final int CATEGORIES = 7;

  private final HttpServer server;

  public Merchants(InetAddress address) throws IOException {
    server = HttpServer.create(new InetSocketAddress(address, 0), 1024, "/", Merchants::answer);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  public String url() {
    return "http://"
        + server.getAddress().getHostString()
        + ":"
        + server.getAddress().getPort()
        + "/";
  }

  /** Null for a merchant about whom the service always fails. */
  public static @Nullable String category(String merchant) {
    int number = Integer.parseInt(merchant.substring(1));
    return number % 200 == 199 ? null : "c" + number % CATEGORIES;
  }

  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      int luck = ThreadLocalRandom.current().nextInt(1000);
      Thread.sleep(luck == 0 ? 1500 : 1 + luck % 20);
      String category = luck == 1 ? null : category(exchange.getRequestURI().getQuery());
      // Like many a real one, it repeats the caller's credentials in an error.
      String error = "no category for " + exchange.getRequestHeaders().getFirst("Authorization");
      byte[] body = (category == null ? error : category).getBytes(UTF_8);
      exchange.sendResponseHeaders(category == null ? 503 : 200, body.length);
      exchange.getResponseBody().write(body);
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}

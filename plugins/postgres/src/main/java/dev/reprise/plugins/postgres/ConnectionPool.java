package dev.reprise.plugins.postgres;

import static java.util.Objects.requireNonNullElse;

import java.io.InterruptedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** The connections that all of a node's tasks share for one lookup. */
final class ConnectionPool {
  private static final Map<Object, ConnectionPool> OPEN = new HashMap<>();

  private static final Map<String, String> OPTIONS = Map.of("stringtype", "unspecified");

  interface Query<T> {
    T on(Connection connection) throws SQLException;
  }

  private final TableUrl url;
  private final Semaphore permits;
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();
  private final AtomicInteger users = new AtomicInteger();

  /** The connections that found no primary, and the {@link System#nanoTime} to look again. */
  private final Map<Connection, Long> fallbacks = new ConcurrentHashMap<>();

  private ConnectionPool(TableUrl url, int size) {
    this.url = url;
    permits = new Semaphore(size, true);
  }

  /** The caller must {@link #leave} it. */
  static ConnectionPool join(TableUrl url, int size) {
    synchronized (OPEN) {
      ConnectionPool pool =
          OPEN.computeIfAbsent(url.connectionKey(), _ -> new ConnectionPool(url, size));
      pool.users.incrementAndGet();
      return pool;
    }
  }

  <T> T run(Query<T> query) throws SQLException, InterruptedIOException {
    try {
      permits.acquire();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    try {
      Connection connection = take();
      try {
        return query.on(connection);
      } finally {
        // After a restart of the server all are broken, and each would fail a try of its own.
        boolean broken = connection.isClosed();
        Sql.cancelIfLost(connection);
        idle.add(connection);
        if (broken || users.get() == 0) {
          closeIdle();
        }
      }
    } finally {
      permits.release();
    }
  }

  private Connection take() throws SQLException {
    for (Connection kept; (kept = idle.poll()) != null; ) {
      Long until = fallbacks.get(kept);
      if (until == null || System.nanoTime() - until < 0) {
        return kept;
      }
      close(kept);
    }
    long began = System.nanoTime();
    Connection connection = connect();
    try {
      if (isFallback(connection)) {
        long now = System.nanoTime();
        long seconds = Long.parseLong(requireNonNullElse(url.option("hostRecheckSeconds"), "10"));
        // Waiting for a silent primary must not take up most of the time.
        fallbacks.put(
            connection, now + Math.max(TimeUnit.SECONDS.toNanos(seconds), 5 * (now - began)));
      }
    } catch (SQLException e) {
      close(connection);
      throw e;
    }
    return connection;
  }

  private Connection connect() throws SQLException {
    var preferring = new HashMap<>(OPTIONS);
    preferring.put("targetServerType", "preferPrimary");
    try {
      return url.connect(preferring);
    } catch (SQLException e) {
      if (!Sql.reason(e).contains("preferPrimary")) {
        throw e;
      }
      return url.connect(OPTIONS); // Only then does the driver say why a server refuses.
    }
  }

  private boolean isFallback(Connection connection) throws SQLException {
    String wanted = url.option("targetServerType");
    return url.hasSeveralServers()
        && (wanted == null || wanted.equals("preferPrimary"))
        && Sql.texts(connection, "SHOW transaction_read_only").contains("on");
  }

  private void close(Connection connection) throws SQLException {
    fallbacks.remove(connection);
    connection.close();
  }

  void leave() throws SQLException {
    synchronized (OPEN) {
      if (users.decrementAndGet() > 0) {
        return;
      }
      OPEN.remove(url.connectionKey());
    }
    closeIdle();
  }

  private void closeIdle() throws SQLException {
    for (Connection next; (next = idle.poll()) != null; ) {
      close(next);
    }
  }
}

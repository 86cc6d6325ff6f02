package dev.reprise.cluster.node;

import dev.reprise.protocol.access.AccessLog;
import dev.reprise.protocol.access.Caller;
import dev.reprise.protocol.access.Keyring;
import dev.reprise.protocol.access.Need;
import dev.reprise.protocol.net.Visitor;
import dev.reprise.store.NotPermitted;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All that a client asks of a node passes here, to be allowed or refused, and to be logged. */
final class Gatekeeper {
  private static final Logger LOG = LoggerFactory.getLogger(Gatekeeper.class);

  private record Logged(long atMillis, CompletableFuture<Void> written) {}

  private final Store store;
  private final Keyring keyring;
  private final Executor threads;

  /** Oldest first. */
  private final SequencedMap<AccessLog.Line, Logged> recent = new LinkedHashMap<>();

  /** The log grows only as lines are added, so a node trims it at its first line of each day. */
  private long trimmedOnDay;

  Gatekeeper(Store store, Keyring keyring, Executor threads) {
    this.store = store;
    this.keyring = keyring;
    this.threads = threads;
  }

  /**
   * Returns who the client is, or throws {@link NotPermitted}. For a token it blocks, since nothing
   * is done until the log has it. The secret's holder never waits, and so can purge a full store.
   */
  Caller admit(Visitor client, List<Need> needs) throws IOException {
    Caller caller = keyring.holderOf(client.token());
    for (Need need : needs) {
      boolean allowed = caller.may(need);
      if (!allowed || need.fetchesOrChanges()) {
        var written =
            log(
                AccessLog.Line.of(
                    caller.name(), client.host(), client.member().id(), need, allowed));
        if (!caller.holdsSecret()) {
          await(written);
        }
      }
      if (!allowed) {
        throw new NotPermitted(caller.refusal(need));
      }
    }
    return caller;
  }

  private synchronized CompletableFuture<Void> log(AccessLog.Line line) {
    while (!recent.isEmpty()
        && line.timeMillis() - recent.firstEntry().getValue().atMillis >= AccessLog.REPEAT_MILLIS) {
      recent.pollFirstEntry();
    }
    Logged logged = recent.get(line.withoutTime());
    if (logged == null || logged.written.isCompletedExceptionally()) {
      logged =
          new Logged(line.timeMillis(), CompletableFuture.runAsync(() -> write(line), threads));
      recent.putLast(line.withoutTime(), logged);
      long day = TimeUnit.MILLISECONDS.toDays(line.timeMillis());
      if (day != trimmedOnDay) {
        trimmedOnDay = day;
        var _ = logged.written.thenRunAsync(this::trim, threads);
      }
    }
    return logged.written;
  }

  private void write(AccessLog.Line line) {
    try {
      AccessLog.append(store, line);
    } catch (IOException e) {
      LOG.warn("The access log lacks '{}': {}", line, e.toString());
      throw new CompletionException(e);
    }
  }

  private void trim() {
    try {
      AccessLog.trim(store);
    } catch (IOException e) {
      LOG.warn("Can't delete the access log's oldest days: {}", e.toString());
    }
  }

  private static void await(CompletableFuture<Void> written) throws IOException {
    try {
      written.join();
    } catch (CompletionException e) {
      throw new IOException("the access log can't be written: " + e.getCause(), e);
    }
  }
}

package dev.reprise.store.manifest;

import dev.reprise.store.Content;
import dev.reprise.store.Deferring;
import dev.reprise.store.Json;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Batches of deferred objects. A mark holds their tickets, and is emptied once all are used. */
final class Tickets implements OutputFolder.Batches {
  private static final Logger LOG = LoggerFactory.getLogger(Tickets.class);

  /**
   * A server may discard tickets by itself after a day, and those look like ones that were used.
   */
  private static final long TRUSTED_MILLIS = Duration.ofHours(20).toMillis();

  private record Batch(long madeMillis, Map<String, String> tickets) {}

  private final Deferring folder;

  Tickets(Deferring folder) {
    this.folder = folder;
  }

  @Override
  public byte[] hide(String mark, Map<String, Content> files, Executor threads) throws IOException {
    var batch = new Batch(System.currentTimeMillis(), new ConcurrentHashMap<>());
    Parallel.forEach(
        threads,
        List.copyOf(files.entrySet()),
        file -> batch.tickets.put(file.getKey(), folder.defer(file.getKey(), file.getValue())));
    return Json.bytes(batch);
  }

  @Override
  public void show(String mark, byte[] marked, Map<String, Content> files, Executor threads)
      throws IOException {
    if (marked.length == 0) {
      return;
    }
    Batch batch = Json.parse(marked, Batch.class);
    Parallel.forEach(
        threads,
        List.copyOf(batch.tickets.entrySet()),
        ticket -> {
          String name = ticket.getKey();
          if (!folder.redeem(name, ticket.getValue())
              && System.currentTimeMillis() - batch.madeMillis > TRUSTED_MILLIS
              && folder.list(name, "").stream().map(Store.Listed::name).noneMatch(name::equals)
              && folder.read(mark).length > 0) {
            LOG.warn(
                "Publishing {} in {}, perhaps again: its upload may have expired",
                name,
                folder.url());
            Objects.requireNonNull(files.get(name)).writeTo(folder, name);
          }
        });
    folder.put(mark, ByteBuffer.allocate(0));
  }

  /** Nobody sees what is left, so a folder that refuses this must not stop the output. */
  @Override
  public void discardOthers(Map<String, Content> files, Executor threads) {
    try {
      Parallel.forEach(threads, List.copyOf(files.keySet()), folder::discard);
    } catch (IOException e) {
      LOG.warn("Can't abort unfinished uploads in {}: {}", folder.url(), e.toString());
    }
  }
}

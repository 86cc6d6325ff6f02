package dev.reprise.store.manifest;

import dev.reprise.store.Content;
import dev.reprise.store.Deferring;
import dev.reprise.store.Json;
import dev.reprise.store.Parallel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deferred objects. A mark holds their tickets, and gives them up once all are used. */
record Tickets(Deferring folder) implements OutputFolder.Hiding {
  private static final Logger LOG = LoggerFactory.getLogger(Tickets.class);

  /**
   * A server may discard tickets by itself after a day, and those look like ones that were used.
   */
  private static final long TRUSTED_MILLIS = Duration.ofHours(20).toMillis();

  /** Amazon answers a second completion with success, which must not bring the file back. */
  @Override
  public void probe(String name) throws IOException {
    String ticket = folder.defer(name, target -> target.put(ByteBuffer.allocate(1)));
    folder.redeem(name, ticket);
    folder.delete(name);
    if (folder.redeem(name, ticket) && folder.has(name)) {
      folder.delete(name);
      throw new IOException(
          folder.url()
              + " brings a deleted file back when its upload is completed again, so a file that"
              + " was moved away could appear twice; use another server, or a directory");
    }
  }

  @Override
  public String hide(String mark, String file, Content content) throws IOException {
    return folder.defer(file, content);
  }

  @Override
  public void show(String mark, EpochMark marked, Executor threads) throws IOException {
    Set<String> doubtful = new ConcurrentSkipListSet<>();
    Parallel.forEach(
        threads,
        List.copyOf(marked.tickets().entrySet()),
        ticket -> {
          if (!folder.redeem(ticket.getKey(), ticket.getValue())
              && System.currentTimeMillis() - marked.madeMillis() > TRUSTED_MILLIS
              && !folder.has(ticket.getKey())) {
            doubtful.add(ticket.getKey());
          }
        });
    if (!doubtful.isEmpty()) {
      throw new IOException(
          ("can't tell whether %s in %s appeared and moved away, or expired unseen. If a reader has"
                  + " had each, replace %s there with an empty object. If not, delete that, and"
                  + " all the files of its epoch are written again")
              .formatted(String.join(", ", doubtful), folder.url(), mark));
    }
  }

  @Override
  public boolean isAPath() {
    return false;
  }

  @Override
  public void shown(String mark, EpochMark marked) throws IOException {
    folder.put(mark, ByteBuffer.wrap(Json.bytes(marked.spent())));
  }

  @Override
  public boolean holds(String file, String ticket) throws IOException {
    return folder.holds(file, ticket);
  }

  @Override
  public void discard(String file, String ticket) throws IOException {
    folder.discard(file, ticket);
  }

  /** Nobody sees what is left, so a folder that refuses this must not stop the output. */
  @Override
  public void discardOthers(Collection<String> files, Executor threads) {
    try {
      Parallel.forEach(threads, List.copyOf(files), file -> folder.discard(file));
    } catch (IOException e) {
      LOG.warn("Can't abort unfinished uploads in {}: {}", folder.url(), e.toString());
    }
  }
}

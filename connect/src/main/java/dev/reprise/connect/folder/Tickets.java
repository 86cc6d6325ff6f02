package dev.reprise.connect.folder;

import dev.reprise.connect.folder.OutputFolder.Outcome;
import dev.reprise.store.Content;
import dev.reprise.store.Deferring;
import dev.reprise.store.Parallel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deferred objects. A mark holds their tickets, and gives them up once all are used. */
record Tickets(Deferring folder) implements OutputFolder.Hiding {
  private static final Logger LOG = LoggerFactory.getLogger(Tickets.class);

  /**
   * Throws if the server would show a copy twice. Amazon answers a second completion with success,
   * which must not bring the file back. No other object has that hidden name.
   */
  void probe(String name) throws IOException {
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
  public Map<String, Outcome> show(
      String mark, Map<String, String> tickets, MarksUnderWay.OfMark memory, Executor threads)
      throws IOException {
    Map<String, Outcome> outcomes = new ConcurrentSkipListMap<>();
    Parallel.forEach(
        threads,
        List.copyOf(tickets.entrySet()),
        each -> outcomes.put(each.getKey(), show(each.getKey(), each.getValue(), memory)));
    return outcomes;
  }

  private Outcome show(String file, String ticket, MarksUnderWay.OfMark memory) throws IOException {
    if (memory.used().contains(ticket)) {
      return Outcome.SHOWN;
    }
    // It stays there if the request has no answer.
    boolean anothers = memory.unused().add(ticket);
    try {
      if (folder.redeem(file, ticket) || (!anothers && folder.has(file))) {
        memory.used().add(ticket);
        memory.unused().remove(ticket);
        return Outcome.SHOWN;
      }
      if (anothers) {
        memory.unused().remove(ticket);
      }
      return anothers ? Outcome.GONE : Outcome.LOST;
    } catch (Deferring.Spoilt _) {
      return folder.has(file) ? Outcome.SHOWN : Outcome.SPOILT;
    }
  }

  @Override
  public boolean isAPath() {
    return false;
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

  @Override
  public void discardWitness(String name, String ticket) {
    try {
      folder.discard(name, ticket);
    } catch (IOException e) {
      LOG.warn("Can't abort an unfinished upload in {}: {}", folder.url(), e.toString());
    }
  }
}

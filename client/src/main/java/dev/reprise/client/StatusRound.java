package dev.reprise.client;

import dev.reprise.protocol.Member;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.Outages;
import dev.reprise.store.Parallel;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Optional;

/**
 * Asks each pipeline's leader for its status. If one has been replaced, it asks the controller
 * again who leads the rest, so that nodes which have gone silent cost one wait in all.
 */
final class StatusRound {
  /** As {@link Router#ask(Request, Member)}. */
  interface Asker {
    Reply ask(Request request, Member first) throws IOException;
  }

  private final Outages.Call<Reply.Cluster> overview;
  private final Asker asker;
  private volatile Reply.Cluster known;

  StatusRound(Outages.Call<Reply.Cluster> overview, Asker asker) throws IOException {
    this.overview = overview;
    this.asker = asker;
    known = overview.call();
  }

  List<PipelineStatus> all() throws IOException {
    List<String> names = known.pipelines();
    return Parallel.map(Thread.ofPlatform().daemon()::start, names, this::statusOf).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<PipelineStatus> statusOf(String name) throws IOException {
    Reply.Cluster seen = known;
    Member first = seen.leaders().getOrDefault(name, seen.controller());
    Reply reply;
    try {
      reply = asker.ask(new Request.Status(name), first);
    } catch (IOException e) {
      if (seen.leaders().containsKey(name)
          || e instanceof NoCluster
          || e instanceof InterruptedIOException) {
        throw e;
      }
      reply = new Reply.Refused("it waits for a leader: " + e.getMessage());
    }
    if (reply instanceof Reply.Done(PipelineStatus status)) {
      // The controller answers for a pipeline that rests, in the name of its last leader.
      if (!status.leader().equals(first.address()) && !seen.resting().contains(name)) {
        replace(seen);
      }
      return Optional.of(status);
    }
    return reply instanceof Reply.Refused(String why)
        ? Optional.of(PipelineStatus.broken(name, first.address(), why))
        : Optional.empty();
  }

  private synchronized void replace(Reply.Cluster stale) throws IOException {
    if (known.equals(stale)) {
      known = overview.call();
    }
  }
}

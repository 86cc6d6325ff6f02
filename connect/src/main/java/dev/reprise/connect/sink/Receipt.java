package dev.reprise.connect.sink;

import dev.reprise.api.connect.Sink;
import dev.reprise.store.Store;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a sink did in one call. A sink must read each part or show that it has it, since one that
 * skips by an epoch's number may have that number from a history which the store has lost.
 */
final class Receipt {
  private final Store store;
  private final CommittedParts given;
  private final Set<String> read = ConcurrentHashMap.newKeySet();
  private volatile boolean identified;
  private volatile boolean hasEpoch;

  Receipt(Store store, CommittedParts given) {
    this.store = store;
    this.given = given;
  }

  /** The sink has asked what it is given. One that never does can't take it for something else. */
  void identify() {
    identified = true;
  }

  /** The pipeline's commits, as the sink checks them. */
  Sink.Commits commits() {
    return new Sink.Commits() {
      @Override
      public void check(long found, @Nullable Instant committed) throws IOException {
        identify();
        given.ownCommits(store).check(found, committed);
        if (found >= given.epoch() && committed != null) {
          hasEpoch = true;
        }
      }

      @Override
      public void identified() {
        identify();
      }
    };
  }

  /** Call this before the sink gets any of the part's records. */
  void reading(OutgoingPart part) throws IOException {
    if (!given.vouched() && !read.contains(part.name())) {
      new GivenNote(store, given.to(), part).write();
    }
    read.add(part.name());
  }

  /** Call this once the sink has returned. It throws if that skipped what it can't have. */
  void judge() throws IOException {
    if (given.vouched() || hasEpoch || !identified) {
      return;
    }
    // Interleaved parts are one to a sink, under the name of the first.
    for (List<OutgoingPart> group : OutgoingPart.inGroups(given.parts())) {
      if (group.stream().anyMatch(part -> part.records() > 0)
          && !read.contains(group.getFirst().name())
          && !new GivenNote(store, given.to(), group.getFirst()).exists()) {
        throw given.skipped(store);
      }
    }
  }
}

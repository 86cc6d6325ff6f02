package dev.reprise.protocol;

import dev.reprise.store.Store;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;

/**
 * What a controller leaves in the store when its node is closed. It lets a client tell a cluster
 * that has stopped from one that is choosing a controller, without waiting out an election. No node
 * reads it.
 *
 * @param heirs the other nodes, of which one will take over unless they are gone too
 */
public record Farewell(long term, List<Member> heirs) {
  private static final String NAME = "cluster/farewell";

  /** Writes one if the node that has stopped was the controller. */
  public static void leave(Store store, Member stopped, List<Member> members) throws IOException {
    Optional<Term> own = Term.current(store).filter(term -> term.controller().equals(stopped));
    if (own.isPresent()) {
      List<Member> heirs = members.stream().filter(member -> !member.equals(stopped)).toList();
      store.put(NAME, ByteBuffer.wrap(VersionedJson.seal(new Farewell(own.get().number(), heirs))));
    }
  }

  public static Optional<Farewell> of(Store store, Term term) throws IOException {
    try {
      return Optional.of(VersionedJson.open(NAME, store.read(NAME), Farewell.class))
          .filter(farewell -> farewell.term == term.number());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }
}

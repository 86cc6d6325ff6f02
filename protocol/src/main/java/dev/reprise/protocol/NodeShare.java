package dev.reprise.protocol;

import dev.reprise.runtime.Deployment;
import java.util.Map;

/** A deployment, with its connections to the other nodes of the attempt. */
public interface NodeShare extends Deployment {
  /**
   * Says which nodes are in the attempt now, by seat. A barrier may name only a seat that every
   * node has met. It does not block, and may be repeated.
   */
  void meet(Map<Integer, Member> nodes);
}

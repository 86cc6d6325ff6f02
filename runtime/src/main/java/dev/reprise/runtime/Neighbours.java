package dev.reprise.runtime;

import dev.reprise.runtime.exchange.Peer;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * How a deployment reaches the other nodes of its attempt. Each has a <em>seat</em>, a number that
 * no other node has in the attempt, and that it does not have again if it leaves and comes back.
 */
public interface Neighbours {
  /** This node's. */
  int seat();

  /** The seat of each task as the node was deployed, by id. */
  List<Integer> places();

  /**
   * The node in another seat. From now on the attempt must fail if anything to or from it is lost.
   * It does not block.
   */
  Peer in(int seat);

  /** Says that the tasks here have nothing more to do with any other seat, for now. */
  void keepOnly(Set<Integer> seats);

  /** For nodes that need no connections. */
  static Neighbours of(int seat, List<Integer> places, IntFunction<Peer> peerInSeat) {
    return new Neighbours() {
      @Override
      public int seat() {
        return seat;
      }

      @Override
      public List<Integer> places() {
        return places;
      }

      @Override
      public Peer in(int other) {
        return peerInSeat.apply(other);
      }

      @Override
      public void keepOnly(Set<Integer> seats) {}
    };
  }
}

package dev.reprise.history.flow;

import static java.util.stream.Collectors.toSet;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.task.WaitingConsumers;
import dev.reprise.history.flow.Wishes.Wish;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Notes what one task asks of its idle senders, for the next pass. */
final class Asking {
  /** Only the last wish of each such span is kept, as if word took that long to get there. */
  private static final long SPAN_MILLIS = 100;

  private final Wishes wishes;
  private final Plan.Task self;
  private final Set<Integer> fixed;
  private final boolean hasAdder;
  private final List<Wish> asked = new ArrayList<>();
  private Wish last = new Wish(Long.MIN_VALUE, Long.MIN_VALUE, true);

  Asking(Wishes wishes, Dataflow dataflow, Plan plan, Plan.Task self) {
    this.wishes = wishes;
    this.self = self;
    this.fixed = WaitingConsumers.fixedChannels(dataflow, plan, self).boxed().collect(toSet());
    this.hasAdder = WaitingConsumers.leadingChannels(dataflow, plan, self).findAny().isPresent();
  }

  /**
   * Notes if the task may not ask its idle senders as production's did, since it need not wait for
   * them or would not go as far.
   */
  void compare(List<Inlet> inlets, long wanted, boolean fallsShort) {
    for (Inlet inlet : inlets) {
      if (inlet.idle
          && (fallsShort || (inlet.wasLimit() < wanted && wanted <= inlet.limit()))
          && !fixed.contains(inlet.number)) {
        wishes.doubt();
      }
    }
  }

  /**
   * The task would go to a watermark, but for what its idle senders owe.
   *
   * @param moved whether that is because its own consumers want it there
   */
  void isHeld(List<Inlet> inlets, long wanted, boolean moved, long clock) {
    if (!moved && isEcho(inlets, wanted)) {
      return;
    }
    long watermark = wanted;
    boolean own = moved || wishes.areUnguided();
    for (Inlet inlet : inlets) {
      own |= !inlet.recorded || (!inlet.idle && inlet.is != inlet.was);
      if (fixed.contains(inlet.number)) {
        watermark = Math.min(watermark, inlet.limit());
        own |= inlet.limit() != inlet.wasLimit();
      }
    }
    boolean held = false;
    for (Inlet inlet : inlets) {
      if (inlet.limit() < watermark) {
        held = true;
        own |= inlet.wasLimit() >= watermark;
      }
    }
    if (held && (watermark > last.watermark() || (own && !last.own()))) {
      long at = Math.max(last.clock(), Math.ceilDiv(clock, SPAN_MILLIS) * SPAN_MILLIS);
      // An adder must answer after the asking, or the next pass would not repeat it.
      at = hasAdder ? Math.max(at, clock + 1) : at;
      if (at == last.clock() && !asked.isEmpty()) {
        asked.removeLast();
      }
      last = new Wish(at, watermark, own);
      asked.add(last);
    }
  }

  /**
   * Whether only an adder's task has got so far. The others have heard the same wish, which must
   * not keep itself alive.
   */
  private static boolean isEcho(List<Inlet> inlets, long wanted) {
    List<Inlet> there =
        inlets.stream().filter(it -> it.is >= wanted && it.is != Long.MAX_VALUE).toList();
    return !there.isEmpty() && there.stream().allMatch(it -> it.leading);
  }

  void endEpoch(long epoch) {
    wishes.add(epoch, self, asked, hasAdder);
    asked.clear();
  }
}

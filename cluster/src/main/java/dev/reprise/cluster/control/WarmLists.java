package dev.reprise.cluster.control;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.ControlMessage.Warm;
import dev.reprise.protocol.Environment;
import dev.reprise.protocol.Member;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.WarmRuns;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The runs that leaders have asked this node to keep warm. A list lapses unless it is renewed. */
final class WarmLists {
  /** A move's runs need only outlast the switch. An heir's also outlast a restart's catching up. */
  private static final long MOVE_LEASE_MILLIS = 5_000;

  private static final long HEIR_LEASE_MILLIS = 25_000;

  private record Key(String pipeline, WarmRuns.Purpose purpose) {}

  private static final class Held {
    final WarmRuns runs;
    final Set<StoredObject> objects = new LinkedHashSet<>();
    @Nullable StoredObject jar;
    Environment.@Nullable Compiling compiling;
    long attempt;

    /** Each leader of an attempt numbers its lists afresh. */
    @Nullable Member leader;

    long list;
    long lapsesAt;

    Held(WarmRuns runs) {
      this.runs = runs;
    }

    void compile(Environment.@Nullable Compiling next) {
      if (compiling != null) {
        compiling.close();
      }
      compiling = next;
    }
  }

  private final Context context;
  private final Map<Key, Held> lists = new LinkedHashMap<>();

  WarmLists(Context context) {
    this.context = context;
  }

  void receive(Member leader, Warm order) {
    Held held =
        lists.computeIfAbsent(
            new Key(order.pipeline(), order.purpose()),
            key -> new Held(context.env.warmRuns(key.purpose)));
    if (order.attempt() < held.attempt) {
      return;
    }
    boolean follows =
        order.base() == 0
            || (order.attempt() == held.attempt
                && leader.equals(held.leader)
                && order.base() == held.list);
    if (follows) {
      held.leader = leader;
      apply(order, held);
    }
    context.env.send(
        leader,
        new ControlMessage.Warmed(
            order.pipeline(),
            order.attempt(),
            order.purpose(),
            order.list(),
            follows ? held.runs.warmth() : null,
            held.compiling != null && !held.compiling.isDone()));
  }

  private void apply(Warm order, Held held) {
    Set<StoredObject> dropped =
        new LinkedHashSet<>(order.base() == 0 ? held.objects : order.dropped());
    for (Run run : order.added()) {
      dropped.remove(run.object());
      held.objects.add(run.object());
    }
    held.objects.removeAll(dropped);
    held.runs.change(order.keyGroups(), order.added(), dropped);
    held.attempt = order.attempt();
    held.list = order.list();
    held.lapsesAt =
        context.now()
            + (order.purpose() == WarmRuns.Purpose.MOVE ? MOVE_LEASE_MILLIS : HEIR_LEASE_MILLIS);
    if (!order.jar().equals(held.jar)) {
      held.jar = order.jar();
      held.compile(null);
      context.env.warmJar(order.jar());
    }
    if (order.compile() instanceof Warm.Code(var submission, var plan)) {
      held.compile(context.env.compile(submission, plan));
    }
  }

  void tick() {
    closeIf(held -> context.now() > held.lapsesAt);
  }

  void stop() {
    closeIf(_ -> true);
  }

  private void closeIf(Predicate<Held> over) {
    for (var each = lists.values().iterator(); each.hasNext(); ) {
      Held held = each.next();
      if (over.test(held)) {
        held.runs.close();
        held.compile(null);
        each.remove();
      }
    }
  }
}

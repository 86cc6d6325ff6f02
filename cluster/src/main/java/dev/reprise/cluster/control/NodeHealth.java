package dev.reprise.cluster.control;

import static dev.reprise.protocol.Context.SILENCE_MILLIS;

import dev.reprise.protocol.Ban;
import dev.reprise.protocol.Checkup;
import dev.reprise.protocol.ControlMessage.Condition;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Patience;
import dev.reprise.protocol.Roster.Sickness;
import dev.reprise.runtime.ProcessorWatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controller's judgement of which nodes are sick, and so take no work.
 *
 * <p>A node says when its work is going badly, which is as true of one with a hot key, or in a full
 * cluster, as of a sick one. So that only gets it a {@link Checkup}. If that looks bad, it takes
 * more, in rounds, beside a few witnesses, and is sick if it has an {@link Ailment} in all of them.
 * It earns its place back by passing as many, after a {@link Ban}. A verdict takes as long as one
 * on a silence does, and a round no longer. One that rests on the store takes as many more rounds
 * as {@link StoreHealth} needs to rule out bad luck.
 *
 * <p>A node whose tasks get next to no processor time holds up every pipeline on it, and is slow
 * even at its checkups. So its own {@link ProcessorWatch} is enough for that verdict.
 */
final class NodeHealth {
  private static final Logger LOG = LoggerFactory.getLogger(NodeHealth.class);

  private static final int ROUNDS_TO_JUDGE = 3;
  private static final int MOST_A_ROUND = 32;
  private static final int WITNESSES = 4;
  private static final int MOST_RESTS = 4;
  private static final long FIRST_WAIT_MILLIS = 15_000;

  private static final class Chart {
    boolean troubled;
    ProcessorWatch.@Nullable Reading processor;
    long examinedAt = -MOST_RESTS * SILENCE_MILLIS;

    /** How many rounds in a row have spoken for a change of verdict, and since when. */
    int streak;

    long streakSince;
    @Nullable Sickness sickness;
    Ban ban = Ban.NONE;
  }

  private final Map<Member, Chart> charts = new LinkedHashMap<>();

  /** Those that the last controller found sick, by id, until they join. */
  private final Map<String, Sickness> inherited;

  /** Who is in the present round, and what each has reported. */
  private final Map<Member, @Nullable Checkup> examined = new LinkedHashMap<>();

  private final StoreHealth store = new StoreHealth();
  private final Patience patience;
  private long round;
  private long roundAt;

  NodeHealth(long term, Map<String, Sickness> sick, Patience patience) {
    this.patience = patience;
    round = term << 32;
    inherited = new TreeMap<>(sick);
  }

  void heard(Member node, Condition condition, long now) {
    Chart chart = charts.computeIfAbsent(node, _ -> new Chart());
    Sickness sickness = inherited.remove(node.id());
    if (sickness != null) {
      fallSick(chart, sickness, now);
    }
    chart.troubled = condition.troubled();
    chart.processor = condition.processor();
    if (condition.round() == round && examined.containsKey(node)) {
      examined.put(node, condition.checkup());
    }
  }

  /** A sick node may well fall silent too, and is no better when it comes back. */
  void left(Member node) {
    Chart chart = charts.remove(node);
    examined.remove(node);
    if (chart != null && chart.sickness != null) {
      inherited.put(node.id(), chart.sickness);
    }
  }

  /** The round for which the node is to take a checkup, or 0. */
  long round(Member node) {
    return examined.containsKey(node) ? round : 0;
  }

  /** Why each sick node is, by id. */
  Map<String, Sickness> sick() {
    Map<String, Sickness> sick = new TreeMap<>();
    charts.forEach((node, chart) -> sick.compute(node.id(), (_, _) -> chart.sickness));
    return sick;
  }

  /** As {@link StoreHealth#isAiling}. */
  boolean isStoreAiling() {
    return store.isAiling();
  }

  /** Ends a round that is over. Returns the nodes of a new one, if it began one. */
  List<Member> tick(long now) {
    store.tick(now);
    charts.forEach((node, chart) -> judgeProcessor(node, chart, now));
    if (examined.containsValue(null) && now - roundAt < SILENCE_MILLIS) {
      return List.of();
    }
    examined.forEach((node, checkup) -> {
      Chart chart = charts.get(node);
      if (checkup != null && chart != null && chart.streak == 0 && chart.sickness == null) {
        store.add(node, checkup.store(), now);
      }
    });
    examined.forEach((node, checkup) -> judge(node, checkup, now));
    examined.clear();
    if (charts.size() > 1) {
      choose(now);
    }
    if (!examined.isEmpty()) {
      round++;
      roundAt = now;
    }
    return List.copyOf(examined.keySet());
  }

  private void choose(long now) {
    List<Map.Entry<Member, Chart>> due = new ArrayList<>(charts.entrySet());
    // Trouble that many nodes share, such as a wide backlog, says little about any one of them.
    long troubled = charts.values().stream().filter(chart -> chart.troubled).count();
    long rest = SILENCE_MILLIS * Math.clamp(troubled / (2 * WITNESSES), 1, MOST_RESTS);
    due.removeIf(entry -> !due(entry.getValue(), rest, now));
    due.sort(
        Comparator.comparing((Map.Entry<Member, Chart> entry) -> entry.getValue().streak == 0)
            .thenComparingLong(entry -> entry.getValue().examinedAt));
    due.stream().limit(MOST_A_ROUND).forEach(entry -> examined.put(entry.getKey(), null));
    if (due.stream().anyMatch(it -> it.getValue().streak > 0 || it.getValue().sickness != null)) {
      charts.entrySet().stream()
          .filter(entry -> entry.getValue().streak == 0 && entry.getValue().sickness == null)
          .sorted(Comparator.comparingLong(entry -> entry.getValue().examinedAt))
          .limit(WITNESSES)
          .forEach(entry -> examined.put(entry.getKey(), null));
    }
  }

  private static boolean due(Chart chart, long restMillis, long now) {
    return chart.streak > 0
        || (now - chart.examinedAt >= restMillis
            && (chart.sickness == null ? chart.troubled : !chart.ban.holds(now)));
  }

  private void judge(Member node, @Nullable Checkup checkup, long now) {
    Chart chart = charts.get(node);
    if (chart == null) {
      return;
    }
    chart.examinedAt = now;
    if (checkup == null) {
      chart.streak = 0; // Silence has its own remedy.
      return;
    }
    List<Checkup> peers = new ArrayList<>();
    examined.forEach((other, theirs) -> {
      if (theirs != null && !other.equals(node)) {
        peers.add(theirs);
      }
    });
    Ailment ailment = Ailment.of(checkup, peers);
    // A sick node has its witnesses from the first round, though they leave out other sick ones.
    boolean alone =
        chart.sickness == null
            && chart.streak == 0
            && peers.size() < Math.min(WITNESSES, charts.size() - 1);
    boolean bad = ailment != null || ((alone || peers.isEmpty()) && Ailment.anySign(checkup));
    chart.streakSince = chart.streak == 0 ? roundAt : chart.streakSince;
    chart.streak = bad == (chart.sickness == null) ? chart.streak + 1 : 0;
    if (chart.streak < ROUNDS_TO_JUDGE
        || now - chart.streakSince < patience.millis(SILENCE_MILLIS)) {
      return;
    }
    if (ailment != null
        && ailment.restsOnTheStore()
        && store.explains(node, checkup.store(), chart.streak, charts.size())) {
      return;
    }
    chart.streak = 0;
    if (chart.sickness != null) {
      LOG.info("{} is well again", node);
      chart.sickness = null;
      chart.ban = chart.ban.endingAt(now);
    } else if (ailment != null) {
      findSick(node, chart, ailment.sickness(checkup), now);
    }
  }

  private void judgeProcessor(Member node, Chart chart, long now) {
    ProcessorWatch.Reading own = chart.processor;
    if (chart.sickness == null
        && own != null
        && Ailment.starves(own, patience)
        && Ailment.starvesAlone(
            own, charts.values().stream().flatMap(it -> Stream.ofNullable(it.processor)))) {
      findSick(node, chart, Ailment.slowProcessor(own.got()), now);
      if (chart.sickness != null) {
        examined.remove(node);
      }
    }
  }

  private void findSick(Member node, Chart chart, Sickness sickness, long now) {
    if (sickness.disables() || 2 * (sick().size() + 1) <= charts.size()) {
      fallSick(chart, sickness, now);
      store.forget(node);
      LOG.warn("{} is sick, and takes no work: {}", node, sickness.why());
    }
  }

  private void fallSick(Chart chart, Sickness sickness, long now) {
    chart.sickness = sickness;
    chart.streak = 0;
    // An idle guest can pass its checkups, so only work shows that its processors have recovered.
    long wait = sickness.speed() > 0 ? Ban.untilTrialMillis(charts.size()) : 0;
    chart.ban = chart.ban.next(Math.max(FIRST_WAIT_MILLIS, wait), now);
  }
}

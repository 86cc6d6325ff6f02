package dev.reprise.cluster.leader;

import static dev.reprise.protocol.Context.LATE_MILLIS;
import static dev.reprise.protocol.Context.SHORT_SILENCE_MILLIS;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.Member;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Judges from their answers whether an attempt's nodes are gone, or only busy.
 *
 * <p>A silence means more among nodes that have always been prompt. There, one that stops while the
 * rest go on may be given up early. Once any has been late, each gets the full wait.
 */
final class Liveness {
  private static final long STARVED_MILLIS = 2_000;

  /** For how long all must have been prompt: since the start, and since one was late. */
  private static final long FIRST_PROMPT_MILLIS = 10_000;

  private static final long PROMPT_AGAIN_MILLIS = 60_000;
  private static final long OVERLOAD_MILLIS = 20_000;

  private static final class Answers {
    long heardAt;

    /** Unlike {@link #heardAt}, this counts the time for which the leader's own node stalled. */
    long heardAtMonotonic;

    long starvedUntil;
  }

  private final Context context;
  private final Map<Member, Answers> nodes = new LinkedHashMap<>();
  private final long startedAt;
  private long promptFrom;

  Liveness(Context context, List<Member> members) {
    this.context = context;
    startedAt = context.now();
    promptFrom = startedAt + FIRST_PROMPT_MILLIS;
    members.forEach(this::add);
  }

  void add(Member member) {
    var answers = new Answers();
    answers.heardAt = context.now();
    answers.heardAtMonotonic = context.env.monotonicMillis();
    nodes.put(member, answers);
  }

  void remove(Member member) {
    nodes.remove(member);
  }

  void heard(Member member) {
    Answers node = Objects.requireNonNull(nodes.get(member));
    long gap = context.env.monotonicMillis() - node.heardAtMonotonic;
    node.heardAt = context.now();
    node.heardAtMonotonic += gap;
    if (gap > LATE_MILLIS) {
      // Starting up makes a node late once, and says nothing of how it will run.
      boolean starting = node.heardAt - startedAt < FIRST_PROMPT_MILLIS;
      promptFrom = node.heardAt + (starting ? FIRST_PROMPT_MILLIS : PROMPT_AGAIN_MILLIS);
    }
    if (gap > STARVED_MILLIS) {
      node.starvedUntil = node.heardAt + OVERLOAD_MILLIS;
    }
  }

  /** The nodes that have been silent for the full wait. */
  List<Member> gone() {
    return silentFor(Context.SILENCE_MILLIS);
  }

  /** Whether every node has long been prompt, so that a short silence means something. */
  boolean allPrompt() {
    return context.now() >= promptFrom;
  }

  /** The one node that has stopped among prompt ones, if there is one. */
  @Nullable Member stopped() {
    List<Member> silent = silentFor(SHORT_SILENCE_MILLIS);
    return allPrompt()
            && silent.size() == 1
            && silentFor(LATE_MILLIS).size() == 1
            && !context.placement.hasLetDown(silent.getFirst())
        ? silent.getFirst()
        : null;
  }

  /** Whether so many others have lately answered very late that this one is probably only busy. */
  boolean isOverloadedBeside(Member member) {
    long starved =
        nodes.entrySet().stream()
            .filter(it -> !it.getKey().equals(member) && context.now() < it.getValue().starvedUntil)
            .count();
    return starved >= Math.max(1, nodes.size() / 4);
  }

  private List<Member> silentFor(long millis) {
    return nodes.entrySet().stream()
        .filter(node -> context.silentSince(node.getValue().heardAt, millis))
        .map(Map.Entry::getKey)
        .toList();
  }
}

package dev.reprise.replay.verify;

import dev.reprise.engine.task.SourceTask;
import dev.reprise.engine.task.WatermarkUse;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.bundle.Event;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Watches whether other code moves a source's watermark. The later parts of a chain have
 * production's watermarks, since those came of all the lines that it lacks, so they can't show what
 * follows.
 */
final class Retiming {
  private final Set<String> operators;

  /** The sources whose watermarks an operator of the chain goes by. */
  private final Set<String> followed = new HashSet<>();

  private @Nullable String doubt;

  Retiming(ChainParts chain) {
    this.operators =
        chain.all().stream().map(it -> it.contents().operator()).collect(Collectors.toSet());
  }

  /** Whether an operator of the chain goes by the watermark of this player's source. */
  boolean follows(Player code) {
    Plan.Operator source = code.replay.operator();
    boolean read = WatermarkUse.possibleIn(code.dataflow().definedBy());
    if (source.ports().stream()
        .filter(it -> !it.sink() && operators.contains(it.target()))
        .anyMatch(it -> code.dataflow().goesByWatermark(code.replay.plan(), it.target(), read))) {
      followed.add(source.name());
    }
    return followed.contains(source.name());
  }

  /** Compares the two versions of a source after the same lines, whether or not those sent any. */
  void compare(Player production, Player code) {
    if (doubt == null && !watermarks(production).equals(watermarks(code))) {
      note("moves the watermark of " + code.replay.operator().name());
    }
  }

  private static List<Long> watermarks(Player source) {
    return ((SourceTask) source.task()).positions().stream().map(Position::watermark).toList();
  }

  /** Compares what the two versions did with an event. */
  void compare(HandledEvent was, HandledEvent is) {
    String source = was.log().operator();
    if (doubt == null
        && followed.contains(source)
        && time(was).isPresent()
        && time(is).isPresent()
        && !time(was).equals(time(is))) {
      note("gives a line of %s another time".formatted(source));
    }
  }

  private static OptionalLong time(HandledEvent line) {
    return line.event().outputs().stream()
        .filter(it -> line.route(it).consumer() != null)
        .mapToLong(it -> Event.first(it.records()).time())
        .findFirst();
  }

  private void note(String change) {
    doubt =
        "this code %s, but a chain has only production's watermarks. Judge this code with try"
            .formatted(change);
  }

  @Nullable String doubt() {
    return doubt;
  }
}

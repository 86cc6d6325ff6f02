package dev.reprise.replay.verify;

import dev.reprise.capture.log.Fingerprint;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.SameBytes;
import dev.reprise.effects.UnansweredCall;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.host.Thrown;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.Divergence;
import dev.reprise.replay.describe.Divergence.Kind;
import dev.reprise.replay.describe.Divergence.Side;
import dev.reprise.state.Cell;
import dev.reprise.store.manifest.Plan;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds where what a {@link Player} did first differs from what production did. */
public final class Comparison {
  private static final String END = "the end of the epoch";

  private final Player player;
  private final boolean comparesState;
  private final boolean sameRoutes;
  private final boolean sameTypes;

  // What the last comparison of a step found to match before any difference.
  private int events;

  public Comparison(Player player, boolean comparesState) {
    this.player = player;
    this.comparesState = comparesState;
    this.sameTypes = sameTypes(player.production, player.replay);
    this.sameRoutes = destinations(player.production).equals(destinations(player.replay));
  }

  /** Whether each operator that both sides send to reads the same values from the same bytes. */
  private static boolean sameTypes(Describer production, Describer replay) {
    BiPredicate<@Nullable String, @Nullable String> same =
        (was, is) ->
            Objects.equals(was, is) || SameBytes.test(production.schema(was), replay.schema(is));
    for (Plan.Operator was : production.consumers()) {
      for (Plan.Operator is : replay.consumers()) {
        if (was.name().equals(is.name())
            && !(same.test(was.keySchema(), is.keySchema())
                && same.test(was.inputSchema(), is.inputSchema()))) {
          return false;
        }
      }
    }
    return true;
  }

  private static List<String> destinations(Describer side) {
    return IntStream.range(0, side.routes().size()).mapToObj(side::destination).toList();
  }

  /** How many events of the last step matched. */
  public int matched() {
    return events;
  }

  /** Compares events: their timers, outputs and state. */
  public @Nullable Divergence step(Step recorded, Player.Played played) {
    Step replayed = played.step();
    if (played.failure() == null
        && sameRoutes
        && sameTypes
        && player.reformatted.isEmpty()
        && recorded.sameAs(replayed)) {
      events = recorded.events();
      return null;
    }
    List<Event> was = recorded.split(player.production.routes());
    List<Event> is = replayed.split(player.replay.routes());
    for (events = 0; events < Math.min(was.size(), is.size()); events++) {
      Divergence found = event(was.get(events), is.get(events));
      if (found != null) {
        return found;
      }
    }
    if (played.failure() != null) {
      return exception(recorded.number(events), null, played.failure());
    }
    if (was.size() != is.size()) {
      return timers(
          events < was.size() ? was.get(events) : null, events < is.size() ? is.get(events) : null);
    }
    return null;
  }

  /** Production sent something that none of its events accounts for. */
  Divergence leftOver(Step recorded) {
    Side first = player.production.side(recorded.outputs().getFirst());
    return at(recorded.firstEvent(), null, END, Kind.MISSING_OUTPUT, first, null);
  }

  private @Nullable Divergence event(Event was, Event is) {
    // Another format may cut a line otherwise, which is no divergence by itself.
    if (was.kind() != Event.Kind.LINE && !was.input().equals(is.input())) {
      return timers(was, is);
    }
    for (int i = 0; i < Math.max(was.outputs().size(), is.outputs().size()); i++) {
      LogEntry.Output expected = i < was.outputs().size() ? was.outputs().get(i) : null;
      LogEntry.Output actual = i < is.outputs().size() ? is.outputs().get(i) : null;
      if (expected != null && actual != null && isReformatted(expected, actual)) {
        return at(
            was, Kind.FORMAT, format(player.production, expected), format(player.replay, actual));
      }
      if (expected == null || actual == null || !same(expected, actual)) {
        int surplus = is.outputs().size() - was.outputs().size();
        return at(
            was,
            surplus == 0 ? Kind.OUTPUT : surplus > 0 ? Kind.EXTRA_OUTPUT : Kind.MISSING_OUTPUT,
            expected == null ? null : player.production.side(expected),
            actual == null ? null : player.replay.side(actual));
      }
    }
    return comparesState && was.state().differsFrom(is.state())
        ? at(was, Kind.STATE, side(was.state()), side(is.state().asShortAs(was.state())))
        : null;
  }

  private boolean isReformatted(LogEntry.Output was, LogEntry.Output is) {
    String output = player.production.destination(was.route());
    return player.reformatted.contains(output)
        && output.equals(player.replay.destination(is.route()));
  }

  private static Side format(Describer side, LogEntry.Output output) {
    Plan.Route route = side.routes().get(output.route());
    return new Side(route.target(), side.format(route), null);
  }

  private boolean same(LogEntry.Output was, LogEntry.Output is) {
    return was.records().equals(is.records())
        && player.production.destination(was.route()).equals(player.replay.destination(is.route()))
        && (sameTypes || player.production.output(was).equals(player.replay.output(is)));
  }

  static Side side(Fingerprint state) {
    return Side.words("a state whose fingerprint is " + state);
  }

  /** One side fired a timer that the other did not fire there. */
  Divergence timers(@Nullable Event was, @Nullable Event is) {
    // Where both fired one, the earlier of the two is the one that the other side lacks.
    boolean extra = was == null || (is != null && time(is) < time(was));
    return at(Objects.requireNonNull(extra ? is : was), Kind.TIMER, fired(was), fired(is));
  }

  private static long time(Event timer) {
    return Event.first(timer.input()).time();
  }

  private @Nullable Side fired(@Nullable Event timer) {
    return timer == null
        ? null
        : Side.words(
            "fired the timer of %s at %s"
                .formatted(player.production.key(timer.key()), time(timer)));
  }

  @Nullable Divergence watermark(Step recorded, Step replayed) {
    long was = recorded.result().watermark();
    long is = replayed.result().watermark();
    return was == is
        ? null
        : at(
            Math.max(0, recorded.number(recorded.events()) - 1),
            null,
            "the end of the batch that this event was in",
            Kind.WATERMARK,
            Side.words(Long.toString(was)),
            Side.words(Long.toString(is)));
  }

  /**
   * Compares the one event of a crash. A JVM drops the message of an exception that it throws
   * often.
   */
  @Nullable Divergence crash(Step recorded, Contents.Thrown was, Player.Played played) {
    if (played.failure() == null) {
      return at(
          Event.unfinished(recorded),
          Kind.EXCEPTION,
          Side.words("threw " + was),
          Side.words("did not throw"));
    }
    Throwable is = played.failure().thrown();
    return sameType(is.getClass(), was.type())
            && (was.message() == null || Thrown.hasMessage(is, was.message()))
        ? null
        : exception(recorded.firstEvent(), was, played.failure());
  }

  /** Crash evidence names the engine's own exceptions by the packages that they had at the time. */
  private static boolean sameType(Class<?> is, String was) {
    return is.getName().equals(was)
        || (was.startsWith("dev.reprise.engine.")
            && is.getName().matches("dev\\.reprise\\.(data|effects)\\..*")
            && was.endsWith("." + is.getSimpleName()));
  }

  Divergence exception(long number, Contents.@Nullable Thrown was, EventFailed failure) {
    Cell before = failure.before();
    String key = before == null ? null : player.production.key(Bytes.of(before.key()));
    if (failure.thrown() instanceof UnansweredCall asked) {
      Side replay = Side.words(asked.replay());
      return at(
          number, key, failure.event(), Kind.UNRECORDED, Side.words(asked.production()), replay);
    }
    return at(
        number,
        key,
        failure.event(),
        Kind.EXCEPTION,
        Side.words(was == null ? "did not throw" : "threw " + was),
        Side.words("threw " + Thrown.describe(failure.thrown())));
  }

  @Nullable Divergence trailer(LogEntry.Trailer was) {
    LogEntry.Trailer is = player.trailer();
    if (was.events() == is.events()
        && was.outputs() == is.outputs()
        && (!comparesState || was.stateDigest() == is.stateDigest())) {
      return null;
    }
    return at(was.events(), null, END, Kind.TOTALS, totals(was), totals(is));
  }

  private static Side totals(LogEntry.Trailer trailer) {
    return Side.words(
        "%s, %s, state digest %016x"
            .formatted(
                Plurals.of(trailer.events(), "event"),
                Plurals.of(trailer.outputs(), "output"),
                trailer.stateDigest()));
  }

  /** Compares a key with the closing snapshot. */
  @Nullable Divergence cell(Cell was, long nextEvent) {
    Cell is = player.cell(was.key());
    return !comparesState || was.equals(is)
        ? null
        : at(
            nextEvent,
            player.production.key(Bytes.of(was.key())),
            END,
            Kind.STATE,
            player.production.side(was),
            player.replay.side(is));
  }

  private Divergence at(Event event, Kind kind, @Nullable Side was, @Nullable Side is) {
    return at(
        event.number(),
        event.kind() == Event.Kind.LINE ? null : player.production.key(event.key()),
        player.production.input(event.kind(), event.input()),
        kind,
        was,
        is);
  }

  private Divergence at(
      long event,
      @Nullable String key,
      String input,
      Kind kind,
      @Nullable Side was,
      @Nullable Side is) {
    String task = player.opening.task().toString();
    long epoch = player.opening.header().epoch();
    return new Divergence(
        task, epoch, event, key, input, kind, was, is, Divergence.fields(was, is));
  }
}

package dev.reprise.incident.keep;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.Fingerprint;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.verify.HandledEvent;
import dev.reprise.replay.verify.Rerun;
import dev.reprise.replay.verify.Retyped;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fetched event alone, from the state and tables that the fix has just before it in the whole
 * bundle. It gives the very corrected line, however many events lie between that and its cause. It
 * may well pass on the bug, so it only ever follows a step that has the cause.
 *
 * @param file a bundle without code, and without outputs, as production never had that state
 * @param fixed what the fix does with it
 */
record SecondStep(Path file, Transcript fixed) {
  private static final String EDIT = "started from the fix's state";

  /** Null if the event and its key's state are not enough to give the corrected outputs. */
  static @Nullable SecondStep cut(
      SuspectEvents.Target target,
      List<Excerpt.Piece> pieces,
      ChainParts whole,
      Excerpt excerpt,
      Supplier<PipelineDefinition> fix)
      throws IOException, CannotVerify {
    Scratch scratch = excerpt.scratch();
    Excerpt.Piece was = pieces.stream().filter(it -> isOf(target, it)).findAny().orElse(null);
    var tables = new TableTrail();
    HandledEvent is =
        was == null ? null : handled(target, was.step().kind(), whole, fix, scratch, tables);
    if (was == null || is == null) {
      return null;
    }
    Event event = is.event();
    var bare = new Event(event.number(), event.kind(), event.input(), List.of(), Fingerprint.NONE);
    var piece =
        new Excerpt.Piece(
            was.part(),
            retyped(was.opening(), is),
            was.step().only(List.of(bare)),
            is.before(),
            true,
            tables.end(),
            was.input(),
            was.emitted());
    SecondStep step = of(excerpt.edited(EDIT).write(List.of(piece), null), fix, scratch);
    return step.fixed.thrown() == null && step.sent().equals(target.right()) ? step : null;
  }

  /** Plays the bundle twice, as a test must give the same each time. */
  static SecondStep of(Path file, Supplier<PipelineDefinition> fix, Scratch scratch)
      throws IOException, CannotVerify {
    try (Bundle bundle = Bundle.open(file)) {
      Transcript first = Transcript.of(bundle, fix, scratch);
      Shrinker.checkRepeats(first, Transcript.of(bundle, fix, scratch));
      return new SecondStep(file, first);
    }
  }

  /** Whether the final state is approved, as the corrected event has no output. */
  boolean byState() {
    return fixed.outputs().isEmpty();
  }

  List<String> approved() {
    return fixed.lines(byState());
  }

  /** Whether another run ended, and sent as many records to the same places. */
  boolean hasTheShapeOf(SecondStep other) {
    return other.fixed.thrown() == null && destinations().equals(other.destinations());
  }

  private List<String> destinations() {
    return fixed.outputs().stream().map(Transcript.Output::to).toList();
  }

  private List<List<String>> sent() {
    return fixed.outputs().stream().map(Transcript.Output::content).toList();
  }

  private static boolean isOf(SuspectEvents.Target target, Excerpt.Piece piece) {
    return piece.part() == target.part()
        && piece.epoch() == target.id().epoch()
        && piece.step().events() > 0
        && piece.step().firstEvent() == target.id().number();
  }

  /**
   * The target as the fix handles it in the whole bundle, with its key's state. Fills {@code
   * tables} with what it could read.
   */
  private static @Nullable HandledEvent handled(
      SuspectEvents.Target target,
      Event.Kind kind,
      ChainParts whole,
      Supplier<PipelineDefinition> fix,
      Scratch scratch,
      TableTrail tables)
      throws IOException, CannotVerify {
    try (var rerun = new Rerun(whole, fix, scratch, Rerun.NO_STATES).lookingOnlyAt(target.id())) {
      for (Rerun.Round round; (round = rerun.next()) != null; ) {
        for (HandledEvent event : round.played()) {
          if (event.before() != null
              && !event.added()
              && event.event().kind() == kind
              && event.event().key().equals(target.key())
              && event.id().equals(target.id())) {
            tables.start.addAll(rerun.tablesThere());
            return event;
          }
        }
      }
    }
    return null;
  }

  /** The fix may have changed the types of the state, of the record and of the tables' rows. */
  private static Frame.Opening retyped(Frame.Opening opening, HandledEvent is) {
    Map<String, String> states = new HashMap<>();
    Stream.concat(
            Stream.of(is.writes().operator()),
            is.reads().tables().stream().map(key -> requireNonNull(is.reads().table(key))))
        .forEach(it -> states.put(it.name(), requireNonNull(it.stateSchema())));
    return Retyped.opening(opening, is.reads().operator().inputSchema(), states);
  }
}

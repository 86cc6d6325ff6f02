package dev.reprise.replay.verify;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.UnrecordedValue;
import dev.reprise.data.record.Records;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.describe.Divergence;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.TapeAhead;
import dev.reprise.runtime.JvmSettings;
import dev.reprise.state.Cell;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plays production's frames, compares each with what the code does, and gives the verdict. Every
 * replay, audit and sample is judged here.
 */
public final class Verifier implements AutoCloseable {
  /** Hears what the code did, also after a divergence. */
  @FunctionalInterface
  public interface Listener {
    void played(Player player, Step step) throws IOException;
  }

  /** Gives the cells that the state lacks at the start, many at a time. */
  @FunctionalInterface
  private interface Cells {
    void forEachGroup(Consumer<List<Cell>> action) throws IOException;
  }

  private static final int CELLS_AHEAD = 256;
  private static final String STATES_AS_RERUN =
      "each state change is the one that production's jar makes when it is run again";

  private final Cells cells;
  private final Contents contents;
  private final Supplier<PipelineDefinition> code;
  private final Scratch scratch;
  private final ReplayedFiles files = new ReplayedFiles();
  private @Nullable Listener listener;

  private UnaryOperator<List<LogEntry.Output>> notOnTape = _ -> List.of();
  private UnaryOperator<Cell> retyping = UnaryOperator.identity();
  private Frame.@Nullable Opening asRecorded;

  /** A script's column that rules out any starting state. */
  private @Nullable String missingColumn;

  private @Nullable KeyedState state;
  private @Nullable Player player;

  /** Null between epochs. */
  private @Nullable Comparison comparison;

  private @Nullable Bytes onlyKey;
  private @Nullable Divergence divergence;
  private @Nullable EventFailed failure;
  private long emitted;
  private long nextEvent;
  private long events;
  private long outputs;

  /** Whether some event's state was compared by no more than a fingerprint. */
  private boolean byFingerprint;

  /** Starts from a bundle's state. */
  public Verifier(Bundle bundle, Supplier<PipelineDefinition> code, Scratch scratch) {
    this(bundle.contents(), bundle::forEachGroupOfCells, code, scratch);
  }

  /** Starts a task's epoch from its state in the store. */
  public static Verifier ofStored(
      Capture capture, Plan.Task task, Supplier<PipelineDefinition> code, Scratch scratch)
      throws IOException {
    long epoch = capture.epoch().number();
    var verifier =
        new Verifier(
            Contents.ofTask(
                capture.version().submission().name(),
                task,
                epoch,
                epoch,
                capture.closing(task).events()),
            action -> action.accept(capture.start(task).tables()),
            code,
            scratch);
    verifier.state = capture.start(task).openState(capture.startingState(task), scratch::state);
    return verifier;
  }

  private Verifier(
      Contents contents, Cells cells, Supplier<PipelineDefinition> code, Scratch scratch) {
    this.contents = contents;
    this.cells = cells;
    this.code = code;
    this.scratch = scratch;
  }

  /** Makes the replay carry on past a divergence. */
  public Verifier listen(Listener newListener) {
    listener = newListener;
    return this;
  }

  /** For a first opening that gives the input or the tables other types than production's did. */
  void retyping(Frame.Opening was, Frame.Opening is) {
    retyping = Retyped.tables(was, is);
    asRecorded = was;
  }

  /**
   * For a tape that lacks some routes' bytes. Of a step's outputs, {@code checkedElsewhere} returns
   * those that the caller will compare with production's itself.
   */
  public Verifier trusting(UnaryOperator<List<LogEntry.Output>> checkedElsewhere) {
    notOnTape = checkedElsewhere;
    return this;
  }

  /**
   * Plays a whole bundle, which must be the one that this started from.
   *
   * @param production production's code, which runs beside the code under test to give {@link
   *     WholeHashes}
   */
  public Verdict run(Bundle bundle, @Nullable Supplier<PipelineDefinition> production)
      throws IOException, CannotVerify {
    try (Tape tape =
        production == null ? bundle.tape() : new WholeHashes(bundle, production, scratch)) {
      play(tape, Long.MAX_VALUE);
    }
    Verdict verdict = verdict();
    if (verdict.verdict() == Verdict.Outcome.IDENTICAL
        && production != null
        && byFingerprint
        && !contents.wholeTask()) {
      var unchecked =
          new CannotVerify(
              "every output matched, but states can't be compared, since production's own code does"
                  + " not replay here; see how by replaying without --code");
      return Verdict.cannotVerify(contents.scope(), unchecked);
    }
    return verdict;
  }

  /** The same frames, for which the state that is in the store is read ahead. */
  public Tape readingAhead(Tape tape) {
    return state == null ? tape : new TapeAhead(tape, state);
  }

  /** Plays frames until they end, the replay does, or so many events have matched. */
  public void play(Tape tape, long enoughEvents) throws IOException, CannotVerify {
    for (Frame frame; !stopped() && events < enoughEvents && (frame = tape.next()) != null; ) {
      accept(frame);
    }
  }

  private boolean stopped() {
    return failure != null || (divergence != null && listener == null);
  }

  public void accept(Frame frame) throws IOException, CannotVerify {
    if (frame instanceof Frame.Opening opening && comparison == null) {
      open(opening);
    } else if (frame instanceof Step step && comparison != null) {
      step(step, comparison);
    } else if (frame instanceof Frame.Closing closing && comparison != null) {
      close(closing, comparison);
      comparison = null;
    } else {
      throw new CannotVerify("the bundle's frames are out of order");
    }
  }

  private void open(Frame.Opening opening) throws IOException, CannotVerify {
    long expected = player == null ? contents.firstEpoch() : player.opening.header().epoch() + 1;
    boolean maySkip = player != null && contents.cut() == Contents.Cut.SOME_EVENTS;
    if (maySkip ? opening.header().epoch() < expected : opening.header().epoch() != expected) {
      throw new CannotVerify("epoch " + expected + " is not in this bundle");
    }
    boolean first = player == null;
    if (state == null) {
      int groups = opening.plan().keyGroups();
      state = scratch.state(groups, 0, groups - 1, List.of());
    }
    Player before = player;
    player = new Player(code, opening, state, before, ScriptColumns::readAs);
    if (contents.crash() != null) {
      player.refuseAsRecorded(contents.crash().toString());
    }
    UnaryOperator<Cell> upgrade = before == null ? null : player.upgradeFrom(before);
    if (upgrade != null) {
      cells.forEachGroup(group -> group.forEach(cell -> player().rewrite(cell.key(), upgrade)));
    }
    comparison = new Comparison(player, player().sameStateType());
    emitted = opening.header().emittedWatermark();
    nextEvent = 0;
    if (first) {
      missingColumn =
          ScriptColumns.missingFromState(
              (asRecorded == null ? opening : asRecorded).task().operator(),
              player.replay.operator());
      Set<Bytes> missing = new HashSet<>(player.production.tables());
      cells.forEachGroup(group -> load(group, missing));
      if (!missing.isEmpty()) {
        throw new CannotVerify("a broadcast table that the operator reads is not in this bundle");
      }
    }
    if (contents.key() != null && onlyKey == null) {
      throw new CannotVerify("the state of key " + contents.key() + " is not in this bundle");
    }
  }

  private void load(List<Cell> group, Set<Bytes> missingTables) {
    for (int from = 0; from < group.size(); from += CELLS_AHEAD) {
      List<Cell> some = group.subList(from, Math.min(group.size(), from + CELLS_AHEAD));
      player().expect(some);
      for (Cell cell : some) {
        load(cell, !missingTables.isEmpty() && missingTables.remove(Bytes.of(cell.key())));
      }
    }
  }

  private void load(Cell cell, boolean table) {
    if (missingColumn != null && !table && cell.value() != null) {
      throw UnrecordedValue.of(missingColumn);
    }
    player().load(table ? retyping.apply(cell) : cell);
    onlyKey = contents.key() == null || table ? onlyKey : Bytes.of(cell.key());
  }

  private void step(Step recorded, Comparison compare) throws IOException, CannotVerify {
    if (recorded.events() == 0 && !recorded.outputs().isEmpty()) {
      divergence = divergence == null ? compare.leftOver(recorded) : divergence;
      return;
    }
    checkKeys(recorded);
    Player.Played played = player().play(files.reframed(player(), recorded));
    files.inexact.checkDeadLetters(player().production.operator(), player(), played.step());
    play(played);
    if (divergence == null && contents.crash() != null) {
      divergence = compare.crash(recorded, contents.crash(), played);
      events += divergence == null ? 1 : 0;
    } else if (divergence == null) {
      divergence = compare.step(completed(recorded, played.step()), played);
      byFingerprint |=
          recorded.events() > 0
              && recorded.kind() != Event.Kind.LINE
              && !recorded.result().trace().hasWholeHashes();
      events += compare.matched();
      outputs += divergence == null ? recorded.result().trace().outputs(recorded.events()) : 0;
    }
    nextEvent = recorded.number(recorded.events());
    Divergence watermark =
        contents.wholeTask() && divergence == null
            ? compare.watermark(recorded, played.step())
            : null;
    if (recorded.result().watermark() > emitted) {
      emitted = recorded.result().watermark();
      fireOverdue(compare);
    }
    divergence = divergence == null ? watermark : divergence;
  }

  private Step completed(Step recorded, Step played) {
    List<LogEntry.Output> trusted = notOnTape.apply(played.outputs());
    return trusted.isEmpty()
        ? recorded
        : recorded.with(
            Stream.concat(recorded.outputs().stream(), trusted.stream())
                .sorted(Comparator.comparingInt(LogEntry.Output::route))
                .toList());
  }

  /** Another key's state is not in a slice, so its events can't be played as if it had none. */
  private void checkKeys(Step recorded) throws CannotVerify {
    if (onlyKey != null) {
      Bytes inputs = recorded.inputs();
      for (var all = new Records().reset(inputs.array(), inputs.from(), inputs.to());
          all.next(); ) {
        Bytes key = Event.key(all);
        if (!key.equals(onlyKey) && !player().production.tables().contains(key)) {
          throw new CannotVerify(
              "the state of key " + player().production.key(key) + " is not in this bundle");
        }
      }
    }
  }

  /**
   * Production had no timer left at or before a watermark when it emitted it. Changed code may have
   * set one where production's log has no slice of timers, and this is the latest it can fire.
   */
  private void fireOverdue(Comparison compare) throws IOException {
    for (Player.Played played;
        !stopped() && (played = player().fireFirst(emitted, nextEvent)) != null; ) {
      play(played);
      if (divergence == null) {
        List<Event> fired = played.step().split(player().replay.routes());
        divergence =
            played.failure() != null
                ? compare.exception(nextEvent, null, played.failure())
                : compare.timers(null, fired.getFirst());
      }
    }
  }

  private Player.Played play(Player.Played played) throws IOException {
    failure = played.failure();
    if (listener != null) {
      listener.played(player(), played.step());
    }
    return played;
  }

  private void close(Frame.Closing closing, Comparison compare) throws IOException, CannotVerify {
    if (divergence != null) {
      fireOverdue(compare);
      return;
    }
    LogEntry.Trailer trailer = closing.trailer();
    Cell cell = closing.cell();
    if (trailer != null) {
      divergence = compare.trailer(trailer);
    } else if (cell != null && !contents.wholeTask()) {
      divergence = compare.cell(cell, nextEvent);
    } else if (contents.cut() == Contents.Cut.WHOLE_EPOCHS) {
      throw new CannotVerify("the bundle lacks what production's state was at an epoch's end");
    }
  }

  /** The verdict on the frames so far, which must be all of them unless one diverged. */
  public Verdict verdict() throws CannotVerify {
    if (divergence != null) {
      return new Verdict(
          Verdict.Outcome.DIVERGED, contents.scope(), events, outputs, environment(), divergence);
    }
    boolean complete =
        contents.crash() != null
            ? events == 1
            : player != null
                && comparison == null
                && player.opening.header().epoch() == contents.lastEpoch()
                && events == contents.events();
    if (!complete) {
      throw new CannotVerify("the bundle ends before all that it says it holds");
    }
    if (contents.crash() == null && !player().sameStateType()) {
      var unchecked =
          new CannotVerify(
              "every output matched, but this code's state has another type than production's, so"
                  + " the two can't be compared");
      return Verdict.cannotVerify(contents.scope(), unchecked);
    }
    return new Verdict(
        Verdict.Outcome.IDENTICAL,
        contents.scope(),
        events,
        outputs,
        compared(contents, byFingerprint),
        null);
  }

  /** What an identical replay of a bundle has shown. */
  static String compared(Contents contents, boolean byFingerprint) {
    if (contents.crash() != null) {
      return "the event threw " + contents.crash() + " again";
    }
    if (contents.wholeTask()) {
      return "every output and watermark matched, in order, and so did the final counts and the"
          + " digest of every state change";
    }
    if (contents.cut() == Contents.Cut.WHOLE_EPOCHS) {
      return "the key's outputs matched, and its final state and timer are those of the closing snapshot%s; other keys are not in this bundle"
          .formatted(byFingerprint ? "" : "; " + STATES_AS_RERUN);
    }
    return byFingerprint
        ? "their outputs matched; production kept only fingerprints of their states, which agree;"
            + " other events are not in this bundle"
        : "their outputs matched; " + STATES_AS_RERUN + "; other events are not in this bundle";
  }

  /** The settings that differ from production's, which may explain a divergence. */
  private @Nullable String environment() {
    Map<String, String> here = JvmSettings.current();
    List<String> differences = new ArrayList<>();
    new TreeMap<>(player().opening.header().environment())
        .forEach((name, there) -> {
          if (here.containsKey(name) && !there.equals(here.get(name))) {
            differences.add("%s %s (here %s)".formatted(name, there, here.get(name)));
          }
        });
    return differences.isEmpty() ? null : "production ran with " + String.join(", ", differences);
  }

  /** How many events have matched. */
  public long events() {
    return events;
  }

  /** The player of the current or last epoch. */
  public Player player() {
    if (player == null) {
      throw new IllegalStateException("no epoch has been opened");
    }
    return player;
  }

  public @Nullable Divergence divergence() {
    return divergence;
  }

  /** What the code threw, which ended the replay. */
  public @Nullable EventFailed failure() {
    return failure;
  }

  @Override
  public void close() {
    if (state != null) {
      state.close();
    }
  }
}

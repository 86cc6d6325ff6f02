package dev.reprise.replay.verify;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.Divergence;
import dev.reprise.state.Cell;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs some code on a bundle's events, a few at a time, to see what it does rather than for a
 * verdict. In a chain, what the code sends from one part is {@link Splice spliced} into the next.
 */
public final class Rerun implements AutoCloseable {
  /** For {@code unwatched}, when no state is wanted. */
  public static final long NO_STATES = Long.MAX_VALUE;

  /** For {@code unwatched}, when every state is. */
  public static final long ALL_STATES = -1;

  /** About how much heap an event takes while its epoch is spliced, and from then on. */
  private static final long BYTES_IN_ITS_EPOCH = 6_000;

  private static final long BYTES_AFTERWARDS = 300;

  /**
   * A stretch of one part's epoch.
   *
   * @param frames as the bundle has them
   * @param recorded production's events, without their states
   */
  public record Round(
      int part, List<Frame> frames, List<HandledEvent> recorded, List<HandledEvent> played) {
    public boolean endsEpoch() {
      return frames.getLast() instanceof Frame.Closing;
    }

    /**
     * Production's events, each with the replay's states if those have production's fingerprint.
     */
    public List<HandledEvent> withStates() {
      List<HandledEvent> events = new ArrayList<>();
      for (Pairing.Pair pair : Pairing.of(recorded, played)) {
        HandledEvent was = pair.was();
        HandledEvent is = pair.is();
        if (was != null) {
          events.add(
              is != null && !is.event().state().differsFrom(was.event().state())
                  ? was.between(is.before(), is.after())
                  : was);
        }
      }
      return events;
    }
  }

  /** Hears the frames that the code would have left in production. Their bytes don't last. */
  @FunctionalInterface
  public interface Tap {
    void add(int part, Frame frame) throws IOException;
  }

  private final List<Bundle> parts;
  private final Supplier<PipelineDefinition> code;
  private final Scratch scratch;
  private final @Nullable Splice splice;
  private final Map<Bytes, Cell> states = new HashMap<>();

  private @Nullable Supplier<PipelineDefinition> productionsCode;
  private final SharedDraws sharedDraws = new SharedDraws();
  private @Nullable String shiftedDraws;
  private Tap tap = (_, _) -> {};
  private Consumer<EventId> beforeEach = _ -> {};
  private StateBudget budget = StateBudget.unlimited();
  private @Nullable EventId singledOut;
  private List<Cell> tablesThere = List.of();
  private long unwatched;
  private long place;
  private long spliced;
  private boolean looking;
  private int part = -1;
  private @Nullable Verifier verifier;
  private @Nullable Tape tape;
  private @Nullable Describer production;
  private List<HandledEvent> played = new ArrayList<>();
  private boolean added;
  private long emitted;

  /** Production's version of the part's source, if the chain goes by its watermark. */
  private @Nullable Verifier productionsSource;

  /** Whether a {@link #doubt} had arisen before the part's operator began. */
  private boolean inDoubt;

  /** After {@code unwatched} events, plays them one by one and looks at each key's state. */
  public Rerun(ChainParts parts, Supplier<PipelineDefinition> code, Scratch scratch, long unwatched)
      throws IOException {
    this.parts = parts.all();
    this.code = code;
    this.scratch = scratch;
    this.unwatched = unwatched;
    this.splice = this.parts.size() > 1 ? new Splice(parts) : null;
  }

  /** Looks at states only as far as a budget allows. */
  public Rerun within(StateBudget newBudget) {
    budget = newBudget;
    return this;
  }

  /**
   * In a run with {@link #NO_STATES}, looks at the state around this one of production's events.
   */
  public Rerun lookingOnlyAt(EventId event) {
    singledOut = event;
    return this;
  }

  /** The broadcast tables just before that event, once it has been played. */
  public List<Cell> tablesThere() {
    return tablesThere;
  }

  /** Gives production's code, without which a change of event time raises no {@link #doubt}. */
  public Rerun against(@Nullable Supplier<PipelineDefinition> ran) {
    productionsCode = ran;
    return this;
  }

  public Rerun tap(Tap newTap) {
    tap = newTap;
    return this;
  }

  /** Hears of each of production's events that is played on its own, just before it is. */
  public Rerun beforeEach(Consumer<EventId> action) {
    beforeEach = action;
    return this;
  }

  /** Null after the last, or once the code has thrown. */
  public @Nullable Round next() throws IOException, CannotVerify {
    List<Frame> frames = failure() == null ? read() : List.of();
    if (frames.isEmpty()) {
      return null;
    }
    played = new ArrayList<>();
    if (frames.getFirst() instanceof Frame.Opening opening) {
      if (production != null && !production.operator().equals(opening.task().operator())) {
        states.clear(); // An upgrade may rewrite them.
      }
      production = new Describer(opening.plan(), opening.task());
      if (splice != null) {
        splice.reach.enter(parts.get(part).contents(), opening.plan(), inDoubt);
      }
    }
    if (production == null) {
      throw new CannotVerify("the bundle's frames are out of order");
    }
    Describer task = production;
    var sentBehind = new IdentityHashMap<HandledEvent, Long>();
    for (Splice.Fed fed :
        splice == null
            ? List.of(new Splice.Fed(frames.getFirst(), false))
            : splice.feed(part, frames)) {
      if (fed.frame() instanceof Frame.Opening is
          && frames.getFirst() instanceof Frame.Opening was) {
        verifier().retyping(was, is);
      }
      added = fed.added();
      long watermark = Math.max(emitted, fed.watermark());
      int from = played.size();
      feed(fed.frame(), task);
      if (fed.frame() instanceof Frame.Opening && mayShiftDraws()) {
        verifier().player().watchDraws(sharedDraws::noteDraw);
      }
      if (splice != null) {
        played.subList(from, played.size()).forEach(it -> sentBehind.put(it, watermark));
        compareWatermarks(fed.frame(), splice.retiming);
      }
    }
    List<HandledEvent> recorded = new ArrayList<>();
    LogHeader log = verifier().player().opening.header();
    for (Frame frame : frames) {
      if (frame instanceof Step step) {
        recorded.addAll(
            HandledEvent.recorded(log, task, step, parts.get(part).contents().crash() != null));
      }
    }
    if (splice != null) {
      splice.sent(recorded, played, sentBehind);
    }
    if (mayShiftDraws() && sharedDraws.areShifted(Pairing.of(recorded, played))) {
      shiftedDraws = SharedDraws.refusal(log.epoch(), log.operator());
    }
    return new Round(part, frames, recorded, played);
  }

  private void compareWatermarks(Frame frame, Retiming retiming) throws IOException, CannotVerify {
    if (productionsCode != null
        && frame instanceof Frame.Opening opening
        && opening.header().epoch() == parts.get(part).contents().firstEpoch()
        && opening.task().operator().kind() == Plan.Kind.SOURCE
        && retiming.follows(verifier().player())) {
      productionsSource =
          new Verifier(parts.get(part), productionsCode, scratch).listen((_, _) -> {});
    }
    if (productionsSource != null && failure() == null && productionsSource.failure() == null) {
      productionsSource.accept(frame);
      retiming.compare(productionsSource.player(), verifier().player());
    }
  }

  private boolean mayShiftDraws() {
    Player player = verifier().player();
    return splice != null
        && shiftedDraws == null
        && SharedDraws.arePossible(player, player.opening.header());
  }

  /** One frame, or in a chain a whole epoch's. */
  private List<Frame> read() throws IOException, CannotVerify {
    Frame frame;
    while (tape == null || (frame = tape.next()) == null) {
      if (part + 1 == parts.size()) {
        return List.of();
      }
      close();
      states.clear();
      production = null;
      if (part >= 0
          && !parts
              .get(part)
              .contents()
              .operator()
              .equals(parts.get(part + 1).contents().operator())) {
        inDoubt = doubt() != null;
      }
      verifier = new Verifier(parts.get(++part), code, scratch).listen(this::note);
      tape = parts.get(part).tape();
    }
    List<Frame> frames = new ArrayList<>(List.of(frame));
    long room = Runtime.getRuntime().maxMemory() - spliced * BYTES_AFTERWARDS;
    while (splice != null && !(frame instanceof Frame.Closing) && (frame = tape.next()) != null) {
      frames.add(frame);
      int events = frame instanceof Step step ? step.events() : 0;
      spliced += events;
      room -= events * BYTES_IN_ITS_EPOCH;
      if (room < 0) {
        throw new CannotVerify(
            "the chain has too many events of %s to follow a change through them in this heap. Fetch fewer --epochs, or judge this code with try"
                .formatted(parts.get(part).contents().operator()));
      }
    }
    return frames;
  }

  private void feed(Frame frame, Describer task) throws IOException, CannotVerify {
    if (!(frame instanceof Step step)) {
      emitted =
          frame instanceof Frame.Opening opening ? opening.header().emittedWatermark() : emitted;
      accept(frame);
      tap.add(part, frame instanceof Frame.Closing ? Frame.Closing.EARLY : frame);
    } else if (step.events() <= unwatched && !spansSingledOut(step)) {
      looking = false;
      unwatched -= step.events();
      accept(step);
      place += step.events();
    } else {
      unwatched = singledOut == null ? ALL_STATES : unwatched;
      for (Step one : step.singly(task.routes())) {
        Player player = verifier().player();
        looking = singledOut == null ? budget.looksAt(place) : spansSingledOut(one);
        if (looking && singledOut != null && !added) {
          tablesThere = player.tables();
        }
        if (!looking) {
          states.clear();
        } else if (one.events() > 0 && one.kind() != Event.Kind.LINE && !one.has(task.tables())) {
          states.computeIfAbsent(
              Event.key(Event.first(one.inputs())), key -> player.cell(key.toArray()));
        }
        if (one.inputs().length() > 0 && !added) {
          beforeEach.accept(EventId.of(player.opening.header(), one.firstEvent()));
        }
        accept(one);
        place += one.events();
      }
    }
  }

  private boolean spansSingledOut(Step step) {
    return singledOut != null
        && step.events() > 0
        && step.firstEvent() <= singledOut.number()
        && singledOut.number() <= step.number(step.events() - 1)
        && singledOut.equals(EventId.of(verifier().player().opening.header(), singledOut.number()));
  }

  private void accept(Frame frame) throws IOException, CannotVerify {
    if (failure() == null) {
      emitted = frame instanceof Step step ? Math.max(emitted, step.result().watermark()) : emitted;
      if (frame instanceof Step) {
        verifier().player().adding(added);
      }
      verifier().accept(frame);
    }
  }

  private void note(Player player, Step step) throws IOException {
    List<Plan.Route> routes = player.replay.routes();
    // This copies the bytes, and numbers only the timers that did fire.
    Step own =
        step.events() > 0
            ? step.only(step.split(routes))
            : step.kind() == Event.Kind.TIMER ? step.withoutEvents() : step;
    // A slice lacks the other keys' timers, which held production's watermark back.
    long watermark =
        step.kind() == Event.Kind.LINE ? emitted : Math.min(emitted, step.result().watermark());
    tap.add(part, own.ending(step.inputWatermark(), watermark));
    List<Event> events = own.split(routes);
    for (Event event : events) {
      HandledEvent handled = HandledEvent.played(player, event, added);
      Cell before = null;
      Cell after = null;
      if (looking && handled.hasState()) {
        before = states.remove(event.key());
        // Of a key's timers that fired together, only the last one's state can be seen.
        if (events.reversed().stream()
            .filter(it -> it.key().equals(event.key()))
            .findFirst()
            .orElseThrow()
            .equals(event)) {
          after = sharing(player.cell(event.key().toArray()), before);
          states.put(event.key(), after);
          budget.saw(place, after);
        }
      }
      played.add(handled.between(before, after));
    }
  }

  /**
   * Takes the unchanged parts of a long list or map from the state before, so that both can be
   * kept.
   */
  private static Cell sharing(Cell cell, @Nullable Cell before) {
    if (before == null || cell.parts().isEmpty()) {
      return cell;
    }
    Map<Long, Cell.Part> old = new HashMap<>();
    before.parts().forEach(part -> old.put(part.id(), part));
    return new Cell(
        cell.key(),
        cell.value(),
        cell.wake(),
        cell.parts().stream()
            .map(it -> it.equals(old.get(it.id())) ? requireNonNull(old.get(it.id())) : it)
            .toList());
  }

  private Verifier verifier() {
    return Objects.requireNonNull(verifier);
  }

  /** Where the current part first differed from production, by all that a replay compares. */
  public @Nullable Divergence divergence() {
    return verifier == null ? null : verifier.divergence();
  }

  /** What the code threw, which ended the run. */
  public @Nullable EventFailed failure() {
    return verifier == null ? null : verifier.failure();
  }

  /** The operators so far whose results need not be those of a real run. */
  public Set<String> unverified() {
    return splice == null ? Set.of() : splice.reach.unverified();
  }

  /** Why a chain's later parts lack records that the code would send them, if they do. */
  public @Nullable String missed() {
    return splice == null ? null : splice.strays.missed();
  }

  /**
   * Why the results so far may not be those of the whole pipeline, or null. Unless records were
   * {@link #missed}, they are still right for the operators that are not {@link #unverified}.
   */
  public @Nullable String doubt() {
    if (splice == null || missed() != null) {
      return missed();
    } else if (shiftedDraws != null) {
      return shiftedDraws;
    }
    return splice.retiming.doubt() != null ? splice.retiming.doubt() : splice.strays.doubt();
  }

  /** Whether it has got past the events that were to go unwatched. */
  boolean isWatching() {
    return unwatched == ALL_STATES;
  }

  /** Runs to the end. */
  public void finish() throws IOException, CannotVerify {
    while (next() != null) {}
  }

  @Override
  public void close() throws IOException {
    try (Tape _ = tape;
        Verifier _ = verifier;
        Verifier _ = productionsSource) {
      tape = null;
      productionsSource = null;
    }
  }
}

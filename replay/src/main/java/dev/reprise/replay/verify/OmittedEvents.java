package dev.reprise.replay.verify;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.Origin;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.effects.UnansweredCall;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.describe.Divergence;
import dev.reprise.store.manifest.Plan;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The events upstream that a narrow chain lacks. Other code may make one of them send the chain's
 * keys something else, which only running them can show.
 */
final class OmittedEvents implements Closeable {
  /** They are read only if the pipeline had no more than so many events in the chain's epochs. */
  private static final long MOST = 1_000_000;

  private record Address(String operator, Bytes key) {}

  private final Bundle bundle;
  private final Contents contents;
  private final List<String> operators;
  private final ChainParts chain;
  private final Scratch scratch;
  private final Plan plan;
  private final Set<String> lacking = new TreeSet<>();

  /** The chain's own events, and the parts that have each of its keys. */
  private final Set<EventId> events = new HashSet<>();

  private final Map<Address, List<Contents>> keys = new HashMap<>();

  OmittedEvents(Bundle bundle, Scratch scratch) throws IOException {
    Contents.Chain noted = Objects.requireNonNull(bundle.contents().chain());
    this.contents = bundle.contents();
    this.operators = noted.operators();
    this.bundle = bundle;
    this.chain = ChainParts.of(bundle, scratch);
    this.scratch = scratch;
    this.plan = ChainParts.openingsOfAttempts(chain.all().getLast()).getLast().plan();
    plan.operators().stream()
        .filter(it -> ChainParts.feeds(plan, it, operators) && chain.lacksEventsOf(it.name()))
        .forEach(it -> lacking.add(it.name()));
  }

  boolean isEmpty() {
    return lacking.isEmpty();
  }

  /** What to tell the user if they could not be run. */
  String unchecked(@Nullable String why) {
    return "The chain lacks the events of %s that sent its keys nothing, or that it did not follow, and %s. If this code changes what those send, the replay cannot verify the lines downstream. Fetch the chain with --wide --epochs %s, or judge this code with try."
        .formatted(String.join(" and ", lacking), why, reach());
  }

  /** The operator at which a verdict's first divergence is, if the chain lacks events before it. */
  @Nullable String behindThem(Verdict verdict) {
    Divergence first = verdict.divergence();
    return operators.stream()
        .filter(it -> first != null && first.task().startsWith(it + "["))
        .filter(it -> plan.operators().stream().anyMatch(own -> own.name().equals(it)))
        .filter(it -> chain.lacksEventsBefore(plan, it))
        .findAny()
        .orElse(null);
  }

  /**
   * Runs the events, and returns a chain that lacks none that matter: a wide one if the code makes
   * any of them matter, or else a copy of this one that says so.
   *
   * @throws CannotVerify if they can't be run
   */
  Replay.Completed run(
      WideChains store, Supplier<PipelineDefinition> code, Supplier<PipelineDefinition> production)
      throws IOException, CannotVerify {
    Path file = fetch(store);
    try (Bundle whole = Bundle.open(file);
        ChainParts wide = ChainParts.of(whole, scratch)) {
      if (!isOneRun(focusLog(wide), focusLog(chain))) {
        throw new CannotVerify("the store has another run of " + contents.pipeline());
      } else if (lacking.stream().anyMatch(wide::lacksEventsOf)) {
        throw new CannotVerify("some of those were not recorded");
      }
      boolean matters =
          changesUpstream(wide, code)
              && (!startTogether()
                  || raisesADoubt(code, production)
                  || reachTheChain(wide, code, production));
      return new Replay.Completed(matters ? file : lackingNothing(), matters, null);
    }
  }

  /** A whole task is compared by every record, state and watermark, and needs little memory. */
  private boolean changesUpstream(ChainParts wide, Supplier<PipelineDefinition> code)
      throws IOException, CannotVerify {
    for (Bundle part : wide.all()) {
      Frame.Opening opening = ChainParts.opening(part);
      if (ChainParts.feeds(opening.plan(), opening.task().operator(), operators)
          && Replay.run(part, code, scratch, null).verdict() != Verdict.Outcome.IDENTICAL) {
        return true;
      }
    }
    return false;
  }

  private boolean raisesADoubt(
      Supplier<PipelineDefinition> code, Supplier<PipelineDefinition> production)
      throws IOException, CannotVerify {
    try (var rerun = new Rerun(chain, code, scratch, Rerun.NO_STATES).against(production)) {
      rerun.finish();
      return rerun.doubt() != null;
    }
  }

  private boolean startTogether() throws IOException {
    return ChainParts.keyed(chain.all()).stream()
        .allMatch(it -> it.contents().firstEpoch() == contents.firstEpoch());
  }

  /** A copy of the chain which says that it lacks no event that matters. */
  Path lackingNothing() throws IOException {
    Contents.Chain noted = Objects.requireNonNull(contents.chain());
    Path file = scratch.file(".bundle");
    ChainParts.chain(
        bundle.unpack(() -> scratch.file(".bundle")),
        contents.output(),
        noted.limits(),
        Map.of(),
        noted.depth(),
        bundle.jars(),
        file);
    return file;
  }

  private Path fetch(WideChains store) throws IOException, CannotVerify {
    try {
      return store.fetch(
          contents.pipeline(),
          new Selection.Chain(focus().id(), Math.toIntExact(reach()), Selection.Chain.Width.ALL),
          MOST);
    } catch (IllegalArgumentException e) {
      throw new CannotVerify(String.valueOf(e.getMessage()));
    }
  }

  /** How many epochs the chain spans on either side of its event. */
  private long reach() {
    long epoch = EventId.of(focus()).epoch();
    return Math.max(epoch - contents.firstEpoch(), contents.lastEpoch() - epoch);
  }

  private Contents.Focus focus() {
    return Objects.requireNonNull(contents.output());
  }

  /** A log's jar and seed tell one run from another. */
  private static boolean isOneRun(@Nullable LogHeader one, @Nullable LogHeader other) {
    if (one == null || other == null) {
      return one == null && other == null;
    }
    Origin first = one.origin();
    Origin second = other.origin();
    return one.code().equals(other.code())
        && (first == null ? second == null : second != null && first.isOfTheSameLogAs(second));
  }

  /** The log that has the fetched event. */
  private @Nullable LogHeader focusLog(ChainParts parts) throws IOException {
    EventId focus = EventId.of(focus());
    for (Bundle part : parts.all()) {
      if (part.contents().operator().equals(focus.operator())) {
        for (Frame.Opening opening : openings(part)) {
          LogHeader log = opening.header();
          if (EventId.of(log, focus.number()).equals(focus)) {
            return log;
          }
        }
      }
    }
    return null;
  }

  private static List<Frame.Opening> openings(Bundle part) throws IOException {
    List<Frame.Opening> openings = new ArrayList<>();
    try (Tape tape = part.tape()) {
      for (Frame frame; (frame = tape.next()) != null; ) {
        if (frame instanceof Frame.Opening opening) {
          openings.add(opening);
        }
      }
    }
    return openings;
  }

  private void index() throws IOException {
    for (Bundle part : chain.all()) {
      Contents own = part.contents();
      part.forEachCell(cell ->
          keys.computeIfAbsent(
                  new Address(own.operator(), Bytes.of(cell.key())), _ -> new ArrayList<>(1))
              .add(own));
      try (Tape tape = part.tape()) {
        LogHeader log = null;
        for (Frame frame; (frame = tape.next()) != null; ) {
          if (frame instanceof Frame.Opening opening) {
            log = opening.header();
          } else if (frame instanceof Step step) {
            for (int i = 0; i < step.events(); i++) {
              events.add(EventId.of(Objects.requireNonNull(log), step.number(i)));
            }
          }
        }
      }
    }
  }

  /** Whether the code changes a watermark, or what an event outside the chain sends its keys. */
  private boolean reachTheChain(
      ChainParts wide, Supplier<PipelineDefinition> code, Supplier<PipelineDefinition> production)
      throws IOException, CannotVerify {
    index();
    var pairing = new Pairing();
    try (var rerun = new Rerun(wide, code, scratch, Rerun.NO_STATES).against(production)) {
      for (Rerun.Round round; (round = rerun.next()) != null; ) {
        EventFailed failure = rerun.failure();
        if (failure != null && failure.thrown() instanceof UnansweredCall) {
          throw new CannotVerify("one of them makes a lookup that --answers lacks");
        }
        List<Pairing.Pair> pairs = pairing.add(round.recorded(), round.played());
        pairs.addAll(round.endsEpoch() ? pairing.rest() : List.of());
        if (failure != null || rerun.doubt() != null || pairs.stream().anyMatch(this::reaches)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean reaches(Pairing.Pair pair) {
    if (!pair.outputsDiffer(it -> it.consumer() != null) || isInChain(pair)) {
      return false;
    }
    Map<Address, List<Bytes>> was = sent(pair.was());
    Map<Address, List<Bytes>> is = sent(pair.is());
    return Stream.concat(was.keySet().stream(), is.keySet().stream())
        .anyMatch(to -> keys.containsKey(to) && !Objects.equals(was.get(to), is.get(to)));
  }

  /** An event that production lacked is in the chain if its key is, in that epoch. */
  private boolean isInChain(Pairing.Pair pair) {
    HandledEvent event = pair.either();
    long epoch = event.log().epoch();
    return pair.was() != null
        ? events.contains(event.id())
        : keys
            .getOrDefault(new Address(event.log().operator(), event.event().key()), List.of())
            .stream()
            .anyMatch(it -> it.firstEpoch() <= epoch && epoch <= it.lastEpoch());
  }

  private static Map<Address, List<Bytes>> sent(@Nullable HandledEvent event) {
    Map<Address, List<Bytes>> sent = new HashMap<>();
    if (event != null) {
      for (LogEntry.Output output : event.event().outputs()) {
        Plan.Route route = event.route(output);
        if (route.consumer() != null) {
          var to = new Address(route.target(), Event.key(Event.first(output.records())));
          sent.computeIfAbsent(to, _ -> new ArrayList<>(1)).add(output.records());
        }
      }
    }
    return sent;
  }

  @Override
  public void close() throws IOException {
    chain.close();
  }
}

package dev.reprise.incident.trial;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.effects.UnansweredCall;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Code;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.UnrecordedNeeds;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.describe.Divergence;
import dev.reprise.replay.verify.Pairing;
import dev.reprise.replay.verify.Rerun;
import dev.reprise.replay.verify.StateBudget;
import dev.reprise.replay.verify.WholeHashes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lists everything that other code changes in a bundle, and not only the first divergence. */
public final class EventChanges {
  /** A bundle with more events is too slow to play one by one, so states go by fingerprint. */
  private static final long EVENTS_WITH_STATES = 500_000;

  /** So many changes are held back, to be sorted with timers that only one side has. */
  private static final int HELD_BACK = 10_000;

  /** Hears each event of a part that two runs handled differently, in order. */
  @FunctionalInterface
  public interface Listener {
    void changed(int part, Pairing.Pair pair);
  }

  private EventChanges() {}

  /** Passes on each change, upstream first and then in order, and sums them up. */
  public static ChangeTally list(
      Path file, @Nullable Path jar, Answers answers, Consumer<EventChange> each, Progress progress)
      throws CannotVerify {
    try (Bundle bundle = Bundle.open(file);
        var scratch = new Scratch();
        Code code = Code.of(jar, bundle, scratch);
        Code production = bundle.contents().crash() == null ? Code.ifAny(bundle, scratch) : null;
        // A log has too little of each state's hash to count the changed ones by.
        Bundle exact =
            Bundle.open(
                production == null ? file : WholeHashes.copy(bundle, production, scratch).file());
        ChainParts parts = ChainParts.of(exact, scratch)) {
      UnrecordedNeeds.allowFor(bundle, jar, answers, scratch);
      var tally = new ChangeTally.Builder(bundle.contents().output());
      Ran ran =
          compare(
              parts,
              production,
              parts.events() <= EVENTS_WITH_STATES,
              answers.givenTo(code),
              scratch,
              progress,
              (_, pair) -> tally.add(pair).ifPresent(each));
      if (ran.doubt != null) {
        throw new CannotVerify(ran.doubt);
      }
      tally.ran(ran);
      return tally.build();
    } catch (IOException | RuntimeException e) {
      throw new CannotVerify(e);
    }
  }

  /**
   * How a comparison ended.
   *
   * @param events how many of production's were compared
   * @param skipped how many were not, since the code threw
   * @param thrown what the code threw, and on which event
   * @param divergence the last part's first, which may lie in no one event, as a watermark's does
   * @param doubt as {@link Rerun#doubt}
   * @param unverified the operators whose changes were left out, as a real run may have others
   */
  public record Ran(
      long events,
      long skipped,
      @Nullable String thrown,
      @Nullable Divergence divergence,
      @Nullable String doubt,
      List<String> unverified) {}

  /** {@code byField} compares states with {@code production}'s, and not only by fingerprint. */
  public static Ran compare(
      ChainParts parts,
      @Nullable Supplier<PipelineDefinition> production,
      boolean byField,
      Supplier<PipelineDefinition> code,
      Scratch scratch,
      Progress progress,
      Listener listener)
      throws IOException, CannotVerify {

    var pairing = new Pairing();
    List<Pairing.Pair> found = new ArrayList<>();
    long events = 0;
    try (var after =
            new Rerun(
                    parts,
                    code,
                    scratch,
                    production == null || !byField ? Rerun.NO_STATES : Rerun.ALL_STATES)
                .within(StateBudget.fromTheStart())
                .against(production);
        var before =
            production == null || !byField
                ? null
                : new Rerun(parts, production, scratch, Rerun.ALL_STATES)
                    .within(StateBudget.fromTheStart())) {
      for (Rerun.Round round; (round = after.next()) != null; ) {
        String missed = after.missed();
        if (missed != null) {
          throw new CannotVerify(missed);
        }
        Rerun.Round again = before == null ? null : before.next();
        List<Pairing.Pair> pairs =
            pairing.add(again == null ? round.recorded() : again.withStates(), round.played());
        pairs.addAll(round.endsEpoch() && after.failure() == null ? pairing.rest() : List.of());
        for (Pairing.Pair pair : pairs) {
          events += pair.was() == null ? 0 : 1;
          if (pair.differs() && !after.unverified().contains(pair.either().log().operator())) {
            found.add(pair);
          }
        }
        if (round.endsEpoch() || after.failure() != null || found.size() > HELD_BACK) {
          int part = round.part();
          found.sort(Comparator.comparingLong(Pairing.Pair::order));
          found.forEach(it -> listener.changed(part, it));
          found.clear();
        }
        progress.counted("comparing events", events, parts.events());
      }
      EventFailed failure = after.failure();
      return new Ran(
          events,
          Math.max(0, parts.events() - events),
          failure == null
              ? null
              : failure.thrown()
                  + " on "
                  + failure.event()
                  + (failure.thrown() instanceof UnansweredCall
                      ? ". Give the answer with --answers FILE"
                      : ""),
          after.divergence(),
          after.doubt(),
          List.copyOf(after.unverified()));
    }
  }
}

package dev.reprise.incident.keep;

import dev.reprise.incident.fetch.Seeds;
import dev.reprise.incident.trial.EventChanges;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.NoChangeHint;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.state.KeyedState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a bundle down to a small test that tells a bug from its fix, and both from silence.
 *
 * @param mayBeSilent whether a test will do in which the fix emits nothing
 */
record Shrinker(
    Answers.Supplied buggy,
    Answers.Supplied fixed,
    boolean mayBeSilent,
    Scratch scratch,
    Progress progress) {
  /**
   * A test, and where in the whole bundle it comes from.
   *
   * @param part the one that has its last event
   * @param spoils whether the fix changes any state there
   * @param unverified the operators of which it can approve nothing
   */
  record Cut(Shrunk test, int part, boolean spoils, List<String> unverified) {}

  Shrinker allowingSilence() {
    return new Shrinker(buggy, fixed, true, scratch, progress);
  }

  /**
   * A bundle without code, and what each version does with it.
   *
   * @param causes the events at which a key's state first goes wrong, whose states are approved
   * @param byState whether the final states are approved too, as no output tells the versions apart
   * @param failsOnSilence whether the test fails if its last operator emits nothing
   * @param second has the fetched event's corrected outputs, if they have other values here
   */
  record Shrunk(
      Path file,
      Transcript before,
      Transcript after,
      List<String> causes,
      boolean byState,
      boolean failsOnSilence,
      @Nullable SecondStep second) {
    List<Path> files() {
      return second == null ? List.of(file) : List.of(file, second.file());
    }
  }

  /** {@code fetched} is what the user gave, which {@code bundle} may have replaced. */
  Cut shrink(Bundle bundle, Contents fetched) throws IOException, CannotVerify {
    if (bundle.contents().crash() != null) {
      Path file = scratch.file(".bundle");
      bundle.copyTo(file, null);
      // Its bundle has no other event, and the fix may rightly emit nothing for that one.
      return new Cut(
          allowingSilence().confirm(new SubsetSearch.Found(file, null), fetched),
          0,
          false,
          List.of());
    }
    try (ChainParts parts = ChainParts.of(bundle, scratch)) {
      var suspects = new SuspectEvents(bundle.contents());
      EventChanges.Ran ran =
          EventChanges.compare(parts, buggy, false, fixed, scratch, progress, suspects);
      if (ran.thrown() != null) {
        throw new CannotVerify("the fixed code throws " + ran.thrown());
      }
      var excerpt = new Excerpt(bundle.contents(), scratch);
      for (SuspectEvents.Target target : suspects.targets()) {
        var search = new WitnessedSearch(this, parts, suspects, excerpt, target);
        SubsetSearch.Found found = search.run();
        Shrunk test = found == null ? null : confirm(found, fetched);
        if (test == null
            && target.evidence() == SuspectEvents.Evidence.STATE
            && endsBeforeItsOperator(parts.all(), target.part())) {
          // The lines that this state spoils lie beyond a stretch that the chain lacks.
          test = allowingSilence().confirm(search.ofTheStateAlone(), fetched);
        }
        if (test != null) {
          if (test.second() == null && !surelyHasTheLine(test, target, suspects)) {
            throw new CannotVerify(
                "the bundle has too little to show which line the fix gives in place of that of %s. Fetch it again with more epochs, or test it whole, with Incident.file"
                    .formatted(target.id()));
          }
          return new Cut(test, target.part(), suspects.spoilsIn(target.part()), ran.unverified());
        }
        Optional<Voice> silent = search.unwitnessed();
        if (silent.isPresent()) {
          throw emitsNothing(silent.get(), target, bundle);
        }
        // A test of anything else would not be of this incident.
        if (target.evidence() == SuspectEvents.Evidence.FOCUS) {
          throw new CannotVerify(
              "the fix changes %s, but no test could be cut that has both its cause and that change. Test the whole bundle, with Incident.file"
                  .formatted(target.id()));
        }
      }
      throw ran.doubt() == null ? changesNothing(fetched) : new CannotVerify(ran.doubt());
    }
  }

  private boolean surelyHasTheLine(Shrunk test, SuspectEvents.Target target, SuspectEvents suspects)
      throws IOException, CannotVerify {
    if (!suspects.surelyHasRealValues(target, test.after)) {
      return false;
    }
    int needed = suspects.timersToRunOnFor(target, test.after);
    if (needed < 2) {
      return true;
    }
    // Time runs on only to the key's first timer, which may be that of an earlier line.
    try (Bundle bundle = Bundle.open(test.file)) {
      StateTrail trail = StateTrail.of(bundle, fixed, scratch);
      String operator = target.id().operator();
      List<Long> old = StateTrail.of(bundle, buggy, scratch).timersThatSend(operator, target.key());
      long fired =
          trail.timersThatSend(operator, target.key()).stream()
              .filter(it -> !old.contains(it))
              .count();
      return fired == 0
          || fired >= needed
          || trail.lastWake(operator, target.key()) == KeyedState.NO_WAKE;
    }
  }

  private static boolean endsBeforeItsOperator(List<Bundle> parts, int part) {
    Contents own = parts.get(part).contents();
    return parts.stream()
        .map(Bundle::contents)
        .anyMatch(it -> it.operator().equals(own.operator()) && it.firstEpoch() > own.lastEpoch());
  }

  private static CannotVerify changesNothing(Contents fetched) {
    return new CannotVerify(
        "the fix changes no output and no final state in %s, so a test of it would pass without the fix. %s"
            .formatted(fetched.scope(), NoChangeHint.of(fetched)));
  }

  private static CannotVerify emitsNothing(
      Voice voice, SuspectEvents.Target target, Bundle bundle) {
    return new CannotVerify(
        "with the fix, %s has no output%s in %s, so a test of it would pass on code that emits nothing there. Fetch events that give a right output too, such as with: reprise fetch %s --operator %s --epoch %s --task %s -o FILE. If that epoch has none, give --epoch N..M. If the task never had one, test this bundle with Incident.file"
            .formatted(
                voice.operator(),
                voice.to().isEmpty() ? "" : " to " + voice.to(),
                bundle.contents().scope(),
                bundle.contents().pipeline(),
                voice.operator(),
                target.id().epoch(),
                voice.operator().equals(target.id().operator()) ? target.id().task() : "N"));
  }

  private Shrunk confirm(SubsetSearch.Found found, Contents fetched)
      throws IOException, CannotVerify {
    SecondStep second = found.second();
    if (second != null) {
      second = SecondStep.of(bare(second.file(), List.of(fixed)), fixed, scratch);
    }
    Shrunk shrunk = tells(bare(found.file(), List.of(buggy, fixed)), second);
    if (shrunk == null) {
      throw changesNothing(fetched);
    }
    return shrunk;
  }

  /** Without the production data that no version of the code needs. */
  private Path bare(Path file, List<Answers.Supplied> versions) throws IOException, CannotVerify {
    return withoutSeeds(TableRows.readBy(file, versions, scratch), versions, scratch);
  }

  /** Keeps the random values that any of the versions draws in the bundle's own events. */
  private static Path withoutSeeds(Path file, List<Answers.Supplied> versions, Scratch scratch)
      throws IOException, CannotVerify {
    var seeds = new Seeds();
    try (Bundle bundle = Bundle.open(file);
        ChainParts parts = ChainParts.of(bundle, scratch)) {
      for (Answers.Supplied code : versions) {
        Transcript.of(bundle, seeds.listeningTo(code), scratch);
      }
      List<Path> files = new ArrayList<>();
      for (Bundle part : parts.all()) {
        files.add(scratch.file(".bundle"));
        seeds.reseed(part, files.getLast());
      }
      return ChainParts.join(files, bundle.contents().output(), scratch);
    }
  }

  /** Runs both versions as the test would, and returns null unless it would tell them apart. */
  @Nullable Shrunk tells(Path file, @Nullable SecondStep second) throws IOException, CannotVerify {
    try (Bundle bundle = Bundle.open(file)) {
      boolean crash = bundle.contents().crash() != null;
      Transcript before = Transcript.of(bundle, buggy, scratch);
      Transcript after = Transcript.of(bundle, fixed, scratch);
      if (after.thrown() != null) {
        throw new CannotVerify(
            "the fixed code throws "
                + after.thrown()
                + (crash ? ". " + NoChangeHint.of(bundle.contents()) : ""));
      }
      List<String> causes =
          before.thrown() != null
              ? List.of()
              : StateTrail.of(bundle, fixed, scratch)
                  .firstDifferences(StateTrail.of(bundle, buggy, scratch));
      boolean byOutput =
          before.thrown() != null
              || before
                  .asTested(List.of(), bundle, buggy, scratch)
                  .differenceFrom(after.lines(false), false)
                  .isPresent();
      before = before.asTested(causes, bundle, buggy, scratch);
      after = after.asTested(causes, bundle, fixed, scratch);
      boolean byState = !byOutput || after.outputs().isEmpty();
      List<String> approved = Approval.asReadBack(after.lines(byState));
      if (!byOutput
          && (before.states().equals(after.states())
              || before.differenceFrom(approved, byState).isEmpty())) {
        return null;
      }
      checkRepeats(
          after, Transcript.of(bundle, fixed, scratch).asTested(causes, bundle, fixed, scratch));
      boolean failsOnSilence =
          after
              .silenced(bundle.contents().operator())
              .differenceFrom(approved, byState)
              .isPresent();
      return failsOnSilence || mayBeSilent
          ? new Shrunk(file, before, after, causes, byState, failsOnSilence, second)
          : null;
    }
  }

  /**
   * In a chain that crosses an upgrade, a test might only tell the older code from the fix. If the
   * newest code differs from the fix as well, the test must fail on that too.
   */
  void checkFailsOn(Answers.Supplied newest, Shrunk test, Bundle whole)
      throws IOException, CannotVerify {
    if (new Shrinker(newest, fixed, mayBeSilent, scratch, progress).tells(test.file, test.second)
            == null
        && !Transcript.of(whole, newest, scratch)
            .outputs()
            .equals(Transcript.of(whole, fixed, scratch).outputs())) {
      throw new CannotVerify(
          "the test that could be cut fails only on the code from before an upgrade. Fetch the"
              + " chain again, with the --epochs that leaves that code out");
    }
  }

  /** The same test, with how it fails on production's code once that has the test's parameters. */
  Shrunk failingOn(Answers.Supplied production, Shrunk test) throws IOException, CannotVerify {
    try (Bundle bundle = Bundle.open(test.file)) {
      Transcript before = Transcript.of(bundle, production, scratch);
      if (before.thrown() == null) {
        before = before.asTested(test.causes, bundle, production, scratch);
        List<String> approved = Approval.asReadBack(test.after.lines(test.byState));
        if (before.differenceFrom(approved, test.byState).isEmpty()) {
          throw new CannotVerify(
              "the test would pass on production's code, since it gives the new parameters to any"
                  + " code that it runs, and they alone correct these events. To test the code,"
                  + " leave out each --set that the fix can run without. To test the parameters,"
                  + " leave out --code");
        }
      }
      return new Shrunk(
          test.file,
          before,
          test.after,
          test.causes,
          test.byState,
          test.failsOnSilence,
          test.second);
    }
  }

  static void checkRepeats(Transcript first, Transcript again) throws CannotVerify {
    if (!Approval.asReadBack(first.lines(true)).equals(again.lines(true))) {
      throw new CannotVerify(
          "the fixed code gave two results for the same input, so its test would fail at random");
    }
  }
}

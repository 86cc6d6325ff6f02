package dev.reprise.replay.keep;

import static java.util.stream.Collectors.groupingBy;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Parts;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Remedy;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.trial.Changes;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Cuts a bundle down to the fewest events that still tell a bug from its fix. */
record Shrinker(
    Supplier<PipelineDefinition> buggy,
    Supplier<PipelineDefinition> fixed,
    Scratch scratch,
    Progress progress) {
  /** Events that the test could do without stay, up to so many, if production's bytes then do. */
  private static final int MOST_FOR_EXACTNESS = 8;

  /** A cause is usually among a key's first changed events, and its effect among the last. */
  private static final int ENDS = 16;

  /**
   * A bundle without code, and what each version does with it.
   *
   * @param byState whether only their final states differ, and not their outputs
   */
  record Shrunk(Path file, Transcript before, Transcript after, boolean byState) {}

  Shrunk shrink(Bundle bundle) throws IOException, CannotVerify {
    if (bundle.contents().crash() != null) {
      Path file = scratch.file(".bundle");
      bundle.copyTo(file, null);
      return confirm(file, bundle);
    }
    try (Parts parts = Parts.of(bundle, scratch)) {
      var suspects = new Suspects(bundle.contents());
      String thrown = Changes.compare(parts, null, fixed, scratch, progress, suspects).thrown();
      if (thrown != null) {
        throw new CannotVerify("the fixed code throws " + thrown);
      }
      var excerpt = new Excerpt(bundle.contents(), scratch);
      for (Suspects.Evidence evidence : suspects.evidence()) {
        List<Excerpt.Piece> pieces = new ArrayList<>();
        for (var part : suspects.leadingTo(evidence, parts.all()).entrySet()) {
          pieces.addAll(
              excerpt.read(part.getKey(), parts.all().get(part.getKey()), part.getValue(), buggy));
        }
        Path fewest = new Search(excerpt, evidence).fewest(pieces);
        if (fewest != null) {
          return confirm(fewest, bundle);
        }
      }
    }
    throw changesNothing(bundle);
  }

  private static CannotVerify changesNothing(Bundle bundle) {
    return new CannotVerify(
        "the fix changes no output and no final state in %s, so a test of it would pass without the fix. %s"
            .formatted(bundle.contents().scope(), Remedy.of(bundle.contents())));
  }

  private Shrunk confirm(Path file, Bundle whole) throws IOException, CannotVerify {
    Shrunk shrunk = tells(file);
    if (shrunk == null) {
      throw changesNothing(whole);
    }
    return shrunk;
  }

  /** Runs both versions as the test would, and returns null unless it would tell them apart. */
  @Nullable Shrunk tells(Path file) throws IOException, CannotVerify {
    try (Bundle bundle = Bundle.open(file)) {
      Transcript before = Transcript.of(bundle, buggy, scratch);
      Transcript after = Transcript.of(bundle, fixed, scratch);
      if (after.thrown() != null) {
        throw new CannotVerify(
            "the fixed code throws "
                + after.thrown()
                + (bundle.contents().crash() == null ? "" : ". " + Remedy.of(bundle.contents())));
      }
      if (!after.lines(true).equals(Transcript.of(bundle, fixed, scratch).lines(true))) {
        throw new CannotVerify(
            "the fixed code gave two results for the same input, so its test would fail at random");
      }
      boolean byOutput = before.thrown() != null || !before.outputs().equals(after.outputs());
      return byOutput || !before.states().equals(after.states())
          ? new Shrunk(file, before, after, !byOutput)
          : null;
    }
  }

  /** The evidence that each version gives. */
  private record Results(List<String> before, List<String> after) {}

  /** Looks for the fewest pieces that give one kind of evidence. */
  private final class Search {
    private final Excerpt excerpt;
    private final Suspects.Evidence evidence;
    private final Contents.@Nullable Focus focus;

    /** A short incident keeps the very line that was wrong, and the very one that the fix gives. */
    private @Nullable Results required;

    Search(Excerpt excerpt, Suspects.Evidence evidence) {
      this.excerpt = excerpt;
      this.evidence = evidence;
      this.focus = evidence == Suspects.Evidence.FOCUS ? excerpt.whole().output() : null;
    }

    /** A bundle from which no one event can be dropped, or null if all of them give no evidence. */
    @Nullable Path fewest(List<Excerpt.Piece> all) throws IOException, CannotVerify {
      if (all.size() <= MOST_FOR_EXACTNESS) {
        required = results(all);
      }
      List<Excerpt.Piece> kept = null;
      for (List<Excerpt.Piece> guess :
          List.of(ends(all, 0, 2 * ENDS), ends(all, ENDS, ENDS), all)) {
        kept = kept == null && shows(guess) ? guess : kept;
      }
      if (kept == null) {
        return null;
      }
      for (int chunk = Math.ceilDiv(kept.size(), 2), before = 0;
          chunk > 1 || before != kept.size();
          chunk = Math.ceilDiv(chunk, 2)) {
        before = chunk == 1 ? kept.size() : 0;
        for (int from = 0; from < kept.size(); ) {
          List<Excerpt.Piece> rest = new ArrayList<>(kept);
          rest.subList(from, Math.min(kept.size(), from + chunk)).clear();
          if (shows(rest)) {
            kept = rest;
          } else {
            from += chunk;
          }
          progress.counted("shrinking: events dropped", all.size() - kept.size(), all.size());
        }
      }
      return faithful(kept, all);
    }

    /** Each key's first and last few pieces. */
    private static List<Excerpt.Piece> ends(List<Excerpt.Piece> all, int first, int last) {
      return ofEachKey(
          all,
          own ->
              own.size() <= first + last
                  ? own
                  : Stream.concat(own.stream().limit(first), own.stream().skip(own.size() - last))
                      .toList());
    }

    private static List<Excerpt.Piece> ofEachKey(
        List<Excerpt.Piece> all, UnaryOperator<List<Excerpt.Piece>> choose) {
      return all.stream().collect(groupingBy(Excerpt.Piece::owner)).values().stream()
          .flatMap(own -> choose.apply(own).stream())
          .sorted(Excerpt.Piece.ORDER)
          .toList();
    }

    /**
     * Dropping events from between a key's others changes what production's code does with the
     * rest. Either they are put back, or that code's results replace the recorded ones.
     */
    private Path faithful(List<Excerpt.Piece> kept, List<Excerpt.Piece> all)
        throws IOException, CannotVerify {
      Path fewest = excerpt.write(kept, focus);
      if (reproduces(fewest)) {
        return fewest;
      }
      List<Excerpt.Piece> unbroken =
          ofEachKey(
              all,
              own -> {
                int[] at = kept.stream().mapToInt(own::indexOf).filter(it -> it >= 0).toArray();
                return at.length == 0 ? List.of() : own.subList(at[0], at[at.length - 1] + 1);
              });
      if (unbroken.size() <= MOST_FOR_EXACTNESS && shows(unbroken)) {
        Path file = excerpt.write(unbroken, focus);
        if (reproduces(file)) {
          return file;
        }
      }
      return Rerecording.of(fewest, buggy, "thinned", scratch);
    }

    private boolean reproduces(Path file) throws IOException, CannotVerify {
      try (Bundle bundle = Bundle.open(file)) {
        return Replay.run(bundle, buggy, scratch, null).verdict() == Verdict.Outcome.IDENTICAL;
      }
    }

    private boolean shows(List<Excerpt.Piece> pieces) throws IOException, CannotVerify {
      Results results = results(pieces);
      return results != null
          && !results.before.equals(results.after)
          && (required == null || focus == null || required.equals(results));
    }

    /** Null if either version throws, as an order of events that never happened may make it. */
    private @Nullable Results results(List<Excerpt.Piece> pieces) throws IOException, CannotVerify {
      if (pieces.isEmpty()) {
        return null;
      }
      try (Bundle bundle = Bundle.open(excerpt.write(pieces, focus))) {
        Transcript before = Transcript.of(bundle, buggy, scratch);
        Transcript after = Transcript.of(bundle, fixed, scratch);
        return before.thrown() == null && after.thrown() == null
            ? new Results(seen(before), seen(after))
            : null;
      }
    }

    private List<String> seen(Transcript transcript) {
      if (evidence == Suspects.Evidence.STATE) {
        return transcript.states();
      }
      EventId event = focus == null ? null : EventId.of(focus);
      return transcript.outputs().stream()
          .filter(it ->
              event == null
                  ? it.sink() || evidence == Suspects.Evidence.OUTPUT
                  : event.equals(it.by()))
          .map(Transcript.Output::toString)
          .toList();
    }
  }
}

package dev.reprise.incident.keep;

import static java.util.stream.Collectors.groupingBy;

import dev.reprise.data.codec.UnrecordedValue;
import dev.reprise.incident.fetch.Rerecording;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the fewest pieces that make a sound test of a target. In such a test each key starts
 * from a state that the bug has not spoilt, so that the cause is there; the two versions give
 * different evidence; and the fix emits something.
 *
 * @param demands what the fix must send
 */
record SubsetSearch(
    Shrinker versions,
    ChainParts whole,
    Excerpt excerpt,
    SuspectEvents suspects,
    SuspectEvents.Target target,
    List<Demand> demands) {
  /** A test has up to so many events, if it then has the very output that the whole bundle gave. */
  private static final int MOST_FOR_THE_OUTPUT = 64;

  /** Where no {@link SecondStep} gives that output either, up to so many events all stay. */
  private static final int MOST_UNTHINNED = 2_000;

  /** Events that the test could do without stay, up to so many, if production's bytes then do. */
  private static final int MOST_FOR_PRODUCTION = 8;

  /** The very output is not looked for among more pieces than this. */
  private static final int MOST_TO_SIFT = 10_000;

  /** That search gives up once its tries have played so many pieces in all. */
  private static final int MOST_PLAYED = 60_000;

  /** To open an epoch costs at least as much as to play so many pieces. */
  private static final int PIECES_AN_EPOCH = 8;

  /** A cause is among a key's first changed events, and its effect usually among the last. */
  private static final int ENDS = 16;

  /**
   * A bundle without code.
   *
   * @param second gives the fetched event's corrected outputs, if that bundle does not
   */
  record Found(Path file, @Nullable SecondStep second) {}

  /** Null if the pieces make no sound test. */
  @Nullable Found among(List<Excerpt.Piece> pieces) throws IOException, CannotVerify {
    List<Excerpt.Piece> all = fromClean(pieces);
    List<Excerpt.Piece> recent = ofEachKey(all, SubsetSearch::sinceClean);
    List<List<Excerpt.Piece>> guesses =
        Stream.of(ends(recent), ends(all), recent, all).distinct().toList();
    for (boolean exact : List.of(true, false)) {
      for (List<Excerpt.Piece> guess : guesses) {
        if ((!exact || guess.size() <= MOST_TO_SIFT) && shows(guess, exact)) {
          List<Excerpt.Piece> kept = reduce(guess, exact);
          if (kept != null) {
            Path file = faithful(kept, all, exact);
            return exact ? new Found(file, null) : withCorrectedLine(file, all);
          }
          break;
        }
      }
    }
    return null;
  }

  /** Completes a test whose target may have other values than in the whole bundle. */
  private Found withCorrectedLine(Path thinned, List<Excerpt.Piece> all)
      throws IOException, CannotVerify {
    try (Bundle bundle = Bundle.open(thinned)) {
      Transcript after = Transcript.of(bundle, versions.fixed(), versions.scratch());
      if (isReal(after)) {
        return new Found(thinned, null);
      }
    }
    SecondStep second;
    try {
      second =
          target.dropped() != null
              ? null
              : SecondStep.cut(target, all, whole, excerpt, versions.fixed());
    } catch (UnrecordedValue _) {
      second = null; // One step starts from a state, and a script's new column needs the events.
    }
    if (second != null) {
      return new Found(thinned, second);
    }
    if (all.size() <= MOST_UNTHINNED && shows(all, true)) {
      return new Found(faithful(all, all, true), null);
    }
    throw new CannotVerify(
        "the fix's output for %s follows neither from its key's state nor from %s events or fewer, so no small test can approve it. Fetch a line nearer to the cause, or test the whole bundle, with Incident.file"
            .formatted(target.id(), MOST_UNTHINNED));
  }

  /**
   * Whether the fix upstream no longer sends the fetched record. No state can show that, so the
   * event that used to send it must stay.
   */
  private boolean isUnsent() {
    return focus() != null && target.dropped() == Event.Kind.RECORD;
  }

  private Contents.@Nullable Focus focus() {
    return target.evidence() == SuspectEvents.Evidence.FOCUS ? excerpt.whole().output() : null;
  }

  /** Drops chunks, halving, until no one piece can go. Null if being exact takes too many. */
  private @Nullable List<Excerpt.Piece> reduce(List<Excerpt.Piece> start, boolean exact)
      throws IOException, CannotVerify {
    List<Excerpt.Piece> kept = start;
    long played = 0;
    for (int chunk = Math.ceilDiv(kept.size(), 2), before = 0;
        chunk > 1 || before != kept.size();
        chunk = Math.ceilDiv(chunk, 2)) {
      before = chunk == 1 ? kept.size() : 0;
      for (int from = 0; from < kept.size(); ) {
        List<Excerpt.Piece> rest = new ArrayList<>(kept);
        rest.subList(from, Math.min(kept.size(), from + chunk)).clear();
        rest = fromClean(rest);
        if (shows(rest, exact)) {
          kept = rest;
        } else {
          from += chunk;
        }
        played +=
            rest.size()
                + PIECES_AN_EPOCH * rest.stream().map(Excerpt.Piece::epoch).distinct().count();
        // Each chunk that stayed has a piece that must.
        if (exact && (from / chunk > MOST_FOR_THE_OUTPUT || played > MOST_PLAYED)) {
          return null;
        }
        versions
            .progress()
            .counted("shrinking: events dropped", start.size() - kept.size(), start.size());
      }
    }
    return kept;
  }

  private static List<Excerpt.Piece> fromClean(List<Excerpt.Piece> pieces) {
    return ofEachKey(pieces, own -> own.stream().dropWhile(it -> !it.clean()).toList());
  }

  /** One key's pieces since the two versions last agreed on its state. Lines have no state. */
  private static List<Excerpt.Piece> sinceClean(List<Excerpt.Piece> own) {
    int from = own.size() - 1;
    while (from > 0 && (!own.get(from).clean() || own.get(from).before() == null)) {
      from--;
    }
    return own.subList(from, own.size());
  }

  /** Each key's first and last few pieces. */
  private static List<Excerpt.Piece> ends(List<Excerpt.Piece> all) {
    return ofEachKey(
        all,
        own ->
            own.size() <= 2 * ENDS
                ? own
                : Stream.concat(own.stream().limit(ENDS), own.stream().skip(own.size() - ENDS))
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
   * Dropping events from between a key's others changes what production's code does with the rest.
   * Either they are put back, or that code's results replace the recorded ones.
   */
  private Path faithful(List<Excerpt.Piece> kept, List<Excerpt.Piece> all, boolean exact)
      throws IOException, CannotVerify {
    Path fewest = excerpt.write(kept, focus());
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
    if (unbroken.size() <= MOST_FOR_PRODUCTION && shows(unbroken, exact)) {
      Path file = excerpt.write(unbroken, focus());
      if (reproduces(file)) {
        return file;
      }
    }
    return Rerecording.of(fewest, versions.buggy(), "thinned", versions.scratch());
  }

  private boolean reproduces(Path file) throws IOException, CannotVerify {
    try (Bundle bundle = Bundle.open(file)) {
      return Replay.run(bundle, versions.buggy(), versions.scratch(), null).verdict()
          == Verdict.Outcome.IDENTICAL;
    }
  }

  /** False too if either version throws, as an order of events that never happened may make it. */
  private boolean shows(List<Excerpt.Piece> pieces, boolean exact)
      throws IOException, CannotVerify {
    if (pieces.isEmpty()
        || pieces.getLast().part() != target.part()
        || ofEachKey(pieces, own -> own.subList(0, 1)).stream().anyMatch(it -> !it.clean())) {
      return false;
    }
    try (Bundle bundle = Bundle.open(excerpt.write(pieces, focus()))) {
      Transcript after = Transcript.of(bundle, versions.fixed(), versions.scratch());
      if (after.thrown() != null
          || after.outputsOf(target.id().operator()).findAny().isEmpty()
          || ((exact || isUnsent()) && !isReal(after))) {
        return false;
      }
      Transcript before = Transcript.of(bundle, versions.buggy(), versions.scratch());
      return before.thrown() == null
          && demands.stream().allMatch(it -> it.isMet(before, after))
          && !evidence(before).equals(evidence(after))
          && (!exact || has(before, target.wrong()));
    } catch (UnrecordedValue _) {
      return false; // The fix can't take a record or a state without the events that made it.
    }
  }

  /** Whether the fix gives the target the values that it has in the whole bundle. */
  private boolean isReal(Transcript after) {
    return suspects.hasRealValues(target, after) && has(after, target.right());
  }

  /** Only the fetched event is known in a test by its id. */
  private boolean has(Transcript run, List<List<String>> outputs) {
    return focus() != null
        ? evidence(run).equals(outputs)
        : run.outputs().stream().map(Transcript.Output::content).toList().containsAll(outputs);
  }

  private List<?> evidence(Transcript transcript) {
    List<Transcript.Output> outputs = transcript.outputs();
    return switch (target.evidence()) {
      case FOCUS ->
          outputs.stream()
              .filter(it -> target.id().equals(it.by()))
              .map(Transcript.Output::content)
              .toList();
      case SINK -> outputs.stream().filter(Transcript.Output::sink).toList();
      case OUTPUT -> outputs;
      case STATE -> transcript.states();
    };
  }
}

package dev.reprise.replay;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.engine.json.SchemaJson;
import dev.reprise.engine.record.Bytes;
import dev.reprise.engine.state.Cell;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Cuts a bundle down to one key, and to few of its events, that still tell a bug from its fix. */
record Shrinker(
    Supplier<PipelineDefinition> buggy, Supplier<PipelineDefinition> fixed, Scratch scratch) {

  /** The events before the one that matters which are kept to show how it came about. */
  private static final int LEAD_IN = 20;

  private static final List<Integer> LENGTHS = List.of(LEAD_IN, 3 * LEAD_IN, 10 * LEAD_IN);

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
      return orRefuse(tells(file, false), bundle);
    }
    Verdict first = firstDifference(bundle);
    Divergence divergence = orRefuse(first.divergence(), bundle);
    if (bundle.contents().key() != null || divergence.key() == null) {
      return orRefuse(fewest(bundle, first), bundle);
    }
    try (Bundle slice = Bundle.open(slice(bundle, divergence.key()))) {
      return orRefuse(fewest(slice, firstDifference(slice)), bundle);
    }
  }

  private static <T> T orRefuse(@Nullable T result, Bundle bundle) throws CannotVerify {
    if (result == null) {
      throw new CannotVerify(
          "the fix changes no output and no final state in "
              + bundle.contents().scope()
              + ", so a test of it would pass without the fix. If the cause came earlier, fetch"
              + " more with --key and --epoch N..M");
    }
    return result;
  }

  /** The first difference in outputs, or failing that in state. */
  private Verdict firstDifference(Bundle bundle) throws IOException, CannotVerify {
    try (var outputs = new Verifier(bundle, fixed, scratch)) {
      Verdict verdict = outputs.ignoreState().run();
      return verdict.divergence() == null ? Replay.run(bundle, fixed, scratch, null) : verdict;
    }
  }

  /** Prefers the output that the bundle was fetched for, if the fix changes it. */
  private @Nullable Shrunk fewest(Bundle bundle, Verdict first) throws IOException, CannotVerify {
    Contents.Focus focus = bundle.contents().output();
    List<Shrunk> others = new ArrayList<>();
    if (focus != null) {
      long place = Trimmer.placeOfOutput(bundle);
      for (int length : LENGTHS) {
        Shrunk shrunk = range(bundle, place - length, place, false);
        if (shrunk != null && !outputs(shrunk.before, focus).equals(outputs(shrunk.after, focus))) {
          return shrunk;
        }
      }
    }
    long place = first.events();
    long cause = Replay.run(bundle, fixed, scratch, null).events();
    for (long from : List.of(place - LEAD_IN, cause - LEAD_IN, 0L)) {
      long start = bundle.contents().key() == null ? place : from;
      Shrunk shrunk = range(bundle, start, place, true);
      if (shrunk != null && !shrunk.byState) {
        return shrunk;
      } else if (shrunk != null) {
        others.add(shrunk);
      }
    }
    return others.isEmpty() ? null : others.getFirst();
  }

  private static List<Transcript.Output> outputs(Transcript transcript, Contents.Focus focus) {
    return transcript.outputs().stream().filter(it -> it.event() == focus.event()).toList();
  }

  private @Nullable Shrunk range(Bundle bundle, long first, long last, boolean stateWillDo)
      throws IOException, CannotVerify {
    Path file = scratch.file(".bundle");
    return Trimmer.trim(bundle, buggy, scratch, first, last, null, file) == null
        ? null
        : tells(file, stateWillDo);
  }

  /** Runs both versions as the test would, and returns null unless it would tell them apart. */
  private @Nullable Shrunk tells(Path file, boolean stateWillDo) throws IOException, CannotVerify {
    try (Bundle bundle = Bundle.open(file)) {
      Transcript before = Transcript.of(bundle, buggy, scratch);
      Transcript after = Transcript.of(bundle, fixed, scratch);
      if (after.thrown() != null) {
        throw new CannotVerify("the fixed code throws " + after.thrown());
      }
      if (!after.lines(true).equals(Transcript.of(bundle, fixed, scratch).lines(true))) {
        throw new CannotVerify(
            "the fixed code gave two results for the same input, so its test would fail at random");
      }
      if (before.thrown() != null || !before.outputs().equals(after.outputs())) {
        return new Shrunk(file, before, after, false);
      }
      return stateWillDo && !before.states().equals(after.states())
          ? new Shrunk(file, before, after, true)
          : null;
    }
  }

  /** One key of a whole task's bundle. */
  private Path slice(Bundle bundle, String keyJson) throws IOException {
    Path file = scratch.file(".bundle");
    try (var out = new BundleWriter(file);
        Tape tape = bundle.tape()) {
      byte[] key = null;
      while (tape.next() instanceof Frame.Opening opening) {
        var task = new Describer(opening.plan(), opening.task());
        key = SchemaJson.encode(task.schema(task.operator().keySchema()), keyJson);
        var slice = new KeySlice(opening, out);
        while (tape.next() instanceof Step step) {
          slice.cut(step, Set.of(Bytes.of(key)));
        }
        slice.close(Frame.Closing.EARLY);
      }
      out.add(cell(bundle, Objects.requireNonNull(key)));
      out.commit(bundle.contents().part(keyJson, Contents.Cut.SOME_EVENTS, out.events()), null);
    }
    return file;
  }

  /** The key is one of the task's events', so if the bundle has no cell for it, it had no state. */
  private static Cell cell(Bundle bundle, byte[] key) throws IOException {
    Cell[] found = {Cell.empty(key)};
    bundle.forEachCell(cell -> found[0] = Arrays.equals(cell.key(), key) ? cell : found[0]);
    return found[0];
  }
}

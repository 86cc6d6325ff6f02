package dev.reprise.history.lines;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.stored.Archive;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All the lines in which a run differs from what production published. */
public final class LineChanges implements Closeable {
  /**
   * The sum of them.
   *
   * @param moved the lines that were published, but that another event now writes
   * @param uncorrected what the corrections leave wrong in tables, besides the keys that they mark
   */
  public record Sum(
      List<OutputChange> rows, long moved, List<Keys> keys, List<String> uncorrected) {}

  /**
   * The keys of one output whose sequences of lines differ from production's.
   *
   * @param endingOtherwise those whose last line in the range differs too
   * @param unknown those whose right last value the corrections lack
   */
  public record Keys(String output, long differing, long endingOtherwise, long unknown) {
    Keys plus(Keys more) {
      return new Keys(
          output,
          differing + more.differing,
          endingOtherwise + more.endingOtherwise,
          unknown + more.unknown);
    }
  }

  private final Scratch scratch;
  private final @Nullable Path corrections;
  private final List<ChangedLines> all = new ArrayList<>();
  private final KeySpaces spaces = new KeySpaces();
  private final Map<Epoch, Set<String>> keyedOutputs = new HashMap<>();
  private final KeyChanges keys;

  /** {@code corrections} is the file that {@link #finish} may write, if any. */
  public LineChanges(Scratch scratch, @Nullable Path corrections) {
    this.scratch = scratch;
    this.corrections = corrections;
    this.keys = new KeyChanges(scratch, spaces);
  }

  /** Call it before any of this history's epochs is run, with the URLs that the code gives. */
  public void learnOutputs(History history, Map<String, String> given) {
    spaces.learn(history, given);
  }

  /** Call it before the code writes anything by a plan, in place of production's by another. */
  public void learnCode(Plan plan, Dataflow code, Plan ran, Dataflow production) {
    spaces.learn(plan, code);
    spaces.learnAppends(ran, production);
  }

  /** Starts one route's epoch. The ids are as in {@link RouteIds}. */
  public ChangedLines open(
      String operator,
      int task,
      String output,
      String published,
      String added,
      RecordedCauses causes) {
    var ids = new RouteIds(output, spaces.of(output), published, added, causes);
    return new ChangedLines(operator, task, ids, scratch, corrections != null);
  }

  /** Takes the next epoch's routes, which have been closed. */
  public void addEpoch(Epoch epoch, Collection<ChangedLines> routes) throws IOException {
    List<ChangedLines> sorted =
        routes.stream()
            .sorted(Comparator.comparing(it -> it.ids.added() + it.ids.published()))
            .toList();
    sorted.stream()
        .filter(it -> !it.keyed.isEmpty())
        .forEach(
            it -> keyedOutputs.computeIfAbsent(epoch, _ -> new HashSet<>()).add(it.ids.output()));
    keys.addEpoch(sorted);
    sorted.stream().filter(it -> !it.isEmpty()).forEach(all::add);
  }

  /**
   * Refuses to correct keys over epochs in which their place was another output's. A correction
   * names only its output, so one that is meant for the old place would be applied to the new.
   */
  public void checkPlaces(History history) throws IOException, CannotVerify {
    Map<String, Long> takenOver =
        corrections == null ? Map.of() : spaces.tables.takenOver(history, keyedOutputs);
    if (takenOver.isEmpty()) {
      return;
    }
    for (Keys differing : keys.sum()) {
      Long until = takenOver.get(differing.output);
      if (until != null) {
        throw new CannotVerify(
            "keys of %s differ, but its place has passed from one output to another since epoch %s, so corrections could overwrite or delete the wrong keys there. Start after that move, with --from-epoch %s or later, or write the outputs anew with `reprise fork --from-epoch`"
                .formatted(differing.output, until, until + 1));
      }
    }
  }

  /**
   * Sums the changes up, once.
   *
   * @param whole whether they are all that there are, so that corrections can be written
   */
  public Sum finish(boolean whole, Archive archive, long firstEpoch, Progress progress)
      throws IOException {
    long moved = MovedLines.mark(all, Runtime.getRuntime().maxMemory() / 4) + markMovedByKey();
    Map<List<String>, OutputChange.Tally> tallies = new LinkedHashMap<>();
    try (var out = corrections == null || !whole ? null : new CorrectionWriter(corrections)) {
      if (out != null) {
        keys.findEarlierValues(new EarlierLines(archive, spaces, firstEpoch, progress));
      }
      for (int i = 0; i < all.size(); i++) {
        ChangedLines some = all.get(i);
        var tally =
            tallies.computeIfAbsent(
                List.of(some.operator, some.ids.output()), _ -> new OutputChange.Tally());
        some.forEachChange((was, is) -> {
          tally.add(was, is);
          if (out != null) {
            keys.write(some.ids, was, is, out);
          }
        });
        progress.counted("summing up changes, part", i + 1, all.size());
      }
      if (out != null) {
        keys.writeLastValues(out);
        out.commit();
      }
    }
    List<OutputChange> rows = new ArrayList<>();
    tallies.forEach((names, tally) -> rows.add(tally.of(names.getFirst(), names.getLast())));
    rows.removeIf(it -> it.changed() + it.added() + it.removed() == 0);
    boolean corrected = corrections != null && whole;
    List<Plan> ran =
        keyedOutputs.keySet().stream()
            .map(Epoch::attempt)
            .distinct()
            .map(it -> archive.history().version(it).plan())
            .toList();
    return new Sum(rows, moved, keys.sum(), corrected ? keys.uncorrected(ran) : List.of());
  }

  /** Lists the keys that were met in the tables which {@link #finish} corrected, if any. */
  public void writeKeys(Path file) throws IOException {
    keys.writeKeys(file);
  }

  /** A line with a key has only moved if all of that key's lines are in the order that they had. */
  private long markMovedByKey() throws IOException {
    long moved = 0;
    for (ChangedLines some : all) {
      int before = some.publishedAfterAll.cardinality();
      some.forEachKey((change, withdrawn, key) -> {
        if (keys.isAsPublished(key)) {
          (withdrawn ? some.keptAfterAll : some.publishedAfterAll).set(change);
        }
      });
      moved += some.publishedAfterAll.cardinality() - before;
    }
    return moved;
  }

  @Override
  public void close() throws IOException {
    keys.close();
  }
}

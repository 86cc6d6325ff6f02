package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.store.BackgroundRead;
import dev.reprise.store.Damaged;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.SectionedJson.Section;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a change is stored. A commit with many runs has a section for each task's, and one for its
 * {@link DepartedRuns}, so that neither a replay nor a sweep need read the rest. Any other change
 * is plain {@link VersionedJson}.
 */
final class ChangeFormat {
  /** With more runs than this in it or in the commit before, a commit has sections. */
  static final int MOST_PLAIN_RUNS = 1024;

  /** The change without its runs, and where those of its one commit are. */
  private record Head(Change change, List<Listing> tasks, Section departures) {}

  /** {@code section} is null if it lists none. */
  private record Listing(
      RunsOutline runs, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Section section) {}

  /**
   * A change, whose runs may be {@link UnreadRuns}.
   *
   * @param departures those of its commit, if it has sections
   */
  record Opened(Change change, BackgroundRead.@Nullable Read<DepartedRuns> departures) {}

  /** A change as it is stored, and its bytes. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Sealed(Change change, byte[] bytes) {}

  private ChangeFormat() {}

  /** Seals the change after {@code base}, less the runs that it need not list again. */
  static Sealed after(History base, Change whole, FeatureLevel level) {
    boolean sections = Gate.SECTIONS.isOpenAt(level.get());
    List<TaskSnapshot> before = base.snapshots();
    List<Entry> entries = new ArrayList<>();
    DepartedRuns departures = null;
    for (Entry entry : whole.entries()) {
      if (!(entry instanceof Entry.EpochCommitted commit)) {
        entries.add(entry);
        continue;
      }
      boolean many = hasManyRuns(commit.snapshots());
      boolean hadMany = hasManyRuns(before);
      // Plain commits follow one that has few, and must not need a summary's unread runs.
      Entry.EpochCommitted stored = hadMany && !many ? commit : shortened(commit, base);
      if (sections && (many || hadMany)) {
        Turnover turnover = Turnover.between(before, commit.snapshots());
        stored = stored.with(turnover.bytes());
        departures = turnover.departures();
      }
      entries.add(stored);
      before = commit.snapshots();
    }
    var change =
        new Change(whole.number(), whole.fence(), whole.timeMillis(), List.copyOf(entries));
    return new Sealed(
        change, seal(change, commitsIn(change).size() == 1 ? departures : null, level));
  }

  private static Entry.EpochCommitted shortened(Entry.EpochCommitted commit, History base) {
    return commit.epoch() == base.lastEpoch() + 1
            && commit.attempt() == base.committedAttempt()
            && commit.snapshots().size() == base.snapshots().size()
            && base.changesSinceWholeRuns() <= Epoch.MOST_EARLIER_CHANGES
        ? KeptRuns.omit(commit, base.snapshots(), base.changesSinceWholeRuns())
        : commit;
  }

  static boolean hasManyRuns(List<TaskSnapshot> snapshots) {
    return snapshots.stream().mapToLong(it -> it.runs().size()).sum() > MOST_PLAIN_RUNS;
  }

  /** It has sections if its commit's {@code departures} are given. */
  static byte[] seal(Change change, @Nullable DepartedRuns departures, FeatureLevel level) {
    if (departures == null) {
      return level.seal(change);
    }
    Entry.EpochCommitted commit = commitsIn(change).getFirst();
    List<byte[]> lists =
        commit.snapshots().parallelStream().map(it -> SectionedJson.compress(it.runs())).toList();
    var object = new SectionedJson.Builder();
    List<Listing> tasks = new ArrayList<>();
    for (TaskSnapshot task : commit.snapshots()) {
      Section section = task.runs().isEmpty() ? null : object.add(lists.get(tasks.size()));
      tasks.add(new Listing(RunsOutline.of(task.runs()), section));
    }
    Change bare =
        withSnapshots(
            change, commit.snapshots().stream().map(it -> it.withRuns(List.of())).toList());
    return object.seal(
        new Head(bare, tasks, object.add(SectionedJson.compress(departures))), level);
  }

  /**
   * Opens one of which at least the {@code start} has been read.
   *
   * @param byTask whether to leave each task's runs until they are needed
   */
  static Opened open(Store store, String name, byte[] start, boolean byTask, FeatureLevel level)
      throws IOException {
    if (!SectionedJson.isIn(start)) {
      return new Opened(level.open(name, start, Change.class), null);
    }
    var object = SectionedJson.open(store, name, start, level);
    Head head = object.head(Head.class);
    List<Entry.EpochCommitted> commits = commitsIn(head.change);
    if (commits.size() != 1 || commits.getFirst().snapshots().size() != head.tasks.size()) {
      throw new Damaged(name + " is damaged: its lists of runs don't match its tasks");
    }
    List<TaskSnapshot> snapshots = new ArrayList<>();
    for (TaskSnapshot task : commits.getFirst().snapshots()) {
      Listing listing = head.tasks.get(snapshots.size());
      Section section = listing.section;
      List<Run> runs =
          section == null
              ? List.of()
              : new UnreadRuns(listing.runs, () -> List.of(object.section(section, Run[].class)));
      snapshots.add(task.withRuns(byTask ? runs : UnreadRuns.read(runs)));
    }
    return new Opened(
        withSnapshots(head.change, List.copyOf(snapshots)),
        () -> object.section(head.departures, DepartedRuns.class));
  }

  static List<Entry.EpochCommitted> commitsIn(Change change) {
    return change.entries().stream()
        .filter(Entry.EpochCommitted.class::isInstance)
        .map(Entry.EpochCommitted.class::cast)
        .toList();
  }

  private static Change withSnapshots(Change change, List<TaskSnapshot> snapshots) {
    return new Change(
        change.number(),
        change.fence(),
        change.timeMillis(),
        change.entries().stream()
            .map(it -> it instanceof Entry.EpochCommitted commit ? commit.with(snapshots) : it)
            .toList());
  }
}

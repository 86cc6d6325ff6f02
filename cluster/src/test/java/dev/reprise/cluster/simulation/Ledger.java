package dev.reprise.cluster.simulation;

import static dev.reprise.cluster.simulation.Violation.check;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.reprise.protocol.Member;
import dev.reprise.runtime.Assignment;
import dev.reprise.runtime.NeededSnapshots;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.PublishedFile;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The truth about one pipeline, and the invariants that are checked whenever it could change. The
 * true manifest is the first object that ever landed under each number.
 */
final class Ledger {
  /** A committed epoch, and the names of the objects that it refers to. */
  static final class Committed {
    final Set<String> runs = new HashSet<>();
    final List<StoredObject> pieces = new ArrayList<>();
    final Set<String> staged = new HashSet<>();
    final Set<String> logs = new HashSet<>();
    final Set<String> unpublished = new HashSet<>();

    List<String> listed = List.of();
    boolean open = true;

    /** Until when it may be fetched, by the time of day. */
    long fetchableUntil;

    Committed copy() {
      var copy = new Committed();
      copy.runs.addAll(runs);
      copy.pieces.addAll(pieces);
      copy.staged.addAll(staged);
      copy.logs.addAll(logs);
      copy.unpublished.addAll(unpublished);
      copy.listed = listed;
      copy.open = open;
      copy.fetchableUntil = fetchableUntil;
      return copy;
    }
  }

  private final World world;
  private final String pipeline;
  private final List<History> histories = new ArrayList<>(List.of(History.EMPTY));
  private final List<Committed> epochs = new ArrayList<>();
  private final Map<String, Integer> epochOfFile = new HashMap<>();
  private final Map<Long, Member> leaderOfAttempt = new HashMap<>();
  private final Map<List<Long>, Set<String>> recorded = new HashMap<>();
  private final Set<String> sideFiles = new HashSet<>();
  private final Map<String, Long> lastEpochOfRun = new HashMap<>();

  /** The names of the parts in each file that several share. A sink gets them one by one. */
  private final Map<String, List<String>> partsOfFile = new HashMap<>();

  private final Map<String, String> fileOfPart = new HashMap<>();
  private Fence fence = Fence.NONE;
  private int published;
  private long replaced;
  private boolean stopped;

  /** The epoch that went back to earlier snapshots, if one did. */
  private Entry.EpochCommitted restore;

  /** When tasks last started in a new attempt or on a new node, in simulated time. */
  long startedAt;

  /** The same, leaving out moves. */
  long attemptStartedAt;

  /** The most runs that any task has had to fetch as it started. */
  long coldestStart;

  /** The last epoch whose barrier held or moved the tasks. */
  long turningEpoch;

  /** The last epoch whose barrier held the tasks, and how many nodes' tasks ended without one. */
  long heldEpoch;

  long rolledBack;

  final Map<Integer, String> hostOfTask = new TreeMap<>();

  /** The epoch that the last barrier began. */
  long runningEpoch;

  /** Changes that a stale leader created under a number that had been trimmed. */
  int forgeries;

  final Places places;
  final Owners owners = new Owners();

  /** Sees each change, after the history that it follows. */
  BiConsumer<History, Change> changing = (_, _) -> {};

  Ledger(World world, String pipeline) {
    this.world = world;
    this.pipeline = pipeline;
    places = new Places(world);
  }

  /** For a backup of a pipeline that no user has changed. */
  Ledger copy() {
    var copy = new Ledger(world, pipeline);
    copy.histories.addAll(histories.subList(1, histories.size()));
    epochs.forEach(epoch -> copy.epochs.add(epoch.copy()));
    copy.epochOfFile.putAll(epochOfFile);
    copy.partsOfFile.putAll(partsOfFile);
    copy.fileOfPart.putAll(fileOfPart);
    copy.recorded.putAll(recorded);
    copy.lastEpochOfRun.putAll(lastEpochOfRun);
    copy.fence = fence;
    return copy;
  }

  /** Takes in what was published after this copy was made. */
  void restored() {
    for (var file : world.output.list(pipeline + "-", "")) {
      Integer number = epochOfFile.get(partsOf(file.name()).getFirst());
      places.found(file.name(), number != null, epochs.size());
      if (number != null) {
        epoch(number).unpublished.removeAll(partsOf(file.name()));
      }
    }
  }

  /** The histories from the one with so many changes on. */
  List<History> since(long change) {
    return histories.subList((int) change, histories.size());
  }

  History history() {
    return histories.getLast();
  }

  /** How many times its tasks have been placed, by a start or by a move. */
  long seatings() {
    return history().attempt() + (history().moves() == null ? 0 : history().moves().count());
  }

  /** How many times it has started, or gained or lost a node. That may take several moves. */
  long regroupings() {
    long count = 0;
    List<Object> last = List.of(0L, List.of());
    for (History each : histories) {
      List<Object> group = List.of(each.attempt(), each.nodes());
      count += group.equals(last) ? 0 : 1;
      last = group;
    }
    return count;
  }

  /** Whether this request ever made a version. */
  boolean made(String request) {
    return histories.stream()
        .flatMap(it -> it.versions().stream())
        .anyMatch(it -> it.request().equals(request));
  }

  List<Committed> epochs() {
    return epochs;
  }

  void changeLanded(String name, byte[] bytes) {
    Change change;
    try {
      change = Change.open(name, bytes);
    } catch (IOException e) {
      throw new Violation("changes are readable", e);
    }
    if (change.number() < histories.size()) {
      check(world.trimmed(name), "changes are immutable", name);
      forgeries++;
      return;
    }
    world.time.note(pipeline, change.number(), change.fence(), new Summary(change.entries()));
    check(change.number() == histories.size(), "changes are consecutive", name);
    check(!fence.outranks(change.fence()), "a fenced leader writes nothing", change.fence());
    fence = change.fence();
    History before = history();
    changing.accept(before, change);
    owners.changing(before, change);
    histories.add(before.after(change));
    places.changed(history());
    boolean restores =
        change.entries().stream()
            .anyMatch(entry ->
                entry instanceof Entry.AttemptStarted it
                    && it.reason().startsWith("it was restored"));
    for (Entry entry : change.entries()) {
      switch (entry) {
        case Entry.Upgraded _ -> replaced = history().version().firstAttempt() - 1;
        case Entry.TakenOver _ -> leaderOfAttempt.remove(history().attempt());
        case Entry.Stopped _ -> stopped = true;
        case Entry.Resumed _ -> stopped = false;
        case Entry.AttemptStarted started ->
            check(!stopped || restores, "a stopped pipeline starts no attempt", started);
        case Entry.EpochCommitted commit -> {
          var whole = commit.snapshotsAfter(before.snapshots());
          committed(
              new Entry.EpochCommitted(
                  commit.attempt(), commit.epoch(), commit.startMillis(), whole),
              (restores ? history() : before).pedigree().token());
          restore = restores ? commit : restore;
        }
        case Entry.Amended amended ->
            amended.amendment().objects().forEach(it -> durable(it, "committed output is durable"));
        case Entry.CaptureListed capture -> listed(capture);
        case Entry.Gap gap -> epoch(gap.epoch()).open = false;
        case Entry.Published done ->
            check(
                publishedUpTo(done.epoch())
                    && publishedUpTo(history().published("out"), false)
                    && publishedUpTo(history().published("side"), true),
                "output is published before it is said to be",
                done);
        case Entry.Finished _ -> checkInputKnows();
        case Entry.CursorsOwed(boolean owed) when !owed -> checkInputKnows();
        case Entry.Expired expired -> expired(before, expired, change.timeMillis());
        case Entry.Purged purged -> purged(before, purged, change.timeMillis());
        case Entry.Crashed(var crash) -> durable(crash.evidence(), "crash evidence is durable");
        default -> {}
      }
    }
  }

  /** A step back or a restore may have left the input ahead. */
  private void checkInputKnows() {
    if (pipeline.endsWith(World.FROM_A_QUEUE)
        && (history().state() != History.State.CANCELLED || !world.queues.down)) {
      Map<String, Long> known = ModelQueue.offsets(world, pipeline);
      ModelQueue.committed(history())
          .forEach((partition, offset) ->
              check(
                  known.getOrDefault(partition, 0L) >= offset,
                  "an input learns of the last commit",
                  partition));
    }
  }

  void deleted(String name) {
    History now = history();
    long wall = world.earliestClock() + 2 * world.clockErrorMillis;
    // No epoch before the one in its name refers to an object.
    long born = Math.max(1, Layout.parseData(name).orElseThrow().epoch());
    for (long number = born; number <= epochs.size(); number++) {
      Committed epoch = epoch(number);
      if (epoch.fetchableUntil > wall) {
        boolean pinned =
            epoch.logs.contains(name)
                || epoch.staged.contains(name)
                || epoch.runs.contains(name)
                || (number > 1 && epoch(number - 1).runs.contains(name));
        check(!pinned, "a listed capture is never torn", name + " of epoch " + number);
      }
      if (epoch.open) {
        Layout.Data data = Layout.parseData(name).orElseThrow();
        boolean pinned =
            (data.kind() == Layout.Kind.LOG
                    && data.epoch() == number
                    && data.attempt() == now.epoch(number).orElseThrow().attempt())
                || epoch.staged.contains(name)
                || epoch.runs.contains(name)
                || (number > 1 && epoch(number - 1).runs.contains(name));
        check(!pinned, "a pending capture keeps what it will need", name + " of epoch " + number);
      }
      check(
          epoch.unpublished.isEmpty() || !epoch.staged.contains(name),
          "staged output stays until it is published",
          name);
    }
    check(
        now.amendments().values().stream()
            .flatMap(it -> it.objects().stream())
            .noneMatch(it -> it.name().equals(name)),
        "staged output stays until it is published",
        name);
    if (!now.ended() && !epochs.isEmpty()) {
      check(!epochs.getLast().runs.contains(name), "the newest snapshot is whole", name);
    }
    check(
        now.crashes().stream().noneMatch(crash -> crash.evidence().name().equals(name)),
        "crash evidence stays while it is listed",
        name);
  }

  /**
   * Checks that the newest snapshot, and those that captures start or end with, have all their
   * pieces.
   */
  void checkPieces() {
    long wall = world.earliestClock() + 2 * world.clockErrorMillis;
    for (int at = 0; at < epochs.size(); at++) {
      boolean needed =
          (at == epochs.size() - 1 && !history().ended())
              || epochs.subList(at, Math.min(at + 2, epochs.size())).stream()
                  .anyMatch(it -> it.open || it.fetchableUntil > wall);
      for (StoredObject piece : needed ? epochs.get(at).pieces : List.<StoredObject>of()) {
        check(
            world.shared.get(piece.name())[(int) piece.start()] != 0,
            "a purge erases no piece that is needed",
            piece);
      }
    }
  }

  private List<String> partsOf(String file) {
    return partsOfFile.getOrDefault(file, List.of(file));
  }

  /** The one line that a part was published as, or null. */
  private String lineOf(String part) {
    String file = places.read(part) != null ? part : fileOfPart.getOrDefault(part, part);
    byte[] content = places.read(file);
    if (content == null) {
      return null;
    }
    List<String> lines = new String(content, US_ASCII).lines().toList();
    check(lines.size() == partsOf(file).size(), "a file holds its parts and no others", file);
    return lines.get(partsOf(file).indexOf(part));
  }

  void published(Bucket place, String file) {
    String first = partsOf(file).getFirst();
    Integer number = epochOfFile.get(first);
    check(number != null, "only committed output is published", file);
    check(
        publishedUpTo(number - 1, sideFiles.contains(first)),
        "output is published in epoch order",
        file);
    places.published(place, file, number);
    epoch(number).unpublished.removeAll(partsOf(file));
  }

  /** Takes a part that a {@link LossyTable} has committed, which it may be given again. */
  void reachedTable(String part) {
    Integer number = epochOfFile.get(part);
    check(number != null, "only committed output is published", part);
    epoch(number).unpublished.remove(part);
  }

  void deploying(Member leader, Assignment assignment) {
    long attempt = assignment.attempt();
    check(attempt <= history().attempt(), "an attempt is recorded before it runs", attempt);
    check(
        leaderOfAttempt.computeIfAbsent(attempt, _ -> leader).equals(leader),
        "an attempt has one leader at a time",
        attempt);
    // A paused leader may deploy long after, so the moment that counts is the attempt's entry.
    History atStart =
        histories.stream().filter(h -> h.attempt() == attempt).findFirst().orElseThrow();
    if (assignment.tasks().isEmpty()) {
      check(
          assignment.firstEpoch() == atStart.lastEpoch() + 1 && assignment.restore().isEmpty(),
          "a node joins an attempt with no state",
          attempt);
      return;
    }
    check(
        assignment.firstEpoch() == atStart.lastEpoch() + 1
            && assignment.restore().equals(atStart.snapshots()),
        "an attempt starts from the last committed epoch",
        attempt);
    Plan restored = Objects.requireNonNullElse(assignment.restoredPlan(), assignment.plan());
    check(
        assignment.restore().stream()
            .map(task -> task.operator() + "[" + task.index() + "]")
            .toList()
            .equals(
                atStart.lastEpoch() == 0
                    ? List.of()
                    : restored.tasks().stream().map(Plan.Task::toString).toList()),
        "an attempt knows the plan that took its snapshots",
        attempt);
  }

  void started(Member node, Assignment assignment) {
    world.time.note(pipeline, "attempt", assignment.attempt(), "starts on", node.id());
    if (!assignment.tasks().isEmpty()) {
      startedAt = attemptStartedAt = world.time.now();
    }
    assignment.tasks().forEach(task -> hostOfTask.put(task, node.address()));
  }

  /** Checks that tasks which have moved open from the commit of the epoch at whose end they did. */
  void takingOver(
      Member node, Assignment of, long epoch, Set<Integer> tasks, List<TaskSnapshot> snapshots) {
    world.time.note(pipeline, "tasks", tasks, "open on", node.id(), "after epoch", epoch);
    History then =
        histories.stream().filter(it -> it.lastEpoch() == epoch).findFirst().orElse(null);
    check(
        then != null
            && then.committedAttempt() == of.attempt()
            && snapshots.equals(NeededSnapshots.of(tasks, of.plan(), then.snapshots())),
        "a task that moves opens from its barrier's commit",
        epoch);
    tasks.forEach(task -> hostOfTask.put(task, node.address()));
    startedAt = world.time.now();
  }

  void barrier(long epoch) {
    runningEpoch = epoch + 1;
    check(epoch <= epochs.size() + 1, "one barrier is in flight at a time", epoch);
    // SeparateOutputsTest has the bound for an output that falls behind another.
    var urls = history().version().submission().outputs().values();
    boolean batches = urls.contains(ModelTable.URL) || urls.contains(LossyTable.URL);
    check(
        batches
            || publishedUpTo(epoch - 9, false)
            || (!sideFiles.isEmpty() && publishedUpTo(epoch - 9, true)),
        "the backlog of output is bounded",
        epoch);
  }

  void recording(long attempt, long epoch, Set<String> operators) {
    check(
        recorded.computeIfAbsent(List.of(attempt, epoch), _ -> operators).equals(operators),
        "all nodes record the same operators",
        epoch);
  }

  /** A reader that began when the manifest had {@code least} changes got this. */
  void read(History history, long least) {
    check(
        history.change() >= least
            && history.change() < histories.size()
            && history.equals(histories.get((int) history.change())),
        "a reader sees the true manifest",
        history.change());
  }

  /** Checks what a client may assume once it is told that the pipeline has stopped. */
  void stopped(long epoch) {
    check(epochs.stream().limit(epoch).noneMatch(e -> e.open), "a stop settles captures", epoch);
    check(publishedUpTo(epoch), "a stop publishes what was committed", epoch);
  }

  void jarDeleted(String name) {
    History now = history();
    check(
        (now.ended() && now.epochs().isEmpty() && now.crashes().isEmpty())
            || now.versions().stream().noneMatch(it -> it.submission().code().name().equals(name)),
        "a capture keeps its code",
        name);
  }

  /** Checks what a client may assume once it is told that the pipeline has ended. */
  void closed() {
    check(history().ended(), "a pipeline ends only once that is durable", pipeline);
    check(epochs.stream().noneMatch(e -> e.open), "every epoch is listed or a gap", pipeline);
    Map<Integer, TreeMap<Long, Long>> ranges = new TreeMap<>();
    for (String file : epochOfFile.keySet()) {
      String line = lineOf(file);
      check(line != null, "no output is lost", file);
      String[] words = line.split(" ", -1);
      if (takenBack(epochOfFile.get(file), Integer.parseInt(words[0]), Long.parseLong(words[1]))) {
        continue;
      }
      Long other =
          ranges
              .computeIfAbsent(Integer.parseInt(words[0]), _ -> new TreeMap<>())
              .put(Long.parseLong(words[1]), Long.parseLong(words[2]));
      check(other == null, "no output is duplicated", file);
    }
    check(publishedUpTo(epochs.size()), "no output is lost", pipeline);
    long lines = Long.parseLong(history().version().submission().parameters().get("lines"));
    for (int partition = 0; partition < ModelTasks.PARTITIONS; partition++) {
      long next = 0;
      for (var range : ranges.getOrDefault(partition, new TreeMap<>()).entrySet()) {
        check(range.getKey() == next, "output is exactly once", partition + " at " + range);
        next = range.getValue();
      }
      check(
          history().state() == History.State.CANCELLED || next == lines,
          "no output is lost",
          partition);
    }
  }

  /** Whether a restore has had this output written again, which must then be exactly once. */
  private boolean takenBack(long epoch, int partition, long from) {
    return restore != null
        && epoch < restore.epoch()
        && restore.snapshots().stream()
            .flatMap(task -> task.positions().stream())
            .anyMatch(at -> at.partition() == partition && at.lines() <= from);
  }

  /** The history as of one of the last few commits. */
  History someTimeAgo() {
    return histories.get(Math.max(1, histories.size() - 1 - world.time.random.nextInt(12)));
  }

  private void committed(Entry.EpochCommitted commit, String token) {
    var epoch = new Committed();

    epochs.add(epoch);
    check(commit.attempt() > replaced, "replaced code commits nothing more", commit.epoch());
    check(commit.epoch() == epochs.size(), "each epoch commits once", commit.epoch());
    check(
        commit.snapshots().size() == history().version(commit.attempt()).plan().tasks().size(),
        "an epoch commits with every task",
        commit.epoch());
    var brief =
        new Epoch(
            commit.epoch(),
            commit.attempt(),
            0,
            0,
            Epoch.Status.PENDING,
            List.of(),
            Map.of(),
            null,
            0,
            0,
            0,
            token,
            0);
    TaskSnapshot.runs(commit.snapshots()).stream()
        .filter(StoredObject::isPiece)
        .forEach(epoch.pieces::add);
    Map<StoredObject, String> names = new HashMap<>();
    for (TaskSnapshot task : commit.snapshots()) {
      task.runs()
          .forEach(run -> epoch.runs.add(durable(run.object(), "committed state is durable")));
      for (int part = 0; part < task.staged().size(); part++) {
        epoch.staged.add(durable(task.staged().get(part).object(), "committed output is durable"));
        String file = Layout.published(pipeline, brief, task, part);
        epoch.unpublished.add(file);
        if (task.staged().get(part).output().equals("side")) {
          sideFiles.add(file);
        }
        epochOfFile.put(file, epochs.size());
        names.put(task.staged().get(part).object(), file);
      }
    }
    // The collector deletes a run by the commit that let it go, and looks at no later one.
    for (String run : epoch.runs) {
      Long last = lastEpochOfRun.put(run, commit.epoch());
      check(last == null || last == commit.epoch() - 1, "a run that has left never returns", run);
    }
    for (PublishedFile file : PublishedFile.of(commit.snapshots())) {
      String name = file.name(pipeline, brief) + ".jsonl";
      partsOfFile.put(name, file.parts().stream().map(it -> names.get(it.object())).toList());
      partsOf(name).forEach(part -> fileOfPart.put(part, name));
    }
  }

  private void listed(Entry.CaptureListed capture) {
    String whole = "a capture is whole when it is listed";
    Committed epoch = epoch(capture.epoch());
    check(epoch.open, "an epoch is settled once", capture.epoch());
    epoch.open = false;
    epoch.listed = capture.operators();
    epoch.fetchableUntil = Long.MAX_VALUE;
    capture.objects().forEach(object -> epoch.logs.add(durable(object, whole)));
    for (String log : epoch.logs) {
      Layout.Data data = Layout.parseData(log).orElseThrow();
      check(
          data.attempt() == capture.attempt() && data.epoch() == capture.epoch(),
          "no capture comes from a rolled-back attempt",
          log);
    }
    List<String> pinned = new ArrayList<>(epoch.runs);
    pinned.addAll(epoch.staged);
    pinned.addAll(capture.epoch() > 1 ? epoch(capture.epoch() - 1).runs : Set.of());
    pinned.forEach(name -> check(world.shared.has(name), whole, name));
    Plan plan = history().version(capture.attempt()).plan();
    Set<String> asked = recorded.get(List.of(capture.attempt(), capture.epoch()));
    for (String operator : capture.operators()) {
      List<String> needed = new ArrayList<>(List.of(operator));
      plan.operator(operator).ports().stream()
          .filter(port -> !port.sink() && asked.contains(port.target()))
          .forEach(port -> needed.add(port.target()));
      for (String name : needed) {
        long logs =
            capture.logs().stream()
                .filter(
                    log -> log.operator().equals(name) && epoch.logs.contains(log.index().object()))
                .count();
        check(
            logs == plan.operator(name).parallelism(), whole, operator + " lacks a log of " + name);
      }
    }
  }

  private void expired(History before, Entry.Expired expired, long now) {
    var retention = history().version().submission().retention();
    for (long number = expired.firstEpoch(); number <= expired.lastEpoch(); number++) {
      Committed epoch = epoch(number);
      epoch.fetchableUntil = Math.min(epoch.fetchableUntil, expired.deleteAtMillis());
      Epoch was = before.epoch(number).filter(e -> e.status() == Epoch.Status.LISTED).orElse(null);
      if (was != null) {
        check(history().holds().stream().noneMatch(h -> h.covers(was, now)), "holds hold", number);
        check(
            now - was.commitMillis() >= retention.millis()
                || retention.budgetBytes() < Long.MAX_VALUE
                || world.everFull,
            "a capture lasts its retention",
            number);
      }
    }
  }

  private void purged(History before, Entry.Purged purged, long now) {
    for (Epoch was : before.epochs()) {
      if (was.overlaps(purged.fromMillis(), purged.toMillis())) {
        check(
            was.status() != Epoch.Status.LISTED
                || history().holds().stream().noneMatch(hold -> hold.covers(was, now)),
            "holds hold",
            was.number());
        epoch(was.number()).open = false;
        epoch(was.number()).fetchableUntil = 0;
      }
    }
  }

  private boolean publishedUpTo(long number) {
    while (published < epochs.size() && epochs.get(published).unpublished.isEmpty()) {
      published++;
    }
    return number <= published;
  }

  /** The same for one of the two outputs. */
  boolean publishedUpTo(long number, boolean side) {
    return publishedUpTo(number)
        || epochs.subList(published, (int) number).stream()
            .flatMap(it -> it.unpublished.stream())
            .noneMatch(file -> sideFiles.contains(file) == side);
  }

  private String durable(StoredObject object, String invariant) {
    check(world.shared.has(object.name()), invariant, object.name());
    return object.name();
  }

  private Committed epoch(long number) {
    return epochs.get((int) number - 1);
  }

  /** Entries in few words, put into them only if the story is told. */
  private record Summary(List<Entry> entries) {
    @Override
    public String toString() {
      return entries.stream()
          .map(entry ->
              switch (entry) {
                case Entry.EpochCommitted commit -> "Committed " + commit.epoch();
                case Entry.CaptureListed capture ->
                    "Listed " + capture.epoch() + capture.operators();
                case Entry.Submitted _, Entry.Upgraded _, Entry.Crashed _ ->
                    entry.getClass().getSimpleName();
                default -> entry.toString();
              })
          .toList()
          .toString();
    }
  }
}

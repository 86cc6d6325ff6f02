package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.connect.Source;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.ledger.Ledger;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.state.StateEngine;
import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.LedgerSnapshot.Question;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** The tasks that follow one folder, each of which takes a step only when a test says so. */
final class Followers implements AutoCloseable {
  final List<String> committed = new ArrayList<>();
  final List<Task> tasks = new ArrayList<>();
  List<TaskSnapshot> snapshots = List.of();
  String url;
  Encoding encoding;
  Duration idle;
  int level = 8;

  /** Java gives the time of writing for that of birth where a file system keeps none. */
  String birth = "creationTime";

  /** Whether a file that is open can be read once it has been deleted, as on NFS it can't. */
  boolean deletedFilesLast = true;

  /** Stands for the folder if it is set. */
  Supplier<Store> objects;

  interface Step {
    void take() throws IOException;
  }

  final Store store = new MemoryStore();
  private final AtomicInteger runs = new AtomicInteger();
  private StateEngine engine;
  private SharedListing listings;

  /** When all tasks were sent one barrier. Otherwise each look has a barrier of its own. */
  Long barrierCameAt;

  Plan plan;
  private long attempt;
  private long committedAttempt;
  private long epoch = 1;
  private int notes;
  private RenamedFiles renamed;

  /** If it is set, it chooses tasks to move to another node at each commit. */
  Random moves;

  Followers(String url) {
    this.url = url;
  }

  /** Another pipeline, whose store has this one's ledgers and none of its notes. */
  Followers fork() throws IOException {
    var fork = new Followers(url);
    for (Store.Listed object : store.list("ledger-", "")) {
      fork.store.put(object.name(), ByteBuffer.wrap(store.read(object.name())));
    }
    fork.runs.set(runs.get());
    return fork;
  }

  /** Starts an attempt from the last commit, in which no task has looked at the folder yet. */
  Followers start(int parallelism) throws IOException {
    close();
    attempt++;
    engine = new StateEngine(store, null, 64 << 20, 0);
    listings = new SharedListing();
    renamed = new RenamedFiles(Set.of("in"), snapshots);
    plan =
        Dataflow.of(it -> it.read("in", Long.class).untimed().writeTo("out"), Map.of())
            .plan(parallelism, Map.of("in", List.of()));
    for (Plan.Task self : plan.tasks()) {
      tasks.add(new Task(self, null));
    }
    return this;
  }

  /** Has each task look at the folder, and read all that it has. */
  Followers readAll() throws IOException {
    for (Task task : tasks) {
      task.look();
      for (int partition : task.partitions()) {
        while (task.read(partition, 1_000) == Source.Status.MORE) {}
      }
    }
    return this;
  }

  /** Passes a barrier to the tasks that have not had it, and commits. */
  Followers commit() throws IOException {
    for (Task task : tasks) {
      task.barrier();
    }
    List<TaskSnapshot> closing = tasks.stream().map(task -> task.snapshot).toList();
    String problem = renamed.problem(closing);
    if (problem != null) {
      throw new IOException(problem);
    }
    snapshots = closing;
    for (Task task : tasks) {
      committed.addAll(task.closed);
      task.snapshot = null;
    }
    committedAttempt = attempt;
    epoch++;
    RenamedFiles ofNextLeader = RenamedFiles.after(Set.of("in"), snapshots);
    assertThat(ofNextLeader.problem(snapshots)).as("after a handover").isNull();
    renamed = moves != null && epoch % 3 == 0 ? ofNextLeader : renamed;
    for (int index = 0; moves != null && index < tasks.size(); index++) {
      if (moves.nextInt(3) == 0) {
        move(index);
      }
    }
    return this;
  }

  /** Opens one task anew from the commit, while the others go on. It must have read no further. */
  void move(int index) throws IOException {
    Task old = tasks.get(index);
    if (old.stepsSinceBarrier == 0) {
      old.source.close();
      tasks.set(index, new Task(plan.tasks().get(index), old.intake.leave()));
    }
  }

  /** Leaves in the last commit only what release 0.3.0 noted of the files that it followed. */
  Followers asOfRelease030() {
    snapshots =
        snapshots.stream()
            .map(it ->
                new TaskSnapshot(
                    "in",
                    it.index(),
                    0,
                    it.positions().stream().map(Followers::withoutTraits).toList(),
                    List.of(),
                    List.of(),
                    it.events(),
                    0,
                    false,
                    ReadInFolder.deleted(it).map(Followers::withoutTraits).toList(),
                    null,
                    null,
                    0,
                    null,
                    null,
                    null,
                    null,
                    null,
                    null,
                    false,
                    null))
            .toList();
    return this;
  }

  private static Position withoutTraits(Position at) {
    return new Position(
        at.partition(),
        at.name(),
        at.offset(),
        withoutTraits(at.offset(), at.note()),
        at.lines(),
        0,
        false);
  }

  private static FileRead withoutTraits(FileRead file) {
    return new FileRead(
        file.name(),
        file.offset(),
        withoutTraits(file.offset(), file.note()),
        file.lines(),
        file.goneMillis());
  }

  private static String withoutTraits(long offset, String note) {
    return ReadSoFar.of(new Source.Cursor(offset, note)).with(FileTraits.NONE).cursor().note();
  }

  /** The questions of the last commit, by their files. */
  Map<String, Question> questions() {
    Map<String, Question> all = new TreeMap<>();
    snapshots.forEach(task -> task.ledger().questions().forEach(it -> all.put(it.file(), it)));
    return all;
  }

  /** Does what `reprise answer` does, but leaves every earlier answer in the URL. */
  Followers answer(String file, boolean isNew) throws IOException {
    Set<String> fresh = new HashSet<>(FolderUrl.answers(url).fresh());
    Set<String> repeats = new HashSet<>(FolderUrl.answers(url).repeats());
    (isNew ? fresh : repeats).add(questions().get(file).id());
    url = FolderUrl.withAnswered(url, fresh, repeats);
    return start(tasks.size());
  }

  /** What `status` would show. */
  String problem() {
    return tasks.stream().flatMap(task -> task.source.holdUp().stream()).findFirst().orElse("");
  }

  @Override
  public void close() throws IOException {
    for (Task task : tasks) {
      task.source.close();
    }
    tasks.clear();
    if (engine != null) {
      engine.close();
      engine = null;
    }
  }

  final class Task {
    private final int index;
    final FolderSource source;
    final Ledger ledger;
    private final SeenFiles seen;
    final SourceIntake intake;
    private final Map<Integer, Position> positions = new TreeMap<>();
    private List<String> output = new ArrayList<>();
    private List<String> closed;
    private TaskSnapshot snapshot;
    boolean hasLooked;
    private int stepsSinceBarrier;

    Task(Plan.Task self, SourceIntake.Unsaved moved) throws IOException {
      index = self.index();
      source =
          objects != null
              ? new FolderSource(
                  objects.get(), true, FolderUrl.lost(url), _ -> true, encoding, FileChoices.NONE)
              : (FolderSource)
                  new Connectors("p", Connectors.class.getClassLoader())
                      .source("in", url, encoding);
      seen =
          new SeenFiles(
              "in",
              FolderUrl.parse(url).folder(),
              (_, name, content) -> put(name, content),
              () ->
                  Layout.data(
                      "p",
                      attempt,
                      epoch + (snapshot == null ? 0 : 1),
                      Layout.Kind.SEEN,
                      "" + notes++));
      if (moved == null) {
        seen.recall(store, "p", committedAttempt, epoch);
      } else {
        source.carryOn();
      }
      ledger =
          new Ledger(
              engine,
              (_, name, content) -> put(name, content),
              _ -> "ledger-" + runs.getAndIncrement());
      source.followWith(
          new FolderSource.Following(
              seen,
              ledger,
              FolderUrl.answers(url),
              listings,
              () -> barrierCameAt != null ? barrierCameAt : System.nanoTime(),
              () -> snapshots,
              level));
      source.lister.birth = birth;
      source.keepsLogsOpen = deletedFilesLast;
      intake = new SourceIntake(source, self, snapshots, moved, idle, this::apply);
      intake.start().forEach(at -> positions.put(at.partition(), at));
    }

    private CompletableFuture<StoredObject> put(String name, ByteBuffer... content) {
      StoredObject object = Checked.describe(name, content);
      try {
        store.put(name, content);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return CompletableFuture.completedFuture(object);
    }

    private void apply(LogEntry.Lines cause) {
      List<String> lines = new String(cause.lines().toArray(), UTF_8).lines().toList();
      output.addAll(lines);
      long count = cause.firstLine() - 1 + lines.size();
      positions.put(
          cause.partition(),
          new Position(cause.partition(), cause.name(), 0, null, count, 0, false));
      if (cause.then() == LogEntry.Lines.Then.GONE) {
        positions.remove(cause.partition());
      }
    }

    FollowedFile watched(String name) {
      return source.watch.open.get(name);
    }

    Set<Integer> partitions() {
      return new TreeMap<>(positions).keySet();
    }

    void look() throws IOException {
      hasLooked = true;
      stepsSinceBarrier++;
      intake.beforeBarrier();
      seen.await();
    }

    Source.Status read(int partition, int limit) throws IOException {
      return read(partition, limit, System.nanoTime());
    }

    Source.Status read(int partition, int limit, long now) throws IOException {
      return read(partition, limit, now, false);
    }

    Source.Status read(int partition, int limit, long now, boolean passedOver) throws IOException {
      stepsSinceBarrier++;
      int before = output.size();
      Source.Status status = intake.read(partition, limit, now, () -> passedOver).status();
      intake.counted(partition, output.size() - before);
      seen.await();
      return status;
    }

    /** Does nothing if it has had this epoch's barrier. */
    void barrier() throws IOException {
      if (snapshot == null) {
        look();
        seen.endEpoch();
        List<Position> at = intake.withCursors(List.copyOf(positions.values()));
        snapshot =
            new TaskSnapshot(
                "in",
                index,
                0,
                at,
                List.of(),
                List.of(),
                output.size(),
                0,
                false,
                intake.deletedFiles(),
                null,
                null,
                0,
                null,
                null,
                intake.snapshotLedger(epoch).join().orElseThrow(),
                null,
                null,
                null,
                false,
                null);
        stepsSinceBarrier = 0;
        closed = output;
        output = new ArrayList<>();
      }
    }
  }
}

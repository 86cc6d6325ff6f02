package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.Source;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.forgotten.ForgottenFiles;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The tasks that follow one folder, each of which takes a step only when a test says so. */
final class Followers implements AutoCloseable {
  final List<String> committed = new ArrayList<>();
  final List<Task> tasks = new ArrayList<>();
  List<TaskSnapshot> snapshots = List.of();
  String url;
  Encoding encoding;
  Duration idle;

  /** Stands for the folder if it is set. */
  Supplier<Store> objects;

  interface Step {
    void take() throws IOException;
  }

  /** Stands for the time that passes. */
  Step whileABarrierWaits = () -> {};

  final Store store = new MemoryStore();
  Plan plan;
  private long attempt;
  private long committedAttempt;
  private long epoch = 1;
  private int notes;
  private RenamedFiles renamed;

  Followers(String url) {
    this.url = url;
  }

  /** Starts an attempt from the last commit, in which no task has looked at the folder yet. */
  Followers start(int parallelism) throws IOException {
    close();
    attempt++;
    renamed = new RenamedFiles(Set.of("in"), snapshots);
    plan =
        Dataflow.of(it -> it.read("in", Long.class).untimed().writeTo("out"), Map.of())
            .plan(parallelism, Map.of("in", List.of()));
    for (Plan.Task self : plan.tasks()) {
      tasks.add(new Task(self));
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
    return this;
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
                    it.deleted(),
                    null,
                    null,
                    0,
                    null,
                    null))
            .toList();
    return this;
  }

  private static Position withoutTraits(Position at) {
    ReadSoFar read = ReadSoFar.of(new Source.Cursor(at.offset(), at.note()));
    String note = read.with(FileTraits.NONE).cursor().note();
    return new Position(at.partition(), at.name(), at.offset(), note, at.lines(), 0, false);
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
  }

  final class Task {
    private final int index;
    private final FolderSource source;
    private final SeenFiles seen;
    final SourceIntake intake;
    private final Map<Integer, Position> positions = new TreeMap<>();
    private List<String> output = new ArrayList<>();
    private List<String> closed;
    private TaskSnapshot snapshot;
    boolean hasLooked;

    Task(Plan.Task self) throws IOException {
      index = self.index();
      source =
          objects != null
              ? new FolderSource(objects.get(), true, FolderUrl.lost(url), _ -> true, encoding)
              : (FolderSource) new Connectors("p", null).source("in", url, encoding);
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
      seen.recall(store, "p", committedAttempt, epoch);
      source.noteIn(seen);
      source.forgetInto(
          new ForgottenFiles(
              store, (_, name, content) -> put(name, content), () -> "digests-" + notes++));
      intake = new SourceIntake(source, self, snapshots, idle, this::apply);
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

    Set<Integer> partitions() {
      return new TreeMap<>(positions).keySet();
    }

    void look() throws IOException {
      hasLooked = true;
      if (intake.barrierMustWait()) {
        whileABarrierWaits.take();
      }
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
                source.forgotten().save().join(),
                null);
        closed = output;
        output = new ArrayList<>();
      }
    }
  }
}

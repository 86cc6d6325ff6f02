package dev.reprise.replay.stored;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.capture.log.Mark;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.sink.StagedOutput;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.PublishedFile;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The lines that a pipeline has committed. A capture pins them in the store; a gap's are there only
 * until they are published, and are then read from the output's folder.
 */
public final class CommittedOutput implements AutoCloseable {
  /**
   * Whole lines that one task wrote to one route.
   *
   * @param firstLine how many it had written there before, in the epoch
   */
  public record Lines(
      String operator, int task, int route, String output, long firstLine, Source bytes) {}

  /** Reads and checks lines, on any thread. */
  @FunctionalInterface
  public interface Source {
    /** The result may lie in {@code buffer}, which spares the heap an array for each large part. */
    Bytes read(ByteWriter buffer) throws IOException;
  }

  private static final int FEW_SEGMENTS = 4;

  private final Archive archive;
  private final Map<String, Store> folders = new HashMap<>();

  public CommittedOutput(Archive archive) {
    this.archive = archive;
  }

  /** All of an epoch's output, task by task and in order. */
  public List<Lines> all(Epoch epoch) throws IOException {
    List<Lines> all = new ArrayList<>();
    List<TaskSnapshot> snapshots = archive.manifest().snapshots(epoch);
    List<PublishedFile> files = PublishedFile.of(snapshots);
    for (TaskSnapshot task : snapshots) {
      Map<Integer, Long> before = new HashMap<>();
      for (StagedPart part : task.staged()) {
        long firstLine = before.merge(part.route(), part.lines(), Long::sum) - part.lines();
        all.add(
            new Lines(
                task.operator(),
                task.index(),
                part.route(),
                part.output(),
                firstLine,
                buffer -> read(epoch, part, files, buffer)));
      }
    }
    return all;
  }

  /**
   * The little of a listed epoch's output that may have exactly this line, as far as it is indexed.
   */
  public List<Lines> mayHave(Epoch epoch, String line) throws IOException {
    Bytes bytes = Bytes.of((line + "\n").getBytes(UTF_8));
    Capture capture = Capture.read(archive, epoch);
    List<Plan.Task> writers = new ArrayList<>();
    for (Plan.Task task : capture.plan().tasks()) {
      if (epoch.operators().contains(task.operator().name())
          && !capture.closing(task).staged().isEmpty()) {
        writers.add(task);
      }
    }
    return Parallel.map(Thread::startVirtualThread, writers, task -> mayHave(capture, task, bytes))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private static List<Lines> mayHave(Capture capture, Plan.Task task, Bytes line)
      throws IOException {
    var log = new IndexedLog(capture, task);
    List<Plan.Route> routes = capture.plan().routes(task);
    List<Lines> found = new ArrayList<>();
    List<Integer> segments = new ArrayList<>(log.withLine(line));
    if (log.unfiltered().size() <= FEW_SEGMENTS) {
      segments.addAll(log.unfiltered());
    }
    for (int segment : segments) {
      for (int route = 0; route < routes.size(); route++) {
        Mark.Sent from = log.mark(segment).sent().get(route);
        Mark.Sent to = log.mark(segment + 1).sent().get(route);
        if (to.bytes() > from.bytes()) {
          List<StagedPart> parts = capture.staged(task, route);
          found.add(
              new Lines(
                  task.operator().name(),
                  task.index(),
                  route,
                  routes.get(route).target(),
                  from.records(),
                  _ -> Bytes.of(StagedPieces.read(capture.store(), parts, from, to))));
        }
      }
    }
    return found;
  }

  private Bytes read(Epoch epoch, StagedPart part, List<PublishedFile> files, ByteWriter buffer)
      throws IOException {
    StoredObject object = part.object();
    try {
      return StagedOutput.read(archive.store(), object, buffer);
    } catch (NoSuchFileException e) {
      String url = archive.history().placeOf(epoch, part.output());
      if (!Connectors.isFolder(url)) {
        throw e;
      }
      OutputUrl to = OutputUrl.parse(url);
      PublishedFile file =
          files.stream().filter(it -> it.parts().contains(part)).findFirst().orElseThrow();
      StoredObject whole = file.staged();
      String name = file.name(archive.pipeline(), epoch) + ".jsonl" + to.compression().extension();
      Bytes lines =
          StagedOutput.readFile(
              folder(to.url()),
              new StoredObject(name, whole.length(), whole.crc32c()),
              to.compression(),
              buffer);
      int from = lines.from() + (int) (object.start() - whole.start());
      return new Bytes(lines.array(), from, from + (int) object.length());
    }
  }

  /** An output folder, which stays open until this is closed. */
  public synchronized Store folder(String url) throws IOException {
    Store folder = folders.get(url);
    if (folder == null) {
      folder = Stores.open(url);
      folders.put(url, folder);
    }
    return folder;
  }

  @Override
  public synchronized void close() {
    folders.values().forEach(Store::close);
  }
}

package dev.reprise.replay.stored;

import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The lines that a pipeline has committed. A capture pins them in the store; a gap's are there only
 * until they are published, and are then read from the output's folder.
 */
public final class CommittedOutput implements AutoCloseable {
  /**
   * Whole lines.
   *
   * @param place in the task's list of staged parts
   * @param firstLine how many lines the task had written to that route before, in the epoch
   */
  public record Part(Epoch epoch, TaskSnapshot task, int place, long firstLine) {
    public StagedPart staged() {
      return task.staged().get(place);
    }
  }

  private final Archive archive;
  private final Map<String, Store> folders = new HashMap<>();

  public CommittedOutput(Archive archive) {
    this.archive = archive;
  }

  /** An epoch's parts, task by task and in order. */
  public List<Part> parts(Epoch epoch) throws IOException {
    List<Part> parts = new ArrayList<>();
    for (TaskSnapshot task : archive.manifest().snapshots(epoch)) {
      Map<Integer, Long> lines = new HashMap<>();
      for (int place = 0; place < task.staged().size(); place++) {
        StagedPart staged = task.staged().get(place);
        parts.add(new Part(epoch, task, place, lines.getOrDefault(staged.route(), 0L)));
        lines.merge(staged.route(), staged.lines(), Long::sum);
      }
    }
    return parts;
  }

  /** A part's checked bytes. Any thread may call this. */
  public byte[] read(Part part) throws IOException {
    StoredObject object = part.staged().object();
    try {
      return Checked.read(archive.store(), object);
    } catch (NoSuchFileException e) {
      var outputs = archive.history().version(part.epoch.attempt()).submission().outputs();
      String name = Layout.published(archive.pipeline(), part.epoch, part.task, part.place);
      return Checked.read(
          folder(Objects.requireNonNull(outputs.get(part.staged().output()))),
          new StoredObject(name, object.length(), object.crc32c()));
    }
  }

  private synchronized Store folder(String url) throws IOException {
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

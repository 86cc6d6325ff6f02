package dev.reprise.faults.check;

import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A committed epoch as the harness first saw it. */
public record Commit(String pipeline, Epoch epoch, List<TaskSnapshot> snapshots) {
  /** A file that the commit promises to publish, and the staged object that it must equal. */
  public record File(String output, String name, TaskSnapshot task, StoredObject staged) {}

  public List<File> files() {
    List<File> files = new ArrayList<>();
    for (TaskSnapshot task : snapshots) {
      for (int index = 0; index < task.staged().size(); index++) {
        StagedPart part = task.staged().get(index);
        String name = Layout.published(pipeline, epoch, task, index);
        files.add(new File(part.output(), name, task, part.object()));
      }
    }
    return files;
  }

  public List<StoredObject> runs() {
    return snapshots.stream()
        .flatMap(task ->
            Stream.concat(task.runs().stream().map(Run::object), task.ledgerObjects().stream()))
        .toList();
  }

  public List<StoredObject> staged() {
    return files().stream().map(File::staged).toList();
  }

  /** The lines of input in this epoch and all before it. */
  public long linesRead() {
    return snapshots.stream()
        .flatMap(task -> task.positions().stream())
        .mapToLong(Position::lines)
        .sum();
  }
}

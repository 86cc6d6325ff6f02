package dev.reprise.cluster.control;

import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.OutputFolder;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Copies committed epochs' staged output to its folders, an epoch at a time and in order. Any
 * leader may try an epoch any number of times: see {@link OutputFolder}.
 */
final class Publisher {
  /** With this many epochs unpublished, no further one ends. */
  private static final int BACKLOG_EPOCHS = 8;

  /** A full backlog that does not move for this long stops the tasks, which go on staging. */
  private static final long STALL_MILLIS = 30_000;

  private record Target(String output, String url) {}

  private final Context context;
  private final Manifest manifest;
  private final Job job;

  /** By URL. Only the job's work touches it. */
  private final Map<String, Store> folders = new HashMap<>();

  private final Map<Target, OutputFolder> claimed = new HashMap<>();

  private boolean opened;
  private long published;
  private long movedAt;

  Publisher(Context context, Manifest manifest, Runnable wake) {
    this.context = context;
    this.manifest = manifest;
    job = new Job(context, "publish its output", wake);
  }

  /** The last epoch whose output is in its folders. */
  long published() {
    return published;
  }

  boolean backlogFull(History history) {
    return history.lastEpoch() - published >= BACKLOG_EPOCHS;
  }

  boolean stalled(History history) {
    return backlogFull(history) && context.now() - movedAt > STALL_MILLIS;
  }

  @Nullable String problem() {
    return job.problem();
  }

  void step(History history) {
    published = Math.max(published, history.published());
    if (published == history.lastEpoch()) {
      movedAt = context.now();
      if (history.ended()) {
        close();
      }
    } else if (job.idle()) {
      Epoch epoch = history.epoch(published + 1).orElseThrow();
      opened = true;
      job.run(
          () -> publish(history, epoch),
          number -> {
            published = Math.max(published, number);
            movedAt = context.now();
          });
    }
  }

  /** Closes the folders, unless they are in use. The job wakes its owner to call this again. */
  void close() {
    if (opened && !job.running()) {
      opened = false;
      job.run(
          () -> {
            folders.values().forEach(Store::close);
            folders.clear();
            claimed.clear();
            return true;
          },
          _ -> {});
    }
  }

  private long publish(History history, Epoch epoch) throws Exception {
    Submission submission = history.version(epoch.attempt()).submission();
    Map<String, Map<String, StoredObject>> files = new TreeMap<>();
    for (TaskSnapshot task :
        epoch.number() == history.lastEpoch() ? history.snapshots() : manifest.snapshots(epoch)) {
      for (int i = 0; i < task.staged().size(); i++) {
        StagedPart part = task.staged().get(i);
        files
            .computeIfAbsent(part.output(), _ -> new HashMap<>())
            .put(Layout.published(submission.name(), epoch, task, i), part.object());
      }
    }
    Store store = context.env.store();
    Executor threads = context.env.threads();
    List<Map.Entry<OutputFolder, Map<String, StoredObject>>> work = new ArrayList<>();
    for (var output : files.entrySet()) {
      work.add(Map.entry(claim(submission, output.getKey()), output.getValue()));
    }
    Parallel.forEach(
        threads, work, one -> one.getKey().publish(epoch.number(), one.getValue(), store, threads));
    return epoch.number();
  }

  private OutputFolder claim(Submission submission, String output) throws Exception {
    var target = new Target(output, Objects.requireNonNull(submission.outputs().get(output)));
    OutputFolder folder = claimed.get(target);
    if (folder == null) {
      folder =
          OutputFolder.claim(context.env.store(), submission.name(), output, folder(target.url));
      claimed.put(target, folder);
    }
    return folder;
  }

  private Store folder(String url) throws Exception {
    Store folder = folders.get(url);
    if (folder == null) {
      folder = context.env.open(url);
      folders.put(url, folder);
    }
    return folder;
  }
}

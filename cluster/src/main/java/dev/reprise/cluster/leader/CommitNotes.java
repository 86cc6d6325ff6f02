package dev.reprise.cluster.leader;

import dev.reprise.cluster.leader.OutputSinks.Target;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.ReadSince;
import dev.reprise.connect.sink.ForeignEpoch;
import dev.reprise.protocol.Environment;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has an output folder remember the commits that its own marks would not show in time, for a store
 * that loses them. Those are the ones that read on in followed files, and the ones that go to a
 * sink which keeps no marks. If there is no plain folder, each place that keeps marks remembers the
 * first kind. Its calls block.
 */
final class CommitNotes {
  private static final Logger LOG = LoggerFactory.getLogger(CommitNotes.class);

  private record Read(Map<String, List<FileRead>> files, @Nullable String sealed) {}

  private final Environment env;
  private final RestoreGuard guard;
  private volatile Read last = new Read(Map.of(), null);

  /** What a folder was last given of that. */
  private volatile @Nullable String noted;

  private volatile @Nullable Target signed;

  CommitNotes(Environment env, RestoreGuard guard) {
    this.env = env;
    this.guard = guard;
  }

  Footprint footprint(History history, Epoch epoch, List<TaskSnapshot> snapshots)
      throws IOException {
    var files =
        ReadSince.followedFiles(history.version(epoch.attempt()).submission().inputs(), snapshots);
    Read read = last;
    if (!read.files.equals(files)) {
      read = new Read(files, env.sealRead(files));
      last = read;
    }
    return new Footprint(Stamp.of(env.store(), history, epoch), read.sealed);
  }

  /**
   * Call it before {@code own} gets the epoch.
   *
   * @param due the outputs for which the epoch has records
   * @param farAhead whether another output is some epochs behind, and so can't be relied on
   * @return whether a folder now vouches for a sink that keeps no marks
   */
  boolean leave(
      History history,
      Footprint commit,
      Target own,
      List<Target> all,
      Set<String> due,
      boolean farAhead,
      OutputSinks sinks)
      throws IOException {
    List<Target> folders = all.stream().filter(Target::isFolder).toList();
    Target keeper = (own.isFolder() || folders.isEmpty()) ? own : folders.getFirst();
    List<Target> keepers = (farAhead || folders.isEmpty()) ? List.of(keeper) : folders;
    if (!keeper.equals(own)) {
      sign(history, commit, own, sinks);
    }
    boolean vouches =
        !folders.isEmpty() && due.contains(own.output()) && !keepsMarks(history, own, sinks);
    boolean notesFiles =
        own.equals(keepers.getFirst())
            && !Objects.equals(commit.read(), noted)
            && keepers.stream().noneMatch(it -> due.contains(it.output()));
    if (vouches || notesFiles) {
      try {
        sinks.use(
            history,
            keeper,
            sink -> {
              guard.checkPlace(history, keeper.to(), sink);
              sink.note(commit, own.output());
            });
      } catch (IOException | IllegalArgumentException e) {
        if (vouches || e instanceof ForeignEpoch) {
          throw e;
        }
        LOG.warn("Can't note in '{}' which files were read: {}", keeper.output(), e.toString());
        return false;
      }
    }
    noted = commit.read();
    return vouches;
  }

  /**
   * Leaves one note in the place of a fork's at-least-once output, whose records come with no
   * marks. Nothing else would show there that the fork has read followed files, once it is purged.
   */
  private void sign(History history, Footprint commit, Target own, OutputSinks sinks) {
    if (own.equals(signed)
        || own.submission().ancestry() == null
        || !OutputUrl.parse(own.url()).atOnce()
        || FolderUrl.followed(own.submission().inputs()).isEmpty()) {
      return;
    }
    signed = own;
    try {
      sinks.use(history, own, sink -> sink.note(commit, own.output()));
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Can't note in '{}' that this fork writes there: {}", own.output(), e.toString());
    }
  }

  private static boolean keepsMarks(History history, Target target, OutputSinks sinks) {
    var keeps = new AtomicBoolean(target.isFolder());
    try {
      if (!target.isFolder()) {
        sinks.use(history, target, sink -> keeps.set(sink.keepsMarks()));
      }
    } catch (IOException _) {
      // It fails again when it is given the epoch.
    }
    return keeps.get();
  }
}

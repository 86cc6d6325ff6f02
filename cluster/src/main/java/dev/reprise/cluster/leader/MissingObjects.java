package dev.reprise.cluster.leader;

import dev.reprise.protocol.BlockingJob;
import dev.reprise.protocol.Context;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out why a pipeline can't find an object, and whether there is an epoch to go on from. */
final class MissingObjects {
  private static final long AGAIN_MILLIS = 60_000;
  private static final int EPOCHS_SEARCHED = 1_000;

  private final Context context;
  private final Manifest manifest;
  private final BlockingJob job;
  private long lookAt;
  private @Nullable String problem;

  MissingObjects(Context context, Manifest manifest, Runnable wake) {
    this.context = context;
    this.manifest = manifest;
    job = new BlockingJob(context, "look for its objects", wake);
  }

  @Nullable String problem() {
    return problem;
  }

  /** {@code failures} are the leader's present ones. */
  void step(History history, Stream<@Nullable String> failures) {
    String data = Layout.data(history.version().submission().name());
    if (failures.noneMatch(failure -> failure != null && failure.contains(data))) {
      problem = null;
    } else if (job.idle() && context.now() >= lookAt) {
      lookAt = context.now() + AGAIN_MILLIS;
      job.run(
          () -> look(context.env.store(), manifest, history),
          found -> problem = found.orElse(null));
    }
  }

  static Optional<String> look(Store store, Manifest manifest, History history) throws IOException {
    String name = history.version().submission().name();
    Set<String> present = new HashSet<>();
    store.list(Layout.data(name), "").forEach(it -> present.add(it.name()));
    List<StoredObject> needed = new ArrayList<>(TaskSnapshot.runs(history.snapshots()));
    for (Epoch epoch : history.epochs()) {
      if (epoch.number() > history.published()) {
        manifest.snapshots(epoch).stream()
            .flatMap(task -> task.staged().stream())
            .flatMap(
                part -> Stream.concat(Stream.of(part.object()), Stream.ofNullable(part.order())))
            .distinct()
            .forEach(needed::add);
      }
    }
    needed.removeIf(object -> present.contains(object.name()));
    if (needed.isEmpty()) {
      return Optional.empty();
    }
    long whole = lastWholeStart(manifest, history, present);
    return Optional.of(
        "the store lacks %d of the objects that its commits need, such as %s. They were deleted, or this store was copied while nodes ran, which is not a backup. Put them back, or restore a copy of one instant%s"
            .formatted(
                needed.size(),
                needed.getFirst().name(),
                whole == 0
                    ? ""
                    : ", or go on from the last epoch whose start is whole: `reprise fork %s NEW --from-epoch %d --out NAME=URL`"
                        .formatted(name, whole)));
  }

  /** It skips no output that has yet to be published. Returns 0 if there is none. */
  private static long lastWholeStart(Manifest manifest, History history, Set<String> present)
      throws IOException {
    for (Epoch epoch : history.epochs().reversed().stream().limit(EPOCHS_SEARCHED).toList()) {
      if (epoch.number() <= history.published() + 1
          && (epoch.status() == Epoch.Status.LISTED || epoch.status() == Epoch.Status.PENDING)
          && TaskSnapshot.runs(manifest.startingSnapshots(history, epoch)).stream()
              .allMatch(run -> present.contains(run.name()))) {
        return epoch.number();
      }
    }
    return 0;
  }
}

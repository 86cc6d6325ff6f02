package dev.reprise.store.manifest;

import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The state that fixed code would have had after a pipeline's last epoch. {@code repair} writes it
 * to a folder, and {@code upgrade} carries on from it.
 *
 * <pre>
 * corrections.jsonl
 * code.jar
 * state/N-…      the runs that the repair wrote. Its snapshots also name some of the pipeline's own
 * keys.jsonl     each key that the repair met in the tables that it corrects, if there are any
 * repair.json    this record, as {@link VersionedJson}. It is written last
 * </pre>
 *
 * @param pipelineId that of the pipeline's {@link Submission}
 * @param attempt the one that committed {@code lastEpoch}
 * @param commitMillis when it did, as a restored store uses both numbers again; 0 up to release
 *     0.3.0
 * @param parameters those that replaced the pipeline's own
 * @param plan the one that took the snapshots
 * @param tried whether the repair made the trials by which an upgrade checks what the state means
 * @param file the jar or script that the code came from; null up to release 0.4.0
 * @param urls those that the code needs in place of the pipeline's own; null up to release 0.5.0
 */
public record RepairedState(
    String id,
    String pipeline,
    @Nullable String pipelineId,
    long firstEpoch,
    long lastEpoch,
    long attempt,
    long commitMillis,
    StoredObject code,
    Map<String, String> parameters,
    Plan plan,
    List<TaskSnapshot> snapshots,
    boolean tried,
    @Nullable CodeFile file,
    @Nullable GivenUrls urls) {
  public static final String CORRECTIONS = "corrections.jsonl";
  public static final String KEYS = "keys.jsonl";
  public static final String CODE = "code.jar";
  public static final String RUNS = "state/";
  private static final String NAME = "repair.json";

  public static RepairedState read(Store folder) throws IOException {
    try {
      return VersionedJson.open(NAME, folder.read(NAME), RepairedState.class);
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(
          folder.url() + " has no finished repair; `reprise repair` makes one", e);
    }
  }

  public void write(Store folder) throws IOException {
    folder.put(NAME, ByteBuffer.wrap(VersionedJson.seal(this)));
  }

  /** For people. The epoch that is restored from it has this in its reason. */
  public String name() {
    return "the repair %s of epochs %s to %s".formatted(id, firstEpoch, lastEpoch);
  }

  /** The id of the repair that an epoch was restored from, if it was. */
  public static Optional<String> idIn(Epoch epoch) {
    String start = Epoch.RESTORED + "the repair ";
    return epoch.gaps().values().stream()
        .filter(it -> it.startsWith(start))
        .map(it -> it.substring(start.length()).split(" ", 2)[0])
        .findFirst();
  }

  /** The epochs that upgrades have restored from it, which follow its last one. */
  public List<Epoch> epochsIn(History history) {
    return history.epochs().stream()
        .filter(it -> it.gaps().containsValue(Epoch.RESTORED + name() + Epoch.NO_EVENTS))
        .toList();
  }

  /** Why a pipeline that has committed up to {@code committed} can't carry on from a repair. */
  public static String outdated(String pipeline, long repaired, long committed) {
    return "the repair ends at epoch %s, but %s has committed epoch %s since, so input would be read twice. Discard its corrections, and repair again"
        .formatted(repaired, pipeline, committed);
  }
}

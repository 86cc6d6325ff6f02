package dev.reprise.protocol;

import dev.reprise.api.connect.CursorWriter;
import dev.reprise.connect.sink.LoadedSink;
import dev.reprise.connect.sink.NodeOutputs;
import dev.reprise.runtime.Assignment;
import dev.reprise.runtime.ProcessorWatch;
import dev.reprise.runtime.Report;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.FeatureLevel;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.WarmRuns;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All that the control plane knows of the world, so that a simulation can stand in for it.
 *
 * <p>The control plane runs on one thread. No method here blocks, and each callback runs later on
 * that thread, never inside the call that asked for it.
 */
public interface Environment {
  /** Blocking work on a store, which touches none of the control plane's mutable state. */
  interface Work<T> {
    T run() throws Exception;
  }

  /** The time of day. It dates entries and expires captures; safety never rests on it. */
  long wallMillis();

  /** Time from any fixed origin, which never falls. */
  long monotonicMillis();

  /** Any thread may call this. */
  void schedule(long delayMillis, Runnable action);

  /**
   * Sends at most once and in order, also to this node itself. If the connection fails or can't be
   * made, {@code ControlPlane.disconnected} follows, and the next message tries a new one.
   */
  void send(Member to, ControlMessage message);

  /** A leader has thrown, and is about to be stopped. The other pipelines here go on. */
  void leaderFailed(String pipeline, RuntimeException defect);

  /** Stops this node for good. {@code why} is for the user. */
  void quit(String why);

  /** The feature levels at which this node's release can run. */
  FeatureLevel.Supported levels();

  /** The feature level of the first term, should this node find that the store has none. */
  int firstLevel();

  /** The shared store. Call it only from {@link Work}. */
  Store store();

  /**
   * Opens an output folder, which the caller closes. It may block: call it only from {@link Work}.
   */
  Store open(String url) throws IOException;

  /** Likewise, opens an output that is not a folder. */
  LoadedSink sink(Submission submission, String output, String url) throws IOException;

  /** Blocks to find the outputs of some code that may have a hidden field, and words on each. */
  default Map<String, String> ignoredFields(Submission submission) throws IOException {
    return Map.of();
  }

  /** Blocks to open the cursor writer of an input that is not a folder. */
  CursorWriter cursorWriter(Submission submission, String input) throws IOException;

  /** Blocks to free what an ended pipeline's inputs hold on their servers, where it can. */
  default void releaseInputs(History history) {}

  /** Runs {@code work} on a thread of its own, then one of the callbacks. */
  <T> void io(Work<T> work, Consumer<T> done, Consumer<Exception> failed);

  /**
   * For {@link Work} that needs the control thread: runs {@code start} there, and blocks until what
   * it is given has been called.
   */
  <T> T await(Consumer<Consumer<T>> start) throws IOException;

  /** For {@link Work}: seals how far followed files have been read, for output folders to keep. */
  default @Nullable String sealRead(Map<String, List<FileRead>> read) throws IOException {
    return null;
  }

  /** Keeps the footprint of a history's last commit on this node's disk, in the background. */
  void remember(History history);

  /** Whether this node told the store, as it started, of commits that the store has lost. */
  boolean reportedLosses();

  /** For {@link Work}: what tells the store from its copies. */
  String storeHome() throws IOException;

  /** This node's share of publishing. */
  NodeOutputs outputs();

  /** Threads for blocking calls that {@link Work} wants to overlap. */
  Executor threads();

  /**
   * Whether the store has refused this node a write for lack of space, in the last second or so.
   */
  boolean storeFull();

  /** Whether that has held up state or output, and so a commit. */
  boolean awaitsRoom();

  /** The fraction of this node's room for logs that waiting ones have taken. */
  double logRoomUsed();

  /** The size of the state that this node's tasks use, as a share of its disk cache. */
  double stateDiskUsed();

  /** An empty set of runs for this node to keep warm, which the caller closes. */
  WarmRuns warmRuns(WarmRuns.Purpose purpose);

  /** Has a jar fetched to this node's disk, in the background. */
  void warmJar(StoredObject jar);

  /** Code that is being compiled ahead of its attempt, and is kept until this is closed. */
  interface Compiling extends AutoCloseable {
    boolean isDone();

    @Override
    void close();
  }

  /** Has a pipeline's code compiled in the background. Null if that is needless or too costly. */
  @Nullable Compiling compile(Submission submission, Plan plan);

  /** Equal for nodes that take turns on the same cores of one machine. */
  String processors();

  /** Takes a second or two. */
  void examine(Consumer<Checkup> done, Runnable failed);

  /** Takes a look through this node's {@link ProcessorWatch}. */
  void watchProcessor(Consumer<ProcessorWatch.@Nullable Reading> done);

  default Patience patience() {
    return Patience.USUAL;
  }

  /** How often leaders here move tasks at random, for a test. It is 0 if they don't. */
  default long restlessMillis() {
    return 0;
  }

  default Sampling sampling() {
    return Sampling.NONE;
  }

  /**
   * Loads the code and prepares this node's share of an attempt. Once {@code ready} runs, batches
   * for it are accepted. The control plane starts it and closes it, and may have several attempts
   * of one pipeline being prepared at once. {@code failed} may also follow {@code ready}.
   *
   * @param nodes those of the attempt, with this one, by seat. A seat stands for one node's stay in
   *     the attempt, and is never used again
   * @param places the seat of each task, by id
   * @param failed also runs after {@code ready}, if batches to or from another node may be lost
   */
  void deploy(
      Assignment assignment,
      Map<Integer, Member> nodes,
      List<Integer> places,
      Consumer<Report> reports,
      Consumer<NodeShare> ready,
      Consumer<Exception> failed);
}

package dev.reprise.runtime;

import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.EventAhead;
import dev.reprise.store.manifest.TaskLog;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a node's share of an attempt tells the pipeline's leader. */
public sealed interface Report {
  /**
   * Every task that was here in the epoch has ended it, and their runs and staged output are
   * durable. Those that come here at its barrier have stopped on their old nodes.
   */
  record Checkpointed(long epoch, List<TaskSnapshot> snapshots) implements Report {}

  /**
   * Recording of the epoch has ended here, and these logs and objects are durable. It comes once
   * for each epoch, before or after {@link Checkpointed}, and perhaps after the tasks have stopped.
   *
   * @param abandoned the reason, for each operator of which a task's log was given up
   */
  record Recorded(
      long epoch, List<TaskLog> logs, List<StoredObject> objects, Map<String, String> abandoned)
      implements Report {}

  /**
   * A task here is the first to have something for the epoch to commit. It is sent only if epochs
   * end by work.
   */
  record Active(long epoch) implements Report {}

  /** An input waits for the end of this epoch, so that should come soon. */
  record BarrierWanted(long epoch) implements Report {}

  /** The tasks that came here at the barrier of this epoch are open. */
  record TookOver(long epoch) implements Report {}

  /**
   * Every task here has reached the end of its input and fired its timers. It holds until the next
   * {@link Checkpointed} of a barrier that moves tasks.
   */
  record Drained() implements Report {}

  /**
   * A task has stopped, so the attempt must end.
   *
   * @param event the record or timer being handled, as text, if the pipeline's code or input is at
   *     fault
   * @param crash the durable evidence that replays to the exception, if there is any
   * @param ahead where the event lies. Release 0.5.0 does not say
   * @param swamped whether the task only had more slow records than a barrier can wait for
   * @param forLog the exception without what may quote a record. Release 0.5.0 does not say
   */
  record Failed(
      long epoch,
      String operator,
      int task,
      String exception,
      @Nullable String event,
      @Nullable StoredObject crash,
      @Nullable EventAhead ahead,
      boolean swamped,
      @Nullable String forLog)
      implements Report {
    public Failed(
        long epoch,
        String operator,
        int task,
        String exception,
        @Nullable String event,
        @Nullable StoredObject crash) {
      this(epoch, operator, task, exception, event, crash, null, false, null);
    }

    public static Failed swamped(long epoch, String operator, int task) {
      String why = "records proved slow, so the epoch runs again with shorter queues";
      return new Failed(epoch, operator, task, why, null, null, null, true, null);
    }
  }
}

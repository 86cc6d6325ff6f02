package dev.reprise.engine.sink;

import dev.reprise.api.connect.Sink;
import dev.reprise.engine.format.Outgoing;
import dev.reprise.engine.format.OutputFile;
import dev.reprise.engine.record.Bytes;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A committed part in the store, as a sink sees it.
 *
 * @param ids the start of each of its records' ids, which end in a count from {@code first}
 */
public record StagedOutput(
    Store store,
    StoredObject object,
    String name,
    int task,
    long records,
    String ids,
    long first,
    @Nullable Encoding encoding)
    implements Sink.Part {
  /** The parts that a node may be turning into files at once. */
  private static final Semaphore IN_MEMORY = new Semaphore(4);

  /** Each output's parts, in the order of the commit. */
  public static Map<String, List<Sink.Part>> of(
      Store store, String pipeline, Plan plan, Epoch epoch, List<TaskSnapshot> snapshots) {
    Map<String, List<Sink.Part>> outputs = new TreeMap<>();
    for (TaskSnapshot task : snapshots) {
      Map<Integer, Long> counts = new HashMap<>();
      for (int i = 0; i < task.staged().size(); i++) {
        StagedPart part = task.staged().get(i);
        Plan.Task producer = plan.tasks(task.operator()).get(task.index());
        Encoding encoding =
            producer
                .operator()
                .ports()
                .get(plan.routes(producer).get(part.route()).port())
                .encoding();
        outputs
            .computeIfAbsent(part.output(), _ -> new ArrayList<>())
            .add(
                new StagedOutput(
                    store,
                    part.object(),
                    Layout.published(pipeline, epoch, task, i, OutputFile.extension(encoding)),
                    task.index(),
                    part.lines(),
                    Layout.outputIds(
                        task.operator(),
                        task.index(),
                        epoch.attempt(),
                        epoch.number(),
                        part.route()),
                    counts.merge(part.route(), part.lines(), Long::sum) - part.lines(),
                    encoding));
      }
    }
    return outputs;
  }

  @Override
  public void readInto(Sink.Receiver receiver) throws IOException {
    Courier.pass(
        Bytes.of(Checked.read(store, object)), ids, first, Outgoing.before(receiver, encoding));
  }

  /** Writes it to a folder. JSON Lines is copied, which need not pass through this node. */
  void writeTo(Store folder, String target) throws IOException {
    if (encoding == null) {
      folder.copy(store, object, target);
      return;
    }
    IN_MEMORY.acquireUninterruptibly();
    try {
      var file = new OutputFile(encoding, name);
      readInto(file);
      folder.put(target, file.finish());
    } finally {
      IN_MEMORY.release();
    }
  }
}

package dev.reprise.junit.connectors;

import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.PreparingSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Sink.Output;
import dev.reprise.junit.connectors.KitEpoch.Step;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Gives epochs to one instance of a sink, by the calls that a cluster makes for its kind. */
record KitLeader(Sink sink, String publisher, Sink.Commits commits, Step step) {
  void deliver(List<KitEpoch> epochs) throws IOException {
    List<Output> outputs = epochs.stream().map(it -> it.output(publisher, commits, step)).toList();
    if (sink instanceof BatchSink batches) {
      deliverAll(batches, outputs);
      return;
    }
    for (Output output : outputs) {
      step.take();
      if (!(sink instanceof ParallelSink parallel)) {
        sink.publish(output);
      } else if (!parallel.has(output)) {
        for (Sink.Part part : output.parts()) {
          step.take();
          parallel.publishShares(ofTask(output, part.task()));
        }
        step.take();
        parallel.published(output);
      }
    }
  }

  private void deliverAll(BatchSink batches, List<Output> outputs) throws IOException {
    BatchSink.PublishedEpoch last = batches.lastPublished(publisher);
    if (last != null) {
      commits.check(last.epoch(), last.committed());
    }
    List<Output> lacking =
        outputs.stream().filter(it -> last == null || it.epoch() > last.epoch()).toList();
    step.take();
    if (lacking.isEmpty()) {
      return;
    }
    if (!(batches instanceof PreparingSink preparing) || !preparing.preparesInParallel(lacking)) {
      batches.publishAll(last, lacking);
      return;
    }
    List<byte[]> prepared = new ArrayList<>();
    for (int task = 0; task < KitEpoch.TASKS; task++) {
      List<Output> own = new ArrayList<>();
      for (Output output : lacking) {
        own.add(ofTask(output, task));
      }
      own.removeIf(it -> it.parts().isEmpty());
      if (!own.isEmpty()) {
        if (task == 0) {
          preparing.prepare(own); // As by a node whose answer is lost.
        }
        prepared.add(preparing.prepare(own));
      }
    }
    step.take();
    preparing.commit(last, lacking, prepared);
  }

  private static Output ofTask(Output all, int task) {
    List<Sink.Part> own = all.parts().stream().filter(it -> it.task() == task).toList();
    return new Output(all.publisher(), all.epoch(), all.committed(), own, all.commits());
  }
}

package dev.reprise.protocol;

import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.QuotedRecords;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replays a little of the captures that this node's leaders list. No method blocks. */
public interface Sampling {
  Sampling NONE =
      new Sampling() {
        @Override
        public void offer(String pipeline, History history) {}

        @Override
        public List<Result> results(String pipeline) {
          return List.of();
        }
      };

  /**
   * How the samples of one operator's present code have gone, since this node began to lead it.
   *
   * @param events how many have matched production
   * @param epoch that of the last divergence, or else of the last sample; likewise {@code task}
   * @param divergence what differed, if any sample has diverged
   * @param skipped why the last sample could not be taken
   */
  record Result(
      String operator,
      long samples,
      long events,
      long diverged,
      long epoch,
      int task,
      @Nullable String divergence,
      @Nullable String skipped) {
    Result withoutRecords() {
      return new Result(
          operator,
          samples,
          events,
          diverged,
          epoch,
          task,
          divergence == null ? null : QuotedRecords.HIDDEN,
          skipped == null ? null : QuotedRecords.HIDDEN);
    }
  }

  /** Says that a pipeline's history has moved on. */
  void offer(String pipeline, History history);

  List<Result> results(String pipeline);
}

package dev.reprise.bench;

import dev.reprise.client.Job;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/** How a run talks to its cluster. */
public interface Driver {
  /**
   * What is known of a committed epoch.
   *
   * @param status as {@code reprise captures} gives it
   * @param operators those whose capture is listed
   * @param gaps why each of the others has none
   */
  record EpochRow(
      long number,
      long attempt,
      Instant start,
      Instant commit,
      String status,
      List<String> operators,
      List<String> gaps,
      long logBytes) {}

  /** Returns once the job has finished, and its last capture is settled. */
  void complete(Job job) throws IOException, InterruptedException;

  /** Throws if a task has failed. */
  void checkHealth() throws IOException, InterruptedException;

  /** The epochs that have not been collected. */
  List<EpochRow> epochs() throws IOException, InterruptedException;

  /** Deletes the captures of the epochs that started by this time. */
  void purge(Instant until) throws IOException, InterruptedException;
}

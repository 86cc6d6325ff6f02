package dev.reprise.api;

import java.util.List;
import java.util.Map;

/**
 * A blocking client of another system, to which {@link Flow#sendTo} gives committed records. No
 * replay opens one, so it is free to use clocks, threads and the network.
 *
 * <p>A record is first given only once all that its task emitted before it have been taken or set
 * aside. After a failure it may be given again with the same id, even after later records. So a
 * system that passes over the ids it has seen gets each record once, in each key's order.
 */
@FunctionalInterface
public interface Sender<T> {
  /**
   * A committed record.
   *
   * @param id names it for ever, among the records of all pipelines; {@code reprise trace} takes it
   * @param json its line, as {@code writeTo} would publish it and {@code reprise find} shows it
   */
  record Item<T>(String id, T value, String json) {}

  /**
   * Returns once the system has the whole batch, which is never empty. Calls are made one at a
   * time. If one times out, or throws anything but {@link Refused}, this client is closed, and a
   * new one is given the batch after a pause.
   */
  void send(List<Item<T>> batch) throws Exception;

  /** Another thread calls it while {@link #send} is still running, if that has timed out. */
  default void close() throws Exception {}

  /** Opens a client. A node may have several open for one output. */
  @FunctionalInterface
  interface Opener<T> {
    /**
     * Is given the parts of the output's URL, {@code send://PLACE?OPTIONS}, with secrets resolved.
     *
     * @param options less those that Reprise itself handles
     */
    Sender<T> open(String place, Map<String, String> options) throws Exception;
  }

  /**
   * Says that the system will never take some record of the batch. Reprise sends ever smaller
   * batches to find it. It then sets the record aside if the URL has {@code refused-to}, and
   * otherwise the output waits there.
   */
  final class Refused extends Exception {
    private static final long serialVersionUID = 1;

    public Refused(String reason) {
      super(reason);
    }
  }
}

package dev.reprise.api.connect;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;

/**
 * Tells another system, such as a consumer group, how far an input is committed. The pipeline's
 * leader has one for each input. Calls may block, and are made one at a time. If one throws, the
 * writer is closed, and the next call goes to a new one.
 */
public interface CursorWriter extends Closeable {
  /**
   * A leader that has been replaced may still make a call. To be safe from that, a writer first has
   * the other system refuse all earlier writers, then makes this check, and only then writes.
   */
  @FunctionalInterface
  interface Leadership {
    /** Reads the pipeline's manifest, and throws if the call is out of date. */
    void check() throws IOException;

    /**
     * Whether the pipeline has been upgraded or restored, either of which can take it back. If not,
     * a cursor beyond its own is somebody else's.
     */
    default boolean mayHaveGoneBack() {
      return false;
    }
  }

  /**
   * Gives the newest cursors of a running pipeline. Commits are left out while a call is under way,
   * and a failure is only logged.
   */
  default void committed(Map<String, Source.Cursor> cursors, Leadership leadership)
      throws IOException {}

  /**
   * Gives the last commit's cursors, once the pipeline has finished, stopped or been cancelled. It
   * is called again until it returns, and the pipeline waits.
   */
  void settle(Map<String, Source.Cursor> cursors, Leadership leadership) throws IOException;

  @Override
  default void close() throws IOException {}
}

package dev.reprise.api.connect;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Opens the inputs and outputs whose URLs have one scheme. To add your own, name its class in
 * {@code META-INF/services/dev.reprise.api.connect.Connector} of the pipeline's jar or of a
 * plug-in.
 *
 * <p>A connector never runs in a replay, so it is free to use clocks, threads and the network. An
 * {@link IllegalArgumentException} tells the user what is wrong with the URL.
 */
public interface Connector {
  /** What comes before {@code ://}: a letter, and then letters, digits, +, - and dots. */
  String scheme();

  default Source source(Address address) throws IOException {
    throw new IllegalArgumentException(scheme() + ":// can't be an input");
  }

  /** Only an installed connector is asked. One in a pipeline's jar has the default rules. */
  default InputRules inputRules() {
    return InputRules.USUAL;
  }

  /**
   * Refuses a fork or an upgrade whose input could not go on from these cursors, by throwing an
   * {@link IllegalArgumentException}. Only an installed connector is asked.
   */
  default void checkCursors(Address input, Map<String, Source.Cursor> cursors) throws IOException {}

  /**
   * Throws in the same way if records after these cursors have gone, even if the input would skip
   * them. It is asked before the rows that those records gave are taken back, and an {@link
   * IOException} refuses that too.
   */
  default void checkNoneLost(
      Address input, List<Source.Partition> planned, Map<String, Source.Cursor> cursors)
      throws IOException {
    checkCursors(input, cursors);
  }

  /**
   * Says where an input's last commit left it, once the pipeline has finished, stopped or been
   * cancelled. {@link Source#committed} may miss that commit; this is called again until it
   * returns, and the pipeline waits. A leader that was replaced may call it late, so move nothing
   * back.
   */
  default void settle(Address address, Map<String, Source.Cursor> cursors) throws IOException {}

  /**
   * Opens what the leader tells of an input's commits. Implement this in place of {@link #settle}
   * and {@link Source#committed} if a write that arrives late could do harm.
   */
  default CursorWriter cursorWriter(Address address) throws IOException {
    return (cursors, _) -> settle(address, cursors);
  }

  /**
   * Says what an input still holds on its server once its pipeline is cancelled, and how to free
   * it. The command asks an installed connector, with secrets unresolved. It must not block.
   */
  default Optional<String> leftBehind(Address input) {
    return Optional.empty();
  }

  /**
   * Frees what an input has {@linkplain #leftBehind left behind}, if that is known to be its own.
   * Its tasks have ended, its pipeline's name is unique, and nothing can carry on from it. Returns
   * whether nothing is left.
   */
  default boolean discard(Address input) throws IOException {
    return false;
  }

  /**
   * Frees what an input has {@linkplain #leftBehind left behind}, if its last cursors show that it
   * is still its own. Its pipeline's last state is being deleted, and no other in the store needs
   * the input. Returns whether nothing is left.
   */
  default boolean release(Address input, Map<String, Source.Cursor> cursors) throws IOException {
    return false;
  }

  default Sink sink(Address address) throws IOException {
    throw new IllegalArgumentException(scheme() + ":// can't be an output");
  }

  /**
   * Opens a table for a lookup.
   *
   * @param question the columns that are matched
   * @param answer those that are wanted
   */
  default RowFinder finder(Address address, RowSchema question, RowSchema answer)
      throws IOException {
    throw new IllegalArgumentException(scheme() + ":// can't answer a lookup");
  }
}

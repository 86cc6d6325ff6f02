package dev.reprise.connect.source;

import java.util.Set;

/**
 * What an input's owner has said of the followed files that could be new or a repeat.
 *
 * @param fresh the questions whose answer is that the file's records are new
 * @param repeats those whose answer is that the records which it shares were read already
 * @param putBack {@code put-back=}: the files that are copies of those which a step back owes
 */
public record FileAnswers(Feed feed, Set<String> fresh, Set<String> repeats, Set<String> putBack) {
  /** What the option {@code repeats} declares. */
  public enum Feed {
    /** {@code ask}: files may grow, and may be put back. */
    UNDECLARED,
    /** {@code new}: each file is a whole batch, which comes once and is not written to again. */
    BATCHES,
    /** {@code rotated}: each file comes once, and is only ever appended to. */
    LOGS,
    /** A {@code new} that was given below feature level 7, when it served both of those feeds. */
    EITHER
  }

  /** Whether another file is new, whatever its bytes. */
  boolean alwaysNew() {
    return feed != Feed.UNDECLARED;
  }

  /** Whether the feed was declared to be batches or logs, from feature level 7 on. */
  boolean isDeclared() {
    return feed == Feed.BATCHES || feed == Feed.LOGS;
  }

  FileAnswers with(Feed other) {
    return new FileAnswers(other, fresh, repeats, putBack);
  }
}

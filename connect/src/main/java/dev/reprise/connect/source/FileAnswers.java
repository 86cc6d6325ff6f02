package dev.reprise.connect.source;

import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.LedgerSnapshot.Question;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What an input's owner has said of the followed files that could be new or a repeat.
 *
 * @param fresh the questions whose answer is that the file's records are new
 * @param repeats those whose answer is that the records which it shares were read already
 * @param putBack {@code put-back=}: the files that are copies of those which a step back owes
 * @param copiesAreNew {@code copies=new}: a file is new though another name has its bytes
 * @param others {@code others=GLOB}: the files that are not input, and were never logs of it
 */
public record FileAnswers(
    Feed feed,
    Set<String> fresh,
    Set<String> repeats,
    Set<String> putBack,
    Replaced replaced,
    boolean copiesAreNew,
    Predicate<String> others) {
  /** What the option {@code replaced} says of another file under a name that was read. */
  public enum Replaced {
    ASK,
    /** If it starts with all of the last one, it is that one, and only the rest is new. */
    GROWN,
    NEW
  }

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

  /** The other file of which a question asks whether its own is a copy, or null. */
  public static @Nullable String originalIn(Question question) {
    return Arrivals.isAboutACopy(question)
        ? question.reason().substring(Arrivals.COPY.length())
        : null;
  }

  /** Whether files come once, so that another which takes a name is no edit of the last. */
  boolean alwaysNew() {
    return feed != Feed.UNDECLARED || replaced == Replaced.NEW;
  }

  /** Whether the feed was declared to be batches or logs, from feature level 7 on. */
  boolean isDeclared() {
    return feed == Feed.BATCHES || feed == Feed.LOGS;
  }

  FileAnswers with(Feed other) {
    return new FileAnswers(other, fresh, repeats, putBack, replaced, copiesAreNew, others);
  }

  /** With the answers that nodes below {@link Gate#ACCOUNTED_FILES} take for granted. */
  FileAnswers atLevel(int level, boolean remote) {
    return Gate.ACCOUNTED_FILES.isOpenAt(level)
        ? this
        : new FileAnswers(
            feed,
            fresh,
            repeats,
            putBack,
            feed == Feed.UNDECLARED ? Replaced.GROWN : Replaced.NEW,
            !remote || feed != Feed.UNDECLARED,
            others);
  }

  /** Whether a file that takes another's name is judged by its bytes. */
  boolean comparesSuccessors() {
    return replaced == Replaced.GROWN
        || (replaced == Replaced.ASK && (feed == Feed.UNDECLARED || feed == Feed.LOGS));
  }
}

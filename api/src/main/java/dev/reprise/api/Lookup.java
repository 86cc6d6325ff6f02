package dev.reprise.api;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A question to another system, which any function of the pipeline may ask. Production records each
 * answer or failure, and a replay gives it again without calling anybody.
 *
 * <p>Calls for different keys overlap, though the code reads as if it waited: a task tries out the
 * records that are waiting, on a copy of their state, to learn their questions early. So a function
 * may run more than once for a record, with only the last run counting, and a question may be asked
 * more than once, or needlessly. It must change nothing.
 */
public interface Lookup<Q, A> {
  /**
   * The answer, or null if the client gave null. Asking again in one event gives the same result.
   *
   * @throws LookupFailed if every try failed or timed out. Uncaught, it stops the pipeline at this
   *     record, which is then tried again
   */
  @Nullable A get(Q question);

  /** Asks all the questions at once, and returns their answers in order. */
  List<@Nullable A> getAll(List<? extends Q> questions);

  /** Makes the calls. Many threads use it at once, and one that times out is interrupted. */
  @FunctionalInterface
  interface Client<Q, A> {
    @Nullable A ask(Q question) throws Exception;

    /** Called when the task stops. */
    default void close() throws Exception {}
  }

  /** Opens a task's client at its first question, and so never in a replay. */
  @FunctionalInterface
  interface Opener<Q, A> {
    Client<Q, A> open(Secrets secrets) throws Exception;
  }

  /** The node's secrets. Whatever it has returned is blanked out of recorded failures. */
  @FunctionalInterface
  interface Secrets {
    /**
     * Replaces each <code>${secret:NAME}</code> with its present value, so call it for each use.
     */
    String resolve(String text) throws IOException;
  }

  /** A lookup that has yet to say whom it calls. */
  interface Builder<Q, A> {
    /** For each try; 5 s unless set. */
    Builder<Q, A> timeout(Duration timeout);

    /** Tries after the first, 50 ms later and then at doubling intervals; 2 unless set. */
    Builder<Q, A> retries(int retries);

    /** The most calls that one task makes at once; 64 unless set. */
    Builder<Q, A> concurrency(int calls);

    /** Has each task keep so many answers, for so long. Failures are never kept. */
    Builder<Q, A> cache(int answers, Duration lifetime);

    Lookup<Q, A> opening(Opener<Q, A> opener);

    /**
     * Asks the table at a connector's URL, such as {@code postgres://…}. The question's fields name
     * the columns to match, and the answer's those to read. It is null if no row matches, and fails
     * if several do, unless it is an array, which has them all.
     */
    Lookup<Q, A> inTable(String url);

    default Lookup<Q, A> calling(Client<Q, A> client) {
      return opening(_ -> client);
    }
  }
}

package dev.reprise.client;

import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.rewind.KeyValue;
import dev.reprise.connect.rewind.RewindTerms;
import dev.reprise.connect.sink.OldRewind;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.access.Need;
import dev.reprise.protocol.access.Right;
import dev.reprise.store.Json;
import dev.reprise.store.Parallel;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.FeatureLevel;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.OutputRows;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Has a node read the place of an output with a key, or find what would put it back as it was. Only
 * nodes need reach its servers. The reply is any {@link KeyValue}s, and then an {@link Answer}.
 *
 * @param pipeline the one whose records the place holds
 * @param submission that of the version or the fork which is to write there, for its code and URL
 * @param after for {@link Action#LIST_LATER}, the epoch after which to begin; for {@link
 *     Action#READ}, the last that has been published
 * @param terms for {@link Action#COMPARE} and {@link Action#LIST_CHANGES}
 * @param old for {@link Action#SHUT_OUT}
 */
public record TableCall(
    Action action,
    String pipeline,
    Submission submission,
    String output,
    @Nullable OutputRows rows,
    long after,
    long epoch,
    @Nullable RewindTerms terms,
    @Nullable OldRewind old) {
  /** No other kind of query starts with it. */
  private static final byte MARK = '=';

  public enum Action {
    /** Gives what the place holds. */
    READ,
    /** Gives what the output has committed, up to the epoch. */
    LIST_LATER,

    /** Counts the keys that would be taken back to make the place as it was after the epoch. */
    COMPARE,
    /** Also gives the changes that do so. Nothing may publish there meanwhile. */
    LIST_CHANGES,
    /** Gives no values, and says as {@code others} if any may have been sent at least once. */
    FIND_UNMARKED,
    /** Keeps a node of release 0.6.0 from committing a change that it has left open. */
    SHUT_OUT,
    /** What a command of release 0.6.0 asks, to have a place changed at once. It is refused. */
    REWIND
  }

  /**
   * What a node found.
   *
   * @param keyed whether the output's records replace one another. If not, nothing was done
   * @param others as {@code KeyedPlace.copy} gives it
   * @param keys how many differed from what they were
   * @param positions for {@link Action#LIST_CHANGES}, the epochs on which the changes build
   * @param after for {@link Action#READ}, the last epoch that the place surely had. A node of
   *     release 0.7.0 or earlier does not ask it
   */
  public record Answer(
      boolean keyed,
      String others,
      long keys,
      @Nullable List<Amendment.Prerequisite> positions,
      @Nullable Long after) {
    public static Answer of(boolean keyed, String others) {
      return new Answer(keyed, others, 0, null, null);
    }
  }

  /** Whether only a node can tell that an output's records never replace one another. */
  static boolean mayBeKeyed(Plan plan, String output, String url) {
    return !OutputUrl.parse(url).makesFiles()
        && (hasKey(plan.rowsOf(output))
            || (url.startsWith("kafka:")
                && plan.portsTo(output).anyMatch(it -> it.rows() == null)));
  }

  public static boolean hasKey(@Nullable OutputRows rows) {
    return rows != null && !rows.key().isEmpty();
  }

  /** The call that a query is, or null. */
  public static @Nullable TableCall in(byte[] query) throws IOException {
    return query.length > 0 && query[0] == MARK
        ? Json.parse(Arrays.copyOfRange(query, 1, query.length), TableCall.class)
        : null;
  }

  public Need need() {
    return Need.over(pipeline, Right.DEPLOY, "read or rewind an output's table");
  }

  /** The nodes that take these calls, as those of release 0.5.0 don't. */
  static List<Member> ableNodes(ClusterClient client) throws IOException {
    return FamilyCall.ableNodes(client.overview());
  }

  Answer make(ClusterClient client) throws IOException {
    return make(client, KeyValue::read);
  }

  /** {@code values} reads them to their end. */
  Answer make(ClusterClient client, Parallel.Action<DataInput> values) throws IOException {
    List<Member> able =
        action == Action.FIND_UNMARKED
            ? FamilyCall.ableNodes(client.overview(), Gate.AMENDMENTS.level())
            : ableNodes(client);
    if (able.isEmpty()) {
      throw new IOException("that needs a node of this release");
    }
    // During a roll, the newer nodes read a place more exactly.
    List<Member> newest =
        FamilyCall.ableNodes(client.overview(), FeatureLevel.Supported.BY_THIS_RELEASE.newest());
    able = newest.isEmpty() ? able : newest;
    Member node = able.get(ThreadLocalRandom.current().nextInt(able.size()));
    try (var reply = new DataInputStream(client.query(node, Surveys.query(MARK, this)))) {
      values.apply(reply);
      return Json.parse(reply.readAllBytes(), Answer.class);
    }
  }
}

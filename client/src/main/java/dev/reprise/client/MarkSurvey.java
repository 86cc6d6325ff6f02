package dev.reprise.client;

import dev.reprise.store.Json;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Footprint;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has a node read the marks of an output's place. Only nodes need reach its servers, or hold its
 * secrets.
 */
public record MarkSurvey(
    String pipeline, StoredObject jar, String output, String url, String family) {
  /** No other kind of query starts with it. */
  private static final byte MARK = '!';

  public record Answer(List<Footprint> marks) {}

  /** A node, or a command that asks one. */
  public interface Reader {
    List<Footprint> marks(MarkSurvey survey) throws IOException;
  }

  /** The survey that a query is, or null. */
  public static @Nullable MarkSurvey in(byte[] query) throws IOException {
    return query.length > 0 && query[0] == MARK
        ? Json.parse(Arrays.copyOfRange(query, 1, query.length), MarkSurvey.class)
        : null;
  }

  List<Footprint> ask(ClusterClient cluster) throws IOException {
    return Surveys.ask(cluster, MARK, this, Answer.class).marks;
  }
}

package dev.reprise.client;

import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import dev.reprise.protocol.Member;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Has a node check that an input can go on from some cursors, and given its {@code planned}
 * partitions, that it skips nothing.
 */
public record CursorSurvey(
    String pipeline,
    String input,
    String url,
    Map<String, Source.Cursor> cursors,
    @Nullable List<Source.Partition> planned) {
  /** No other kind of query starts with it. */
  private static final byte MARK = '^';

  /** Has why the input can't go on, unless it may. */
  public record Answer(@Nullable String refusal) {}

  /** An input's, by the names of its partitions. {@code plan} took the snapshots. */
  public static Map<String, Source.Cursor> cursorsOf(
      String input, Plan plan, List<TaskSnapshot> snapshots) {
    Map<String, Source.Cursor> cursors = new TreeMap<>();
    for (TaskSnapshot task : snapshots) {
      if (task.operator().equals(input)) {
        for (Position at : task.positions()) {
          cursors.put(
              at.nameIn(plan.operator(input)),
              new Source.Cursor(at.offset(), Objects.requireNonNullElse(at.note(), "")));
        }
      }
    }
    return cursors;
  }

  /** The survey that a query is, or null. */
  public static @Nullable CursorSurvey in(byte[] query) throws IOException {
    return query.length > 0 && query[0] == MARK
        ? Json.parse(Arrays.copyOfRange(query, 1, query.length), CursorSurvey.class)
        : null;
  }

  /**
   * An input waits for a server that is away, but nothing then shows that it has lost no record.
   */
  public Answer answer() {
    try {
      new Connectors(pipeline).checkCursors(input, url, cursors, planned);
      return new Answer(null);
    } catch (IOException e) {
      return new Answer(
          planned == null ? null : Objects.requireNonNullElse(e.getMessage(), e.toString()));
    } catch (IllegalArgumentException e) {
      return new Answer(e.getMessage());
    }
  }

  void check(ClusterClient client) throws IOException {
    List<Member> able = FamilyCall.ableNodes(client.overview());
    String refusal =
        able.isEmpty() ? null : Surveys.ask(client, able, MARK, this, Answer.class).refusal;
    if (refusal != null) {
      throw new IllegalArgumentException("input '%s': %s".formatted(input, refusal));
    }
  }
}

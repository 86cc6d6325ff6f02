package dev.reprise.client;

import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.source.OverwrittenFiles;
import dev.reprise.protocol.Member;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Has a node check that an input can go on from some cursors, and given its {@code planned}
 * partitions, that it skips nothing.
 *
 * @param readings for a bounded folder, whose planned files must still have what was read
 */
public record CursorSurvey(
    String pipeline,
    String input,
    String url,
    Map<String, Source.Cursor> cursors,
    @Nullable List<Source.Partition> planned,
    OverwrittenFiles.@Nullable Readings readings) {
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
      if (readings != null) {
        return answerOfFiles(readings);
      }
      new Connectors(pipeline).checkCursors(input, url, cursors, planned);
      return new Answer(null);
    } catch (IOException e) {
      return new Answer(
          planned == null ? null : Objects.requireNonNullElse(e.getMessage(), e.toString()));
    } catch (IllegalArgumentException e) {
      return new Answer(e.getMessage());
    }
  }

  private Answer answerOfFiles(OverwrittenFiles.Readings read) throws IOException {
    try (Store folder = Stores.open(FolderUrl.parse(url).folder())) {
      Set<String> gone =
          OverwrittenFiles.among(
              Objects.requireNonNull(planned), read, folder, FolderUrl.files(url));
      gone.removeAll(FolderUrl.lost(url));
      return new Answer(gone.isEmpty() ? null : "it " + RereadCheck.lacks(gone));
    }
  }

  /** If no node is new enough to compare files, the command does. */
  void check(ClusterClient client) throws IOException {
    List<Member> able =
        readings == null
            ? FamilyCall.ableNodes(client.overview())
            : FamilyCall.ableNodes(client.overview(), Gate.ACCOUNTED_FILES.level());
    String refusal =
        !able.isEmpty()
            ? Surveys.ask(client, able, MARK, this, Answer.class).refusal
            : readings == null ? null : answer().refusal;
    if (refusal != null) {
      throw new IllegalArgumentException("input '%s': %s".formatted(input, refusal));
    }
  }
}

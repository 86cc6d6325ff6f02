package dev.reprise.client;

import dev.reprise.connect.Connectors;
import dev.reprise.protocol.Member;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Frees what an ended pipeline's inputs hold on their servers, just before its last state goes. It
 * refuses with what is left.
 */
public record InputRelease(String pipeline) implements FamilyCall {
  @Override
  public int firstLevel() {
    return 8;
  }

  /** Returns a line for each thing that is left. Only a node has the secrets to reach a server. */
  List<String> ask(ClusterClient client) throws IOException {
    List<String> held = client.leftBehindBy(pipeline);
    List<Member> able = FamilyCall.ableNodes(client.overview(), firstLevel());
    if (held.isEmpty() || able.isEmpty()) {
      return held;
    }
    String left = Surveys.ask(client, able, MARK, this, Answer.class).refusal();
    return left == null ? List.of() : left.lines().toList();
  }

  @Override
  public long run(Store store, MarkSurvey.Reader marks) throws IOException {
    List<String> left = free(store, new Manifest(store, pipeline).read());
    if (!left.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", left));
    }
    return 0;
  }

  /** Runs on a node, and returns a line for each thing that is left. */
  public List<String> free(Store store, History history) throws IOException {
    var connectors = new Connectors(pipeline);
    List<String> left = new ArrayList<>();
    for (var input : history.version().submission().inputs().entrySet()) {
      Optional<String> held = connectors.leftBehind(input.getKey(), input.getValue());
      if (held.isPresent() && !isFreed(store, history, input.getKey(), input.getValue())) {
        left.add("input '%s': %s".formatted(input.getKey(), held.get()));
      }
    }
    return left;
  }

  private boolean isFreed(Store store, History history, String input, String url) {
    try {
      for (History other : Manifest.everyPipeline(store)) {
        Submission its = other.version().submission();
        boolean spent = other.ended() && other.snapshots().isEmpty();
        if (!its.name().equals(pipeline) && !spent) {
          InputHandover.checkSharing(its, pipeline, Map.of(input, url));
        }
      }
      var cursors = CursorSurvey.cursorsOf(input, history.committed().plan(), history.snapshots());
      return history.ended() && new Connectors(pipeline).release(input, url, cursors);
    } catch (IOException | IllegalArgumentException _) {
      return false; // Another pipeline may need it, or its server is away.
    }
  }
}

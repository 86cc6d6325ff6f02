package dev.reprise.client;

import dev.reprise.protocol.Member;
import dev.reprise.store.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Puts a question that any node can answer, and that is safe to put again. */
final class Surveys {
  /** If so many fail, it is not for the loss of a node. */
  private static final int MOST_NODES = 3;

  private Surveys() {}

  static <A> A ask(ClusterClient cluster, byte mark, Object survey, Class<A> answer)
      throws IOException {
    return ask(cluster, cluster.nodes(), mark, survey, answer);
  }

  static <A> A ask(
      ClusterClient cluster, List<Member> able, byte mark, Object survey, Class<A> answer)
      throws IOException {
    byte[] query = query(mark, survey);
    var nodes = new ArrayList<>(able);
    Collections.shuffle(nodes);
    return Json.parse(firstReply(nodes, node -> cluster.query(node, query)), answer);
  }

  static byte[] query(byte mark, Object survey) {
    byte[] json = Json.bytes(survey);
    return ByteBuffer.allocate(1 + json.length).put(mark).put(json).array();
  }

  static <N> byte[] firstReply(List<N> nodes, Function<N, InputStream> query) throws IOException {
    var failure = new IOException("no node has joined the cluster yet");
    for (N node : nodes.subList(0, Math.min(nodes.size(), MOST_NODES))) {
      try (InputStream reply = query.apply(node)) {
        return reply.readAllBytes();
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        failure = e;
      }
    }
    throw failure;
  }
}

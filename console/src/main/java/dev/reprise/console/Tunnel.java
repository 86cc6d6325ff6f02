package dev.reprise.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.client.ClusterClient;
import dev.reprise.cluster.node.Node;
import dev.reprise.store.Json;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.AccessDeniedException;

/** Carries a browser's requests to a node, over the cluster's own authenticated connections. */
public final class Tunnel {
  private Tunnel() {}

  /** The site that the cluster's nodes serve. */
  public static Site to(ClusterClient cluster) {
    return (target, reply) -> {
      boolean begun = false;
      try (var answer = new DataInputStream(cluster.query(target.toString().getBytes(UTF_8)))) {
        Site.Head head = Json.parse(answer.readUTF().getBytes(UTF_8), Site.Head.class);
        begun = true;
        answer.transferTo(reply.begin(head));
      } catch (AccessDeniedException e) {
        if (begun) {
          throw e;
        }
        Console.refuse(reply, 403, "That is not allowed", e.getMessage());
      }
    };
  }

  /** A node's end. A query that is a path goes to the site, and any other to {@code others}. */
  public static Node.Service from(Site site, Node.Service others) {
    return (store, request, out) -> {
      if (!carries(request)) {
        others.serve(store, request, out);
        return;
      }
      site.get(URI.create(new String(request, UTF_8)), replyOn(out));
    };
  }

  /** Whether a query is a browser's request. */
  public static boolean carries(byte[] query) {
    return query.length > 0 && query[0] == '/';
  }

  public static Site.Reply replyOn(OutputStream out) {
    return head -> {
      new DataOutputStream(out).writeUTF(new String(Json.bytes(head), UTF_8));
      return out;
    };
  }
}

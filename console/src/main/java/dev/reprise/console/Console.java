package dev.reprise.console;

import dev.reprise.client.ClusterClient;
import dev.reprise.console.Site.Head;
import dev.reprise.console.Site.Reply;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.access.Caller;
import dev.reprise.protocol.access.Need;
import dev.reprise.protocol.access.Right;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.stored.Archive;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The console's pages and the metrics, as a node serves them. It changes nothing. */
public final class Console implements AutoCloseable {
  private @Nullable Connected connected;

  private record Connected(Store store, ClusterClient cluster) {
    List<PipelineStatus> pipelinesOf(Caller caller) throws IOException {
      return cluster.status().stream()
          .filter(it -> caller.sees(it.name()))
          .map(it -> caller.seesRecordsOf(it.name()) ? it : it.withoutRecords())
          .toList();
    }
  }

  /**
   * The pages, for a caller who has been found to meet the {@link #need} of each.
   *
   * @param store the node's own, which fails if its mount drops, where another would seem empty
   */
  public Site seenBy(Caller caller, Store store) {
    return (target, reply) ->
        answer(reply, () -> route(connect(store), PageAddress.of(target), caller, reply));
  }

  public static Need need(URI target) {
    try {
      PageAddress address = PageAddress.of(target);
      String name = address.get("name");
      return switch (address.path()) {
        case "/pipeline" -> Need.over(name, Right.SEE_STATUS, "see status");
        case "/find" -> Need.over(name, Right.READ_CAPTURES, "search");
        case "/key" -> Need.over(name, Right.READ_CAPTURES, "read a key's history");
        case "/bundle" ->
            Need.over(
                name, Right.READ_CAPTURES, ("fetch a bundle " + address.get("output")).strip());
        case "/", "/metrics", "/console.css", "/favicon.ico" ->
            new Need(Right.SEE_STATUS, null, "see the cluster");
        default -> new Need(Right.ADMINISTER, null, "open an unknown page");
      };
    } catch (IllegalArgumentException _) {
      return new Need(Right.ADMINISTER, null, "open an address that can't be read");
    }
  }

  /** Whether the answer takes running a pipeline's code, which a node's own JVM must not. */
  public static boolean runsCode(URI target) {
    try {
      PageAddress address = PageAddress.of(target);
      return switch (address.path()) {
        case "/key" -> !(address.get("key") + address.get("output")).isEmpty();
        case "/bundle" -> true;
        default -> false;
      };
    } catch (IllegalArgumentException _) {
      return false; // It will be refused.
    }
  }

  /** Answers such a request, from the store alone. */
  public static void readCaptures(Store store, URI target, Reply reply) throws IOException {
    answer(reply, () -> readCaptures(store, PageAddress.of(target), reply));
  }

  private static void readCaptures(Store store, PageAddress address, Reply reply)
      throws IOException, CannotVerify {
    var request = new CaptureRequest(store, address, reply);
    switch (address.path()) {
      case "/find" -> request.find();
      case "/key" -> request.key();
      default -> request.bundle();
    }
  }

  /** Answers in place of a page whose code was about to make this call. */
  public static void refuseToRun(String call, Reply reply) throws IOException {
    refuse(
        reply,
        409,
        "That can't be shown here",
        ("It takes running the pipeline's code again, which may do I/O: it calls %s. `reprise"
                + " trace` and `reprise fetch` run it on your machine, side effects and all, if you"
                + " add --allow-io.")
            .formatted(call));
  }

  private interface Page {
    void send() throws IOException, CannotVerify;
  }

  private static void answer(Reply reply, Page page) throws IOException {
    try {
      page.send();
    } catch (IllegalArgumentException e) {
      refuse(reply, 400, "That can't be shown", e.getMessage());
    } catch (CannotVerify e) {
      refuse(reply, 404, "That can't be fetched", e.getMessage());
    }
  }

  /** The part that holds no records. */
  public Site metricsFor(Caller caller, Store store) {
    return (target, reply) -> {
      if (target.getPath().equals("/metrics")) {
        seenBy(caller, store).get(target, reply);
      } else {
        reply.begin(new Head(404, "text/plain", null));
      }
    };
  }

  private void route(Connected to, PageAddress address, Caller caller, Reply reply)
      throws IOException, CannotVerify {
    switch (address.path()) {
      case "/" -> {
        var page = Overview.of(to.pipelinesOf(caller), to.cluster.nodes().size());
        Pages.send(reply, 200, "overview", new Pages.Frame("Pipelines", "", true), page);
      }
      case "/pipeline" -> {
        PipelineStatus status = to.cluster.status(address.get("name"));
        History history = Archive.open(to.store, status.name()).history();
        boolean whole = caller.seesRecordsOf(status.name());
        var page =
            PipelinePage.of(
                whole ? history : history.withoutRecords(),
                whole ? status : status.withoutRecords(),
                status.freshness() == null ? List.of() : to.cluster.trend(status.name()),
                address.number("to", Long.MAX_VALUE));
        Pages.send(
            reply, 200, "pipeline", new Pages.Frame(status.name(), status.name(), true), page);
      }
      case "/find", "/key", "/bundle" -> readCaptures(to.store, address, reply);
      case "/metrics" ->
          new Metrics(to.pipelinesOf(caller), to.cluster.overview(), System.currentTimeMillis())
              .send(reply);
      case "/console.css" -> {
        try (InputStream style = Pages.resource("console.css")) {
          style.transferTo(reply.begin(new Head(200, "text/css", null)));
        }
      }
      default -> refuse(reply, 404, "No such page", address.path());
    }
  }

  static void refuse(Reply reply, int status, String title, @Nullable String why)
      throws IOException {
    Pages.send(reply, status, "error", new Pages.Frame(title, "", false), String.valueOf(why));
  }

  /** Connects at the first request, so a node that nobody asks pays nothing. */
  private synchronized Connected connect(Store store) throws IOException {
    if (connected == null) {
      connected = new Connected(store, ClusterClient.connect(store));
    }
    return connected;
  }

  @Override
  public synchronized void close() {
    if (connected != null) {
      connected.cluster.close();
    }
  }
}

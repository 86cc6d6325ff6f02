package dev.reprise.history.remote;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.reprise.history.Trial;
import dev.reprise.history.TrialOrder;
import dev.reprise.incident.fetch.BundleFetcher;
import dev.reprise.incident.search.Finder;
import dev.reprise.incident.search.KeyHistory;
import dev.reprise.incident.trace.Lineage;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.Temporary;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node, which is near the store, do the reading for a search or a slice, so that only the
 * result crosses a slow link. If no node does, the same work is done here.
 *
 * <p>A request is JSON. Its reply is messages, each its length as an i32 and then JSON; a bundle's
 * bytes follow the last.
 */
public record Remote(Store store, String pipeline, Node node) {
  private static final Logger LOG = LoggerFactory.getLogger(Remote.class);
  private static final long PROGRESS_NANOS = 500_000_000;

  /** A way to {@link #serve} on some node. */
  @FunctionalInterface
  public interface Node {
    /** Throws, then or while the reply is read, if no node can answer. */
    InputStream query(byte[] request) throws IOException;
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({
    @JsonSubTypes.Type(Find.class),
    @JsonSubTypes.Type(FetchOutput.class),
    @JsonSubTypes.Type(FetchKey.class),
    @JsonSubTypes.Type(FetchChain.class),
    @JsonSubTypes.Type(ReadHistory.class),
    @JsonSubTypes.Type(Try.class)
  })
  private sealed interface Request {}

  private record Find(String pipeline, Finder.Query query) implements Request {}

  private record ReadHistory(String pipeline, KeyHistory.Query query) implements Request {}

  private record Try(TrialOrder order) implements Request {}

  private record FetchChain(String pipeline, Selection.Chain chain) implements Request {}

  private record FetchOutput(String pipeline, Selection.Output output) implements Request {}

  private record FetchKey(String pipeline, Selection.Key key) implements Request {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({
    @JsonSubTypes.Type(Found.class),
    @JsonSubTypes.Type(Searched.class),
    @JsonSubTypes.Type(Advanced.class),
    @JsonSubTypes.Type(Counted.class),
    @JsonSubTypes.Type(HistoryRead.class),
    @JsonSubTypes.Type(BundleFollows.class),
    @JsonSubTypes.Type(Tried.class),
    @JsonSubTypes.Type(Alive.class),
    @JsonSubTypes.Type(Refused.class)
  })
  private sealed interface Reply {}

  private record Found(Finder.Match match) implements Reply {}

  private record Searched(Finder.Summary summary) implements Reply {}

  private record Advanced(String what, long doneBytes, long totalBytes) implements Reply {}

  private record Counted(String what, long done, long total) implements Reply {}

  private record HistoryRead(KeyHistory history) implements Reply {}

  private record Tried(Trial trial, boolean correctionsFollow) implements Reply {}

  private record Alive() implements Reply {}

  /** A node of release 0.6.0 leaves production's seeds in a bundle, and sends no such field. */
  private record BundleFollows(boolean withoutSeeds) implements Reply {}

  private record Refused(boolean badArgument, String message) implements Reply {}

  /** As {@link Finder#find}. */
  public Finder.Summary find(Finder.Query query, Consumer<Finder.Match> found, Progress progress)
      throws CannotVerify {
    Set<String> given = new HashSet<>();
    Consumer<Finder.Match> once =
        match -> {
          if (given.add(match.id())) {
            found.accept(match);
          }
        };

    try (var replies = ask(new Find(pipeline, query))) {
      Reply reply = next(replies, progress);
      for (; reply instanceof Found(Finder.Match match); reply = next(replies, progress)) {
        once.accept(match);
      }
      return ((Searched) reply).summary;
    } catch (IOException e) {
      LOG.info("Searching here, since no node did: {}", e.getMessage());
      return Finder.find(store, pipeline, query, once, progress);
    }
  }

  /** As {@link KeyHistory#read}. */
  public KeyHistory history(KeyHistory.Query query, Progress progress) throws CannotVerify {
    try (var replies = ask(new ReadHistory(pipeline, query))) {
      return ((HistoryRead) next(replies, progress)).history;
    } catch (IOException e) {
      LOG.info("Reading the history here, since no node did: {}", e.getMessage());
      return KeyHistory.read(store, pipeline, query, progress);
    }
  }

  /** Fetches a chain, and explains it here. */
  public Lineage trace(Selection.Chain chain, Progress progress) throws CannotVerify {
    try (var file = Temporary.file(".bundle")) {
      fetch(chain, file.path(), progress);
      return Lineage.of(file.path());
    } catch (IOException e) {
      throw new CannotVerify(e);
    }
  }

  /**
   * As {@link BundleFetcher#fetch}. A whole task is read here, since it would fill a node's disk.
   */
  public BundleFetcher.Fetched fetch(Selection selection, Path file, Progress progress)
      throws CannotVerify {
    Request request =
        switch (selection) {
          case Selection.Output output -> new FetchOutput(pipeline, output);
          case Selection.Key key -> new FetchKey(pipeline, key);
          case Selection.Chain chain -> new FetchChain(pipeline, chain);
          case Selection.Task _, Selection.Crash _ -> null;
        };
    if (request != null) {
      try {
        return fetch(request, file, progress);
      } catch (IOException e) {
        LOG.info("Fetching here, since no node did: {}", e.getMessage());
      }
    }
    return BundleFetcher.fetch(store, pipeline, selection, file, progress);
  }

  private BundleFetcher.Fetched fetch(Request request, Path file, Progress progress)
      throws IOException, CannotVerify {
    try (var replies = ask(request);
        var received = Temporary.file(".bundle")) {
      if (!((BundleFollows) next(replies, progress)).withoutSeeds) {
        throw new IOException("that node would leave other events' random values in the bundle");
      }
      try (OutputStream out = Files.newOutputStream(received.path())) {
        replies.transferTo(out);
      }
      try (Bundle bundle = Bundle.open(received.path())) {
        bundle.copyWith(file, bundle.jars());
        return BundleFetcher.Fetched.of(file, bundle.contents());
      }
    }
  }

  /** As {@link Trial#run}, but only on a node. */
  public Trial trial(TrialOrder order, @Nullable Path corrections, Progress progress)
      throws IOException, CannotVerify {
    Trial.checkNew(corrections);
    try (var replies = ask(new Try(order));
        var received = Temporary.file(".bundle")) {
      var tried = (Tried) next(replies, progress);
      if (corrections != null && tried.correctionsFollow) {
        try (OutputStream out = Files.newOutputStream(received.path())) {
          replies.transferTo(out);
        }
        Files.move(received.path(), corrections);
      }
      return tried.trial;
    }
  }

  /** The pipeline that a request reads, and what it does, with no key or search term. */
  public record Purpose(String pipeline, String action) {}

  public static Purpose purposeOf(byte[] request) throws IOException {
    return switch (Json.parse(request, Request.class)) {
      case Find it -> new Purpose(it.pipeline, "search");
      case ReadHistory it -> new Purpose(it.pipeline, "read a key's history");
      case Try it -> new Purpose(it.order.pipeline(), "try code on a node");
      case FetchChain it -> new Purpose(it.pipeline, "fetch a chain");
      case FetchOutput it -> new Purpose(it.pipeline, "fetch the output " + it.output.id());
      case FetchKey it -> new Purpose(it.pipeline, "fetch a key of " + it.key.operator());
    };
  }

  /** Whether a request may run a pipeline's code, which a node's own JVM must not. */
  public static boolean runsCode(byte[] request) throws IOException {
    return !(Json.parse(request, Request.class) instanceof Find);
  }

  /** Whether it runs a client's code, on every core. */
  public static boolean isTrial(byte[] request) throws IOException {
    return Json.parse(request, Request.class) instanceof Try;
  }

  /** Whether its client lets the code repeat its side effects, on the node. */
  public static boolean allowsIo(byte[] request) throws IOException {
    return Json.parse(request, Request.class) instanceof Try(var order) && order.allowIo();
  }

  /** Ends a reply that another thread may be in the middle of. */
  public static void refuse(CannotVerify why, OutputStream reply) {
    new Replies(reply).send(new Refused(false, String.valueOf(why.getMessage())));
  }

  private DataInputStream ask(Request request) throws IOException {
    return new DataInputStream(node.query(Json.bytes(request)));
  }

  /** The next reply that is not about progress. */
  private static Reply next(DataInputStream replies, Progress progress)
      throws IOException, CannotVerify {
    while (true) {
      switch (Json.parse(replies.readNBytes(Math.max(0, replies.readInt())), Reply.class)) {
        case Advanced(String what, long done, long total) -> progress.advanced(what, done, total);
        case Counted(String what, long done, long total) -> progress.counted(what, done, total);
        case Alive _ -> {}
        case Refused refused when refused.badArgument ->
            throw new IllegalArgumentException(refused.message);
        case Refused refused -> throw new CannotVerify(refused.message);
        case Reply reply -> {
          return reply;
        }
      }
    }
  }

  /** Answers a request on a node. It only reads the store. */
  public static void serve(Store store, byte[] request, OutputStream reply) throws IOException {
    var replies = new Replies(reply);
    try {
      switch (Json.parse(request, Request.class)) {
        case Find(String pipeline, var query) ->
            replies.send(
                new Searched(
                    Finder.find(
                        store, pipeline, query, it -> replies.send(new Found(it)), replies)));
        case ReadHistory(String pipeline, var query) ->
            replies.send(new HistoryRead(KeyHistory.read(store, pipeline, query, replies)));
        case Try(var order) -> serve(store, order, replies);
        case FetchChain(String pipeline, var chain) -> serve(store, pipeline, chain, replies);
        case FetchOutput(String pipeline, var output) -> serve(store, pipeline, output, replies);
        case FetchKey(String pipeline, var key) -> serve(store, pipeline, key, replies);
      }
    } catch (CannotVerify | IllegalArgumentException e) {
      replies.send(
          new Refused(e instanceof IllegalArgumentException, String.valueOf(e.getMessage())));
    }
  }

  private static void serve(Store store, String pipeline, Selection selection, Replies replies)
      throws IOException, CannotVerify {
    try (var file = Temporary.file(".bundle")) {
      if (BundleFetcher.fetch(store, pipeline, selection, file.path(), replies).mayLackDraws()) {
        // The client then fetches it itself, where the code may do more.
        throw new IOException("production's code does not replay on the node");
      }
      replies.send(new BundleFollows(true));
      Files.copy(file.path(), replies.out);
    }
  }

  private static void serve(Store store, TrialOrder order, Replies replies)
      throws IOException, CannotVerify {
    try (var scratch = new Scratch()) {
      Path corrections = scratch.file(".jsonl");
      Trial trial;
      try (var pulse = Executors.newSingleThreadScheduledExecutor()) {
        // Only a write shows that the client has gone, and code that hangs makes no progress.
        var _ =
            pulse.scheduleWithFixedDelay(() -> replies.send(new Alive()), 1, 1, TimeUnit.SECONDS);
        trial = order.run(store, corrections, scratch, replies);
      }
      replies.send(new Tried(trial, Files.exists(corrections)));
      if (Files.exists(corrections)) {
        Files.copy(corrections, replies.out);
      }
    }
  }

  private static final class Replies implements Progress {
    final OutputStream out;
    private long lastProgress = System.nanoTime();

    Replies(OutputStream out) {
      this.out = out;
    }

    void send(Reply reply) {
      try {
        byte[] json = Json.bytes(reply);
        synchronized (out) {
          new DataOutputStream(out).writeInt(json.length);
          out.write(json);
          out.flush();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void advanced(String what, long doneBytes, long totalBytes) {
      sendSeldom(new Advanced(what, doneBytes, totalBytes));
    }

    @Override
    public void counted(String what, long done, long total) {
      sendSeldom(new Counted(what, done, total));
    }

    private synchronized void sendSeldom(Reply progress) {
      if (System.nanoTime() - lastProgress > PROGRESS_NANOS) {
        lastProgress = System.nanoTime();
        send(progress);
      }
    }
  }
}

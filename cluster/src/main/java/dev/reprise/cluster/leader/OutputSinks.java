package dev.reprise.cluster.leader;

import static java.util.Objects.requireNonNull;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.sink.ConnectorSink;
import dev.reprise.connect.sink.Destination;
import dev.reprise.connect.sink.FolderSink;
import dev.reprise.connect.sink.PartSink;
import dev.reprise.connect.sink.RollingFolderSink;
import dev.reprise.host.Thrown;
import dev.reprise.protocol.Environment;
import dev.reprise.store.Location;
import dev.reprise.store.Parallel;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's open sinks. Only its blocking work uses them. */
final class OutputSinks {
  /** A sink may come from the pipeline's jar, so an upgrade opens it again. */
  record Target(Destination to, Submission submission) {
    static Target of(Submission submission, String output, Pedigree pedigree) {
      String url = requireNonNull(submission.outputs().get(output));
      return new Target(Destination.of(submission.name(), output, url, pedigree), submission);
    }

    boolean isFolder() {
      return Connectors.isFolder(url());
    }

    boolean makesFiles() {
      return OutputUrl.parse(url()).makesFiles();
    }

    String output() {
      return to.output();
    }

    String url() {
      return to.url();
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(OutputSinks.class);
  private static final long CLOSING_SECONDS = 4;

  private final Environment env;
  private final Map<Target, PartSink> sinks = new ConcurrentHashMap<>();
  private final Set<Thread> calling = new HashSet<>();
  private boolean abandoned;

  OutputSinks(Environment env) {
    this.env = env;
  }

  /** A sink that fails is opened again, with its secrets as they then are. */
  void use(History history, Target target, Parallel.Action<PartSink> call) throws IOException {
    enter();
    PartSink sink = sinks.remove(target);
    try {
      sink = sink != null ? sink : open(history, target);
      call.apply(sink);
    } catch (Throwable e) {
      leave();
      try (var _ = sink) {
        throw e;
      }
    }
    sinks.put(target, sink);
    leave();
  }

  private synchronized void enter() throws InterruptedIOException {
    if (abandoned) {
      throw new InterruptedIOException("the output has been redirected");
    }
    calling.add(Thread.currentThread());
  }

  private synchronized void leave() {
    calling.remove(Thread.currentThread());
    if (abandoned) {
      Thread.interrupted();
    }
  }

  /** Interrupts the calls that are under way, and begins no more. It does not block. */
  synchronized void abandon() {
    abandoned = true;
    calling.forEach(Thread::interrupt);
  }

  /**
   * Clears away what dead nodes have left in open sinks' places, unless those are still used. It
   * does not wait, since a place may have been left just because it hangs.
   */
  void clearAllBut(Collection<String> used) {
    sinks.forEach((target, sink) -> {
      if (used.stream().map(Location::of).noneMatch(Location.of(target.url())::mayBeOnItsServer)) {
        env.threads().execute(() -> clear(target, sink));
      }
    });
  }

  private static void clear(Target target, PartSink sink) {
    try {
      sink.clear();
    } catch (IOException e) {
      LOG.warn("Hidden copies may be left in {}: {}", target.url(), e.toString());
    }
  }

  /**
   * Waits a little, as a successor may need what they hold, but not for long, as a sink may have
   * been left just because its server hangs.
   */
  void closeAllBut(Collection<Target> kept) throws IOException {
    List<CompletableFuture<?>> closing = new ArrayList<>();
    for (Target target : Set.copyOf(sinks.keySet())) {
      PartSink sink = kept.contains(target) ? null : sinks.remove(target);
      if (sink != null) {
        closing.add(CompletableFuture.runAsync(() -> close(target, sink), env.threads()));
      }
    }
    try {
      CompletableFuture.allOf(closing.toArray(CompletableFuture<?>[]::new))
          .get(CLOSING_SECONDS, TimeUnit.SECONDS);
    } catch (TimeoutException | ExecutionException e) {
      LOG.warn("Going on, though a sink has not closed", Thrown.withoutRecords(e));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private static void close(Target target, PartSink sink) {
    try {
      sink.close();
    } catch (IOException e) {
      LOG.warn("The sink of '{}' did not close", target.output(), Thrown.withoutRecords(e));
    }
  }

  private PartSink open(History history, Target target) throws IOException {
    if (target.isFolder()) {
      return folder(history, target);
    }
    var sink =
        new ConnectorSink(env.outputs(), env::sink, target.submission, target.to, env.threads());
    try {
      return target.makesFiles()
          ? new RollingFolderSink(env.store(), folder(history, target), sink)
          : sink;
    } catch (IOException | RuntimeException e) {
      try (sink) {
        throw e;
      }
    }
  }

  private FolderSink folder(History history, Target target) throws IOException {
    return new FolderSink(
        env.outputs(),
        env.open(OutputUrl.parse(target.url()).folder()),
        target.to,
        inherited(history, target),
        history,
        env.threads());
  }

  /** Whether an earlier release may have published to the place. */
  private static boolean inherited(History history, Target target) {
    return history.versions().stream()
        .anyMatch(version ->
            isFromAnEarlierRelease(version)
                && version.submission().outputs().containsValue(target.url()));
  }

  private static boolean isFromAnEarlierRelease(Version version) {
    return version.plan().operators().stream().allMatch(operator -> operator.rules() == 0);
  }
}

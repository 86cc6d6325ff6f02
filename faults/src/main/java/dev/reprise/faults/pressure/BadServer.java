package dev.reprise.faults.pressure;

import dev.reprise.faults.check.ManifestWatch;
import dev.reprise.faults.load.Crowd;
import dev.reprise.faults.rig.Cli;
import dev.reprise.faults.rig.NodeProcess;
import dev.reprise.faults.rig.ShardedCluster;
import dev.reprise.faults.rig.StoreProxy;
import dev.reprise.faults.rig.StoreRequest;
import dev.reprise.faults.rig.Wait;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A hundred pipelines run on twelve nodes while one of the store's four servers is slow, stalls and
 * then refuses. They must wait for it calmly, and lose nothing.
 */
final class BadServer {
  private static final int NODES = 12;
  private static final int PIPELINES = 100;
  private static final int SERVERS = 4;

  /** Requests are counted in spans of this length, and each phase lasts a number of them. */
  private static final Duration SPAN = Duration.ofSeconds(30);

  private static final Duration STALL = Duration.ofSeconds(12);
  private static final Duration STATUS_LIMIT = Duration.ofSeconds(15);

  private record Status(Instant asked, Duration took, Cli.Result result) {}

  private final Gates gates;
  private final ShardedCluster cluster;
  private final Crowd crowd;
  private final Path folder;

  /** The bad server, from 1. */
  private final int bad;

  private final AtomicLong requests = new AtomicLong();
  private final Queue<Status> statuses = new ConcurrentLinkedQueue<>();
  private volatile boolean ending;

  private BadServer(Gates gates, ShardedCluster cluster, Crowd crowd, Path folder, int bad) {
    this.bad = bad;
    this.gates = gates;
    this.cluster = cluster;
    this.crowd = crowd;
    this.folder = folder;
  }

  static boolean check(Gates gates, Path folder, long seed)
      throws IOException, InterruptedException {
    try (var cluster = new ShardedCluster(NODES, SERVERS, folder, List.of("--memory", "128m"))) {
      Wait.until(
          Duration.ofMinutes(3),
          () -> cluster.cli().run("nodes", "--json").objects().size() == NODES);
      try (var crowd = new Crowd(cluster, PIPELINES, seed)) {
        new BadServer(gates, cluster, crowd, folder, Math.floorMod(seed + 1, SERVERS) + 1)
            .run(new Random(seed));
      } catch (ExecutionException e) {
        throw new IOException(e.getCause());
      }
    }
    return gates.met();
  }

  private void run(Random random) throws IOException, InterruptedException, ExecutionException {
    Instant began;
    Instant ended;
    try (var background = Executors.newCachedThreadPool()) {
      Future<?> feeding = background.submit(() -> repeat(Duration.ofMillis(200), crowd::feed));
      Future<?> asking = background.submit(() -> repeat(Duration.ofSeconds(5), this::askStatus));
      try {
        phase(2, StoreRequest::pass);
        long usual = phase(2, StoreRequest::pass);
        began = Instant.now();
        long slow = phase(4, slowAndStalling(SPAN.dividedBy(usual).multipliedBy(3), random));
        long refusing = phase(2, request -> request.refuse(503, "SlowDown"));
        ended = Instant.now();
        long after = phase(1, StoreRequest::pass);
        gates.expect(
            Math.max(slow, refusing) <= 2 * usual,
            "the server got at most %d requests in %d s as usual, %d while it was slow, and %d"
                + " while it refused; then %d",
            usual,
            SPAN.toSeconds(),
            slow,
            refusing,
            after);
      } finally {
        ending = true;
      }
      feeding.get();
      asking.get();
    }
    checkStatus(began, ended);
    checkPipelines(ended);
    gates.expect(logged("is sick") == 0, "verdicts of sickness: %d", logged("is sick"));
    gates.say("handovers: %d", logged("Handing "));
    gates.expect(cluster.nodes().stream().noneMatch(NodeProcess::diedByItself), "no node ended");
  }

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private boolean repeat(Duration rest, Step step) throws IOException, InterruptedException {
    while (!ending) {
      step.run();
      Thread.sleep(rest);
    }
    return true;
  }

  /** Has the bad server behave so, and returns the most requests that it got in one span. */
  private long phase(int spans, StoreProxy.Interceptor behaviour) throws InterruptedException {
    cluster
        .fronts()
        .get(bad - 1)
        .intercept(request -> {
          requests.incrementAndGet();
          behaviour.handle(request);
        });
    long most = 0;
    for (int span = 0; span < spans; span++) {
      requests.set(0);
      Thread.sleep(SPAN);
      most = Math.max(most, requests.get());
    }
    return most;
  }

  /** Serves requests in turn, so far apart, and then keeps one in ten waiting. */
  private static StoreProxy.Interceptor slowAndStalling(Duration apart, Random random) {
    var freeAt = new AtomicLong(System.nanoTime());
    return request -> {
      long now = System.nanoTime();
      long turn = freeAt.updateAndGet(it -> Math.max(it, now) + apart.toNanos());
      Thread.sleep(
          Duration.ofNanos(turn - now).plus(random.nextInt(10) == 0 ? STALL : Duration.ZERO));
      request.pass();
    };
  }

  private void askStatus() throws IOException, InterruptedException {
    Instant asked = Instant.now();
    Cli.Result result = cluster.cli().run("status");
    statuses.add(new Status(asked, Duration.between(asked, Instant.now()), result));
  }

  private void checkStatus(Instant began, Instant ended) throws IOException {
    Files.write(
        folder.resolve("logs/status"),
        statuses.stream()
            .map(it ->
                "%s took %s\n%s%s".formatted(it.asked, it.took, it.result.err(), it.result.out()))
            .toList());
    long longest = statuses.stream().mapToLong(it -> it.took.toMillis()).max().orElseThrow();
    gates.expect(longest <= STATUS_LIMIT.toMillis(), "status took at most %d ms", longest);
    String last = crowd.names().getLast();
    long mute = statuses.stream().filter(it -> !it.result.out().contains(last)).count();
    gates.expect(mute == 0, "status listed no pipelines %d times of %d", mute, statuses.size());
    List<Status> troubled =
        statuses.stream()
            .filter(
                it -> it.asked.isAfter(began.plus(SPAN)) && it.asked.plus(it.took).isBefore(ended))
            .toList();
    long naming =
        troubled.stream()
            .filter(it -> (it.result.out() + it.result.err()).contains("127.0.0." + bad))
            .count();
    gates.expect(
        naming > 0 && naming == troubled.size(),
        "status named the server %d times of %d",
        naming,
        troubled.size());
  }

  private void checkPipelines(Instant ended) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
    List<String> wrong = new ArrayList<>();
    long restarts = 0;
    long gaps = 0;
    long slowest = 0;
    for (String name : crowd.names()) {
      boolean done =
          Wait.until(
              Duration.between(Instant.now(), deadline), () -> crowd.done(crowd.history(name)));
      if (!done || !crowd.exact(name)) {
        wrong.add(name);
      }
      History history = crowd.history(name);
      restarts += history.attempt() - 1;
      gaps += history.epochs().stream().filter(ManifestWatch::isGap).count();
      long waited =
          history.epochs().stream()
              .mapToLong(Epoch::commitMillis)
              .map(at -> at - ended.toEpochMilli())
              .filter(after -> after > 0)
              .min()
              .orElse(Long.MAX_VALUE);
      slowest = Math.max(slowest, waited);
    }
    gates.expect(wrong.isEmpty(), "pipelines whose output is not exact: %s", wrong);
    gates.expect(restarts == 0, "restarts: %d", restarts);
    gates.expect(gaps == 0, "gaps: %d", gaps);
    gates.expect(
        slowest <= SPAN.toMillis(), "every pipeline committed %d ms after the end", slowest);
  }

  private long logged(String text) throws IOException {
    long lines = 0;
    for (NodeProcess node : cluster.nodes()) {
      lines += Files.readAllLines(node.log()).stream().filter(it -> it.contains(text)).count();
    }
    return lines;
  }
}

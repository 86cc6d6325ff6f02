package dev.reprise.faults.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.bench.referee.Checker;
import dev.reprise.bench.referee.Generator;
import dev.reprise.bench.referee.Options;
import dev.reprise.client.ClusterClient;
import dev.reprise.faults.rig.Cli;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.faults.rig.NodeProcess;
import dev.reprise.faults.rig.Wait;
import dev.reprise.replay.OutputId;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * Runs the reference pipeline from Kafka to Kafka while nodes and the broker fail. Then it checks
 * every line, deletes the topics, and replays bundles with no broker.
 */
final class KafkaFaults {
  private static final String NAME = "eta";
  private static final Duration RECOVERY = Duration.ofMinutes(3);
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(5);

  private enum Blow {
    KILL_ANY_NODE,
    KILL_LEADER_IN_TRANSACTION,
    KILL_LEADER_AT_COMMIT,
    KILL_WORKER_AT_MARKER,
    KILL_LEADER_WHEN_DONE,
    PAUSE_LEADER_AT_COMMIT,
    PAUSE_LEADER_IN_TRANSACTION,
    KILL_WORKER_IN_TRANSACTION,
    PAUSE_WORKER_IN_TRANSACTION,
    RESTART_BROKER_IN_TRANSACTION,
    BROKER_DOWN_PAST_THE_TIMEOUT
  }

  private final Brokers broker;
  private final Kafka kafka;
  private final Cluster cluster;
  private final Random random;
  private final List<String> failures = new ArrayList<>();

  private KafkaFaults(Brokers broker, Kafka kafka, Cluster cluster, long seed) {
    this.broker = broker;
    this.kafka = kafka;
    this.cluster = cluster;
    this.random = new Random(seed);
  }

  static boolean run(Options options) throws Exception {
    int scans = options.get("scans", 600_000, Integer::parseInt);
    int seconds = options.get("seconds", 165, Integer::parseInt);
    int brokers = options.get("brokers", 1, Integer::parseInt);
    Brokers.Controller controller =
        options.get(
            "controller",
            brokers == 1 ? Brokers.Controller.WITHIN : Brokers.Controller.APART,
            Brokers.Controller::named);
    int bundles = options.get("bundles", 3, Integer::parseInt);
    long seed = options.get("seed", 1L, Long::parseLong);
    Path dir = options.emptyFolder("dir").toAbsolutePath();
    options.done();
    Path in = dir.resolve("in");
    Generator.generate(
        in, "--scans", "" + scans, "--scans-per-event-second", "50", "--seed", "" + seed);
    try (var broker = new Brokers(dir.resolve("broker"), brokers, controller);
        var kafka = new Kafka(broker);
        var cluster = new Cluster(new Cluster.Shape(3, null, false, List.of(), List.of()), dir)) {
      cluster.startNodes();
      var topics = new ParcelTopics(broker, kafka, in);
      topics.load("none");
      topics.createOutputs();
      var run = new KafkaFaults(broker, kafka, cluster, seed);
      Map<Blow, Integer> blows = run.strike(topics, scans / seconds);
      Checker.Verdict verdict = topics.check(dir.resolve("out"));
      System.out.println(blows + "\n" + verdict);
      run.expect(verdict.faults() == 0, "the output is wrong");
      run.expect(blows.size() == Blow.values().length, "some kind of blow was never dealt");
      run.replay(topics, dir, bundles);
      System.out.println(run.failures.isEmpty() ? "PASS" : "FAIL: " + run.failures);
      return run.failures.isEmpty();
    }
  }

  private void expect(boolean condition, String failure) {
    if (!condition) {
      failures.add(failure);
    }
  }

  private Map<Blow, Integer> strike(ParcelTopics topics, int rate) throws Exception {
    List<Object> words =
        topics.submit(
            NAME, "&rate=" + rate, "?transaction.timeout.ms=" + TRANSACTION_TIMEOUT.toMillis());
    words.addAll(List.of("--parallelism", 6, "--epoch", "1s"));
    var submit = new FutureTask<>(() -> cluster.cli().run(words.toArray()));
    Thread.startVirtualThread(submit);
    Map<Blow, Integer> blows = new TreeMap<>();
    List<Blow> deck = new ArrayList<>();
    while (!submit.isDone()) {
      long from = history().lastEpoch();
      await(history -> history.published() >= from + 2 || submit.isDone());
      if (deck.isEmpty()) {
        deck.addAll(List.of(Blow.values()));
        Collections.shuffle(deck, random);
      }
      Blow blow = deck.removeLast();
      if (!history().drained() && !submit.isDone() && deal(blow)) {
        blows.merge(blow, 1, Integer::sum);
        System.out.println("epoch " + history().lastEpoch() + ": " + blow);
      }
      broker.start();
      cluster.startNodes();
    }
    submit.get().orThrow();
    return blows;
  }

  /** Returns false if its moment did not come, as at the end of the input. */
  private boolean deal(Blow blow) throws Exception {
    NodeProcess leader;
    try (var client = ClusterClient.connect(cluster.store())) {
      leader = cluster.nodes().get(cluster.nodeAt(client.status(NAME).leader()));
    }
    List<NodeProcess> others = cluster.nodes().stream().filter(it -> !it.equals(leader)).toList();
    NodeProcess victim =
        blow.name().contains("WORKER") ? others.get(random.nextInt(others.size())) : leader;
    History before = history();
    Callable<Boolean> moment =
        switch (blow) {
          case KILL_ANY_NODE -> () -> true;
          case KILL_WORKER_AT_MARKER -> kafka.whenAGroupMoves(".*-estimates-\\d+");
          case KILL_LEADER_WHEN_DONE -> kafka.whenAGroupMoves(".*-estimates-done");
          case KILL_LEADER_AT_COMMIT, PAUSE_LEADER_AT_COMMIT ->
              () -> history().lastEpoch() > before.lastEpoch();
          default -> kafka::hasOpenTransaction;
        };
    for (long deadline = System.nanoTime() + RECOVERY.toNanos(); !moment.call(); ) {
      if (System.nanoTime() > deadline || history().ended()) {
        return false;
      }
    }
    switch (blow) {
      case KILL_ANY_NODE -> cluster.nodes().get(random.nextInt(cluster.nodes().size())).kill();
      case KILL_LEADER_IN_TRANSACTION,
          KILL_WORKER_IN_TRANSACTION,
          KILL_LEADER_AT_COMMIT,
          KILL_WORKER_AT_MARKER,
          KILL_LEADER_WHEN_DONE ->
          victim.kill();
      case PAUSE_LEADER_AT_COMMIT, PAUSE_LEADER_IN_TRANSACTION, PAUSE_WORKER_IN_TRANSACTION -> {
        // It wakes, still holding its epoch, after others have published that and later ones.
        victim.pause();
        long at = history().lastEpoch();
        await(history -> history.published() > at + 1);
        victim.resume();
      }
      case RESTART_BROKER_IN_TRANSACTION -> broker.kill(random.nextInt(broker.count()));
      case BROKER_DOWN_PAST_THE_TIMEOUT -> {
        broker.kill(random.nextInt(broker.count()));
        Thread.sleep(TRANSACTION_TIMEOUT.multipliedBy(1 + random.nextInt(6)).plusSeconds(1));
      }
    }
    return true;
  }

  private History history() throws IOException {
    return new Manifest(cluster.store(), NAME).read();
  }

  private void await(Predicate<History> condition) throws IOException, InterruptedException {
    if (!Wait.until(RECOVERY, () -> history().ended() || condition.test(history()))) {
      throw new IOException("it did not recover: " + cluster.cli().run("status", NAME));
    }
  }

  /** Fetches outputs by the ids in their headers, and replays them once Kafka is gone. */
  private void replay(ParcelTopics topics, Path dir, int bundlesAnOutput) throws Exception {
    History history = history();
    Map<String, String> lines = new TreeMap<>();
    for (String output : ParcelTopics.OUTPUTS) {
      var records = kafka.records(output);
      var written = new AtomicLong();
      kafka.read(output, false, _ -> written.incrementAndGet());
      long ids = records.stream().map(Kafka::id).distinct().count();
      System.out.printf(
          "%s: committed=%d distinct_ids=%d aborted=%d%n",
          output, records.size(), ids, written.get() - records.size());
      expect(ids == records.size(), output + " has an id twice");
      Collections.shuffle(records, random);
      records.stream()
          .filter(record -> isListed(history, Kafka.id(record)))
          .limit(bundlesAnOutput)
          .forEach(record -> lines.put(Kafka.id(record), new String(record.value(), UTF_8)));
    }
    topics.deleteOutputs();
    kafka.admin().deleteTopics(List.of(ParcelTopics.INPUT)).all().get();
    broker.close();
    cluster.killNodes();
    System.out.println("the topics are deleted, and Kafka and the nodes have stopped");

    Cli cli = cluster.cli();
    Path bundle = dir.resolve("one.bundle");
    for (var line : lines.entrySet()) {
      cli.run("fetch", NAME, "--output", line.getKey(), "-o", bundle).orThrow();
      if (!cli.run("replay", bundle, "--print").orThrow().out().contains(line.getValue() + "\n")) {
        throw new IOException(line.getKey() + " replayed without " + line.getValue());
      }
    }
    long epoch =
        history.epochs().stream()
            .filter(each -> each.operators().contains(ParcelTopics.INPUT))
            .findFirst()
            .orElseThrow()
            .number();
    cli.run("fetch", NAME, "--operator", "scans", "--epoch", epoch, "--task", 0, "-o", bundle)
        .orThrow();
    cli.run("replay", bundle).orThrow();
    Cli.Result audit = cli.run("audit", NAME).orThrow();
    System.out.printf(
        "attempts=%d epochs=%d gaps=%d bundles_replayed=%d%naudit: %s%n",
        history.attempt(),
        history.lastEpoch(),
        history.epochs().stream().filter(each -> each.status() == Epoch.Status.GAP).count(),
        lines.size() + 1,
        (audit.out() + audit.err()).strip().lines().toList().getLast());
    expect(
        lines.size() == bundlesAnOutput * ParcelTopics.OUTPUTS.size(),
        "too few outputs have a capture");
  }

  private static boolean isListed(History history, String id) {
    var output = OutputId.parse(id);
    return history.epoch(output.epoch()).orElseThrow().operators().contains(output.operator());
  }
}

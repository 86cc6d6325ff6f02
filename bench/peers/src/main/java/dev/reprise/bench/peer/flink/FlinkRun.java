package dev.reprise.bench.peer.flink;

import dev.reprise.bench.peer.Meter;
import dev.reprise.bench.peer.PartitionMerger;
import dev.reprise.bench.referee.Folders;
import dev.reprise.bench.referee.Options;
import dev.reprise.bench.referee.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.checkpoint.CheckpointStatsSnapshot;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** Runs and times the pipeline in a MiniCluster on loopback. */
public final class FlinkRun {
  private static final String LOOPBACK = "127.0.0.1";

  private FlinkRun() {}

  public static void run(Options options) throws Exception {
    Path in = options.folder("in");
    int parallelism =
        options.get("parallelism", Runtime.getRuntime().availableProcessors(), Integer::parseInt);
    String state = options.get("state", "heap", String::valueOf);
    Options.require(state.equals("heap") || state.equals("rocksdb"), "--state is heap or rocksdb");
    Duration epoch = options.duration("epoch", Duration.ofSeconds(10));
    Duration restartAfter = options.duration("restart-after", Duration.ZERO);
    int nexmark = options.get("nexmark", 0, Integer::parseInt);
    String kafka = options.get("kafka", "", String::valueOf);
    String ordinary = options.get("ordinary", "", String::valueOf);
    String prefix = options.get("prefix", "", String::valueOf);
    String compression = options.get("compression", "none", String::valueOf);
    List<String> ends = options.get("ends", List.of(), it -> List.of(it.split(",", -1)));
    boolean plain = options.flag("plain");
    Path out = options.emptyFolder("out");

    Path work = Files.createDirectory(out.resolve("_work"));
    Map<String, String> settings = settings(parallelism, state.equals("rocksdb"), epoch, work);
    if (!plain) {
      settings.put("state.backend.rocksdb.options-factory", PointLookups.class.getName());
    }
    if (!restartAfter.isZero()) {
      settings.put("restart-strategy.type", "fixed-delay");
    }
    override(settings, options);
    options.done();
    Configuration config = Configuration.fromMap(settings);
    var env = new StreamExecutionEnvironment(config);
    if (!ordinary.isEmpty()) {
      new OrdinaryJobs(env, new KafkaEnds(kafka, compression, ends), in, prefix).define(ordinary);
    } else if (Reference.of(in) == Reference.ORDER_LEDGER) {
      OrderJob.define(env, in, out, plain);
    } else if (nexmark == 0) {
      FlinkPipeline.define(
          env,
          kafka.isEmpty()
              ? new FlinkPipeline.Folders(PartitionMerger.start(in), out.toUri().toString())
              : new KafkaEnds(kafka, compression),
          plain);
    } else {
      NexmarkJobs.define(env, nexmark, in, out);
    }
    JobGraph job = env.getStreamGraph().getJobGraph();

    String figures;
    try (var cluster =
        new MiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(config)
                .setCommonBindAddress(LOOPBACK)
                .setNumTaskManagers(1)
                .setNumSlotsPerTaskManager(parallelism)
                .build())) {
      cluster.start();
      if (!restartAfter.isZero()) {
        CompletableFuture.delayedExecutor(restartAfter.toMillis(), TimeUnit.MILLISECONDS)
            .execute(() -> replaceTaskManager(cluster));
      }
      var meter = new Meter(in);
      cluster.executeJobBlocking(job);
      figures = meter.stop();
      print(cluster.getArchivedExecutionGraph(job.getJobID()).get().getCheckpointStatsSnapshot());
    }
    Folders.delete(work);
    System.out.println(figures);
  }

  static void override(Map<String, String> settings, Options options) {
    for (String override : options.get("set", new String[0], text -> text.split(","))) {
      String[] pair = override.split("=", 2);
      Options.require(pair.length == 2, "--set takes KEY=VALUE");
      settings.put(pair[0], pair[1]);
    }
  }

  static Map<String, String> settings(int parallelism, boolean rocksDb, Duration epoch, Path work) {
    var settings = new HashMap<String, String>();
    for (String address :
        List.of(
            "rest.address",
            "rest.bind-address",
            "jobmanager.rpc.address",
            "jobmanager.bind-host",
            "taskmanager.host",
            "taskmanager.bind-host")) {
      settings.put(address, LOOPBACK);
    }
    settings.put("rest.bind-port", "0");
    settings.put("io.tmp.dirs", work.toString());
    settings.put("restart-strategy.type", "none");

    settings.put("parallelism.default", "" + parallelism);
    settings.put("pipeline.max-parallelism", "" + 16 * parallelism);
    settings.put("pipeline.generic-types", "false");
    settings.put("pipeline.object-reuse", "true");
    settings.put("taskmanager.memory.network.min", "512mb");
    settings.put("taskmanager.memory.network.max", "512mb");

    settings.put("execution.checkpointing.mode", "EXACTLY_ONCE");
    settings.put("execution.checkpointing.interval", epoch.toMillis() + "ms");
    settings.put("execution.checkpointing.dir", work.resolve("checkpoints").toUri().toString());
    settings.put("execution.checkpointing.write-buffer-size", "262144");
    settings.put("web.checkpoints.history", "1000");

    settings.put("state.backend.type", rocksDb ? "rocksdb" : "hashmap");
    if (rocksDb) {
      settings.put("execution.checkpointing.incremental", "true");
      settings.put("taskmanager.memory.managed.size", "4gb");
      settings.put("state.backend.rocksdb.timer-service.factory", "HEAP");
      // All instances share one pool, and a quarter of it flushes. Checkpoints wait for flushes.
      settings.put("state.backend.rocksdb.thread.num", "" + 4 * parallelism);
      settings.put("state.backend.rocksdb.use-bloom-filter", "true");
      settings.put("state.backend.rocksdb.compression.per.level", "NO_COMPRESSION");
    }
    return settings;
  }

  private static void replaceTaskManager(MiniCluster cluster) {
    try {
      cluster.terminateTaskManager(0).get();
      cluster.startTaskManager();
    } catch (Exception e) {
      e.printStackTrace(System.err);
    }
  }

  private static void print(CheckpointStatsSnapshot stats) {
    stats
        .getHistory()
        .getCheckpoints()
        .forEach(checkpoint ->
            System.out.printf(
                "checkpoint=%d status=%s state_mib=%d written_mib=%d duration_ms=%d%n",
                checkpoint.getCheckpointId(),
                checkpoint.getStatus(),
                checkpoint.getStateSize() >> 20,
                checkpoint.getCheckpointedSize() >> 20,
                checkpoint.getEndToEndDuration()));
    System.out.println("restores=" + stats.getCounts().getNumberOfRestoredCheckpoints());
  }
}

package dev.reprise.bench.peer.jet;

import com.hazelcast.config.Config;
import com.hazelcast.config.SerializerConfig;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.function.BiFunctionEx;
import com.hazelcast.jet.Job;
import com.hazelcast.jet.accumulator.LongLongAccumulator;
import com.hazelcast.jet.aggregate.AggregateOperation;
import com.hazelcast.jet.config.JobConfig;
import com.hazelcast.jet.config.ProcessingGuarantee;
import com.hazelcast.jet.core.ProcessorMetaSupplier;
import com.hazelcast.jet.core.metrics.MetricNames;
import com.hazelcast.jet.pipeline.Pipeline;
import com.hazelcast.jet.pipeline.Sink;
import com.hazelcast.jet.pipeline.Sinks;
import com.hazelcast.jet.pipeline.Sources;
import com.hazelcast.jet.pipeline.StreamStage;
import com.hazelcast.jet.pipeline.WindowDefinition;
import com.hazelcast.nio.ObjectDataInput;
import com.hazelcast.nio.ObjectDataOutput;
import com.hazelcast.nio.serialization.StreamSerializer;
import dev.reprise.bench.peer.JsonBuffer;
import dev.reprise.bench.peer.Meter;
import dev.reprise.bench.peer.Model;
import dev.reprise.bench.peer.Model.Lane;
import dev.reprise.bench.peer.Model.LaneWindow;
import dev.reprise.bench.peer.Model.Pace;
import dev.reprise.bench.peer.Model.Progress;
import dev.reprise.bench.peer.Model.Scan;
import dev.reprise.bench.peer.Model.Stalled;
import dev.reprise.bench.peer.Model.Track;
import dev.reprise.bench.peer.PartitionMerger;
import dev.reprise.bench.peer.PartitionMerger.Position;
import dev.reprise.bench.peer.Text;
import dev.reprise.bench.referee.Options;
import dev.reprise.bench.referee.Reference;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs and times the pipeline on one embedded Hazelcast member, which talks to nothing else. */
public final class JetRun {
  private static final String LOOPBACK = "127.0.0.1";
  private static final ThreadLocal<JsonBuffer> BUFFER = ThreadLocal.withInitial(JsonBuffer::new);

  private JetRun() {}

  public static void run(Options options) throws IOException {
    Path in = options.folder("in");
    Options.require(Reference.of(in) == Reference.PARCEL_ETA, "Jet has only parcel-eta");
    int parallelism =
        options.get("parallelism", Runtime.getRuntime().availableProcessors(), Integer::parseInt);
    Duration epoch = options.duration("epoch", Duration.ofSeconds(10));
    Duration restartAfter = options.duration("restart-after", Duration.ZERO);
    Path out = options.emptyFolder("out");
    options.done();

    Pipeline pipeline = pipeline(PartitionMerger.start(in), out, parallelism);
    HazelcastInstance member = Hazelcast.newHazelcastInstance(config(parallelism));
    String figures;
    try {
      var meter = new Meter(in);
      Job job =
          member
              .getJet()
              .newJob(
                  pipeline,
                  new JobConfig()
                      .setStoreMetricsAfterJobCompletion(true)
                      .setProcessingGuarantee(ProcessingGuarantee.EXACTLY_ONCE)
                      .setSnapshotIntervalMillis(epoch.toMillis()));
      if (!restartAfter.isZero()) {
        CompletableFuture.delayedExecutor(restartAfter.toMillis(), TimeUnit.MILLISECONDS)
            .execute(job::restart);
      }
      job.join();
      figures = meter.stop();
      long snapshotBytes =
          job.getMetrics().get(MetricNames.SNAPSHOT_BYTES).stream().mapToLong(m -> m.value()).sum();
      System.out.println("last_snapshot_mib=" + (snapshotBytes >> 20));
    } finally {
      member.shutdown();
    }
    System.out.println(figures);
  }

  private static Pipeline pipeline(List<Position> start, Path out, int parallelism) {
    // Without this, Jet spreads items over the stateless stages, and reorders a parcel's scans.
    Pipeline pipeline = Pipeline.create().setPreserveOrder(true);
    StreamStage<Scan> scans =
        pipeline
            .readFrom(
                Sources.<Scan>streamFromProcessorWithWatermarks(
                    "scans",
                    true,
                    policy ->
                        ProcessorMetaSupplier.of(
                            parallelism, () -> new ScanProcessor(start, policy))))
            .withNativeTimestamps(Model.WATERMARK_LAG_MS);

    // Jet has no timers. It evicts state whose highest ts is more than a time-to-live behind the
    // watermark. It does
    // so in order of last access, which can make an eviction late but never early.
    StreamStage<Object> tracked =
        scans
            .groupingKey(Scan::parcel)
            .mapStateful(
                Model.TIMEOUT_MS - 1,
                Track::new,
                (track, parcel, scan) -> track.apply(scan),
                (track, parcel, watermark) -> track.expire(parcel));
    tracked
        .map(item -> item instanceof Stalled stalled ? stalled : null)
        .writeTo(sink(out.resolve("stalled"), JsonBuffer::stalled));
    tracked
        .map(item -> item instanceof Progress progress ? progress : null)
        .groupingKey(Progress::depot)
        .mapStateful(Pace::new, (pace, depot, progress) -> pace.apply(progress))
        .writeTo(sink(out.resolve("estimates"), JsonBuffer::estimate))
        .setLocalParallelism((parallelism + 1) / 2);

    scans
        .groupingKey(Scan::lane)
        .window(WindowDefinition.sliding(Model.WINDOW_MS, Model.SLIDE_MS))
        .aggregate(
            AggregateOperation.withCreate(LongLongAccumulator::new)
                .<Scan>andAccumulate((sum, scan) -> add(sum, 1, scan.weight()))
                .andCombine((sum, other) -> add(sum, other.get1(), other.get2()))
                .andExportFinish(sum -> new LongLongAccumulator(sum.get1(), sum.get2())))
        .writeTo(
            sink(
                out.resolve("lanes"),
                (buffer, window) ->
                    buffer.lane(
                        new LaneWindow(
                            window.key(),
                            window.end(),
                            window.result().get1(),
                            window.result().get2()))));
    return pipeline;
  }

  private static void add(LongLongAccumulator sum, long scans, long weight) {
    sum.set1(sum.get1() + scans);
    sum.set2(sum.get2() + weight);
  }

  private static <T> Sink<T> sink(Path folder, BiFunctionEx<JsonBuffer, T, JsonBuffer> printer) {
    return Sinks.<T>filesBuilder(folder.toString())
        .exactlyOnce(true)
        .toStringFn(value -> printer.apply(BUFFER.get(), value).takeLine())
        .build();
  }

  private static Config config(int parallelism) {
    var config =
        new Config()
            .setProperty("hazelcast.phone.home.enabled", "false")
            .setProperty("hazelcast.socket.bind.any", "false")
            .setProperty("hazelcast.local.localAddress", LOOPBACK)
            .setProperty("hazelcast.jet.idle.noncooperative.min.microseconds", "1000")
            .setProperty("hazelcast.logging.type", "slf4j");
    config.getNetworkConfig().setPort(0).getInterfaces().setEnabled(true).addInterface(LOOPBACK);
    var join = config.getNetworkConfig().getJoin();
    join.getAutoDetectionConfig().setEnabled(false);
    join.getMulticastConfig().setEnabled(false);
    join.getTcpIpConfig().setEnabled(false);
    config.getJetConfig().setEnabled(true).setCooperativeThreadCount(parallelism).setBackupCount(0);
    config.getJetConfig().getDefaultEdgeConfig().setQueueSize(8192);
    config
        .getSerializationConfig()
        .addSerializerConfig(serializer(1, Text.class, Text::read, Text::write))
        .addSerializerConfig(serializer(2, Lane.class, Lane::read, Lane::write))
        .addSerializerConfig(serializer(3, Track.class, Track::read, Track::write))
        .addSerializerConfig(serializer(4, Pace.class, Pace::read, Pace::write));
    return config;
  }

  private static <T> SerializerConfig serializer(
      int id, Class<T> type, Model.Reader<T> reader, Model.Writer<T> writer) {
    return new SerializerConfig()
        .setTypeClass(type)
        .setImplementation(
            new StreamSerializer<T>() {
              @Override
              public int getTypeId() {
                return id;
              }

              @Override
              public T read(ObjectDataInput in) throws IOException {
                return reader.read(in);
              }

              @Override
              public void write(ObjectDataOutput out, T value) throws IOException {
                writer.write(value, out);
              }
            });
  }
}

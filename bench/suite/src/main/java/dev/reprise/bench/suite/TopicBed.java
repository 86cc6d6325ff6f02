package dev.reprise.bench.suite;

import dev.reprise.bench.Cores;
import dev.reprise.bench.SuiteJob;
import dev.reprise.faults.kafka.Brokers;
import dev.reprise.faults.kafka.Kafka;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A broker of its own that holds one workload's input for any number of runs, or is fed it at a
 * steady rate in each.
 */
final class TopicBed implements WorkloadBed {
  private static final int FAR_EVENTS = 50_000_000;

  private final String name;
  private final Workload workload;
  private final int events;
  private final int partitions;
  private final Path in;
  private final String compression;
  private final Brokers broker;
  private final Kafka kafka;
  private final long bytes;

  /** Events a second, or 0 for a backlog. */
  private final int rate;

  private final List<String> ends = new ArrayList<>();
  private CompletableFuture<?> feeding = CompletableFuture.completedFuture(null);
  private int runs;

  TopicBed(
      String name,
      Workload workload,
      int events,
      int partitions,
      Path in,
      Path dir,
      Cores cores,
      String compression,
      int rate)
      throws IOException, InterruptedException, ExecutionException {
    this.name = name;
    this.events = events;
    this.partitions = partitions;
    this.workload = workload;
    this.in = in;
    this.rate = rate;
    this.compression = compression;
    broker =
        new Brokers(
            dir,
            1,
            Brokers.Controller.WITHIN,
            Duration.ofMinutes(1),
            "taskset",
            "-c",
            cores.toString());
    kafka = new Kafka(broker);
    bytes =
        rate == 0 ? fillTopics() : IntStream.range(0, partitions).mapToLong(this::noteEnds).sum();
  }

  /** Notes how many messages the partition will have in each topic, and returns their bytes. */
  private long noteEnds(int partition) {
    Map<String, Long> counts = new HashMap<>();
    long[] sum = {0};
    for (int event = partition; event < events; event += partitions) {
      workload.make(
          event,
          (topic, message) -> {
            sum[0] += message.length;
            counts.merge(topic, 1L, Long::sum);
          });
    }
    counts.forEach((topic, count) -> ends.add(topic + ":" + partition + ":" + count));
    return sum[0];
  }

  private long fillTopics() throws ExecutionException, InterruptedException {
    createInputs();
    return IntStream.range(0, partitions).parallel().mapToLong(it -> fill(it, partitions)).sum();
  }

  private void createInputs() throws ExecutionException, InterruptedException {
    for (String topic : workload.inputs()) {
      kafka.create(topic, partitions);
    }
  }

  /**
   * Sends every so many events, and returns their bytes. The check would notice one that was lost.
   */
  private long fill(int first, int step) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.address(),
            "batch.size",
            64 << 10,
            "compression.type",
            compression,
            "linger.ms",
            rate == 0 ? 50 : 5,
            "enable.metrics.push",
            false);
    long[] sent = {0};
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      long start = System.nanoTime();
      for (int event = first; event < events; event += step) {
        int partition = event % partitions;
        if (rate > 0 && System.nanoTime() - start < event * 1e9 / rate) {
          LockSupport.parkNanos(1_000_000);
        }
        workload.make(
            event,
            (topic, message) -> {
              sent[0] += message.length;
              var _ = producer.send(new ProducerRecord<>(topic, partition, null, message));
            });
      }
      if (rate > 0 && workload.waitsForTime()) {
        sendFarFuture(producer);
      }
    }
    return sent[0];
  }

  /** A followed topic has no end, so one much later event in each partition fires all timers. */
  private void sendFarFuture(KafkaProducer<byte[], byte[]> producer) {
    Map<String, Integer> sent = new HashMap<>();
    for (int event = events + FAR_EVENTS;
        sent.size() < workload.inputs().size() || Collections.min(sent.values()) < partitions;
        event += FAR_EVENTS / 100) {
      workload.make(
          event,
          (topic, message) -> {
            int partition = sent.merge(topic, 1, Integer::sum) - 1;
            if (partition < partitions) {
              var _ = producer.send(new ProducerRecord<>(topic, partition, null, message));
            }
          });
    }
  }

  @Override
  public void prepare() throws IOException, ExecutionException, InterruptedException {
    runs++;
    for (String topic : outputTopics()) {
      kafka.create(topic, partitions);
    }
    var job =
        new SuiteJob(
            name,
            broker.address(),
            compression,
            workload.inputs(),
            workload.outputs(),
            prefix(),
            ends);
    WorkloadBed.describe(in, job, events, bytes);
    if (rate > 0) {
      startFeeding();
    }
  }

  private void startFeeding() throws IOException, ExecutionException, InterruptedException {
    feeding.get();
    Path fed = in.resolve(SuiteJob.FED);
    if (Files.deleteIfExists(fed)) {
      kafka.admin().deleteTopics(workload.inputs()).all().get();
    }
    createInputs();
    feeding =
        CompletableFuture.runAsync(() -> {
          fill(0, 1);
          try {
            Files.createFile(fed);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Override
  public void check() throws IOException, ExecutionException, InterruptedException {
    workload.check((output, each) ->
        kafka.read(prefix() + output, true, message -> each.accept(message.value())));
    kafka.admin().deleteTopics(outputTopics()).all().get();
  }

  private String prefix() {
    return "run" + runs + "-";
  }

  private List<String> outputTopics() {
    return workload.outputs().stream().map(it -> prefix() + it).toList();
  }

  @Override
  public void close() {
    kafka.close();
    broker.close();
  }
}

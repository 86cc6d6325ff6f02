package dev.reprise.bench.suite;

import dev.reprise.bench.Cores;
import dev.reprise.bench.SuiteJob;
import dev.reprise.faults.kafka.Brokers;
import dev.reprise.faults.kafka.Kafka;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A broker of its own that holds one workload's input, for any number of runs. */
final class TopicBed implements WorkloadBed {
  private final String name;
  private final Workload workload;
  private final int events;
  private final int partitions;
  private final Path in;
  private final String compression;
  private final Brokers broker;
  private final Kafka kafka;
  private final long bytes;
  private int runs;

  TopicBed(
      String name,
      Workload workload,
      int events,
      int partitions,
      Path in,
      Path dir,
      Cores cores,
      String compression)
      throws IOException, InterruptedException, ExecutionException {
    this.name = name;
    this.events = events;
    this.partitions = partitions;
    this.workload = workload;
    this.in = in;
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
    for (String topic : workload.inputs()) {
      kafka.create(topic, partitions);
    }
    bytes = IntStream.range(0, partitions).parallel().mapToLong(this::fill).sum();
  }

  /**
   * Returns the bytes of the partition's messages. The check would notice one that was not sent.
   */
  private long fill(int partition) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.address(),
            "batch.size",
            64 << 10,
            "compression.type",
            compression,
            "linger.ms",
            50,
            "enable.metrics.push",
            false);
    long[] sent = {0};
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int event = partition; event < events; event += partitions) {
        workload.make(
            event,
            (topic, message) -> {
              sent[0] += message.length;
              var _ = producer.send(new ProducerRecord<>(topic, partition, null, message));
            });
      }
    }
    return sent[0];
  }

  @Override
  public void prepare() throws IOException, ExecutionException, InterruptedException {
    runs++;
    for (String topic : outputTopics()) {
      kafka.create(topic, partitions);
    }
    var job =
        new SuiteJob(
            name, broker.address(), compression, workload.inputs(), workload.outputs(), prefix());
    WorkloadBed.describe(in, job, events, bytes);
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

package dev.reprise.faults.kafka;

import dev.reprise.bench.referee.Checker;
import dev.reprise.bench.referee.Folders;
import dev.reprise.faults.rig.Cli;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * The reference pipeline's topics, and their way to and from the folders that its checker reads.
 */
final class ParcelTopics {
  static final String INPUT = "scans";
  static final List<String> OUTPUTS = List.of("estimates", "stalled", "lanes");

  private static final int OUTPUT_PARTITIONS = 8;

  private final Brokers broker;
  private final Kafka kafka;
  private final Path in;

  ParcelTopics(Brokers broker, Kafka kafka, Path in) {
    this.broker = broker;
    this.kafka = kafka;
    this.in = in;
  }

  /** Each file becomes a partition. The checker would notice a record that was not sent. */
  void load(String compression) throws ExecutionException, InterruptedException {
    kafka.create(INPUT, Folders.PARTITIONS);
    List<Path> files = Folders.partitions(in);
    IntStream.range(0, files.size()).parallel().forEach(p -> load(p, files.get(p), compression));
  }

  private void load(int partition, Path file, String compression) {
    Map<String, Object> settings = Map.of("batch.size", 64 << 10, "compression.type", compression);
    try (var producer = kafka.producer(settings);
        var lines = Files.lines(file)) {
      lines.forEach(line -> {
        var _ = producer.send(new ProducerRecord<>(INPUT, partition, null, line));
      });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void createOutputs() throws ExecutionException, InterruptedException {
    for (String output : OUTPUTS) {
      kafka.create(output, OUTPUT_PARTITIONS);
    }
  }

  void deleteOutputs() throws ExecutionException, InterruptedException {
    kafka.admin().deleteTopics(OUTPUTS).all().get();
  }

  /** The command that runs the pipeline to the end of its input. Options follow '&' or '?'. */
  List<Object> submit(String name, String inputOptions, String outputOptions) {
    List<Object> words = new ArrayList<>();
    words.addAll(List.of("submit", Cli.HOME.resolve("examples/parcel-eta/target/parcel-eta.jar")));
    words.addAll(List.of("--name", name, "--wait"));
    words.addAll(List.of("--in", INPUT + "=" + broker.url(INPUT) + "?follow=false" + inputOptions));
    for (String output : OUTPUTS) {
      words.addAll(List.of("--out", output + "=" + broker.url(output) + outputOptions));
    }
    return words;
  }

  /** Writes the outputs' committed values to {@code out}, and checks every line. */
  Checker.Verdict check(Path out) throws IOException {
    for (String output : OUTPUTS) {
      Path file = Files.createDirectories(out.resolve(output)).resolve("all.jsonl");
      try (var lines = new BufferedOutputStream(Files.newOutputStream(file), 1 << 20)) {
        kafka.read(
            output,
            true,
            record -> {
              try {
                lines.write(record.value());
                lines.write('\n');
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
      }
    }
    return Checker.check(in, out, false);
  }
}

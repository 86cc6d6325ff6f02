import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Source;
import dev.reprise.faults.kafka.Brokers;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import probe.Probe;

/**
 * Puts a broker between paced inputs and their pipelines. Its arguments are a lab's folder, the
 * number of partitions, and NAME=PACED-URL for each pipeline. It feeds the topic NAME, and notes
 * each committed line of out-NAME in visible.log. The broker's address goes in the file "broker".
 */
public final class KafkaRelay {
  private record Feed(String topic, int partition, Source.Reader reader) {}

  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    int partitions = Integer.parseInt(args[1]);
    var broker = new Brokers(dir.resolve("kafka"), 1, Brokers.Controller.WITHIN, Brokers.PATIENT);
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.address(),
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest",
            "enable.metrics.push",
            false);
    List<Feed> feeds = new ArrayList<>();
    for (String pipeline : List.of(args).subList(2, args.length)) {
      String[] parts = pipeline.split("=paced://");
      Source paced = new Probe.Paced().source(new Address(parts[1], Map.of(), parts[0], "events"));
      for (var each : paced.plan()) {
        feeds.add(
            new Feed(
                parts[0], Integer.parseInt(each.name()), paced.open(each, Source.Cursor.START)));
      }
    }
    try (var admin = Admin.create(settings)) {
      var topics =
          feeds.stream().map(Feed::topic).distinct().flatMap(it -> Stream.of(it, "out-" + it));
      admin
          .createTopics(topics.map(it -> new NewTopic(it, partitions, (short) 1)).toList())
          .all()
          .get();
    }
    Thread.ofPlatform().start(() -> watch(settings, feeds, dir.resolve("visible.log")));
    Files.writeString(dir.resolve("broker"), broker.address());
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    while (true) {
      Thread.sleep(100);
      for (Feed feed : feeds) {
        feed.reader.read(Integer.MAX_VALUE, sender(producer, feed));
      }
    }
  }

  private static Source.Receiver sender(KafkaProducer<String, String> producer, Feed feed) {
    return new Source.Receiver() {
      @Override
      public void lines(byte[] array, int from, int to) {
        new String(array, from, to - from, UTF_8)
            .lines()
            .forEach(
                it -> producer.send(new ProducerRecord<>(feed.topic, feed.partition, null, it)));
      }

      @Override
      public long recordsBefore() {
        throw new UnsupportedOperationException();
      }

      @Override
      public void context(byte[] header) {
        throw new UnsupportedOperationException();
      }

      @Override
      public void message(long offset, Message message) {
        throw new UnsupportedOperationException();
      }
    };
  }

  /** A topic has no files, so each poll stands for one. */
  private static void watch(Map<String, Object> settings, List<Feed> feeds, Path log) {
    try (var out = new PrintStream(new FileOutputStream(log.toFile(), true));
        var consumer =
            new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(
          feeds.stream().map(it -> new TopicPartition("out-" + it.topic, it.partition)).toList());
      for (long poll = 1; ; poll++) {
        for (var line : consumer.poll(Duration.ofSeconds(1))) {
          out.printf(
              "# %d %s/poll-e%d-a0-%n%s%n",
              System.currentTimeMillis(), line.topic().replaceFirst("-", "/"), poll, line.value());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** {@code BROKER create|values TOPIC}: makes a topic of one partition, or prints what it holds. */
final class TopicTool {
  private TopicTool() {}

  public static void main(String[] args) throws Exception {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", args[0], "isolation.level", "read_committed");
    if (args[1].equals("create")) {
      try (var admin = Admin.create(settings)) {
        admin.createTopics(List.of(new NewTopic(args[2], 1, (short) 1))).all().get();
      }
      return;
    }
    var text = new StringDeserializer();
    var partition = new TopicPartition(args[2], 0);
    try (var consumer = new KafkaConsumer<>(settings, text, text)) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      while (consumer.position(partition) < end) {
        consumer.poll(Duration.ofMillis(100)).forEach(it -> System.out.println(it.value()));
      }
    }
  }
}

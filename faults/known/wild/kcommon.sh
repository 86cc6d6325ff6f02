# Starts Kafka, and defines k, its client. Source it after lib.sh.
start_kafka
cat >K.java <<'JAVA'
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.*;
import org.apache.kafka.common.config.*;
import org.apache.kafka.common.serialization.*;
void main(String[] a) throws Exception {
  Map<String, Object> to = Map.of("bootstrap.servers", a[0], "isolation.level", "read_committed", "auto.offset.reset", "earliest");
  var admin = Admin.create(to); var part = new TopicPartition(a[2], 0);
  switch (a[1]) {
    case "make" -> admin.createTopics(List.of(new NewTopic(a[2], 1, (short) 1))).all().get();
    case "limit" -> admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, a[2]), List.of(new AlterConfigOp(new ConfigEntry("max.message.bytes", a[3]), AlterConfigOp.OpType.SET)))).all().get();
    case "trim" -> admin.deleteRecords(Map.of(part, RecordsToDelete.beforeOffset(Long.parseLong(a[3])))).all().get();
    case "send" -> { try (var p = new KafkaProducer<>(to, new StringSerializer(), new StringSerializer())) { for (int i = 3; i < a.length; i++) p.send(new ProducerRecord<>(a[2], "{\"id\":" + a[i] + "}")).get(); } }
    case "watch" -> {
      var consumer = new KafkaConsumer<>(to, new StringDeserializer(), new StringDeserializer());
      consumer.assign(List.of(part));
      while (true) consumer.poll(Duration.ofSeconds(1)).forEach(it -> IO.println(it.value().length()));
    }
    default -> {}
  }
  System.exit(0);
}
JAVA
"$JDK/bin/javac" -proc:none -cp 'jars/*' K.java || broken "no client"
k() { "$JDK/bin/java" -XX:TieredStopAtLevel=1 -Xmx256m -cp '.:jars/*' K "$kafka" "$@" 2>>kafka.log || broken "Kafka refused: $*"; }
watch_topic() { "$JDK/bin/java" -XX:TieredStopAtLevel=1 -Xmx256m -cp '.:jars/*' K "$kafka" watch "$1" >got 2>>kafka.log & STARTED+=($!); }

package dev.reprise.bench.peer.flink;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import dev.reprise.bench.peer.JsonBuffer;
import dev.reprise.bench.peer.Model;
import dev.reprise.bench.peer.Model.Scan;
import dev.reprise.bench.peer.ScanJson;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Flink's own Kafka connector, exactly once, with the batch and buffer sizes that Reprise uses.
 *
 * @param ends where each partition will end, as TOPIC:PARTITION:OFFSET, if it is still being fed
 */
record KafkaEnds(String brokers, String compression, List<String> ends)
    implements FlinkPipeline.Ends {
  KafkaEnds(String brokers, String compression) {
    this(brokers, compression, List.of());
  }

  private OffsetsInitializer endsOf(String topic) {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    for (String end : ends) {
      String[] parts = end.split(":", -1);
      if (parts[0].equals(topic)) {
        offsets.put(new TopicPartition(topic, Integer.parseInt(parts[1])), Long.valueOf(parts[2]));
      }
    }
    return offsets.isEmpty() ? OffsetsInitializer.latest() : OffsetsInitializer.offsets(offsets);
  }

  <T> KafkaSource<T> source(String topic, KafkaRecordDeserializationSchema<T> format) {
    return KafkaSource.<T>builder()
        .setBootstrapServers(brokers)
        .setTopics(topic)
        .setGroupId("flink")
        .setStartingOffsets(OffsetsInitializer.earliest())
        .setBounded(endsOf(topic))
        .setDeserializer(format)
        .setProperty("isolation.level", "read_committed")
        .setProperty("max.poll.records", "10000")
        .setProperty("max.partition.fetch.bytes", "524288")
        .setProperty("receive.buffer.bytes", "-1")
        .setProperty("enable.metrics.push", "false")
        .setProperty("register.consumer.metrics", "false")
        .build();
  }

  @Override
  public DataStream<Scan> scans(StreamExecutionEnvironment env) {
    // Flink's strategy subtracts one millisecond more.
    var watermarks =
        WatermarkStrategy.<Scan>forBoundedOutOfOrderness(
                Duration.ofMillis(Model.WATERMARK_LAG_MS - 1))
            .withTimestampAssigner((scan, _) -> scan.ts());
    return env.fromSource(source("scans", new Scans()), watermarks, "scans", Codec.SCAN.info());
  }

  @Override
  public <T> void write(DataStream<T> stream, String output, FlinkPipeline.Printer<T> printer) {
    send(stream, output, new Lines<>(output, printer));
  }

  <T> void send(DataStream<T> stream, String output, KafkaRecordSerializationSchema<T> format) {
    stream
        .sinkTo(
            KafkaSink.<T>builder()
                .setBootstrapServers(brokers)
                .setRecordSerializer(format)
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix(output + "-" + UUID.randomUUID())
                .setProperty("transaction.timeout.ms", "600000")
                .setProperty("batch.size", "262144")
                .setProperty("compression.type", compression)
                .setProperty("linger.ms", "100")
                .setProperty("send.buffer.bytes", "-1")
                .setProperty("enable.metrics.push", "false")
                .setProperty("register.producer.metrics", "false")
                .build())
        .name(output);
  }

  private static final class Scans implements KafkaRecordDeserializationSchema<Scan> {
    private static final JsonFactory JSON = new JsonFactory();

    /** One parser is fed every record, which saves making one for each. */
    private transient JsonParser json;

    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Scan> out)
        throws IOException {
      json = json == null ? JSON.createNonBlockingByteArrayParser() : json;
      ((ByteArrayFeeder) json.getNonBlockingInputFeeder())
          .feedInput(record.value(), 0, record.value().length);
      json.nextToken();
      out.collect(ScanJson.parse(json));
    }

    @Override
    public TypeInformation<Scan> getProducedType() {
      return Codec.SCAN.info();
    }
  }

  private static final class Lines<T> implements KafkaRecordSerializationSchema<T> {
    private final String topic;
    private final FlinkPipeline.Printer<T> printer;
    private transient JsonBuffer buffer;

    Lines(String topic, FlinkPipeline.Printer<T> printer) {
      this.topic = topic;
      this.printer = printer;
    }

    @Override
    public ProducerRecord<byte[], byte[]> serialize(T value, KafkaSinkContext context, Long time) {
      buffer = buffer == null ? new JsonBuffer() : buffer;
      printer.print(buffer, value);
      return new ProducerRecord<>(topic, buffer.takeBytes());
    }
  }
}

package dev.reprise.flink;

import dev.reprise.api.Envelope;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.flink.api.common.functions.util.ListCollector;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * Hosts the schemas of Flink's Kafka connector, which see keys, headers and timestamps. The job's
 * jar needs that connector. The URL of the input or output chooses the real topic, and a folder has
 * each value as a line.
 */
public final class FlinkKafka {
  private FlinkKafka() {}

  /**
   * Stands for a {@code KafkaSource} with this schema.
   *
   * @param topic what the schema is told
   */
  public static <T> FlinkInput<T> read(
      FlinkJob job,
      String name,
      FlinkType<T> type,
      String topic,
      KafkaRecordDeserializationSchema<T> schema) {
    var context = new SchemaFormat.Opening(schema, new HostedMetrics(job.pipeline));
    UserCode.run(() -> schema.open(context));
    return FlinkInput.ofMessages(
        job,
        name,
        type,
        (message, value) -> {
          List<T> records = new ArrayList<>(1);
          schema.deserialize(
              new Consumed(topic, message, (byte[]) value), new ListCollector<>(records));
          context.metrics().publish();
          return SchemaFormat.only(records, schema);
        });
  }

  /**
   * Stands for a {@code KafkaSink} with this schema.
   *
   * @param topic the one that the schema gives each record
   */
  public static <T> void write(
      FlinkStream<T> records,
      String output,
      String topic,
      KafkaRecordSerializationSchema<T> schema) {
    FlinkStream<T> stream = records.withKnownTimes();
    HostedCall<T> call = HostedCall.open(stream.job, schema, stream.type, stream.timing, false);
    var context =
        NotHosted.beyond(KafkaRecordSerializationSchema.KafkaSinkContext.class, new Object());
    UserCode.run(() -> schema.open(new SchemaFormat.Opening(schema, call.metrics), context));
    stream
        .toSchema()
        .flatMap(
            Produced.class,
            (record, out) ->
                call.run(
                    _ -> {},
                    () -> {
                      var made = schema.serialize(record, context, call.timestamp());
                      if (made != null) {
                        out.emit(Produced.of(made, topic, schema));
                      }
                    }))
        .writeTo(output, Format.envelope(new Values(), Produced::address));
  }

  private static final class Consumed extends ConsumerRecord<byte[], byte[]> {
    Consumed(String topic, Message message, byte @Nullable [] value) {
      super(
          topic,
          0,
          0,
          message.timestamp(),
          message.timestamp() == Message.NO_TIMESTAMP
              ? TimestampType.NO_TIMESTAMP_TYPE
              : TimestampType.CREATE_TIME,
          message.key() == null ? NULL_SIZE : message.key().length,
          value == null ? NULL_SIZE : value.length,
          message.key(),
          value,
          new RecordHeaders(
              message.headers().stream()
                  .<Header>map(it -> new RecordHeader(it.name(), it.value()))
                  .toList()),
          Optional.empty());
    }

    @Override
    public int partition() {
      throw NotHosted.because("ConsumerRecord.partition()", "remove that call from the schema");
    }

    @Override
    public long offset() {
      throw NotHosted.because("ConsumerRecord.offset()", "remove that call from the schema");
    }
  }

  private record Produced(ProducerRecord<byte[], byte[]> record) {
    static Produced of(ProducerRecord<byte[], byte[]> record, String topic, Object schema) {
      if (!record.topic().equals(topic)) {
        throw NotHosted.because(
            "the second topic '%s' of %s".formatted(record.topic(), schema.getClass().getName()),
            "filter the stream, and write each topic as an output of its own");
      } else if (record.partition() != null) {
        throw NotHosted.because(
            "a partition that " + schema.getClass().getName() + " chooses",
            "leave that to the key");
      }
      return new Produced(record);
    }

    void address(Envelope envelope) {
      envelope.key(record.key());
      record.headers().forEach(header -> envelope.header(header.key(), header.value()));
      if (record.timestamp() != null) {
        envelope.timestamp(record.timestamp());
      }
      if (record.value() == null) {
        envelope.tombstone();
      }
    }
  }

  private static final class Values implements Format.Custom<Produced> {
    @Override
    public Produced decode(byte[] bytes) {
      throw new IllegalArgumentException("a KafkaRecordSerializationSchema can't read");
    }

    @Override
    public byte[] encode(Produced produced) {
      return produced.record.value();
    }

    @Override
    public boolean isLines() {
      return true;
    }
  }
}

package dev.reprise.bench.peer.flink;

import com.fasterxml.jackson.databind.ObjectWriter;
import dev.reprise.bench.peer.PartitionMerger;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.Encoder;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.file.sink.FileSink;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.filesystem.bucketassigners.BasePathBucketAssigner;
import org.apache.flink.streaming.api.functions.sink.filesystem.rollingpolicies.OnCheckpointRollingPolicy;

/** Folders of JSON lines as the ends of an ordinary pipeline, with POJO serializers. */
record JsonFolders(StreamExecutionEnvironment env, Path in, String prefix) {

  <T> DataStream<T> read(String input, Class<T> type, PartitionMerger.Decoder<T> decoder) {
    List<File> files = List.of(in.resolve(input).toFile().listFiles());
    return env.fromSource(
        new InterleavedSource<>(PartitionMerger.start(files, null), decoder),
        OrdinaryJobs.aligned(WatermarkStrategy.noWatermarks()),
        input,
        Types.POJO(type));
  }

  <T> void write(String output, ObjectWriter json, DataStream<T> stream) {
    Encoder<T> lines =
        (value, to) -> {
          to.write(json.writeValueAsBytes(value));
          to.write('\n');
        };
    stream
        .sinkTo(
            FileSink.forRowFormat(new org.apache.flink.core.fs.Path(prefix + output), lines)
                .withBucketAssigner(new BasePathBucketAssigner<>())
                .withRollingPolicy(OnCheckpointRollingPolicy.build())
                .build())
        .name(output);
  }
}

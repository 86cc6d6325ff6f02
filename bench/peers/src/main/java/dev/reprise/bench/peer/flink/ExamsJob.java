package dev.reprise.bench.peer.flink;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.reprise.bench.ordinary.Exams.Paper;
import dev.reprise.bench.ordinary.Exams.Sheet;
import dev.reprise.bench.peer.PartitionMerger.Decoder;
import java.time.Duration;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;

/** The pipeline exams, on the same classes, with Jackson and Flink's own serializers. */
final class ExamsJob {
  private static final ObjectReader PAPERS = new ObjectMapper().readerFor(Paper.class);
  private static final ObjectWriter JSON =
      new ObjectMapper().writer().with(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);

  private ExamsJob() {}

  static void define(JsonFolders folders) {
    var papers =
        folders.read(
            "papers",
            Paper.class,
            new Decoder<Paper>(json -> PAPERS.readValue(json), paper -> paper.ts, 5_001));
    folders.write(
        "distinctions", JSON, papers.filter(paper -> paper.marks.getOrDefault("essay", 0) == 40));
    folders.write(
        "subjects",
        JSON,
        papers
            .keyBy(paper -> paper.subject, Types.STRING)
            .window(TumblingEventTimeWindows.of(Duration.ofSeconds(20)))
            .aggregate(new AddUp()));
  }

  private static final class AddUp implements AggregateFunction<Paper, Sheet, Sheet> {
    @Override
    public Sheet createAccumulator() {
      return new Sheet();
    }

    @Override
    public Sheet add(Paper paper, Sheet sheet) {
      return sheet.plus(Sheet.of(paper));
    }

    @Override
    public Sheet merge(Sheet one, Sheet other) {
      return one.plus(other);
    }

    @Override
    public Sheet getResult(Sheet sheet) {
      return sheet;
    }
  }
}

package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.LineWriter;
import dev.reprise.engine.graph.Logic;
import dev.reprise.formats.Formats;
import dev.reprise.formats.decoding.RecordLines;
import dev.reprise.replay.Code;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.describe.CsvTrees;
import dev.reprise.replay.describe.Trees;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a source's lines the fields that their text may not show, as in CSV or a user's own format.
 */
final class DecodedLines {
  private record Reader<T>(RecordLines<T> lines, LineWriter<T> json) {
    static <T> Reader<T> of(Logic.Source<T> source, LogHeader log) {
      return new Reader<>(
          new RecordLines<>(
              Formats.decoders(log.rules())
                  .withJson(
                      source.format(),
                      source.inputType(),
                      type -> JsonLines.reader(type, log.rules()))),
          JsonLines.writer(source.inputType()));
    }

    JsonNode read(Bytes context, Bytes line) {
      lines.context(context);
      T record = lines.read(new ByteReader(line.toArray()));
      var text = new ByteWriter();
      if (record != null) {
        json.write(record, text);
      }
      return Trees.of(Bytes.of(text));
    }
  }

  private final List<Reader<?>> readers = new ArrayList<>();
  private final @Nullable Encoding encoding;
  private Bytes header = Bytes.EMPTY;
  private @Nullable CsvTrees columns;

  DecodedLines(Frame.Opening opening, List<? extends Supplier<PipelineDefinition>> versions) {
    Plan.Operator operator = opening.task().operator();
    this.encoding = operator.encoding();
    for (Supplier<PipelineDefinition> code :
        operator.kind() == Plan.Kind.SOURCE ? versions : List.<Supplier<PipelineDefinition>>of()) {
      if (Code.define(code, opening).stage(operator.name()).logic()
          instanceof Logic.Source<?> source) {
        readers.add(Reader.of(source, opening.header()));
      }
    }
  }

  /**
   * The line as each version of the code reads it, and with all the columns that a header names.
   */
  List<JsonNode> of(Bytes context, Bytes line) {
    List<JsonNode> trees = new ArrayList<>();
    readers.forEach(reader -> addIfGood(() -> reader.read(context, line), trees));
    if (encoding instanceof Encoding.Csv csv
        && context.length() > 0
        && !text(line).equals(text(context))) {
      addIfGood(() -> columns(csv, context).of(text(line)), trees);
    }
    return trees;
  }

  private CsvTrees columns(Encoding.Csv csv, Bytes context) {
    if (columns == null || !header.equals(context)) {
      header = Bytes.of(context.toArray());
      columns = new CsvTrees(csv.separator(), text(context));
    }
    return columns;
  }

  private static String text(Bytes line) {
    return new String(line.toArray(), UTF_8).stripTrailing().replace("\uFEFF", "");
  }

  /** The bug may be that one version can't read the line. */
  private static void addIfGood(Supplier<JsonNode> decode, List<JsonNode> trees) {
    try {
      trees.add(decode.get());
    } catch (BadLine _) {
      // Its text is still searched for the values that other lines have.
    }
  }
}

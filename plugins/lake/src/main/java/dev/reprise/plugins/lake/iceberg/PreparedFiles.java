package dev.reprise.plugins.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;

/**
 * How a node tells the leader of its files. The first line is the table's id. Each snapshot is then
 * an empty line, and a line of Iceberg's JSON for each file.
 */
final class PreparedFiles {
  private PreparedFiles() {}

  static byte[] write(Table table, List<List<ContentFile<?>>> snapshots) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new OutputStreamWriter(new GZIPOutputStream(bytes), UTF_8)) {
      out.write(table.uuid() + "\n");
      for (List<ContentFile<?>> files : snapshots) {
        out.write("\n");
        for (ContentFile<?> file : files) {
          out.write(ContentFileParser.toJson(file, table.specs().get(file.specId())) + "\n");
        }
      }
    }
    return bytes.toByteArray();
  }

  static List<List<ContentFile<?>>> read(Table table, byte[] prepared) throws IOException {
    List<String> lines;
    try (var in = new GZIPInputStream(new ByteArrayInputStream(prepared))) {
      lines = new String(in.readAllBytes(), UTF_8).lines().toList();
    }
    if (!lines.getFirst().equals(table.uuid().toString())) {
      throw new IOException(table.name() + " was replaced while its files were written");
    }
    List<List<ContentFile<?>>> snapshots = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      if (line.isEmpty()) {
        snapshots.add(new ArrayList<>());
      } else {
        snapshots.getLast().add(JsonUtil.parse(line, json -> fileOf(json, table)));
      }
    }
    return snapshots;
  }

  /** Iceberg writes a partition's NaN or infinity as text, and then takes only a number there. */
  private static ContentFile<?> fileOf(JsonNode json, Table table) {
    PartitionSpec spec = requireNonNull(table.specs().get(json.path("spec-id").intValue()));
    List<Types.NestedField> fields = spec.partitionType().fields();
    for (int i = 0; i < fields.size(); i++) {
      Type type = fields.get(i).type();
      if ((type instanceof Types.FloatType || type instanceof Types.DoubleType)
          && json.get("partition") instanceof ArrayNode values
          && values.path(i).isTextual()) {
        values.set(i, Double.parseDouble(values.get(i).textValue()));
      }
    }
    return ContentFileParser.fromJson(json, table.specs());
  }
}

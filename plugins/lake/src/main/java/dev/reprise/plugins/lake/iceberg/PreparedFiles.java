package dev.reprise.plugins.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import org.apache.iceberg.Table;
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
        snapshots
            .getLast()
            .add(JsonUtil.parse(line, json -> ContentFileParser.fromJson(json, table.specs())));
      }
    }
    return snapshots;
  }
}

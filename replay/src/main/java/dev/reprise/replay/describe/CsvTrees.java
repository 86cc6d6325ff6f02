package dev.reprise.replay.describe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageLines;
import dev.reprise.formats.CsvRows;
import dev.reprise.store.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Staged rows of CSV as JSON trees, with a field for each column. One thread owns it. */
public final class CsvTrees {
  /** A cell's text, which may stand for a number, since CSV has no types. */
  public static final class Cell extends TextNode {
    private static final long serialVersionUID = 1;

    private Cell(String text) {
      super(text);
    }
  }

  private final CsvRows rows;
  private final List<String> names;

  public CsvTrees(char separator, String header) {
    rows = new CsvRows(separator);
    names = rows.split(header).stream().map(String::valueOf).toList();
  }

  /** A row that has a line feed in it, or an envelope, is staged as a message. */
  public JsonNode of(String line) {
    Bytes value = new MessageLines.Reader().read(new ByteReader(line.getBytes(UTF_8))).value();
    JsonNode row = value == null ? Json.MAPPER.nullNode() : row(new String(value.toArray(), UTF_8));
    return MessageTrees.of(line) instanceof ObjectNode message ? message.set("value", row) : row;
  }

  private JsonNode row(String text) {
    List<@Nullable String> cells = rows.split(text);
    ObjectNode tree = Json.MAPPER.createObjectNode();
    for (int i = 0; i < Math.min(cells.size(), names.size()); i++) {
      String cell = cells.get(i);
      if (cell != null && (cell.startsWith("{") || cell.startsWith("["))) {
        tree.set(names.get(i), Trees.of(cell));
      } else {
        tree.set(names.get(i), cell == null ? tree.nullNode() : new Cell(cell));
      }
    }
    return tree;
  }
}

package dev.reprise.formats;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.record.MessageLines;
import dev.reprise.formats.decoding.UnreadableLine;
import dev.reprise.store.Checked;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The records of one input that someone has chosen as dead letters. They are listed in a parameter,
 * so the manifest and every log record the choice, and a replay makes it again.
 *
 * <pre>
 * a line for each record: its position, a space, its CRC32C in hex, a space, its partition's name
 * </pre>
 */
public final class SetAside {
  /** The output that they go to if the code names none. */
  public static final String OUTPUT = "dead-letters";

  /** The parameter with the ids, between commas, that a registry is known to be right to lack. */
  static final String MISSING_SCHEMAS = "reprise.missing-schemas";

  /** A record's bytes, and its offset if it has one or else its line's number. */
  public record Found(long position, boolean isOffset, Bytes value) {
    /** Moves past the line at the cursor, whatever is in it. */
    public static Found read(long number, ByteReader line) {
      int start = line.position();
      UnreadableLine.enter(line);
      try {
        var message = new MessageLines.Reader().read(line);
        long offset = message.offset();
        return new Found(
            offset == MessageLines.NO_OFFSET ? number : offset,
            offset != MessageLines.NO_OFFSET,
            Objects.requireNonNullElse(message.value(), Bytes.EMPTY));
      } catch (BadLine e) {
        int feed = line.array()[line.position() - 1] == '\n' ? 1 : 0;
        return new Found(number, false, new Bytes(line.array(), start, line.position() - feed));
      }
    }

    /** Where it is, in words. */
    public String placeIn(String partition) {
      return partition + (isOffset ? " offset " : " line ") + position;
    }

    /** How the list names it. */
    public String mark(String partition) {
      int crc = Checked.crc32c(value.array(), value.from(), value.length());
      return position + " " + Integer.toHexString(crc) + " " + partition;
    }
  }

  private final Set<String> marks = new HashSet<>();
  private final Set<String> partitions = new HashSet<>();

  private final List<String> missingSchemas;

  public SetAside(String input, Map<String, String> parameters) {
    missingSchemas = List.of(parameters.getOrDefault(MISSING_SCHEMAS, "").split(" *, *"));
    for (String mark : parameters.getOrDefault(parameter(input), "").lines().toList()) {
      marks.add(mark);
      partitions.add(mark.substring(mark.indexOf(' ', mark.indexOf(' ') + 1) + 1));
    }
  }

  public static String parameter(String input) {
    return "reprise.dead-letters." + input;
  }

  public boolean isEmpty() {
    return marks.isEmpty();
  }

  /** Whether the fault is surely the record's, rather than its registry's. */
  public boolean isToBlame(BadLine problem) {
    String id = problem.missingSchema();
    return id == null || missingSchemas.contains(id);
  }

  /** Whether the line at the cursor is one of them. The cursor stays. */
  public boolean has(String partition, long number, ByteReader line) {
    if (!partitions.contains(partition)) {
      return false;
    }
    int start = line.position();
    Found found = Found.read(number, line);
    line.position(start);
    return marks.contains(found.mark(partition));
  }
}

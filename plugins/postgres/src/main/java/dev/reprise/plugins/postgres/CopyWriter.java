package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.TableRow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** One {@code COPY FROM STDIN}, in its text format. The server works while rows are still added. */
final class CopyWriter implements AutoCloseable {
  private static final int SEND_BYTES = 32 << 10;
  private static final int SCALAR_BYTES = 48;

  /** No UTF-8 has it, so the server refuses the row. */
  private static final byte INVALID = (byte) 0xFF;

  private final CopyIn copy;
  private byte[] buffer = new byte[2 * SEND_BYTES];
  private int size;

  interface Rows {
    void readInto(TableRow.Receiver receiver) throws IOException;
  }

  /** {@code target} is a table with its columns. It throws if the server refuses any row. */
  static void copy(
      Connection connection, String target, Rows rows, BiConsumer<TableRow, CopyWriter> fields)
      throws SQLException, IOException {
    try (var writer = new CopyWriter(connection, target)) {
      rows.readInto(row -> {
        fields.accept(row, writer);
        writer.endRow();
      });
      writer.copy.writeToCopy(writer.buffer, 0, writer.size);
      writer.copy.endCopy();
    }
  }

  private CopyWriter(Connection connection, String target) throws SQLException {
    copy =
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + target + " FROM STDIN");
  }

  /** Adds a field for each of the columns. */
  void add(TableRow row, ColumnFit fit) {
    List<RowSchema.Field> fields = fit.schema().columns();
    for (int i = 0; i < fields.size(); i++) {
      Object value = row.values().get(i);
      // The commonest values go straight to the buffer.
      if (value instanceof Long || value instanceof Integer) {
        add(((Number) value).longValue());
      } else if (value instanceof LocalDateTime time && time.getYear() > 0) {
        add(time, false);
      } else if (value instanceof Instant time && time.getEpochSecond() >= 0) {
        add(
            LocalDateTime.ofEpochSecond(time.getEpochSecond(), time.getNano(), ZoneOffset.UTC),
            true);
      } else {
        add(value == null ? null : ValueText.of(value, fields.get(i).type(), fit.columns().get(i)));
      }
    }
    if (fit.hasId()) {
      add(row.id());
    }
  }

  void add(@Nullable String field) {
    if (field == null) {
      reserve(3);
      addEscape('N');
    } else {
      byte[] bytes = field.getBytes(UTF_8);
      reserve(2 * bytes.length + 2);
      boolean mayBeReplaced = false;
      for (byte next : bytes) {
        switch (next) {
          case '\\' -> addEscape('\\');
          case '\n' -> addEscape('n');
          case '\r' -> addEscape('r');
          case '\t' -> addEscape('t');
          default -> {
            mayBeReplaced |= next == '?';
            buffer[size++] = next;
          }
        }
      }
      // The JDK writes a question mark for half a surrogate pair, which would merge keys.
      if (mayBeReplaced && !new String(bytes, UTF_8).equals(field)) {
        buffer[size++] = INVALID;
      }
    }
    buffer[size++] = '\t';
  }

  void add(long number) {
    reserve(SCALAR_BYTES);
    if (number < 0) {
      buffer[size++] = '-';
    }
    addDigits(number, 1, '\t');
  }

  private void add(LocalDateTime time, boolean inUtc) {
    reserve(SCALAR_BYTES);
    addDigits(time.getYear(), 4, '-');
    addDigits(time.getMonthValue(), 2, '-');
    addDigits(time.getDayOfMonth(), 2, 'T');
    addDigits(time.getHour(), 2, ':');
    addDigits(time.getMinute(), 2, ':');
    addDigits(time.getSecond(), 2, '.');
    boolean millis = time.getNano() % 1_000_000 == 0;
    addDigits(time.getNano() / (millis ? 1_000_000 : 1), millis ? 3 : 9, inUtc ? 'Z' : '\t');
    if (inUtc) {
      buffer[size++] = '\t';
    }
  }

  /** Adds at least so many digits, with no sign, and then one more character. */
  private void addDigits(long number, int least, char after) {
    int count = 1;
    for (long rest = number / 10; rest != 0; rest /= 10) {
      count++;
    }
    int start = size;
    size += Math.max(count, least);
    long rest = number;
    for (int at = size - 1; at >= start; at--, rest /= 10) {
      buffer[at] = (byte) ('0' + Math.abs(rest % 10));
    }
    buffer[size++] = (byte) after;
  }

  private void addEscape(char letter) {
    buffer[size++] = '\\';
    buffer[size++] = (byte) letter;
  }

  private void reserve(int bytes) {
    if (size + bytes > buffer.length) {
      buffer = Arrays.copyOf(buffer, size + bytes + SEND_BYTES);
    }
  }

  private void endRow() throws IOException {
    buffer[size - 1] = '\n';
    if (size >= SEND_BYTES) {
      try {
        copy.writeToCopy(buffer, 0, size);
      } catch (SQLException e) {
        throw new IOException(e.getMessage(), e);
      }
      size = 0;
    }
  }

  @Override
  public void close() throws SQLException {
    if (copy.isActive()) {
      copy.cancelCopy();
    }
  }
}

package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.FieldDefaults;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.decoding.Decoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a row of CSV. Its context is its file's header, or nothing if columns go by position. */
final class CsvDecoder<T> implements Decoder<T> {
  private static final int ABSENT = -1;

  private final Codec<T> codec;
  private final Shape shape;
  private final FieldDefaults defaults;
  private final List<CsvColumn> columns;
  private final boolean exact;
  private final boolean mayAllBeEmpty;
  private final boolean mayAllBeNull;
  private final boolean mayBeBlank;
  private final char separator;
  private final CsvRows rows;
  private final ByteWriter encoded = new ByteWriter();
  private Bytes context = Bytes.EMPTY;

  /** For each field, its cell. Null until the header has been found good. */
  private int @Nullable [] cellOf;

  /** The cells of the row in hand, encoded. */
  private final ByteWriter given = new ByteWriter();

  private int width;
  private int[] starts = {};
  private @Nullable String header;

  CsvDecoder(Format.Csv format, Class<T> type, int rules) {
    this.codec = Codecs.of(type);
    this.shape = Shape.of(codec.schema());
    this.defaults = FieldDefaults.of(type, rules);
    this.columns = CsvColumn.of(codec, rules, defaults);
    this.exact = Rule.DECODING.isIn(rules);
    this.mayAllBeEmpty = columns.stream().allMatch(CsvColumn::mayBeEmpty);
    this.mayAllBeNull = columns.stream().allMatch(CsvColumn::nullable);
    this.mayBeBlank = columns.stream().allMatch(it -> it.mayBeEmpty() || it.isCharacter());
    this.separator = format.separator();
    this.rows = new CsvRows(format.separator());
  }

  @Override
  public void context(Bytes next) {
    if (!next.equals(context)) {
      context = Bytes.of(next.toArray());
      cellOf = null;
    }
  }

  @Override
  public @Nullable T decode(Bytes bytes) {
    boolean ended = exact && bytes.length() > 0 && bytes.array()[bytes.to() - 1] == '\n';
    return decode(
        ended ? new Bytes(bytes.array(), bytes.from(), bytes.to() - 1) : bytes,
        context.length() > 0);
  }

  @Override
  public @Nullable T decodeLine(Bytes bytes) {
    return decode(bytes, true);
  }

  private @Nullable T decode(Bytes bytes, boolean inFile) {
    // Which way a row is read must not depend on the rows before it, which a replay may not have.
    if (exact && cellOf == null && !isPassedOver(byteWise(bytes))) {
      cellOf = readHeader();
    }
    // A row is read only once if a default may run a constructor.
    T plain = cellOf == null || !defaults.isEmpty() ? null : decodePlain(bytes, cellOf);
    return plain != null ? plain : decodeAny(bytes, inFile);
  }

  /** A row with a character for each byte, since only the cells that are used need be UTF-8. */
  private static String byteWise(Bytes row) {
    int from = TextLines.afterByteOrderMark(row.array(), row.from(), row.to());
    int to = row.to() > from && row.array()[row.to() - 1] == '\r' ? row.to() - 1 : row.to();
    return new String(row.array(), from, to - from, ISO_8859_1);
  }

  private String text(String cell) {
    return exact ? TextLines.text(Bytes.of(cell.getBytes(ISO_8859_1))) : cell;
  }

  private boolean isPassedOver(String row) {
    return row.isEmpty() || (row.isBlank() && !mayBeBlank);
  }

  /** Reads a good row without quotes where it lies, and leaves any other to the parser. */
  private @Nullable T decodePlain(Bytes bytes, int[] cells) {
    byte[] array = bytes.array();
    int to = bytes.to();
    // A first byte beyond ASCII may start a byte order mark.
    if (bytes.length() <= width
        || array[bytes.from()] <= ' '
        || bytes.equals(context)
        || TextLines.find(array, bytes.from(), to, '"', '\r') < to) {
      return null;
    }
    starts[0] = bytes.from();
    for (int cell = 0; cell < width; cell++) {
      int end = TextLines.find(array, starts[cell], to, separator, '\n');
      if ((end == to) != (cell == width - 1) || (end < to && array[end] == '\n')) {
        return null;
      }
      starts[cell + 1] = end + 1;
    }
    encoded.clear();
    try {
      for (int i = 0; i < cells.length; i++) {
        if (cells[i] == ABSENT) {
          columns.get(i).parse(null, encoded);
        } else {
          columns.get(i).parse(array, starts[cells[i]], starts[cells[i] + 1] - 1, encoded);
        }
      }
      return Canonical.read(codec, encoded);
    } catch (BadLine | Malformed e) {
      return null;
    }
  }

  private @Nullable T decodeAny(Bytes bytes, boolean inFile) {
    String row = exact ? byteWise(bytes) : TextLines.line(bytes);
    if (isPassedOver(row)) {
      return null;
    }
    if (cellOf == null) {
      cellOf = readHeader();
    }
    if (row.equals(exact ? byteWise(context) : header)) {
      return null;
    }
    List<@Nullable String> cells = rows.split(row);
    // Reprise quotes an empty string, so it writes only separators for a record of nulls alone.
    boolean emptyIsRecord =
        (exact && inFile) ? mayAllBeNull && cells.size() == width : mayAllBeEmpty;
    if ((cells.getFirst() == null && !emptyIsRecord && cells.stream().allMatch(Objects::isNull))
        || (exact && cells.size() != width && row.isBlank())) {
      return null;
    }
    if (cells.size() != width) {
      String problem =
          "it has %d cells, but the %s has %d"
              .formatted(cells.size(), header == null ? "record" : "header", width);
      throw cells.size() < width ? BadLine.lackingCells(problem) : new BadLine(problem);
    }
    return recordOf(cells, cellOf);
  }

  private T recordOf(List<@Nullable String> cells, int[] cellOf) {
    given.clear();
    int[] bounds = new int[cellOf.length + 1];
    for (int i = 0; i < cellOf.length; i++) {
      try {
        if (cellOf[i] != ABSENT) {
          String cell = cells.get(cellOf[i]);
          columns.get(i).parse(cell == null ? null : text(cell), given);
        }
      } catch (BadLine e) {
        throw e.inField(columns.get(i).field.jsonName());
      }
      bounds[i + 1] = given.size();
    }
    encoded.clear();
    FieldDefaults.Lacking lacking =
        defaults.lackingIn(
            shape,
            i -> cellOf[i] == ABSENT ? null : new Bytes(given.array(), bounds[i], bounds[i + 1]));
    for (int i = 0; i < cellOf.length; i++) {
      if (cellOf[i] == ABSENT) {
        lacking.write(i, shape.member(i).jsonName(), encoded);
      } else {
        encoded.write(given.array(), bounds[i], bounds[i + 1] - bounds[i]);
      }
    }
    return Canonical.read(codec, encoded);
  }

  private int[] readHeader() {
    header = context.length() == 0 ? null : TextLines.line(context);
    if (header == null) {
      width = columns.size();
      starts = new int[width + 1];
      return IntStream.range(0, width).toArray();
    }
    List<String> names = new ArrayList<>();
    rows.split(header).forEach(name -> names.add(name == null ? "" : name));
    width = names.size();
    starts = new int[width + 1];
    if (width > 1 && names.stream().skip(1).allMatch(name -> name.startsWith(" "))) {
      throw new BadLine(
          "the header has a space after each separator, which in a row would be taken for part of"
              + " the next cell; save the file without them");
    }
    int[] found = columns.stream().mapToInt(column -> find(column.field, names)).toArray();
    boolean none = Arrays.stream(found).allMatch(cell -> cell == ABSENT);
    for (int i = 0; i < found.length; i++) {
      if (found[i] == ABSENT
          && (none || !(columns.get(i).nullable() || defaults.mayHave(shape, i)))) {
        throw new BadLine(
            "the header has no column %s, only %.300s%s"
                .formatted(
                    columns.get(i).field.jsonName(),
                    names,
                    none
                        ? ". It must be the file's first row; for other files, see Format.csv()"
                            + ".separatedBy(..) and .withoutHeader()"
                        : ""));
      }
    }
    return found;
  }

  /** "Scan ID" is the column of {@code scanId}, unless another has exactly that field's name. */
  private static int find(Shape.Member field, List<String> names) {
    int exact = only(field, names, field.jsonName()::equals);
    return exact != ABSENT
        ? exact
        : only(field, names, name -> plain(name).equals(plain(field.jsonName())));
  }

  private static int only(Shape.Member field, List<String> names, Predicate<String> matches) {
    int[] found =
        IntStream.range(0, names.size()).filter(i -> matches.test(names.get(i))).toArray();
    if (found.length > 1) {
      throw new BadLine("the header has the column " + field.jsonName() + " twice");
    }
    return found.length == 0 ? ABSENT : found[0];
  }

  private static String plain(String name) {
    return name.replaceAll("[\\h_-]", "").toLowerCase(Locale.ROOT);
  }
}

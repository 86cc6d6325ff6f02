package dev.reprise.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.Message;
import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.Rule;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.OutputRows;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses a staged line that its sink could never write. One thread owns each instance. */
public final class LimitCheck {
  private static final int SHOWN_CHARACTERS = 60;

  private record Rows(StagedRows staged, LimitScreen ofValue, LimitScreen ofKey) {
    boolean surelyFit(MessageLines.Reader line) {
      Bytes value = line.value();
      return value == null ? ofKey.passes(requireNonNull(line.key())) : ofValue.passes(value);
    }
  }

  private record Header(Bytes name, int bytesThatFit) {
    static Header of(ColumnLimit limit) {
      String name = limit.path().getFirst();
      return new Header(
          Bytes.of(name.getBytes(UTF_8)),
          limit.measure() == ColumnLimit.Measure.FOLDER_NAME
              ? PartitionPath.bytesThatFit(name)
              : -1);
    }
  }

  private final String output;
  private final List<ColumnLimit> limits;
  private final @Nullable Rows rows;
  private final @Nullable MessageSizeCheck size;

  /** What is limited if the records are not rows. */
  private final List<Header> headers;

  private final MessageLines.Reader line = new MessageLines.Reader();
  private final ByteReader in = new ByteReader();

  /**
   * {@code stored} came from {@link #toStore}. {@code finisher} turns staged messages into
   * published ones.
   */
  public LimitCheck(
      String output,
      @Nullable OutputRows itsRows,
      UnaryOperator<Sink.Receiver> finisher,
      String stored) {
    this.output = output;
    List<ColumnLimit> all;
    try {
      all = List.of(Json.parse(stored.getBytes(UTF_8), ColumnLimit[].class));
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "the limits of the output '" + output + "' are damaged", e);
    }
    size =
        all.stream()
            .filter(LimitCheck::isOfSize)
            .findFirst()
            .map(it -> new MessageSizeCheck(output, finisher, it))
            .orElse(null);
    limits = all.stream().filter(it -> !isOfSize(it)).toList();
    headers = limits.stream().map(Header::of).toList();
    if (itsRows == null || limits.isEmpty()) {
      rows = null;
      return;
    }
    var staged = new StagedRows(itsRows);
    RowSchema schema = staged.schema();
    List<Field> key =
        schema.key().stream().map(it -> schema.columns().get(schema.indexOf(it))).toList();
    rows = new Rows(staged, LimitScreen.of(schema.columns(), limits), LimitScreen.of(key, limits));
  }

  private static boolean isOfSize(ColumnLimit limit) {
    return limit.measure() == ColumnLimit.Measure.MESSAGE_BYTES;
  }

  /** A sink's limits as a plan keeps them, which is null if there are none. */
  public static @Nullable String toStore(List<ColumnLimit> limits) {
    return limits.isEmpty() ? null : new String(Json.bytes(limits), UTF_8);
  }

  /** Throws {@link IllegalArgumentException} unless the last of the lines, at that place, fits. */
  public void check(ByteWriter lines, int start) {
    boolean small = size == null || size.surelyFits(lines.size() - start);
    if (small && limits.isEmpty()) {
      return;
    }
    line.read(in.reset(lines.array(), start, lines.size()));
    if (!small || !(rows == null ? hasShortHeaders() : rows.surelyFit(line))) {
      check(line.message());
    }
  }

  /** The same for a message that this code may not have written. */
  public void check(Message message) {
    if (size != null) {
      size.check(message);
    }
    if (rows != null) {
      checkRow(rows.staged.schema(), rows.staged.read("", message));
      return;
    }
    for (ColumnLimit limit : limits) {
      byte[] header = message.headerBytes(limit.path().getFirst());
      checkValue(limit, header == null ? null : new String(header, UTF_8));
    }
  }

  private boolean hasShortHeaders() {
    for (Header each : headers) {
      Bytes value = line.header(each.name);
      if ((value == null ? 0 : value.length()) > each.bytesThatFit) {
        return false;
      }
    }
    return true;
  }

  /** The rows of a fix that is being replayed may lack a limit's column. */
  private void checkRow(RowSchema schema, TableRow row) {
    for (ColumnLimit limit : limits) {
      if (row.change() != TableRow.Change.DELETE
          || schema.key().contains(limit.path().getFirst())) {
        checkPart(limit, 0, RowSchema.TypeName.ROW, schema.columns(), row.values());
      }
    }
  }

  private void checkPart(
      ColumnLimit limit, int depth, RowSchema.TypeName type, List<Field> parts, Object whole) {
    int place = parts.stream().map(Field::name).toList().indexOf(limit.path().get(depth));
    if (place < 0) {
      return;
    }
    Iterable<?> values =
        switch (type) {
          case LIST -> (List<?>) whole;
          case MAP -> place == 0 ? ((Map<?, ?>) whole).keySet() : ((Map<?, ?>) whole).values();
          default -> ((List<?>) whole).subList(place, place + 1);
        };
    RowSchema.Type inner = parts.get(place).type();
    for (Object value : values) {
      if (depth == limit.path().size() - 1) {
        checkValue(limit, value);
      } else if (value != null) {
        checkPart(limit, depth + 1, inner.name(), inner.parts(), value);
      }
    }
  }

  /**
   * The stored limits that every node of a cluster at that feature level knows, or null if none.
   */
  public static @Nullable String atLevel(String stored, int level) throws IOException {
    return toStore(
        Stream.of(Json.parse(stored.getBytes(UTF_8), ColumnLimit[].class))
            .filter(it ->
                switch (it.measure()) {
                  case UTF_8 -> Rule.WHOLE_CHARACTERS.isIn(level);
                  case MESSAGE_BYTES -> Gate.MESSAGE_SIZES.isOpenAt(level);
                  default -> true;
                })
            .toList());
  }

  private void checkValue(ColumnLimit limit, @Nullable Object value) {
    if (!fits(limit, value)) {
      throw new IllegalArgumentException(
          "the output '%s' can't hold %s in its column '%s', which is %s"
              .formatted(output, shown(value), String.join(".", limit.path()), limit.type()));
    }
  }

  private static boolean fits(ColumnLimit limit, @Nullable Object value) {
    return switch (limit.measure()) {
      case NOT_NULL -> value != null;
      case MESSAGE_BYTES -> true;
      case UTF_8 ->
          !(value instanceof String text) || text.codePoints().noneMatch(Utf8::isSurrogate);
      case FOLDER_NAME -> PartitionPath.canName(limit.path().getFirst(), value);
      case CHARACTERS ->
          !(value instanceof String text)
              || (text.codePoints()
                      .noneMatch(it -> it == 0 || Character.getType(it) == Character.SURROGATE)
                  && isWithin(limit, BigDecimal.valueOf(lengthWithoutPadding(text))));
      case NUMBER ->
          switch (value) {
            case BigDecimal number -> isWithin(limit, number);
            case Number number when Double.isFinite(number.doubleValue()) ->
                isWithin(limit, new BigDecimal(number.toString()));
            case Number number -> Double.isNaN(number.doubleValue());
            case null, default -> true;
          };
      // A server rounds a number's digits, which can differ from rounding its binary value.
      case FLOAT ->
          !(value instanceof Number number)
              || survives(number, Float.parseFloat(number.toString()));
      case DOUBLE -> !(value instanceof Number number) || survives(number, number.doubleValue());
      case SECONDS -> {
        Instant time =
            switch (value) {
              case Instant it -> it;
              case LocalDateTime it -> it.toInstant(ZoneOffset.UTC);
              case LocalDate it -> it.atStartOfDay().toInstant(ZoneOffset.UTC);
              case null, default -> null;
            };
        yield time == null || isWithin(limit, ColumnLimit.seconds(time));
      }
    };
  }

  /** Whether rounding has neither overflowed nor underflowed to zero. */
  private static boolean survives(Number number, double rounded) {
    if (rounded != 0 && !Double.isInfinite(rounded)) {
      return true;
    }
    return number instanceof BigDecimal exact
        ? exact.signum() == 0
        : number.doubleValue() == rounded;
  }

  /** SQL cuts off spaces that are beyond a column's length, with no complaint. */
  private static int lengthWithoutPadding(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.codePointCount(0, end);
  }

  private static boolean isWithin(ColumnLimit limit, BigDecimal measure) {
    return measure.compareTo(limit.above()) > 0 && measure.compareTo(limit.below()) < 0;
  }

  private static String shown(@Nullable Object value) {
    if (!(value instanceof String text)) {
      return String.valueOf(value);
    }
    return text.length() > SHOWN_CHARACTERS
        ? shown(text.substring(0, SHOWN_CHARACTERS)) + "..."
        : new String(Json.bytes(text), UTF_8);
  }
}

package dev.reprise.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.Json;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/**
 * Tells from a row's JSON, without decoding it, that its values are well within their limits. It
 * passes no row that does not fit, and leaves those that it doubts to {@link LimitCheck}.
 */
@FunctionalInterface
interface LimitScreen {
  int DOUBT = -1;

  long SECONDS_A_YEAR = 31_556_952;

  /** A number of so many digits and no exponent is neither too large nor too small for a float. */
  int DIGITS_IN_FLOAT_RANGE = 38;

  /** Returns where the value at that place ends, or {@link #DOUBT}. The JSON has no spacing. */
  int scan(byte[] json, int at);

  default boolean passes(Bytes json) {
    return scan(json.array(), json.from()) != DOUBT;
  }

  static LimitScreen of(List<Field> columns, List<ColumnLimit> limits) {
    List<String> names = columns.stream().map(Field::name).toList();
    int last = limits.stream().mapToInt(it -> names.indexOf(it.path().getFirst())).max().orElse(-1);
    return row(columns.subList(0, last + 1), limits, 0);
  }

  private static LimitScreen row(List<Field> fields, List<ColumnLimit> limits, int depth) {
    LimitScreen[] members =
        fields.stream().map(it -> field(it, limits, depth)).toArray(LimitScreen[]::new);
    var starts = new byte[members.length][];
    Arrays.setAll(
        starts,
        i ->
            ((i == 0 ? "{" : ",") + new String(Json.bytes(fields.get(i).name()), UTF_8) + ":")
                .getBytes(UTF_8));
    return (json, start) -> {
      int at = start;
      for (int i = 0; i < members.length && at != DOUBT; i++) {
        int value = at + starts[i].length;
        boolean isNext =
            value < json.length && Arrays.equals(json, at, value, starts[i], 0, starts[i].length);
        at = isNext ? members[i].scan(json, value) : DOUBT;
      }
      return at == DOUBT ? DOUBT : at + 1;
    };
  }

  private static LimitScreen list(LimitScreen element) {
    return (json, start) -> {
      int at = json[start + 1] == ']' ? start + 1 : start;
      while (at != DOUBT && json[at] != ']') {
        at = element.scan(json, at + 1);
      }
      return at == DOUBT ? DOUBT : at + 1;
    };
  }

  private static LimitScreen field(Field field, List<ColumnLimit> all, int depth) {
    List<ColumnLimit> own =
        all.stream()
            .filter(it -> it.path().size() > depth && it.path().get(depth).equals(field.name()))
            .toList();
    LimitScreen present = present(field, own, depth + 1);
    boolean required =
        own.stream()
            .anyMatch(it ->
                it.path().size() == depth + 1 && it.measure() == ColumnLimit.Measure.NOT_NULL);
    return !field.nullable()
        ? present
        : (json, at) ->
            json[at] != 'n' ? present.scan(json, at) : required ? DOUBT : at + "null".length();
  }

  private static LimitScreen present(Field field, List<ColumnLimit> all, int depth) {
    List<ColumnLimit> limits =
        all.stream()
            .filter(it -> it.path().size() > depth || it.measure() != ColumnLimit.Measure.NOT_NULL)
            .toList();
    if (limits.isEmpty()) {
      return LimitScreen::endOfValue;
    }
    List<Field> parts = field.type().parts();
    return switch (field.type().name()) {
      case ROW -> parts.isEmpty() ? LimitScreen::endOfValue : row(parts, limits, depth);
      case LIST -> list(field(parts.getFirst(), limits, depth));
      case MAP, JSON -> (_, _) -> DOUBT;
      default -> limits.size() == 1 ? scalar(limits.getFirst()) : (_, _) -> DOUBT;
    };
  }

  private static LimitScreen scalar(ColumnLimit limit) {
    return switch (limit.measure()) {
      case NUMBER -> number(limit.below().min(limit.above().negate()));
      case FLOAT, DOUBLE -> (json, at) -> plainScalar(json, at, DIGITS_IN_FLOAT_RANGE);
      case SECONDS -> time(year(limit.above()) + 2, year(limit.below()) - 2);
      case CHARACTERS -> text(limit.above().signum() < 0 ? limit.below().longValue() - 1 : -1);
      case UTF_8 -> text(Long.MAX_VALUE);
      case MESSAGE_BYTES -> throw new IllegalArgumentException("a message's size is no column's");
      case FOLDER_NAME -> {
        int most = PartitionPath.bytesThatFit(limit.path().getFirst());
        LimitScreen text = text(most);
        yield (json, at) -> json[at] == '"' ? text.scan(json, at) : plainScalar(json, at, most);
      }
      case NOT_NULL -> LimitScreen::endOfValue;
    };
  }

  /** Passes a number that has fewer whole digits than the bound. */
  private static LimitScreen number(BigDecimal bound) {
    int most = bound.signum() > 0 ? bound.precision() - bound.scale() - 1 : 0;
    return (json, start) -> {
      int first = json[start] == '-' ? start + 1 : start;
      int at = first;
      while (isDigit(json[at])) {
        at++;
      }
      return at == first || at - first > most ? DOUBT : plainScalar(json, at, Integer.MAX_VALUE);
    };
  }

  /** Passes the rest of a scalar that has no quotes and no exponent. */
  private static int plainScalar(byte[] json, int start, int most) {
    int at = start;
    for (; json[at] != ',' && json[at] != '}' && json[at] != ']'; at++) {
      if ((json[at] == 'E' || json[at] == 'e') && isDigit(json[at - 1])) {
        return DOUBT;
      }
    }
    return at - start > most ? DOUBT : at;
  }

  /** It is right to within one. */
  private static long year(BigDecimal seconds) {
    return 1970 + (long) Math.floor(seconds.doubleValue() / SECONDS_A_YEAR);
  }

  private static LimitScreen time(long firstYear, long lastYear) {
    return (json, start) -> {
      int year = 0;
      int at = start + 1;
      for (; json[start] == '"' && isDigit(json[at]); at++) {
        year = year * 10 + json[at] - '0';
      }
      return at == start + "\"1970".length()
              && json[at] == '-'
              && year >= firstYear
              && year <= lastYear
          ? endOfString(json, start)
          : DOUBT;
    };
  }

  /** Passes a string of at most so many bytes that has no character spelt by its number. */
  private static LimitScreen text(long most) {
    return (json, start) -> {
      if (json[start] != '"') {
        return DOUBT;
      }
      int at = start + 1;
      for (; json[at] != '"'; at++) {
        if (json[at] == '\\' && json[++at] == 'u') {
          return DOUBT;
        }
      }
      return at - start - 1 > most ? DOUBT : at + 1;
    };
  }

  private static boolean isDigit(byte next) {
    return next >= '0' && next <= '9';
  }

  private static int endOfString(byte[] json, int quote) {
    int at = quote + 1;
    while (json[at] != '"') {
      at += json[at] == '\\' ? 2 : 1;
    }
    return at + 1;
  }

  private static int endOfValue(byte[] json, int start) {
    int depth = 0;
    for (int at = start; ; ) {
      byte next = json[at];
      if (next == '{' || next == '[') {
        depth++;
      } else if (next == '}' || next == ']') {
        depth--;
      }
      if (depth < 0 || (depth == 0 && next == ',')) {
        return at;
      }
      at = next == '"' ? endOfString(json, at) : at + 1;
    }
  }
}

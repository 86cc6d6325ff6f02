package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.TimeRole;
import dev.reprise.sql.compile.flow.Translation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The two columns of a flow that hold the bounds of each row's window. */
record WindowColumns(RowFlow flow, int start, int end) {
  /** Null unless both bounds are among these columns. */
  static @Nullable WindowColumns among(RowFlow flow, List<Integer> columns) {
    Optional<Integer> start =
        columns.stream().filter(it -> flow.has(it, TimeRole.WINDOW_START)).findFirst();
    Optional<Integer> end =
        columns.stream().filter(it -> flow.has(it, TimeRole.WINDOW_END)).findFirst();
    return start.isPresent() && end.isPresent()
        ? new WindowColumns(flow, start.get(), end.get())
        : null;
  }

  /** The code for the last epoch millisecond of a window that has this end. */
  static String lastMillis(Translation t, Object end, boolean zoned) {
    return zoned
        ? "Zones.lastMillisBefore(%s, %s)".formatted(end, t.casts().zoneRules())
        : "(Micros.toMillis(%s) - 1)".formatted(end);
  }

  TimeRole role() {
    return Objects.requireNonNull(flow.roles().get(end));
  }

  /** A Java function from a row to the watermark that closes its window, with this delay. */
  String closesAt(Translation t, long delayMillis) {
    return "r -> %s + %dL"
        .formatted(lastMillis(t, flow.row().get("r", end), role().zoned()), delayMillis);
  }

  String closesAt(Translation t) {
    return closesAt(t, role().delayMillis());
  }

  /**
   * The roles in rows that are given when the window closes, with this delay.
   *
   * @param position gives a column's index in those rows, or -1 if they lack it
   */
  Map<Integer, TimeRole> rolesAtClose(IntUnaryOperator position, long delayMillis) {
    Map<Integer, TimeRole> roles = new TreeMap<>();
    flow.roles()
        .forEach((column, role) -> {
          if (role.isOfWindow() && position.applyAsInt(column) >= 0) {
            roles.put(position.applyAsInt(column), role.behind(delayMillis, delayMillis == 0));
          }
        });
    return roles;
  }
}

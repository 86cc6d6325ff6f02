package dev.reprise.sql.compile.flow;

import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.plan.steps.WindowSpec;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A {@code Flow} in the generated code, and what is known of its rows. Each field has the type that
 * its step gives it, but is nullable just if it can be null.
 *
 * @param roles the columns that are still times, by index
 * @param window what the window columns among them are the bounds of
 * @param upserts whether it leaves out retractions, as {@link Translation#upserts} allowed it to
 * @param dated whether its records are those of {@link RowClass#withDates}, with renewals among
 *     them
 */
public record RowFlow(
    String variable,
    RowClass row,
    Map<Integer, TimeRole> roles,
    @Nullable WindowSpec window,
    boolean upserts,
    boolean dated) {
  /** Whether rows may be retracted. */
  public boolean updates() {
    return row.weighted();
  }

  public boolean has(int column, TimeRole role) {
    return roles.containsKey(column) && role(column).servesAs(role);
  }

  /** The role of a column that has one. */
  public TimeRole role(int column) {
    return Objects.requireNonNull(roles.get(column));
  }

  /** A Java function from a row to the watermark by which all rows up to its time have come. */
  public String dueAt(int time) {
    return "r -> Micros.toMillis(%s) + %dL".formatted(row.get("r", time), role(time).delayMillis());
  }

  /** The roles in rows that an operator holds until they are {@linkplain #dueAt due}. */
  public Map<Integer, TimeRole> rolesWhenDue(int time) {
    long delay = role(time).delayMillis();
    return withArrivals(Map.of(time, TimeRole.EVENT_TIME.behind(delay, delay == 0)));
  }

  /** Adds to these roles those that processing times have in rows that an operator has held. */
  public Map<Integer, TimeRole> withArrivals(Map<Integer, TimeRole> others) {
    Map<Integer, TimeRole> all = new TreeMap<>(others);
    roles.keySet().stream()
        .filter(it -> has(it, TimeRole.ARRIVAL))
        .forEach(it -> all.putIfAbsent(it, TimeRole.ARRIVAL));
    return all;
  }

  public boolean isOfWindow(int column) {
    return roles.containsKey(column) && role(column).isOfWindow();
  }

  /** The refusal of a construct that needs a time, and was given this column. */
  public SqlRefused noTime(String construct, int column) {
    return new SqlRefused(
        Place.UNKNOWN,
        "%s needs a time column, and %s is none. That is a table's WATERMARK column, a window_time or PROCTIME(), which no expression, GROUP BY, top-N or join without time bounds has passed through"
            .formatted(construct, row.fields().get(column).name()));
  }

  public RowFlow withRoles(Map<Integer, TimeRole> newRoles, @Nullable WindowSpec newWindow) {
    return new RowFlow(variable, row, newRoles, newWindow, upserts, dated);
  }

  public RowFlow asUpserts(boolean leavesOutRetractions) {
    return new RowFlow(variable, row, roles, window, leavesOutRetractions, dated);
  }

  public RowFlow asDated(boolean hasDates) {
    return new RowFlow(variable, row, roles, window, upserts, hasDates);
  }

  /** The variable, so that a flow can stand in a template. */
  @Override
  public String toString() {
    return variable;
  }
}

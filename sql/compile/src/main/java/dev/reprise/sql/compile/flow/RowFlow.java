package dev.reprise.sql.compile.flow;

import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.plan.steps.WindowSpec;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A {@code Flow} in the generated code, and what is known of its rows. Each field has the type that
 * its step gives it, but is nullable just if it can be null.
 *
 * @param roles the columns that are still times, by index
 * @param window what the window columns among them are the bounds of
 * @param upserts whether it leaves out retractions, as {@link Translation#upserts} allowed it to
 */
public record RowFlow(
    String variable,
    RowClass row,
    Map<Integer, TimeRole> roles,
    @Nullable WindowSpec window,
    boolean upserts) {
  /** Whether rows may be retracted. */
  public boolean updates() {
    return row.weighted();
  }

  public boolean has(int column, TimeRole role) {
    return roles.get(column) == role;
  }

  public RowFlow withRoles(Map<Integer, TimeRole> newRoles, @Nullable WindowSpec newWindow) {
    return new RowFlow(variable, row, newRoles, newWindow, upserts);
  }

  public RowFlow asUpserts(boolean leavesOutRetractions) {
    return new RowFlow(variable, row, roles, window, leavesOutRetractions);
  }

  /** The variable, so that a flow can stand in a template. */
  @Override
  public String toString() {
    return variable;
  }
}

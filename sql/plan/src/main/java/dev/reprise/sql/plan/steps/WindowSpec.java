package dev.reprise.sql.plan.steps;

import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;

/**
 * How time is cut into windows.
 *
 * @param sizeMillis a session's gap, or the size of the largest cumulating window
 * @param slideMillis a hopping window's slide or a cumulating one's step, and otherwise the size
 * @param legacy whether it was written in GROUP BY, where Flink ignores the zone's daylight saving
 */
public record WindowSpec(
    Kind kind, long sizeMillis, long slideMillis, long offsetMillis, boolean legacy) {
  public enum Kind {
    TUMBLE,
    HOP,
    CUMULATE,
    SESSION
  }

  /** The three columns that a window adds, given the type of the time that it cuts. */
  public static List<Field> fields(RelDataType time) {
    RelDataType bound = SqlTypes.of(SqlTypeName.TIMESTAMP, 3);
    return List.of(
        new Field("window_start", bound),
        new Field("window_end", bound),
        new Field("window_time", SqlTypes.of(time.getSqlTypeName(), 3)));
  }
}

package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.plan.steps.PlanStep;
import java.util.List;

/**
 * How a connector's records are read, and what rows each stands for. Code here knows a record as
 * {@code r}.
 */
interface RecordSource {
  /**
   * A row that a record may add or retract.
   *
   * @param condition whether it does
   * @param values those of the scan's columns, each of which may be null
   */
  record Change(String condition, List<JavaValue> values, boolean retracts) {}

  String url();

  /** The class and the format, as {@code Pipeline.read} takes them. */
  String arguments();

  /**
   * The changes that a record may make, in order. At least one of their conditions holds.
   *
   * @param upserts whether to leave out the retraction of a row whose key gets another
   */
  List<Change> changes(PlanStep.Scan scan, boolean upserts);
}

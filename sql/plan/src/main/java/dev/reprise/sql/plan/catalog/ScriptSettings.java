package dev.reprise.sql.plan.catalog;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.Statement;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a script has chosen with SET.
 *
 * @param idleTimeout zero if a quiet partition is to hold the watermark back for good
 * @param stateTtl zero if state never expires
 * @param repeatsChanges null unless it was set
 * @param parallelism zero unless it was set
 * @param epoch zero unless a checkpoint interval was set
 * @param planVersion the same in all of a script's statements
 */
public record ScriptSettings(
    ZoneId zone,
    Duration idleTimeout,
    Duration stateTtl,
    @Nullable Boolean repeatsChanges,
    boolean dropsNulls,
    int parallelism,
    Duration epoch,
    int planVersion) {
  public static final String PLAN_VERSION = "reprise.plan-version";
  private static final String ZONE = "table.local-time-zone";
  private static final String REPEATS = "table.exec.source.cdc-events-duplicate";

  /** Whether the script's plan version has a rule. */
  public boolean follows(PlanRule rule) {
    return rule.isIn(planVersion);
  }

  /** Reads the settings of a script that has this plan version, unless it sets another. */
  public static ScriptSettings of(List<Statement.Setting> settings, int planVersion) {
    var options = new TableOptions(Place.UNKNOWN, settings);
    options.oneOf("execution.runtime-mode", "streaming");
    options.oneOf("table.sql-dialect", "default");
    options.ignore(
        "execution.checkpointing.",
        "jobmanager.",
        "pipeline.auto-watermark-interval",
        "pipeline.max-parallelism",
        "pipeline.name",
        "pipeline.object-reuse",
        "pipeline.operator-chaining",
        "pipeline.operator-chaining.",
        "restart-strategy",
        "restart-strategy.",
        "sql-client.",
        "state.backend",
        "state.backend.",
        "state.checkpoint-storage",
        "state.checkpoint.",
        "state.checkpoints.",
        "state.savepoints.",
        "table.dml-sync",
        "table.dynamic-table-options.",
        "table.exec.mini-batch.",
        "table.exec.resource.",
        "table.exec.sink.upsert-materialize",
        "table.optimizer.",
        "taskmanager.");
    var chosen =
        new ScriptSettings(
            zone(options),
            options.duration("table.exec.source.idle-timeout"),
            options.duration("table.exec.state.ttl"),
            options.get(REPEATS) == null ? null : options.flag(REPEATS),
            options.oneOf("table.exec.sink.not-null-enforcer", "ERROR", "DROP").equals("DROP"),
            Math.clamp(options.number("parallelism.default", 0), 0, Integer.MAX_VALUE),
            options.duration("execution.checkpointing.interval"),
            planVersion(options, planVersion));
    options.refuseTheRest();
    return chosen;
  }

  private static int planVersion(TableOptions options, int fallback) {
    long version = options.number(PLAN_VERSION, fallback);
    if (version < PlanRule.FIRST || version > PlanRule.CURRENT) {
      throw options.refusal(
          PLAN_VERSION,
          "must be from %d to %d, not %d".formatted(PlanRule.FIRST, PlanRule.CURRENT, version));
    }
    return (int) version;
  }

  /** UTC unless it is set, so that a script means the same on every machine. */
  private static ZoneId zone(TableOptions options) {
    String name = options.get(ZONE, "UTC");
    try {
      return ZoneId.of(name);
    } catch (DateTimeException _) {
      throw options.refusal(ZONE, "must name a zone such as 'Europe/Paris', not '" + name + "'");
    }
  }
}

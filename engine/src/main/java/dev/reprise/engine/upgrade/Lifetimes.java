package dev.reprise.engine.upgrade;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.operator.FieldsLogic;
import dev.reprise.state.Cell;
import dev.reprise.state.CellRewrite;
import dev.reprise.state.collection.TreeSchemas;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What an upgrade that changes a lifetime does to the state of a process. Expiry is lazy, so the
 * stored bytes may hold what is already gone, and state that never expired has times of any age.
 */
public final class Lifetimes {
  private static final long FOR_EVER = Long.MAX_VALUE;

  private Lifetimes() {}

  public static long of(Plan.Operator operator) {
    return operator.kind() == Plan.Kind.PROCESS
        ? Logic.Processed.lifetimeOf(StateUpgrade.parse(operator.stateSchema()))
        : FOR_EVER;
  }

  /** Whether release 0.2.0 planned it, and so may have left out a lifetime that its code has. */
  public static boolean mayBeUnstated(Plan.Operator operator) {
    return operator.kind() == Plan.Kind.PROCESS
        && operator.rules() == 0
        && of(operator) == FOR_EVER
        && TreeSchemas.isWithFields(StateUpgrade.parse(operator.stateSchema()));
  }

  /** A stored plan, with the lifetimes that its code has when it is planned today. */
  public static Plan stated(Plan stored, Plan today) {
    return stored.withStateSchemas(operator -> {
      long lifetime = mayBeUnstated(operator) ? of(today.operator(operator.name())) : FOR_EVER;
      if (lifetime == FOR_EVER) {
        return operator.stateSchema();
      }
      Schema state = StateUpgrade.parse(operator.stateSchema());
      state.getFields().getFirst().addProp(Logic.Processed.LIFETIME, lifetime);
      return state.toString();
    });
  }

  /** Refuses to have state begin to expire while there is no time for it to count from. */
  public static void checkAsNew(Plan.Operator was, Plan.Operator is, List<TaskSnapshot> all) {
    List<TaskSnapshot> own = all.stream().filter(it -> it.operator().equals(is.name())).toList();
    if (!Objects.equals(was.stateSchema(), is.stateSchema())
        && of(was) == FOR_EVER
        && of(is) != FOR_EVER
        && own.stream().anyMatch(it -> !it.runs().isEmpty())
        && own.stream().allMatch(it -> it.watermark() == Long.MIN_VALUE)) {
      throw new IllegalArgumentException(
          "it has no watermark yet, from which expireAfter could count the lifetime of its state."
              + " Give its inputs an eventTime first, and add expireAfter once status shows a"
              + " watermark");
    }
  }

  /**
   * What becomes of production's state when a log is replayed by other code. A plan of an earlier
   * release may lack a lifetime that its code had, so that is not taken for a change.
   */
  public static @Nullable UnaryOperator<Cell> inReplay(
      @Nullable CellRewrite types, Plan.Operator recorded, Plan.Operator is, LogHeader log) {
    return log.follows(Rule.EXPIRY)
            && (Rule.EXPIRY.isIn(recorded.rules()) || of(recorded) != FOR_EVER)
        ? around(types, recorded, is, log.watermark())
        : types;
  }

  /** Adds to the upgrade of a key's {@code types}, which is null if they stay as they are. */
  static @Nullable CellRewrite around(
      @Nullable CellRewrite types, Plan.Operator was, Plan.Operator is, long watermark) {
    long before = of(was);
    long after = of(is);
    long now = EndOfInput.last(watermark);
    if (after == before || (after < before && before != FOR_EVER) || now == Long.MIN_VALUE) {
      return types;
    }
    CellRewrite retype = types == null ? (cell, _) -> cell : types;
    Schema from = StateUpgrade.parse(was.stateSchema());
    Schema to = StateUpgrade.parse(is.stateSchema());
    if (after > before) {
      return (cell, parts) -> retype.apply(withoutExpired(from, cell, parts, now, before), parts);
    }
    boolean hadTimes = TreeSchemas.isWithFields(from);
    return (stored, parts) -> {
      boolean swept =
          hadTimes
              && was.rules() == 0
              && stored.value() != null
              && isSweptAfter(after, from, stored, parts);
      Cell cell = retype.apply(stored, parts);
      if (cell.value() == null || swept) {
        return cell;
      }
      var timed = new TimedCell(to, cell, parts);
      return (hadTimes ? timed.renew(now) : timed.date(now)).close();
    };
  }

  /** Gives a key's state as the operator's code would find it at a watermark. */
  public static UnaryOperator<Cell> unexpired(Plan.Operator operator, long watermark) {
    long lifetime = of(operator);
    long now = EndOfInput.last(watermark);
    if (lifetime == FOR_EVER || now == Long.MIN_VALUE) {
      return UnaryOperator.identity();
    }
    Schema schema = StateUpgrade.parse(operator.stateSchema());
    return (CellRewrite) (cell, parts) -> withoutExpired(schema, cell, parts, now, lifetime);
  }

  /** Time stands still at a timer that has yet to fire, as it does for the operator. */
  private static Cell withoutExpired(
      Schema schema, Cell cell, CellRewrite.PartMap parts, long now, long lifetime) {
    if (cell.value() == null) {
      return cell;
    }
    var timed = new TimedCell(schema, cell, parts);
    return timed
        .expire(Math.max(Math.min(now, timed.firstDue()), -2 * Logic.MAX_TIME) - lifetime)
        .close();
  }

  /**
   * A plan of release 0.2.0 has no lifetime even where state expired, but a key's timer shows it.
   */
  private static boolean isSweptAfter(
      long lifetime, Schema schema, Cell cell, CellRewrite.PartMap parts) {
    var timed = new TimedCell(schema, cell, parts);
    return cell.wake() < timed.firstDue()
        && timed.earliestWritten() <= Logic.MAX_TIME
        && cell.wake() == FieldsLogic.sweepTime(timed.earliestWritten(), lifetime);
  }
}

package dev.reprise.cluster.leader;

import dev.reprise.cluster.leader.Attempt.Outcome;
import dev.reprise.protocol.Context;
import dev.reprise.runtime.Report;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.QuotedRecords;
import java.util.Objects;

/** Puts a task's failure into the words and the crash with which its attempt ends. */
final class TaskFailure {
  private TaskFailure() {}

  static Outcome outcome(Context context, long attempt, Report.Failed failed) {
    String exception = failed.exception();
    if (failed.swamped()) {
      return Outcome.ended("in %s[%d], %s".formatted(failed.operator(), failed.task(), exception));
    }
    String why = sentence(failed, exception);
    String forLog =
        sentence(
            failed,
            Objects.requireNonNullElse(
                failed.forLog(), failed.event() == null ? exception : "see `reprise status`"));
    if (failed.event() == null && failed.crash() == null) {
      return new Outcome(why, true, null, forLog);
    }
    var crash =
        new Crash(
            attempt,
            failed.epoch(),
            context.env.wallMillis(),
            failed.operator(),
            failed.task(),
            exception,
            failed.event(),
            failed.crash(),
            Gate.CRASH_DETAILS.isOpenAt(context.level.get()) ? failed.ahead() : null,
            null);
    return new Outcome(why, true, crash, forLog);
  }

  private static String sentence(Report.Failed failed, String text) {
    return "%s[%d%s%s"
        .formatted(
            failed.operator(),
            failed.task(),
            QuotedRecords.TASK_FAILED,
            text.lines().findFirst().orElse(""));
  }
}

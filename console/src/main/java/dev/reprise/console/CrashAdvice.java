package dev.reprise.console;

import dev.reprise.data.json.BadLine;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Crash;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline's last crash, and what can be done about it.
 *
 * @param over whether a commit has since passed its event
 */
public record CrashAdvice(Crash crash, boolean over, List<Step> steps) {
  /** A command, and what it is for. */
  public record Step(String purpose, String command) {}

  /** Null if the pipeline has not crashed. */
  public static @Nullable CrashAdvice of(PipelineStatus status) {
    Crash crash = status.crash();
    if (crash == null) {
      return null;
    }
    boolean over = crash.isOver(status.epoch());
    String name = status.name();
    List<Step> steps = new ArrayList<>();
    if (crash.evidence() != null) {
      steps.add(new Step("to reproduce it", "reprise fetch " + name + " --crash -o crash.bundle"));
    }
    if (recurs(status)) {
      steps.add(
          crash.exception().startsWith(BadLine.class.getName())
              ? new Step(
                  "to set it aside and go on",
                  "reprise dead-letter " + name + " --out dead-letters=FOLDER")
              : new Step(
                  "to go on with fixed code",
                  "reprise upgrade " + name + (isScript(status) ? " FIXED.sql" : " FIXED.jar")));
    }
    return new CrashAdvice(crash, over, steps);
  }

  /** Whether it is yet to get past its last crash, though an attempt may be running towards it. */
  static boolean recurs(PipelineStatus status) {
    return status.crash() != null
        && !status.crash().isOver(status.epoch())
        && (status.state() == PipelineStatus.State.RESTARTING
            || (status.state() == PipelineStatus.State.RUNNING && status.problem() != null));
  }

  private static boolean isScript(PipelineStatus status) {
    CodeFile file = status.submission() == null ? null : status.submission().file();
    return file != null && file.name().endsWith(".sql");
  }
}

package dev.reprise.replay.verify;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.describe.Divergence;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a replay showed.
 *
 * @param scope the events that were replayed
 * @param events how many of them matched production
 * @param outputs how many outputs those gave
 * @param detail what was compared if identical, the cause if it cannot verify, or else the settings
 *     that differ from production's
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Verdict(
    Outcome verdict,
    String scope,
    long events,
    long outputs,
    @Nullable String detail,
    @Nullable Divergence divergence) {

  public enum Outcome {
    IDENTICAL(0),
    DIVERGED(1),
    CANNOT_VERIFY(3);

    private final int exitCode;

    Outcome(int exitCode) {
      this.exitCode = exitCode;
    }

    public int exitCode() {
      return exitCode;
    }

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  public static Verdict cannotVerify(String scope, CannotVerify cause) {
    return new Verdict(Outcome.CANNOT_VERIFY, scope, 0, 0, cause.getMessage(), null);
  }

  /** The same, with another line of detail if there is one. */
  Verdict noting(@Nullable String line) {
    return line == null
        ? this
        : new Verdict(
            verdict,
            scope,
            events,
            outputs,
            detail == null ? line : detail + "\n  " + line,
            divergence);
  }

  public int exitCode() {
    return verdict.exitCode();
  }

  @Override
  public String toString() {
    var text = new StringBuilder(verdict + ": " + scope);
    if (verdict == Outcome.IDENTICAL) {
      text.append(
          " (%s, %s)".formatted(Plurals.of(events, "event"), Plurals.of(outputs, "output")));
    }
    if (divergence != null) {
      text.append("\n  ").append(divergence.toString().replace("\n", "\n  "));
    }
    return detail == null ? text.toString() : text + "\n  " + detail;
  }
}

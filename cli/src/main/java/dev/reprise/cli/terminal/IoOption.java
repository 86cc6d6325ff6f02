package dev.reprise.cli.terminal;

import dev.reprise.effects.Confined;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.verify.Verdict;
import java.util.function.Consumer;
import java.util.function.Predicate;
import picocli.CommandLine.Option;

/**
 * Keeps a command that runs a pipeline's code again from repeating that code's side effects. The
 * code may catch a refusal, and nothing that follows would be right, so a refusal ends the process.
 */
public final class IoOption {
  @Option(
      names = "--allow-io",
      description =
          "Let the pipeline's code write files, use the network, start programs and load native"
              + " code. Its side effects then happen again.")
  public boolean allowed;

  /** Confines all code that the process loads from now on, for a command that gives no verdict. */
  public void confine() {
    confine(why -> Terminal.note("reprise: cannot verify: " + why.getMessage()), _ -> false);
  }

  /** Confines all code that the process loads from now on, and gives a refusal as a verdict. */
  public void confine(String scope, Consumer<Verdict> say) {
    confine(scope, say, _ -> false);
  }

  /** The same, but the process goes on if {@code taken} makes a refusal one task's verdict. */
  public void confine(String scope, Consumer<Verdict> say, Predicate<CannotVerify> taken) {
    confine(why -> say.accept(Verdict.cannotVerify(scope, why)), taken);
  }

  private void confine(Consumer<CannotVerify> say, Predicate<CannotVerify> taken) {
    if (!allowed) {
      Confined.alwaysToReading(call -> {
        CannotVerify why = CannotVerify.ofRefused(call);
        if (!taken.test(why)) {
          giveUp(why, say);
        }
      });
    }
  }

  /** Never returns. It is synchronized so that only one thread's refusal is reported. */
  private static synchronized void giveUp(CannotVerify why, Consumer<CannotVerify> say) {
    try {
      say.accept(why);
    } finally {
      System.exit(Exit.CANNOT_VERIFY);
    }
  }
}

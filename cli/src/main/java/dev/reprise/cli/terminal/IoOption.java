package dev.reprise.cli.terminal;

import dev.reprise.effects.Confined;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.verify.Verdict;
import java.util.function.Consumer;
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
    confine(why -> Terminal.note("reprise: cannot verify: " + why.getMessage()));
  }

  /** Confines all code that the process loads from now on, and gives a refusal as a verdict. */
  public void confine(String scope, Consumer<Verdict> say) {
    confine(why -> say.accept(Verdict.cannotVerify(scope, why)));
  }

  private void confine(Consumer<CannotVerify> say) {
    if (!allowed) {
      Confined.alwaysToReading(call -> giveUp(call, say));
    }
  }

  /** Never returns. It is synchronized so that only one thread's refusal is reported. */
  private static synchronized void giveUp(String call, Consumer<CannotVerify> say) {
    try {
      say.accept(CannotVerify.ofRefused(call));
    } finally {
      System.exit(Exit.CANNOT_VERIFY);
    }
  }
}

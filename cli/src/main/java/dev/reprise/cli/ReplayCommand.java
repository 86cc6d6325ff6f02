package dev.reprise.cli;

import dev.reprise.cli.incident.CodeForBundle;
import dev.reprise.cli.terminal.AnswersOption;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.IoOption;
import dev.reprise.cli.terminal.ProgressNotes;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.StoredChains;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.incident.trial.ChangeTally;
import dev.reprise.incident.trial.EventChange;
import dev.reprise.incident.trial.EventChanges;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.NoChangeHint;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.replay.verify.WideChains;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replay",
    description = {
      "Run a bundle, and compare its output with production's.",
      "Exits with 0 if identical, 1 if diverged, and 3 if it cannot verify. It needs no cluster and"
          + " no store, and runs the code in the bundle: replay only bundles that you trust.",
      "Given the store, it also runs other code on the events upstream that a chain lacks."
    },
    footer = {
      "",
      "Examples:",
      "  reprise replay incident.bundle --print",
      "  reprise replay incident.bundle --code target/fixed.jar",
      "  reprise replay incident.bundle --code target/fixed.jar --diff --json",
      "  reprise replay incident.bundle --break track.3.a1.e7.n912"
    })
final class ReplayCommand implements Callable<Integer> {
  private static final int CHANGES_SHOWN = 10;

  @Parameters(paramLabel = "FILE", description = "A bundle from fetch.")
  Path bundle;

  @Option(
      names = "--code",
      paramLabel = "JAR",
      description =
          "Run this code or script instead of production's, and show field by field what it"
              + " changes.")
  @Nullable Path code;

  @Option(
      names = "--print",
      description =
          "Write the output to standard output as the sink wrote it, and the verdict to standard"
              + " error.")
  boolean print;

  @Option(
      names = "--diff",
      description =
          "With --code or --set: list every change. Default: the first "
              + CHANGES_SHOWN
              + " and a sum, or with --json or --print none.")
  boolean diff;

  @Option(
      names = "--break",
      arity = "0..1",
      fallbackValue = "",
      paramLabel = "EVENT",
      description =
          "Stop in the pipeline's code at this event, given by id or number, and wait for a"
              + " debugger. Default: the event that crashed, was fetched for, or first diverges.")
  @Nullable String breakAt;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "With --break: where on 127.0.0.1 to wait. Default: ${DEFAULT-VALUE}.")
  int port = 5005;

  @Mixin AnswersOption answers;
  @Mixin FormatOption format;
  @Mixin IoOption io;
  @Mixin StoreOption storeOption;

  private long changes;

  @Override
  public Integer call() throws IOException, InterruptedException {
    io.confine(bundle.toString(), this::say);
    try {
      code = CodeForBundle.jar(code, bundle);
    } catch (CannotVerify e) {
      say(Verdict.cannotVerify(bundle.toString(), e));
      return Exit.CANNOT_VERIFY;
    }
    boolean changed = code != null || !answers.parameters.isEmpty();
    if (diff && !changed) {
      throw new IllegalArgumentException("--diff needs --code JAR or --set KEY=VALUE");
    }
    if (breakAt != null) {
      int exit = Debuggee.launch(bundle, code, answers, breakAt, port, io.allowed);
      if (exit != Exit.OK) {
        return exit == Exit.USAGE || exit == Exit.CANNOT_VERIFY ? exit : Exit.FAILED;
      }
    }
    var lines = new BufferedOutputStream(Terminal.RESULTS, 1 << 16);
    try (var scratch = new Scratch()) {
      WideChains store = StoredChains.of(storeOption, scratch);
      Replay.Judged judged =
          Replay.judge(bundle, code, answers.read(), print ? lines : null, store, scratch);
      Verdict verdict = judged.verdict();
      lines.flush();
      say(verdict);
      if (changed
          && verdict.verdict() == Verdict.Outcome.DIVERGED
          && (diff || !(format.json || print))) {
        listChanges(judged.bundle());
      } else if (changed
          && (verdict.verdict() == Verdict.Outcome.IDENTICAL || judged.changesNothingOfItsOwn())
          && !format.json) {
        Terminal.note("This code changes nothing here. " + NoChangeHint.of(bundle));
      }
      return verdict.exitCode();
    }
  }

  private void listChanges(Path judged) throws IOException {
    try {
      ChangeTally tally =
          EventChanges.list(judged, code, answers.read(), this::list, new ProgressNotes());
      if (!diff && changes > CHANGES_SHOWN) {
        say("...and " + Plurals.of(changes - CHANGES_SHOWN, "more event") + "; --diff lists all.");
      }
      say(format.json ? tally : "\n" + tally);
    } catch (CannotVerify e) {
      Terminal.note("reprise: can't list all that this code changes: " + e.getMessage());
    }
  }

  private void list(EventChange change) {
    if (changes++ < CHANGES_SHOWN || diff) {
      say(changes == 1 && !format.json ? "\n" + change : change);
    }
  }

  private void say(Object result) {
    if (print) {
      Terminal.note(format.of(result));
    } else {
      Terminal.print(format.of(result));
    }
  }
}

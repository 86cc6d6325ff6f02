package dev.reprise.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.engine.log.LogEntry;
import dev.reprise.engine.record.Bytes;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Step;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Replays a bundle, with no store and no cluster. */
public final class Replay {
  private Replay() {}

  /**
   * Gives a verdict, whatever is wrong with the bundle or the code.
   *
   * @param jar null for production's code, which is in the bundle
   * @param print takes what the code writes to its sinks, also after a divergence. An operator
   *     without a sink prints the records that it sends on, as JSON
   */
  public static Verdict run(Path file, @Nullable Path jar, @Nullable OutputStream print) {
    String scope = file.toString();
    try (Bundle bundle = Bundle.open(file);
        var scratch = new Scratch()) {
      scope = bundle.contents().scope();
      try (PipelineCode code = jar == null ? Code.of(bundle, scratch) : PipelineCode.load(jar)) {
        Verdict verdict = run(bundle, code, scratch, print);
        return StateDiff.explain(verdict, bundle, code, scratch);
      }
    } catch (CannotVerify e) {
      return Verdict.cannotVerify(scope, e);
    } catch (IOException | RuntimeException e) {
      return Verdict.cannotVerify(scope, new CannotVerify(e));
    }
  }

  static Verdict run(
      Bundle bundle, Supplier<PipelineDefinition> code, Scratch scratch, @Nullable OutputStream out)
      throws IOException, CannotVerify {
    try (var verifier = new Verifier(bundle, code, scratch)) {
      if (out == null) {
        return verifier.run();
      }
      try {
        return verifier.listen((player, step) -> print(player.replay, step, out)).run();
      } finally {
        out.flush();
      }
    }
  }

  private static void print(Describer task, Step step, OutputStream out) throws IOException {
    List<Plan.Route> routes = task.routes();
    boolean hasSink = task.operator().ports().stream().anyMatch(Plan.Port::sink);
    for (Event event : step.split(routes)) {
      for (LogEntry.Output output : event.outputs()) {
        Bytes bytes = output.records();
        if (routes.get(output.route()).consumer() == null) {
          out.write(bytes.array(), bytes.from(), bytes.length());
        } else if (!hasSink) {
          out.write((task.output(output) + "\n").getBytes(UTF_8));
        }
      }
    }
  }
}

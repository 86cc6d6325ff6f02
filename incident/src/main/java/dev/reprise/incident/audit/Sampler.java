package dev.reprise.incident.audit;

import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.describe.Divergence;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.StepReader;
import dev.reprise.replay.stored.StoredTape;
import dev.reprise.replay.verify.EarlierCopies;
import dev.reprise.replay.verify.Verifier;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replays the start of one task of each operator in a capture. That is cheap however large the
 * epoch, and finds code that does not replay; it is too little for a verdict of identical.
 */
public final class Sampler {
  private static final long EVENTS_A_TASK = 20_000;

  /**
   * What a sample of one task showed.
   *
   * @param events how many matched production
   * @param divergence what differed at the next, without any of production's data
   * @param skipped why it could not be sampled
   */
  public record Sampled(
      String operator,
      int task,
      long epoch,
      long events,
      @Nullable String divergence,
      @Nullable String skipped) {}

  private final Capture capture;
  private final PipelineCode code;
  private final Scratch scratch;

  private Sampler(Capture capture, PipelineCode code, Scratch scratch) {
    this.capture = capture;
    this.code = code;
    this.scratch = scratch;
  }

  /**
   * Leaves out operators that had no events. Nobody asked for this replay, so the code is confined:
   * an operator is skipped at the first call that could change anything outside the process.
   */
  public static void sample(Store store, String pipeline, long epoch, Consumer<Sampled> each)
      throws IOException {
    Archive archive = Archive.open(store, pipeline);
    Epoch listed = archive.history().epoch(epoch).orElse(null);
    if (listed == null || listed.operators().isEmpty()) {
      return;
    }
    Capture capture = Capture.read(archive, listed);
    try (var scratch = new Scratch(store)) {
      Path jar = Files.write(scratch.file(".jar"), capture.code());
      for (String operator : listed.operators()) {
        Plan.Task task = anyWithEvents(capture, operator);
        if (task != null) {
          try (PipelineCode code = PipelineCode.confined(jar)) {
            each.accept(new Sampler(capture, code, scratch).unlessRefused(task));
          }
        }
      }
    }
  }

  private Sampled unlessRefused(Plan.Task task) {
    try {
      Sampled sampled = sample(task);
      if (code.refused() == null) {
        return sampled;
      }
    } catch (Error e) {
      if (code.refused() == null) {
        throw e;
      }
    }
    return result(task, 0, null, "its code may do I/O: it calls " + code.refused());
  }

  private static Plan.@Nullable Task anyWithEvents(Capture capture, String operator)
      throws IOException {
    List<Plan.Task> tasks = new ArrayList<>(capture.plan().tasks(operator));
    Collections.shuffle(tasks);
    for (Plan.Task task : tasks) {
      if (capture.closing(task).events() > 0) {
        return task;
      }
    }
    return null;
  }

  private Sampled sample(Plan.Task task) {
    try (var verifier = Verifier.ofStored(capture, task, code, scratch)) {
      StoredTape tape = StoredTape.withFewConsumers(capture, task);
      verifier.trusting(outputs -> outputs.stream().filter(it -> !tape.reads(it.route())).toList());
      verifier.play(tape, EVENTS_A_TASK);
      Divergence found = verifier.divergence();
      if (found != null && EarlierCopies.wereMade(new StepReader(capture, task).opening(), code)) {
        throw new CannotVerify(EarlierCopies.REASON);
      }
      return result(task, verifier.events(), found == null ? null : found.kind().sentence, null);
    } catch (CannotVerify e) {
      return result(task, 0, null, e.getMessage());
    } catch (IOException | RuntimeException e) {
      return result(task, 0, null, new CannotVerify(e).getMessage());
    }
  }

  private Sampled result(
      Plan.Task task, long events, @Nullable String divergence, @Nullable String skipped) {
    return new Sampled(
        task.operator().name(),
        task.index(),
        capture.epoch().number(),
        events,
        divergence,
        skipped);
  }
}

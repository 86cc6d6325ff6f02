package dev.reprise.replay;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.engine.log.LogEntry;
import dev.reprise.engine.record.Bytes;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Step;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All that some code does with a bundle's input, whether or not production did the same. It is held
 * in memory, so it is for small bundles.
 *
 * @param verdict how that compares with production
 * @param states each touched key's final state and timer, as JSON
 * @param thrown what the code threw, which ended the replay
 */
public record Transcript(
    Verdict verdict, List<Output> outputs, List<String> states, @Nullable Throwable thrown) {

  /**
   * One output.
   *
   * @param to the name of an output or an operator
   * @param json a sink's line, or else an object with the record's key, time and value
   */
  public record Output(long epoch, long event, String to, boolean sink, String json) {
    @Override
    public String toString() {
      // An output's name has only letters, digits, '-' and '_'.
      return "{\"epoch\":%s,\"event\":%s,\"to\":\"%s\",\"record\":%s}"
          .formatted(epoch, event, to, json);
    }
  }

  public static Transcript of(Path file, Supplier<PipelineDefinition> code) throws CannotVerify {
    try (Bundle bundle = Bundle.open(file);
        var scratch = new Scratch()) {
      return of(bundle, code, scratch);
    } catch (IOException | RuntimeException e) {
      throw new CannotVerify(e);
    }
  }

  static Transcript of(Bundle bundle, Supplier<PipelineDefinition> code, Scratch scratch)
      throws IOException, CannotVerify {
    List<Output> outputs = new ArrayList<>();
    Set<Bytes> keys = new LinkedHashSet<>();
    try (var verifier = new Verifier(bundle, code, scratch)) {
      Verdict verdict = verifier.listen((player, step) -> note(player, step, outputs, keys)).run();
      Player player = verifier.player();
      List<String> states = new ArrayList<>();
      for (Bytes key : keys) {
        states.add(
            "{\"key\":%s,\"ends\":%s}"
                .formatted(player.replay.key(key), player.replay.cell(player.cell(key.array()))));
      }
      return new Transcript(verdict, outputs, states, verifier.thrown());
    }
  }

  private static void note(Player player, Step step, List<Output> outputs, Set<Bytes> keys) {
    Describer task = player.replay;
    long epoch = player.opening.header().epoch();
    for (Event event : step.split(task.routes())) {
      if (event.kind() != Event.Kind.LINE) {
        keys.add(Bytes.of(event.key().toArray()));
      }
      for (LogEntry.Output output : event.outputs()) {
        var route = task.routes().get(output.route());
        boolean sink = route.consumer() == null;
        outputs.add(new Output(epoch, event.number(), route.target(), sink, task.output(output)));
      }
    }
  }

  /** The lines of an approved file: the outputs in order, and then the states if asked for. */
  public List<String> lines(boolean withStates) {
    List<String> lines = new ArrayList<>(outputs.stream().map(Output::toString).toList());
    lines.addAll(withStates ? states : List.of());
    return lines;
  }
}

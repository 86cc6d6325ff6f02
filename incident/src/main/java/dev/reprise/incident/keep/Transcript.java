package dev.reprise.incident.keep;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Code;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.OutputFormats;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.verify.HandledEvent;
import dev.reprise.replay.verify.Player;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Rerun;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.replay.verify.Verifier;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that some code does with a bundle's input, whether or not production did the same. It is held
 * in memory, so it is for small bundles.
 *
 * @param verdict how that compares with production
 * @param statesAfter the states just after chosen events, as JSON
 * @param states each touched key's final state and timer, as JSON
 * @param thrown what the code threw, which ended the replay
 */
public record Transcript(
    Verdict verdict,
    List<Output> outputs,
    List<String> statesAfter,
    List<String> states,
    @Nullable Throwable thrown,
    GainedFields gained) {
  private static final String FORMAT = "{\"format\":";

  /**
   * One output.
   *
   * @param to the name of an output or an operator
   * @param json a sink's line, or else an object with the record's key, time and value
   * @param by production's event, unless a fix upstream added the record that gave this
   * @param from the operator, in a chain
   * @param format the layout of a sink's records, in words
   * @param formerly the same in production
   */
  public record Output(
      long epoch,
      long event,
      String to,
      boolean sink,
      String json,
      @Nullable EventId by,
      @Nullable String from,
      String format,
      String formerly,
      Voice voice) {
    /** All but its place among the events. */
    List<String> content() {
      return List.of(to, json, format);
    }

    @Override
    public String toString() {
      // An output's name has only letters, digits, '-' and '_'.
      return "{%s\"epoch\":%s,\"event\":%s,\"to\":\"%s\",\"record\":%s}"
          .formatted(
              from == null ? "" : "\"from\":\"" + from + "\",",
              epoch,
              event,
              to,
              Trees.asJson(json));
    }
  }

  public static Transcript of(Path file, Supplier<PipelineDefinition> code) throws CannotVerify {
    return of(file, code, List.of());
  }

  /** As the shorter form, and with the state just after each of the events with these ids. */
  public static Transcript of(Path file, Supplier<PipelineDefinition> code, List<String> events)
      throws CannotVerify {
    try (Bundle bundle = Bundle.open(file);
        var scratch = new Scratch()) {
      return of(bundle, code, scratch).asTested(events, bundle, code, scratch);
    } catch (IOException | RuntimeException e) {
      throw new CannotVerify(e);
    }
  }

  static Transcript of(Bundle bundle, Supplier<PipelineDefinition> code, Scratch scratch)
      throws IOException, CannotVerify {
    if (bundle.contents().chain() != null) {
      return ofChain(bundle, code, scratch);
    }
    List<Output> outputs = new ArrayList<>();
    Set<Bytes> keys = new LinkedHashSet<>();
    try (Code production = Code.ifAny(bundle, scratch);
        var verifier = new Verifier(bundle, code, scratch)) {
      Verdict verdict =
          verifier
              .listen((player, step) -> note(player, step, outputs, keys))
              .run(bundle, production);
      Player player = verifier.player();
      List<String> states = new ArrayList<>();
      for (Bytes key : keys) {
        states.add(
            "{\"key\":%s,\"ends\":%s}"
                .formatted(player.replay.key(key), player.replay.cell(player.cell(key.array()))));
      }
      return new Transcript(
          verdict, outputs, List.of(), states, thrown(verifier.failure()), new GainedFields());
    }
  }

  private static Transcript ofChain(
      Bundle bundle, Supplier<PipelineDefinition> code, Scratch scratch)
      throws IOException, CannotVerify {
    List<Output> outputs = new ArrayList<>();
    Map<List<Object>, HandledEvent> last = new LinkedHashMap<>();

    try (Code production = Code.ifAny(bundle, scratch);
        ChainParts parts = ChainParts.of(bundle, scratch);
        var rerun = new Rerun(parts, code, scratch, Rerun.ALL_STATES)) {
      for (Rerun.Round round; (round = rerun.next()) != null; ) {

        for (HandledEvent event : round.played()) {
          outputs.addAll(outputs(event, event.log().operator()));
          if (event.after() != null) {
            last.put(List.of(round.part(), event.event().key()), event);
          }
        }
      }
      List<String> states =
          last.values().stream()
              .map(it ->
                  "{\"from\":\"%s\",\"key\":%s,\"ends\":%s}"
                      .formatted(
                          it.log().operator(),
                          it.key(),
                          it.writes().cell(Objects.requireNonNull(it.after()))))
              .toList();
      return new Transcript(
          Replay.run(bundle, code, production, scratch, null),
          outputs,
          List.of(),
          states,
          thrown(rerun.failure()),
          new GainedFields());
    }
  }

  private static @Nullable Throwable thrown(@Nullable EventFailed failure) {
    return failure == null ? null : failure.thrown();
  }

  static List<Output> outputs(HandledEvent event, @Nullable String from) {
    List<Output> outputs = new ArrayList<>();
    for (LogEntry.Output output : event.event().outputs()) {
      Plan.Route route = event.route(output);
      String json = event.writes().output(output);
      outputs.add(
          new Output(
              event.log().epoch(),
              event.event().number(),
              route.target(),
              route.consumer() == null,
              json,
              event.added() ? null : event.id(),
              from,
              event.writes().format(route),
              event.reads().routes().stream()
                  .filter(it -> it.target().equals(route.target()))
                  .findFirst()
                  .map(event.reads()::format)
                  .orElse(OutputFormats.JSON),
              Voice.of(event, route, json)));
    }
    return outputs;
  }

  private static void note(Player player, Step step, List<Output> outputs, Set<Bytes> keys) {
    Describer task = player.replay;

    for (Event event : step.split(task.routes())) {
      if (event.kind() != Event.Kind.LINE && !player.production.tables().contains(event.key())) {
        keys.add(Bytes.of(event.key().toArray()));
      }
      outputs.addAll(outputs(HandledEvent.played(player, event, false), null));
    }
  }

  /** With the states after some events, and ready for {@link #differenceFrom}. */
  Transcript asTested(
      List<String> events, Bundle bundle, Supplier<PipelineDefinition> code, Scratch scratch)
      throws IOException, CannotVerify {
    return new Transcript(
        verdict,
        outputs,
        events.isEmpty() ? List.of() : StateTrail.of(bundle, code, scratch).lines(events),
        states,
        thrown,
        GainedFields.of(bundle, code, scratch));
  }

  /** The outputs of the bundle's only operator, or of the one with this name. */
  Stream<Output> outputsOf(String operator) {
    return outputs.stream().filter(it -> it.from == null || it.from.equals(operator));
  }

  /** What the same code would do if the bundle's last operator emitted nothing. */
  Transcript silenced(String lastOperator) {
    List<Output> rest = new ArrayList<>(outputs);
    rest.removeAll(outputsOf(lastOperator).toList());
    return new Transcript(verdict, rest, statesAfter, states, thrown, gained);
  }

  /**
   * The lines of an approved file: the outputs in order, the states after the chosen events, and
   * then the final states if asked for, and the layout of each output that is or was not JSON.
   */
  public List<String> lines(boolean withStates) {
    List<String> lines = new ArrayList<>(outputs.stream().map(Output::toString).toList());
    lines.addAll(statesAfter);
    lines.addAll(withStates ? states : List.of());
    lines.addAll(
        formats(it ->
            !it.format.equals(OutputFormats.JSON) || !it.formerly.equals(OutputFormats.JSON)));
    return lines;
  }

  private List<String> formats(Predicate<Output> wanted) {
    return outputs.stream()
        .filter(wanted)
        .map(it ->
            FORMAT
                + TextNode.valueOf(OutputFormats.forApproval(it.format))
                + ",\"to\":\""
                + it.to
                + "\"}")
        .distinct()
        .toList();
  }

  /**
   * How a test with this approved file fails, if it does. Both {@code keep} and the test ask this.
   */
  public Optional<String> differenceFrom(List<String> approved, boolean withStates) {
    List<String> actual = lines(withStates);
    if (approved.stream().noneMatch(it -> it.startsWith(FORMAT))) {
      // Release 0.3.0 approved no layouts, so they are held to production's.
      actual.removeAll(
          formats(it ->
              OutputFormats.forApproval(it.format).equals(OutputFormats.forApproval(it.formerly))));
    }
    return Approval.difference(approved, gained.overlooked(approved, actual));
  }
}

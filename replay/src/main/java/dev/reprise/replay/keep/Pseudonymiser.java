package dev.reprise.replay.keep;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.data.record.Records;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.MessageTrees;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.show.Listing;
import dev.reprise.state.Cell;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Rewrites a small bundle with {@link Pseudonyms} in its inputs, keys, states and outputs. */
public record Pseudonymiser(List<String> fields, Pseudonyms pseudonyms, Scratch scratch) {
  /** Returns a new bundle, whose outputs are what production's code makes of the pseudonyms. */
  public static Path apply(
      Path file, List<String> fields, Supplier<PipelineDefinition> production, Scratch scratch)
      throws IOException, CannotVerify {
    return of(List.of(file), fields, scratch).apply(file, production);
  }

  /** One that gives a value the same stand-in in each of these bundles. */
  static Pseudonymiser of(List<Path> files, List<String> fields, Scratch scratch)
      throws CannotVerify {
    var pseudonyms = new Pseudonyms(fields);
    for (Path file : files) {
      Listing.show(file, null, json -> note(json, pseudonyms));
    }
    pseudonyms.checkAllMet();
    return new Pseudonymiser(fields, pseudonyms, scratch);
  }

  /** Without {@code production}, as for a crash, the new bundle has no outputs. */
  Path apply(Path file, @Nullable Supplier<PipelineDefinition> production)
      throws IOException, CannotVerify {
    String how = "given pseudonyms for " + String.join(", ", fields);
    try (Bundle bundle = Bundle.open(file);
        ChainParts parts = ChainParts.of(bundle, scratch)) {
      var recorder = bundle.contents().crash() == null ? production : null;
      List<Path> files = new ArrayList<>();
      for (Bundle part : parts.all()) {
        files.add(
            rewrite(
                part,
                recorder == null
                    ? Rerecording.edits(part.contents(), how)
                    : part.contents().edits()));
      }
      Path joined = ChainParts.join(files, bundle.contents().output(), scratch);
      Path result = recorder == null ? joined : Rerecording.of(joined, recorder, how, scratch);
      checkNoneLeft(result, pseudonyms, new Pseudonyms(fields), scratch);
      return result;
    }
  }

  /** Takes the user's data out of a listing, whose own fields must not pass for theirs. */
  private static void note(JsonNode json, Pseudonyms pseudonyms) {
    Stream.of("/key", "/input", "/starts/state").map(json::at).forEach(pseudonyms::note);
    for (JsonNode lookup : json.path("lookups")) {
      pseudonyms.note(lookup.path("question"));
      pseudonyms.note(lookup.path("answer"));
    }
    for (JsonNode output : json.path("outputs")) {
      JsonNode record = output.path("record");
      boolean keyed = record.size() == 3 && Stream.of("key", "time", "value").allMatch(record::has);
      pseudonyms.note(keyed ? record.get("value") : record);
    }
  }

  private static void checkNoneLeft(
      Path file, Pseudonyms pseudonyms, Pseudonyms left, Scratch scratch)
      throws IOException, CannotVerify {
    Listing.show(file, null, json -> note(json, left));
    try (Bundle bundle = Bundle.open(file);
        ChainParts parts = ChainParts.of(bundle, scratch)) {
      for (Bundle part : parts.all()) {
        if (left.sharesAValueWith(pseudonyms) || part.anyFrame(pseudonyms::leaks)) {
          throw new CannotVerify(
              "a value of those fields is also where it can't be replaced: in a list, map or join"
                  + " of the state, a line of CSV, a broadcast table, a parameter, a schema or the"
                  + " code. Name fewer fields, or review the data and keep it as it is");
        }
      }
    }
  }

  private Path rewrite(Bundle part, @Nullable String edits) throws IOException {
    List<Frame> frames = new ArrayList<>();
    List<Cell> cells = new ArrayList<>();
    Contents was = part.contents();
    try (Tape tape = part.tape()) {
      while (tape.next() instanceof Frame.Opening opening) {
        var task = new Describer(opening.plan(), opening.task());
        if (frames.isEmpty()) {
          part.forEachCell(cell -> cells.add(rewrite(cell, task)));
        }
        frames.add(opening);
        while (tape.next() instanceof Step step) {
          for (Step one : step.singly(task.routes())) {
            frames.add(
                one.inputs().length() == 0
                        || (one.kind() == Event.Kind.RECORD && one.has(task.tables()))
                    ? one
                    : rewrite(one, task));
          }
        }
        frames.add(Frame.Closing.EARLY);
      }
    }
    Contents.Thrown crash = was.crash();
    var contents =
        new Contents(
            was.pipeline(),
            was.operator(),
            was.task(),
            was.firstEpoch(),
            was.lastEpoch(),
            was.key() == null ? null : pseudonyms.replaceKey(Trees.of(was.key())).toString(),
            was.cut(),
            was.events(),
            was.output(),
            crash == null
                ? null
                : new Contents.Thrown(crash.type(), null), // Its message may quote a value.
            null,
            edits);
    return Rerecording.write(frames, cells, contents, scratch);
  }

  private Cell rewrite(Cell cell, Describer task) {
    if (task.tables().contains(Bytes.of(cell.key()))) {
      return cell;
    }
    byte[] value = cell.value();
    return new Cell(
        rewrite(
            Bytes.of(cell.key()), task.schema(task.operator().keySchema()), pseudonyms::replaceKey),
        value == null
            ? null
            : rewrite(
                Bytes.of(value), task.schema(task.operator().stateSchema()), pseudonyms::replace),
        cell.wake(),
        cell.parts());
  }

  /**
   * A sink's lines are dropped, to be written again. Records link a chain's parts, so they stay.
   */
  private Step rewrite(Step one, Describer task) {
    Event was = one.events() == 0 ? Event.unfinished(one) : one.split(task.routes()).getFirst();
    List<LogEntry.Output> outputs = new ArrayList<>();
    for (LogEntry.Output output : was.outputs()) {
      Plan.Task consumer = task.routes().get(output.route()).consumer();
      if (task.operator().kind() == Plan.Kind.BROADCAST) {
        outputs.add(output);
      } else if (consumer != null) {
        outputs.add(
            new LogEntry.Output(
                output.route(), rewrite(output.records(), consumer.operator(), task, true)));
      }
    }
    Bytes input =
        was.kind() == Event.Kind.LINE
            ? text(was.input())
            : rewrite(was.input(), task.operator(), task, was.kind() == Event.Kind.RECORD);
    var is = new Event(was.number(), was.kind(), input, outputs, was.state());
    Step step =
        one.only(List.of(is)).stoppingAt(is).ending(one.inputWatermark(), one.result().watermark());
    var result =
        new LogEntry.Result(
            step.result().watermark(),
            step.result().trace(),
            rewrite(OutsideReadings.decode(step.result().readings())).encode());
    return new Step(
        step.firstEvent(), step.events(), step.numbers(), step.cause(), result, step.outputs());
  }

  private OutsideReadings rewrite(OutsideReadings readings) {
    List<OutsideReadings.Asked> asked = new ArrayList<>();
    for (OutsideReadings.Asked was : readings.asked()) {
      OutsideReadings.Answer answer = was.answer();
      asked.add(
          new OutsideReadings.Asked(
              was.event(),
              new OutsideReadings.Question(was.question().lookup(), text(was.question().json())),
              new OutsideReadings.Answer(
                  answer.outcome(), text(answer.body()), answer.order(), answer.millis())));
    }
    return new OutsideReadings(readings.clock(), readings.ticks(), asked);
  }

  /** A line stays byte for byte as it was, unless something in it is replaced. */
  private Bytes text(Bytes bytes) {
    String text = new String(bytes.array(), bytes.from(), bytes.length(), UTF_8);
    Bytes message = MessageTrees.rewrite(text, this::text);
    if (message != null) {
      return message;
    }
    JsonNode was = Trees.of(text);
    JsonNode is = pseudonyms.replace(was);
    if (is.equals(was)) {
      return bytes;
    }
    return Bytes.of(
        (text.equals(was.textValue()) ? is.textValue() : is + (text.endsWith("\n") ? "\n" : ""))
            .getBytes(UTF_8));
  }

  private Bytes rewrite(Bytes bytes, Plan.Operator reader, Describer task, boolean hasValue) {
    Records record = Event.first(bytes);
    return Event.record(
        Bytes.of(
            rewrite(Event.key(record), task.schema(reader.keySchema()), pseudonyms::replaceKey)),
        record.time(),
        hasValue
            ? rewrite(Event.value(record), task.schema(reader.inputSchema()), pseudonyms::replace)
            : new byte[0]);
  }

  private static byte[] rewrite(Bytes value, Schema schema, UnaryOperator<JsonNode> replace) {
    JsonNode was =
        Trees.of(
            SchemaJson.print(
                schema, new ByteReader().reset(value.array(), value.from(), value.to())));
    JsonNode is = replace.apply(was);
    try {
      return is.equals(was) ? value.toArray() : SchemaJson.encode(schema, is.toString());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "only texts and numbers can have pseudonyms, not enums or times. " + e.getMessage(), e);
    }
  }
}

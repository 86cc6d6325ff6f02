package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.internal.Scripted;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.Origin;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.TableChange;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.task.TableCopies;
import dev.reprise.incident.fetch.Rerecording;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Code;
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
import dev.reprise.state.Cell;
import dev.reprise.state.collection.TreeUpgrade;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a small bundle with {@link Pseudonyms} in its inputs, keys, states, tables and outputs.
 */
public record Pseudonymiser(
    List<String> fields,
    Pseudonyms pseudonyms,
    SensitiveValues values,
    UserData data,
    Scratch scratch) {
  /** Returns a new bundle, whose outputs are what production's code makes of the pseudonyms. */
  public static Path apply(
      Path file, List<String> fields, Supplier<PipelineDefinition> production, Scratch scratch)
      throws IOException, CannotVerify {
    try (Bundle bundle = Bundle.open(file)) {
      return of(List.of(file), bundle, null, fields, new UserData(List.of(production), scratch))
          .apply(file, production);
    }
  }

  /**
   * One that gives a value the same stand-in in each bundle of a test that was cut from another.
   */
  static Pseudonymiser of(
      List<Path> test, Bundle fetched, @Nullable Path fixedJar, List<String> fields, UserData data)
      throws IOException, CannotVerify {
    var maps = new MapFields();
    try (ChainParts parts = ChainParts.of(fetched, data.scratch());
        Tape tape = parts.all().getFirst().tape()) {
      if (tape.next() instanceof Frame.Opening opening) {
        for (Supplier<PipelineDefinition> code : data.versions()) {
          Dataflow dataflow = Code.define(code, opening);
          dataflow.stages().forEach(it -> GainedFields.schemas(it).forEach(maps::add));
          dataflow.lookupTypes().forEach(it -> maps.add(Codecs.of(it).schema()));
        }
      }
    }
    byte[] jar = fetched.code();
    if (jar != null) {
      maps.addConstantsOf(jar);
    }
    if (fixedJar != null) {
      maps.addConstantsOf(Files.readAllBytes(fixedJar));
    }
    var pseudonyms = new Pseudonyms(fields, maps);
    var values = new SensitiveValues(pseudonyms, test, fetched, data);
    return new Pseudonymiser(fields, pseudonyms, values, data, data.scratch());
  }

  /** One that also replaces these values. */
  Pseudonymiser and(List<JsonNode> more) {
    return new Pseudonymiser(fields, pseudonyms.and(more), values, data, scratch);
  }

  /** The texts of its keys and starting states that stay as they are. */
  List<String> textsLeft() {
    return values.textsLeftBy(pseudonyms);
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
        checkSpreadKeys(part);
        checkParameters(part);
        files.add(
            rewrite(
                part,
                recorder == null
                    ? Rerecording.edits(part.contents(), how)
                    : part.contents().edits()));
      }
      Path joined = ChainParts.join(files, bundle.contents().output(), scratch);
      Path result = recorder == null ? joined : Rerecording.of(joined, recorder, how, scratch);
      checkNoneLeft(result, production == null ? data.ofTheFix() : data);
      return result;
    }
  }

  /** Other bytes of a bundle may have a number's digits by chance, so only this looks for those. */
  private void checkParameters(Bundle part) throws IOException, CannotVerify {
    try (Tape tape = part.tape()) {
      for (Frame frame; (frame = tape.next()) != null; ) {
        if (frame instanceof Frame.Opening opening
            && opening.header().parameters().values().stream().anyMatch(pseudonyms::hasANumberIn)) {
          throw cannotReplace();
        }
      }
    }
  }

  /** The operator that adds up a window's hot keys has each as bytes, inside a key of its own. */
  private void checkSpreadKeys(Bundle part) throws IOException, CannotVerify {
    try (Tape tape = part.tape()) {
      while (tape.next() instanceof Frame.Opening opening) {
        Plan.Operator window = opening.plan().spreadBy(opening.task().operator());
        if (window == null) {
          return;
        }
        var task = new Describer(opening.plan(), opening.task());
        List<Bytes> keys = new ArrayList<>();
        part.forEachCell(cell -> keys.add(Bytes.of(cell.key())));
        while (tape.next() instanceof Step step) {
          step.split(task.routes()).forEach(it -> keys.add(it.key()));
        }
        for (Bytes key : keys) {
          byte[] own = Codecs.of(byte[].class).read(new ByteReader(key.toArray()));
          JsonNode was =
              Trees.of(SchemaJson.print(task.schema(window.keySchema()), new ByteReader(own)));
          if (!pseudonyms.replaceKey(was).equals(was)) {
            throw cannotReplace();
          }
        }
      }
    }
  }

  private void checkNoneLeft(Path file, UserData seen) throws IOException, CannotVerify {
    Pseudonyms named = pseudonyms.blank();
    List<JsonNode> states = new ArrayList<>();
    var visitor =
        new UserData.Visitor() {
          @Override
          public void data(JsonNode tree) {
            named.note(tree);
          }

          @Override
          public void state(Describer task, JsonNode tree, boolean atTheStart) {
            data(tree);
            if (atTheStart) {
              states.add(tree);
            }
          }
        };
    try (Bundle bundle = Bundle.open(file);
        ChainParts parts = ChainParts.of(bundle, scratch)) {
      seen.recorded(bundle, visitor);
      seen.played(bundle, visitor);
      boolean left =
          named.sharesAValueWith(pseudonyms) || states.stream().anyMatch(pseudonyms::isLeftIn);
      for (Bundle part : parts.all()) {
        left |= part.anyFrame(pseudonyms::leaks);
      }
      if (left) {
        throw cannotReplace();
      }
    }
  }

  /** Refuses a file of the test that has one of the texts. */
  void check(List<String> lines) throws CannotVerify {
    if (pseudonyms.leaks(Approval.file(lines))) {
      throw cannotReplace();
    }
  }

  private static CannotVerify cannotReplace() {
    return new CannotVerify(
        "a value of those fields is also where it can't be replaced: in a list, map or join of the"
            + " state, a spread key, a line of CSV, a parameter, a schema or the code. Name fewer"
            + " fields, or review the data and keep it as it is");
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
        frames.add(withoutNotedUuids(opening).withoutCursorNotes());
        while (tape.next() instanceof Step step) {
          for (Step one : step.singly(task.routes())) {
            frames.add(one.inputs().length() == 0 ? one : rewrite(one, task));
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

  /** The code would draw such a value again. It gets another from the test's own seed. */
  private Frame.Opening withoutNotedUuids(Frame.Opening opening) {
    Origin origin = opening.header().origin();
    return origin == null
        ? opening
        : opening.from(
            origin.keeping(it ->
                it.low() == null
                    || !pseudonyms.isIn(
                        TextNode.valueOf(new UUID(it.high(), it.low()).toString()))));
  }

  private byte[] rewriteRow(Bytes bytes, Plan.Operator table, Describer task) {
    var change = TableChange.read(bytes);
    Bytes row = change.value();
    var out = new ByteWriter();
    new TableChange(
            Bytes.of(rewrite(change.key(), task.schema(table.keySchema()), pseudonyms::replaceKey)),
            row == null
                ? null
                : Bytes.of(rewrite(row, task.schema(table.stateSchema()), pseudonyms::replace)))
        .write(out);
    return out.toArray();
  }

  private Bytes rewriteChange(Bytes bytes, Plan.Operator table, Describer task) {
    Records record = Event.first(bytes);
    return Event.record(
        Event.key(record), record.time(), rewriteRow(Event.value(record), table, task));
  }

  private Cell rewrite(Cell cell, Describer task) {
    Plan.Operator table = task.table(Bytes.of(cell.key()));
    if (table != null) {
      return TableCopies.cell(
          Bytes.of(cell.key()),
          cell.parts().stream().map(it -> rewriteRow(Bytes.of(it.bytes()), table, task)).toList());
    }
    Schema state = task.schema(task.operator().stateSchema());
    Cell listed =
        hasFingerprints(state) ? TreeUpgrade.editing(state, this::listedEdit).apply(cell) : cell;
    byte[] value = listed.value();
    return new Cell(
        rewrite(
            Bytes.of(cell.key()), task.schema(task.operator().keySchema()), pseudonyms::replaceKey),
        value == null ? null : rewrite(Bytes.of(value), state, pseudonyms::replace),
        cell.wake(),
        listed.parts());
  }

  /** A script keeps fingerprints only in lists whose order does not depend on them. */
  private UnaryOperator<byte[]> listedEdit(Schema item) {
    return hasFingerprints(item)
        ? it -> rewrite(Bytes.of(it), item, pseudonyms::replace)
        : it -> it;
  }

  private static boolean hasFingerprints(Schema schema) {
    return schema.toString().contains('"' + Scripted.FINGERPRINT_FIELD + '"');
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
        outputs.add(
            new LogEntry.Output(
                output.route(), rewriteChange(output.records(), task.operator(), task)));
      } else if (consumer != null) {
        outputs.add(
            new LogEntry.Output(
                output.route(), rewrite(output.records(), consumer.operator(), task, true)));
      }
    }
    Plan.Operator table = was.kind() == Event.Kind.RECORD ? task.table(was.key()) : null;
    Bytes input =
        was.kind() == Event.Kind.LINE
            ? text(was.input())
            : table != null
                ? rewriteChange(was.input(), table, task)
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
    return new OutsideReadings(
        readings.clock(), readings.ticks(), asked, readings.defaults(), readings.stops());
  }

  private Bytes keyOrHeader(Bytes bytes) {
    return Bytes.of(
        pseudonyms.replaceNumbers(new String(text(bytes).toArray(), UTF_8)).getBytes(UTF_8));
  }

  /** A line stays byte for byte as it was, unless something in it is replaced. */
  private Bytes text(Bytes bytes) {
    String text = new String(bytes.array(), bytes.from(), bytes.length(), UTF_8);
    Bytes message = MessageTrees.rewrite(text, this::keyOrHeader, this::text);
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
            : Event.value(record).toArray()); // Where a visit stopped, if it did.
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

package dev.reprise.incident.show;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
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
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.verify.HandledEvent;
import dev.reprise.replay.verify.NarratedEvent;
import dev.reprise.state.Cell;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.avro.AvroRuntimeException;
import org.jspecify.annotations.Nullable;

/** Shows a bundle as JSON, by the schemas that it holds. It never loads the bundle's code. */
public final class Listing {
  private final Consumer<JsonNode> out;
  private final @Nullable String key;

  private Listing(Consumer<JsonNode> out, @Nullable String key) {
    this.out = out;
    this.key = key;
  }

  /**
   * Gives what the bundle holds, and then for each part its starting state and its events.
   *
   * @param key if given, only this key's state and events: a string as it is, or JSON
   */
  public static void show(Path file, @Nullable String key, Consumer<JsonNode> out)
      throws CannotVerify {
    try (Bundle bundle = Bundle.open(file);
        var scratch = new Scratch();
        ChainParts parts = ChainParts.of(bundle, scratch)) {
      byte[] jar = bundle.code();
      ObjectNode head =
          object()
              .put("bundle", bundle.contents().scope())
              .put("jarBytes", jar == null ? 0 : jar.length);
      Json.MAPPER.valueToTree(bundle.contents()).properties().stream()
          .filter(it -> !it.getValue().isNull())
          .forEach(it -> head.set(it.getKey(), it.getValue()));
      out.accept(head);
      for (Bundle part : parts.all()) {
        new Listing(out, key).show(part);
      }
    } catch (IOException | Malformed | AvroRuntimeException | IllegalArgumentException e) {
      throw new CannotVerify(e);
    }
  }

  private void show(Bundle part) throws IOException {
    try (Tape tape = part.tape()) {
      Frame frame = tape.next();
      for (boolean first = true;
          frame instanceof Frame.Opening opening;
          first = false, frame = tape.next()) {
        var task = new Describer(opening.plan(), opening.task());
        if (first) {
          LogHeader log = opening.header();
          out.accept(
              object()
                  .put("part", part.contents().scope())
                  .putPOJO("parameters", new TreeMap<>(log.parameters()))
                  .putPOJO("environment", new TreeMap<>(log.environment())));
          part.forEachCell(cell -> show("starts", task, cell));
        }
        for (frame = tape.next(); frame instanceof Step step; frame = tape.next()) {
          show(step, opening.header(), task, part.contents().crash());
        }
        if (frame instanceof Frame.Closing closing && closing.cell() != null) {
          show("ends", task, closing.cell());
        }
      }
    }
  }

  private void show(String when, Describer task, Cell cell) {
    JsonNode own = Trees.of(task.key(Bytes.of(cell.key())));
    if (task.tables().contains(Bytes.of(cell.key()))) {
      ArrayNode entries = ((ObjectNode) own).putArray(when);
      cell.parts()
          .forEach(it ->
              entries.add(
                  Trees.of(
                          task.input(
                              Event.Kind.RECORD, Event.record(Bytes.of(cell.key()), 0, it.bytes())))
                      .<ObjectNode>deepCopy()
                      .without("time")));
      out.accept(own);
    } else if (isWanted(own)) {
      out.accept(object().<ObjectNode>set("key", own).set(when, Trees.of(task.readable(cell))));
    }
  }

  private void show(Step step, LogHeader log, Describer task, Contents.@Nullable Thrown crash) {
    List<HandledEvent> events = HandledEvent.recorded(log, task, step, crash != null);
    for (HandledEvent event : events) {
      NarratedEvent moment = event.moment();
      JsonNode own = moment.key() == null ? null : Trees.of(moment.key());
      if (key == null || (own != null && isWanted(own))) {
        ObjectNode json = object().put("event", moment.id()).put("kind", moment.kind());
        if (own != null) {
          json.put("time", moment.time()).set("key", own);
        }
        if (event.event().kind() != Event.Kind.TIMER) {
          json.set("input", Trees.of(moment.input()));
        }
        for (OutsideReadings.Asked asked : event.lookups()) {
          json.withArrayProperty("lookups")
              .addObject()
              .put("lookup", asked.question().lookup())
              .<ObjectNode>set("question", Trees.of(asked.question().json()))
              .set(
                  asked.answer().outcome() == OutsideReadings.Outcome.ANSWERED
                      ? "answer"
                      : "failure",
                  Trees.of(asked.answer().text()));
        }
        ArrayNode outputs = json.putArray("outputs");
        moment
            .outputs()
            .forEach(
                it -> outputs.addObject().put("to", it.to()).set("record", Trees.of(it.json())));
        out.accept(crash == null ? json : json.put("threw", crash.toString()));
      }
    }
    if (key == null && events.isEmpty() && step.inputWatermark() != Long.MIN_VALUE) {
      out.accept(object().put("watermark", step.inputWatermark()));
    }
  }

  private boolean isWanted(JsonNode own) {
    return key == null || key.equals(own.textValue()) || own.equals(Trees.of(key));
  }

  private static ObjectNode object() {
    return Json.MAPPER.createObjectNode();
  }
}

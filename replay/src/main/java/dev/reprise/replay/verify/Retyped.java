package dev.reprise.replay.verify;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Records;
import dev.reprise.engine.task.TableCopies;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Plan;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Gives production's records the type that changed code upstream sends, so that both can be fed.
 */
final class Retyped {
  private final Frame.Opening opening;
  private final @Nullable UnaryOperator<byte[]> upgrade;

  /** {@code schema} is that of the operator's input in the changed code, if that feeds it. */
  Retyped(Frame.Opening recorded, @Nullable String schema) throws CannotVerify {
    Plan.Operator operator = recorded.task().operator();
    if (schema == null || schema.equals(operator.inputSchema())) {
      this.opening = recorded;
      this.upgrade = null;
      return;
    }
    try {
      this.upgrade =
          Codecs.upgrade(
              new Schema.Parser().parse(operator.inputSchema()), new Schema.Parser().parse(schema));
    } catch (IllegalArgumentException e) {
      throw new CannotVerify("this code can't replay " + operator.name() + ": " + e.getMessage());
    }
    JsonNode plan = Json.MAPPER.valueToTree(recorded.plan());
    ((ObjectNode) plan.get("operators").get(recorded.plan().operators().indexOf(operator)))
        .put("inputSchema", schema);
    this.opening = new Frame.Opening(recorded.header(), Json.MAPPER.convertValue(plan, Plan.class));
  }

  Frame.Opening opening() {
    return opening;
  }

  Bytes convert(Bytes record) {
    if (upgrade == null
        || TableCopies.keys(opening.plan(), opening.header().operator())
            .contains(Event.key(Event.first(record)))) {
      return record;
    }
    Records old = Event.first(record);
    return Event.record(Event.key(old), old.time(), upgrade.apply(Event.value(old).toArray()));
  }
}

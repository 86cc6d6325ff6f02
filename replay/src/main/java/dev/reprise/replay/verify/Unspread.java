package dev.reprise.replay.verify;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.AvroSkip;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Records;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.describe.Describer;
import dev.reprise.store.manifest.Plan;
import java.util.List;
import java.util.Objects;
import org.apache.avro.Schema;

/** A hot key's record as it would go straight to its window, which gives the same results. */
record Unspread(Plan.Route route, Bytes record) {
  /** Takes a record that a task sends to {@code adder}. */
  static Unspread of(Describer sender, Plan.Operator adder, Bytes record) {
    String name = adder.name().substring(0, adder.name().length() - "-hot".length());
    List<Plan.Route> routes =
        sender.routes().stream()
            .filter(it -> it.consumer() != null && it.target().equals(name))
            .toList();
    Plan.Operator window = Objects.requireNonNull(routes.getFirst().consumer()).operator();

    // The adder's key is a length, the window's key, and a number.
    Records hot = Event.first(record);
    var in =
        new ByteReader().reset(hot.array(), hot.keyOffset(), hot.keyOffset() + hot.keyLength());
    in.readZigzag();
    int from = in.position();
    AvroSkip.skip(new Schema.Parser().parse(window.keySchema()), in, 0);
    var key = new Bytes(hot.array(), from, in.position());

    var left = new ByteWriter();
    left.writeZigzag(0);
    left.write(Event.value(hot).toArray());
    int group = Keys.group(Keys.hash(key.array(), from, key.length()), sender.plan().keyGroups());
    return new Unspread(
        routes.get(Keys.owner(group, sender.plan().keyGroups(), routes.size())),
        Event.record(key, hot.time(), left.toArray()));
  }
}

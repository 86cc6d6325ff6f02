package dev.reprise.cluster.simulation;

import static java.util.stream.Collectors.toMap;

import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;

/** An input that, like a consumer group, is told how far it was read and never moved back. */
final class ModelQueue {
  private ModelQueue() {}

  static void settle(Host host, String pipeline, Map<String, Cursor> cursors) throws IOException {
    Bucket queues = host.world.queues;
    for (var each : cursors.entrySet()) {
      String name = pipeline + "/" + each.getKey();
      long offset = each.getValue().offset();
      new RemoteStore(host, queues)
          .call(
              name,
              () -> {
                long known = offsets(host.world, pipeline).getOrDefault(each.getKey(), 0L);
                queues.put(name, ByteBuffer.allocate(8).putLong(Math.max(known, offset)).array());
                return true;
              });
    }
  }

  /** What it has been told, by partition. */
  static Map<String, Long> offsets(World world, String pipeline) {
    return world.queues.list(pipeline + "/", "").stream()
        .collect(
            toMap(
                it -> it.name().substring(pipeline.length() + 1),
                it -> ByteBuffer.wrap(world.queues.get(it.name())).getLong()));
  }

  static Map<String, Long> committed(History history) {
    return history.snapshots().stream()
        .flatMap(task -> task.positions().stream())
        .collect(toMap(Position::name, Position::offset));
  }
}

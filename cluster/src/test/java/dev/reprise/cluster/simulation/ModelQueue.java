package dev.reprise.cluster.simulation;

import static java.util.stream.Collectors.toMap;

import dev.reprise.api.connect.CursorWriter;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * An input that, like a consumer group, is told how far it was read. It takes any offsets, however
 * late they arrive, but only from the writer that joined last.
 */
final class ModelQueue implements CursorWriter {
  private final Bucket queues;
  private final RemoteStore remote;
  private final String pipeline;
  private final String members;
  private long member;

  ModelQueue(Host host, String pipeline) {
    this.pipeline = pipeline;
    queues = host.world.queues;
    remote = new RemoteStore(host, queues);
    members = "members/" + pipeline;
  }

  @Override
  public void committed(Map<String, Cursor> cursors, Leadership leadership) throws IOException {
    if (member == 0) {
      remote.host.world.aboutToFence.accept(remote.host);
      member =
          remote.call(
              members,
              () -> {
                queues.put(members, bytes(lastMember() + 1));
                return lastMember();
              });
      leadership.check();
    }
    boolean taken =
        remote.call(
            pipeline,
            () -> {
              if (member != lastMember()) {
                return false;
              }
              for (var each : cursors.entrySet()) {
                queues.put(pipeline + "/" + each.getKey(), bytes(each.getValue().offset()));
              }
              return true;
            });
    if (!taken) {
      throw new IOException("another writer has joined");
    }
  }

  @Override
  public void settle(Map<String, Cursor> cursors, Leadership leadership) throws IOException {
    committed(cursors, leadership);
  }

  private long lastMember() {
    byte[] last = queues.get(members);
    return last == null ? 0 : ByteBuffer.wrap(last).getLong();
  }

  private static byte[] bytes(long number) {
    return ByteBuffer.allocate(8).putLong(number).array();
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

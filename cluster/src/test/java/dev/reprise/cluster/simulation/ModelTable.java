package dev.reprise.cluster.simulation;

import dev.reprise.api.connect.BatchSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A sink that, like a lake's table, commits many epochs at once unless another writer has. */
final class ModelTable implements BatchSink {
  static final String URL = "side://table";
  static final Duration INTERVAL = Duration.ofSeconds(10);

  private final RemoteStore table;
  private final String head;

  ModelTable(Host host, String pipeline) {
    table = new RemoteStore(host, host.world.side);
    head = ".table/" + pipeline;
  }

  @Override
  public PublishedEpoch lastPublished(String publisher) throws IOException {
    return table.call(head, this::head);
  }

  private PublishedEpoch head() {
    if (!table.bucket.has(head)) {
      return null;
    }
    var note = ByteBuffer.wrap(table.bucket.get(head));
    return new PublishedEpoch(note.getLong(), Instant.ofEpochMilli(note.getLong()));
  }

  @Override
  public void publishAll(PublishedEpoch after, List<Output> outputs) throws IOException {
    Map<String, byte[]> files = new LinkedHashMap<>();
    for (Output output : outputs) {
      for (Part part : output.parts()) {
        part.readInto((_, message) -> files.put(part.name(), message.value()));
      }
    }
    Output last = outputs.getLast();
    table.call(
        head,
        () -> {
          if (!Objects.equals(head(), after)) {
            throw new IOException("another writer has committed");
          }
          for (var file : files.entrySet()) {
            table.bucket.put(file.getKey(), file.getValue());
          }
          table.bucket.put(
              head,
              ByteBuffer.allocate(16)
                  .putLong(last.epoch())
                  .putLong(last.committed().toEpochMilli())
                  .array());
          return table.host.world.tableCommits++;
        });
  }

  @Override
  public Duration interval() {
    return INTERVAL;
  }
}

package dev.reprise.client;

import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.MessageLines;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.StagedPart;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Stages one output's lines for an epoch that a command is about to ask for. */
final class PartWriter {
  private static final int PART_BYTES = 8 << 20;

  /** Those that are in the store, in order. */
  final List<StagedPart> parts = new ArrayList<>();

  private final Store store;
  private final String pipeline;
  private final long epoch;
  private final String output;
  private final int route;
  private final ByteWriter lines = new ByteWriter();
  private long count;

  PartWriter(Store store, String pipeline, long epoch, String output, int route) {
    this.store = store;
    this.pipeline = pipeline;
    this.epoch = epoch;
    this.output = output;
    this.route = route;
  }

  /** Returns whether it is time to {@link #cut}. */
  boolean add(Message message) {
    MessageLines.write(MessageLines.NO_OFFSET, message, lines);
    count++;
    return lines.size() >= PART_BYTES;
  }

  /** Stores the lines since the last part as the next, if there are any. */
  void cut() throws IOException {
    if (count == 0) {
      return;
    }
    String name = Layout.data(pipeline, 0, epoch, Layout.Kind.OUTPUT, UUID.randomUUID().toString());
    StoredObject object = Checked.describe(name, ByteBuffer.wrap(lines.array(), 0, lines.size()));
    store.put(name, ByteBuffer.wrap(lines.array(), 0, lines.size()));
    parts.add(new StagedPart(output, route, object, count).inShare(0));
    lines.clear();
    count = 0;
  }

  /** Deletes its parts, for an epoch that will never commit. */
  void discard() throws IOException {
    for (StagedPart part : parts) {
      store.delete(part.object().name());
    }
  }
}

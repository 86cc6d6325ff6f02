package dev.reprise.engine.output;

import dev.reprise.api.Emitter;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.json.LineWriter;

/** Encodes each record as a line on a sink's route. */
final class SinkWriter<T> implements Emitter<T> {
  private final LineWriter<T> writer;
  private final Outbox outbox;
  private final int route;
  private final ByteWriter out;

  SinkWriter(LineWriter<T> writer, Outbox outbox, int route) {
    this.writer = writer;
    this.outbox = outbox;
    this.route = route;
    this.out = outbox.buffer(route);
  }

  @Override
  public void emit(T record) {
    outbox.checkThread();
    int start = out.size();
    try {
      writer.write(record, out);
      outbox.checkLine(route, start);
    } catch (RuntimeException | Error e) {
      out.size(start); // The caller may catch this and carry on.
      throw e;
    }
    outbox.wroteLine(route, start);
  }
}

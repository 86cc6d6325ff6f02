package dev.reprise.engine.task;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.engine.values.Remaking;

/** Decodes and handles a line again whenever one of its records has to be made again. */
record RemakingLines(SourceTask.LineHandler handler, Remaking remaking)
    implements SourceTask.LineHandler {
  @Override
  public long handle(ByteReader line) {
    int start = line.position();
    var watermark = new long[1];
    remaking.run(() -> watermark[0] = handler.handle(line), () -> line.position(start));
    return watermark[0];
  }
}

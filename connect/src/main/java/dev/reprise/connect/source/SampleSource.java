package dev.reprise.connect.source;

import dev.reprise.api.connect.Source;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageFrame;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.SourceLines;
import java.util.List;

/** Gives some recorded reads again, at a gentle pace, as the whole of any partition. */
public final class SampleSource implements Source {
  private static final long NANOS_A_READ = 2_000_000;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Read(byte[] context, ByteWriter content) {}

  private final List<Read> reads;

  public SampleSource(List<LogEntry.Lines> recorded) {
    reads =
        recorded.stream().map(it -> new Read(it.context().toArray(), asRead(it.lines()))).toList();
  }

  /** A log has a connector's messages as lines, but a running source has them as frames. */
  private static ByteWriter asRead(Bytes lines) {
    var read = new ByteWriter();
    if (MessageLines.isMessage(lines.array(), lines.from())
        && message(SourceLines.split(lines).getFirst()).offset() != MessageLines.NO_OFFSET) {
      for (Bytes line : SourceLines.split(lines)) {
        MessageLines.Reader each = message(line);
        MessageFrame.write(each.offset(), each.message(), read);
      }
    } else {
      read.write(lines.array(), lines.from(), lines.length());
    }
    return read;
  }

  private static MessageLines.Reader message(Bytes line) {
    return new MessageLines.Reader()
        .read(new ByteReader().reset(line.array(), line.from(), line.to()));
  }

  @Override
  public boolean bounded() {
    return true;
  }

  @Override
  public List<Partition> plan() {
    return List.of(new Partition("sample", Cursor.START, reads.size()));
  }

  @Override
  public Reader open(Partition partition, Cursor from) {
    return new Reader() {
      private int next = (int) from.offset();
      private long dueAt = System.nanoTime();

      @Override
      public Status read(int limit, Receiver into) {
        if (next == reads.size()) {
          return Status.ENDED;
        } else if (System.nanoTime() - dueAt < 0) {
          return Status.WAITING;
        }
        dueAt = System.nanoTime() + NANOS_A_READ;
        Read read = reads.get(next++);
        into.context(read.context);
        Chunk.passFramed(read.content, into);
        return Status.MORE;
      }

      @Override
      public Cursor cursor() {
        return new Cursor(next, "");
      }
    };
  }
}

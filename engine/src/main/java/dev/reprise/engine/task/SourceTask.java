package dev.reprise.engine.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.Malformed;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.json.JsonLines;
import dev.reprise.engine.log.LogEntry;
import dev.reprise.engine.log.LogHeader;
import dev.reprise.engine.record.Bytes;
import dev.reprise.store.Checked;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** Decodes lines and keeps each partition's position and watermark. */
public final class SourceTask implements Task {
  /** Handles the line at the cursor, and returns the watermark that it allows. */
  interface LineHandler {
    long handle(ByteReader line);
  }

  private final List<Plan.Partition> partitions;
  private final Map<Integer, Position> positions = new TreeMap<>();
  private final NavigableSet<Position> furthestBehindFirst =
      new TreeSet<>(
          Comparator.comparingLong(Position::watermark)
              .thenComparingLong(Position::offset)
              .thenComparingInt(Position::partition));
  private final Outbox outbox;
  private final LineHandler handler;
  private final ByteReader in = new ByteReader();

  public SourceTask(Dataflow dataflow, Plan plan, LogHeader start) {
    var chain = new Chain(dataflow, plan, start);
    if (!(chain.stage.logic() instanceof Logic.Source<?> source)) {
      throw new IllegalArgumentException("in this code, " + start.operator() + " is not a source");
    }
    this.partitions = plan.operator(start.operator()).partitions();
    this.outbox = chain.outbox;
    this.handler =
        chain.specialized.create(
            LineLogic.class,
            JsonLines.reader(source.inputType()),
            source.eventTime(),
            outbox,
            chain.link(chain.stage.steps()));
    start.positions().forEach(this::moveTo);
  }

  @Override
  public void apply(LogEntry.Cause cause) {
    if (!(cause instanceof LogEntry.Lines chunk) || !positions.containsKey(chunk.partition())) {
      throw new Malformed("a source's log has an entry that is not from one of its partitions");
    }
    long watermark = position(chunk.partition()).watermark();
    outbox.enter();
    long line = chunk.firstLine();
    Bytes bytes = chunk.lines();
    in.reset(bytes.array(), bytes.from(), bytes.to());
    for (; in.remaining() > 0; line++) {
      int start = in.position();
      try {
        watermark = Math.max(watermark, handler.handle(in));
      } catch (Throwable e) {
        throw failed(chunk, start, line, e);
      }
      outbox.endEvent(0);
    }
    int tailBytes = Math.min(bytes.length(), Position.MAX_TAIL_BYTES);
    moveTo(
        new Position(
            chunk.partition(),
            chunk.offset() + bytes.length(),
            line - 1,
            chunk.last() ? Long.MAX_VALUE : watermark,
            tailBytes,
            Checked.crc32c(bytes.array(), bytes.to() - tailBytes, tailBytes)));
  }

  private void moveTo(Position position) {
    Position before = positions.put(position.partition(), position);
    if (before != null) {
      furthestBehindFirst.remove(before);
    }
    if (position.watermark() != Long.MAX_VALUE) {
      furthestBehindFirst.add(position);
    }
  }

  private Position position(int partition) {
    return Objects.requireNonNull(positions.get(partition));
  }

  private EventFailed failed(LogEntry.Lines chunk, int start, long line, Throwable thrown) {
    byte[] array = chunk.lines().array();
    int end = start;
    while (end < chunk.lines().to() && array[end] != '\n') {
      end++;
    }
    String text = new String(array, start, end - start, UTF_8);
    var bytes = new Bytes(array, start, Math.min(end + 1, chunk.lines().to()));
    long offset = chunk.offset() + start - chunk.lines().from();
    return new EventFailed(
        partitions.get(chunk.partition()).name() + " line " + line + ": " + text,
        new LogEntry.Lines(chunk.partition(), offset, line, false, bytes),
        null,
        thrown);
  }

  /** Every partition of this task. One that has ended has the highest watermark. */
  public List<Position> positions() {
    return List.copyOf(positions.values());
  }

  /** The partitions that have not ended, lowest watermark first. */
  public Iterable<Position> unfinished() {
    return furthestBehindFirst;
  }

  @Override
  public Outbox outbox() {
    return outbox;
  }

  @Override
  public long watermark() {
    return furthestBehindFirst.isEmpty() ? Long.MAX_VALUE : furthestBehindFirst.first().watermark();
  }

  @Override
  public long emittedWatermark() {
    return watermark();
  }
}

package dev.reprise.capture.recorder;

import dev.reprise.capture.buffer.ChunkPool;
import dev.reprise.capture.log.LogEncoder;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogIndex;
import dev.reprise.capture.log.Mark;
import dev.reprise.capture.log.SegmentFilter;
import dev.reprise.capture.log.TraceWriter;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.skeleton.LinePacker;
import dev.reprise.store.Checked;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One task's log of one epoch. It copies each entry into the recorder's memory. */
public final class LogWriter {
  /** A log of so few segments is quicker to read than to look things up in. */
  private static final int SEGMENTS_WITHOUT_FILTERS = 2;

  /** A log this short waits on the heap, or hundreds of quiet tasks would hold every chunk. */
  private static final int QUIET_BYTES = 32 << 10;

  final String operator;
  final int task;

  /** The stored blocks by number, which only the packer's thread touches. */
  final List<LogIndex.@Nullable Block> stored = new ArrayList<>();

  private final Recording recording;
  private final LogEncoder encoder = new LogEncoder(this::write);
  private final Mark.Writer marks = new Mark.Writer();
  private final List<SegmentFilter> filters = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();
  private final ByteWriter gathered = new ByteWriter();
  private boolean filtered;
  private long length;
  private @Nullable ByteBuffer chunk;
  private int blocks;
  private boolean abandoned;

  LogWriter(Recording recording, String operator, int task) {
    this.recording = recording;
    this.operator = operator;
    this.task = task;
  }

  public void append(LogEntry entry) {
    if (!abandoned) {
      encoder.append(entry);
    }
  }

  public void append(LogEntry.Cause cause, LogEntry.Result result) {
    if (!abandoned) {
      encoder.append(cause, result);
    }
  }

  /** See {@link LogEncoder#packLinesWith}. */
  public void packLinesWith(LinePacker packer) {
    encoder.packLinesWith(packer);
  }

  /** See {@link LogEncoder#takeTimersFrom}. */
  public void takeTimersFrom(TraceWriter trace) {
    encoder.takeTimersFrom(trace);
  }

  /** The bytes of the entries so far. */
  public long length() {
    return length;
  }

  public void mark(Mark mark) {
    marks.add(mark);
    if (!abandoned) {
      encoder.restart();
    }
  }

  Bytes marks() {
    return Bytes.of(marks.toArray());
  }

  /** Takes the filter of each segment that has one, in order. */
  public void addFilter(SegmentFilter filter) {
    filters.add(filter);
    if (filters.size() == SegmentFilter.GROUP) {
      sealFilters();
    }
  }

  private void sealFilters() {
    ByteBuffer block = abandoned ? null : recording.takeChunk();
    abandoned = block == null;
    if (block != null) {
      SegmentFilter.writeGroup(filters, block);
      seal(block, Checked.crc32c(block.flip()), LogIndex.Kind.FILTERS);
    }
    filters.clear();
    filtered = true;
  }

  /** Short pieces gather first, so that they too reach their chunk without passing the caches. */
  private void write(byte[] bytes, int offset, int length) {
    this.length += length;
    if (this.length <= QUIET_BYTES) {
      gathered.write(bytes, offset, length);
      return;
    }
    int room = ChunkPool.LEAST_STREAMED_BYTES - gathered.size();
    if (length >= ChunkPool.LEAST_STREAMED_BYTES) {
      storeGathered();
      store(bytes, offset, length);
    } else if (length < room) {
      gathered.write(bytes, offset, length);
    } else {
      int first = Math.max(0, room);
      gathered.write(bytes, offset, first);
      storeGathered();
      gathered.write(bytes, offset + first, length - first);
    }
  }

  private void storeGathered() {
    store(gathered.array(), 0, gathered.size());
    gathered.clear();
  }

  private void store(byte[] bytes, int offset, int length) {
    while (length > 0 && !abandoned) {
      ByteBuffer to = chunk == null ? nextChunk() : chunk;
      if (to == null) {
        return;
      }
      int count = Math.min(length, to.remaining());
      // Taken from the source, which is in this core's cache. The chunk is not.
      checksum.update(bytes, offset, count);
      ChunkPool.append(to, bytes, offset, count);
      offset += count;
      length -= count;
      if (!to.hasRemaining()) {
        sealEntries(to);
      }
    }
  }

  private @Nullable ByteBuffer nextChunk() {
    chunk = recording.takeChunk();
    abandoned = chunk == null;
    return chunk == null ? null : chunk.limit(recording.blockBytes());
  }

  private void sealEntries(ByteBuffer full) {
    chunk = null;
    seal(full.flip(), (int) checksum.getValue(), LogIndex.Kind.PLAIN);
    checksum.reset();
  }

  private void seal(ByteBuffer block, int crc32c, LogIndex.Kind kind) {
    recording.add(new Recording.Sealed(this, blocks++, block, crc32c, kind, block.remaining()));
  }

  /** Ends the log, whose last entry was its trailer. */
  public void finish() {
    storeGathered();
    if (chunk != null) {
      sealEntries(chunk);
    }
    if (filters.size() > (filtered ? 0 : SEGMENTS_WITHOUT_FILTERS)) {
      sealFilters();
    }
    recording.finished(this);
  }

  /** Frees the log of an epoch that will never end. */
  public void discard() {
    abandoned = true;
    if (chunk != null) {
      recording.giveChunk(chunk);
      chunk = null;
    }
    recording.withdraw();
  }
}

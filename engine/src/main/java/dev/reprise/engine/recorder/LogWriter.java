package dev.reprise.engine.recorder;

import dev.reprise.engine.log.LogEncoder;
import dev.reprise.engine.log.LogEntry;
import dev.reprise.engine.log.LogIndex;
import dev.reprise.store.Checked;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One task's log of one epoch. It copies each entry once, into the recorder's memory. */
public final class LogWriter {
  /** Sources give up first: their logs are the largest, and no other capture needs them. */
  private static final double SOURCES_SHARE = 0.75;

  final String operator;
  final int task;

  /** The stored blocks by number, which only the packer's thread touches. */
  final List<LogIndex.@Nullable Block> stored = new ArrayList<>();

  private final Recording recording;
  private final double memoryShare;
  private final LogEncoder encoder = new LogEncoder(this::write);
  private @Nullable ByteBuffer chunk;
  private int blocks;
  private boolean abandoned;

  LogWriter(Recording recording, String operator, int task, boolean source) {
    this.recording = recording;
    this.operator = operator;
    this.task = task;
    this.memoryShare = source ? SOURCES_SHARE : 1;
  }

  public void append(LogEntry entry) {
    if (!abandoned) {
      encoder.append(entry);
    }
  }

  private void write(byte[] bytes, int offset, int length) {
    while (length > 0 && !abandoned) {
      ByteBuffer to = chunk == null ? nextChunk() : chunk;
      if (to == null) {
        return;
      }
      int count = Math.min(length, to.remaining());
      to.put(bytes, offset, count);
      offset += count;
      length -= count;
      if (!to.hasRemaining()) {
        seal(to);
      }
    }
  }

  private @Nullable ByteBuffer nextChunk() {
    chunk = recording.takeChunk(operator, memoryShare);
    abandoned = chunk == null;
    return chunk;
  }

  /** The checksum is taken here, while the chunk is still in this core's cache. */
  private void seal(ByteBuffer full) {
    chunk = null;
    full.flip();
    recording.add(new Recording.Sealed(this, blocks++, full, Checked.crc32c(full)));
  }

  /** Ends the log, whose last entry was its trailer. */
  public void finish() {
    if (chunk != null) {
      seal(chunk);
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
    recording.discard();
  }
}

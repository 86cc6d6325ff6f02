package dev.reprise.replay.stored;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.source.ReadChecksum;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.SourceLines;
import dev.reprise.formats.framing.FileText;
import dev.reprise.formats.framing.Framing;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.store.Checked;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Finds the byte order marks and carriage returns that a source's reader dropped in one epoch,
 * which a log up to release 0.4.0 does not record. The snapshots on either side have the length and
 * checksum of what was read of each file. Those confirm the bytes, if all of the lines end alike.
 */
public final class DroppedBytes {
  private record Sum(long length, int crc32c) {
    static final Sum EMPTY = new Sum(0, 0);

    Sum plus(Sum more) {
      return new Sum(length + more.length, Checked.concatenate(crc32c, more.crc32c, more.length));
    }

    Sum plus(String text) {
      byte[] bytes = text.getBytes(UTF_8);
      return plus(new Sum(bytes.length, Checked.crc32c(bytes)));
    }
  }

  /** Whether a file has a mark, and the number of its last line that has a carriage return. */
  private record Dropped(boolean mark, long lastReturn) {
    Bytes bits(LogEntry.Lines read) {
      long lines = new SourceLines(read.lines()).skip(Long.MAX_VALUE);
      var bits = new BitSet();
      bits.set(Framing.BYTE_ORDER_MARK_BIT, mark && read.offset() == 0);
      bits.set(1, 1 + (int) Math.clamp(lastReturn - read.firstLine() + 1, 0, lines));
      return Bytes.of(bits.toByteArray());
    }
  }

  /** The checksum that a file's lines have, if all of them or none end in a carriage return. */
  private static final class Spelling {
    private final Dropped ends;
    private final CRC32C crc = new CRC32C();
    private long length;

    Spelling(boolean returns) {
      ends = new Dropped(false, returns ? Long.MAX_VALUE : 0);
    }

    void add(LogEntry.Lines read) {
      var text = new FileText();
      var _ = text.append(new FileText.Recorded(read.lines(), ends.bits(read)));
      crc.update(text.bytes().array(), 0, text.bytes().length());
      length += text.bytes().length();
    }

    Sum sum() {
      return new Sum(length, (int) crc.getValue());
    }
  }

  /** What the epoch read of one file. */
  private static final class FileReads {
    private final String name;
    private final long offset;
    private final Spelling unix = new Spelling(false);
    private final Spelling windows = new Spelling(true);
    private long lastRow;

    FileReads(String name, long offset) {
      this.name = name;
      this.offset = offset;
    }

    void add(LogEntry.Lines read) {
      unix.add(read);
      windows.add(read);
      long number = read.firstLine();
      for (Bytes line : SourceLines.split(read.lines())) {
        lastRow = line.length() > 1 ? number : lastRow;
        number++;
      }
    }

    /** Null if no spelling leads from one sum to the other. A file's last line may lack its end. */
    @Nullable Dropped between(Sum start, Sum end) {
      for (boolean mark : offset == 0 ? List.of(false, true) : List.of(false)) {
        Sum before = start.plus(mark ? "\uFEFF" : "");
        Sum without = before.plus(unix.sum());
        Sum with = before.plus(windows.sum());
        if (without.equals(end) || without.equals(end.plus("\n"))) {
          return new Dropped(mark, 0);
        } else if (with.equals(end) || with.equals(end.plus("\n"))) {
          return new Dropped(mark, Long.MAX_VALUE);
        } else if (with.equals(end.plus("\r\n"))) {
          return new Dropped(mark, lastRow - 1);
        }
      }
      return null;
    }
  }

  private final Capture capture;
  private final Plan.Task task;

  /** By partition. It is null until it is needed, since it takes a pass over the log. */
  private @Nullable Map<Integer, Dropped> found;

  public DroppedBytes(Capture capture, Plan.Task task) {
    this.capture = capture;
    this.task = task;
  }

  public Plan.Operator source() {
    return task.operator();
  }

  /** The read, with what was dropped from it if the capture shows that. */
  public synchronized LogEntry.Lines restore(LogEntry.Lines read) throws IOException {
    if (read.returns() != null || read.lines().length() == 0 || !readsTextFiles()) {
      return read;
    }
    if (found == null) {
      found = find();
    }
    Dropped dropped = found.get(read.partition());
    return dropped == null
        ? read
        : new LogEntry.Lines(
            read.partition(),
            read.name(),
            read.offset(),
            read.firstLine(),
            read.then(),
            read.context(),
            read.lines(),
            dropped.bits(read));
  }

  /** Likewise, for a step of any kind that has all of its events. */
  public Step restore(Step step) throws IOException {
    return step.cause() instanceof LogEntry.Lines read ? step.causedBy(restore(read)) : step;
  }

  private boolean readsTextFiles() {
    Encoding encoding = source().encoding();
    String url = capture.version().submission().inputs().get(source().name());
    return encoding != null
        && url != null
        && Connectors.isFolder(url)
        && Framing.of(encoding).isLines();
  }

  private Map<Integer, Dropped> find() throws IOException {
    Map<Integer, FileReads> files = new HashMap<>();
    var steps = new StepReader(capture, task);
    for (Frame frame; (frame = steps.next()) != null; ) {
      if (frame instanceof Step step
          && step.cause() instanceof LogEntry.Lines read
          && read.lines().length() > 0) {
        files
            .computeIfAbsent(
                read.partition(), _ -> new FileReads(read.nameIn(source()), read.offset()))
            .add(read);
      }
    }
    Map<String, Sum> starts = sums(capture.starting(), capture.startingPlan());
    Map<String, Sum> ends = sums(capture.closing(), capture.plan());
    Map<Integer, Dropped> all = new HashMap<>();
    files.forEach((partition, file) -> {
      Sum start = file.offset == 0 ? Sum.EMPTY : starts.get(file.name);
      Sum end = ends.get(file.name);
      Dropped dropped = start == null || end == null ? null : file.between(start, end);
      if (dropped != null) {
        all.put(partition, dropped);
      }
    });
    return all;
  }

  private Map<String, Sum> sums(List<TaskSnapshot> snapshots, Plan plan) {
    Map<String, Sum> byFile = new HashMap<>();
    for (TaskSnapshot snapshot : snapshots) {
      if (snapshot.operator().equals(source().name())) {
        for (Position at : snapshot.positions()) {
          String name = at.nameIn(plan.operator(snapshot.operator()));
          ReadChecksum.of(name, at).ifPresent(crc -> byFile.put(name, new Sum(at.offset(), crc)));
        }
      }
    }
    return byFile;
  }
}

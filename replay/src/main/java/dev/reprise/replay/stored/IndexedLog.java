package dev.reprise.replay.stored;

import dev.reprise.capture.log.LogIndex;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.Mark;
import dev.reprise.capture.log.SegmentFilter;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.store.BackgroundRead;
import dev.reprise.store.Checked;
import dev.reprise.store.Extent;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskLog;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Reads a log a segment at a time, from any thread. */
final class IndexedLog {
  /** Neighbouring segments share a block. */
  private static final int BLOCKS_KEPT = 24;

  private static final int PAGES_AT_ONCE = 48;

  private final Store store;
  private final List<Mark> marks;
  private final List<Extent> filters;
  private final boolean oldFilters;
  private final NavigableMap<Long, LogIndex.Block> blocks = new TreeMap<>();
  private final LinkedHashMap<Long, BackgroundRead<byte[]>> recent =
      new LinkedHashMap<>(16, 0.75f, true);

  IndexedLog(Capture capture, Plan.Task task) throws IOException {
    TaskLog log = capture.log(task);
    LogIndex index = LogIndex.decode(Checked.read(capture.store(), log.index()));
    boolean unmarked = index.marks().length() == 0 && task.operator().kind() == Plan.Kind.SOURCE;

    this.store = capture.store();
    this.marks = unmarked ? SourceMarks.read(capture, task) : index.decodeMarks();
    this.filters = index.filters();
    this.oldFilters = index.version() == 1;
    long offset = 0;
    for (LogIndex.Block block : index.entries()) {
      blocks.put(offset, block);
      offset += block.rawLength();
    }
    if (marks.isEmpty() || marks.getLast().offset() > offset || !ascend(marks)) {
      throw new Malformed("the index of " + log.operator() + "'s log does not fit its blocks");
    }
  }

  private static boolean ascend(List<Mark> marks) {
    return marks.getFirst().offset() >= 0
        && IntStream.range(1, marks.size())
            .allMatch(it -> marks.get(it - 1).offset() <= marks.get(it).offset());
  }

  int segments() {
    return marks.size() - 1;
  }

  /** Where a segment starts, or with {@link #segments} where the last one ends. */
  Mark mark(int segment) {
    return marks.get(segment);
  }

  /** The segment that has the item which {@code count} items came before. */
  int segmentOf(long item, ToLongFunction<Mark> count) {
    if (count.applyAsLong(marks.getLast()) <= item) {
      throw new Malformed("a log has fewer records than were sent");
    }
    int low = 0;
    for (int high = segments() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (count.applyAsLong(marks.get(middle)) <= item) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** The segments, in order, whose filters may have a key. */
  List<Integer> withKey(Bytes key) throws IOException {
    return filtered(SegmentFilter.Probe.ofKey(key, oldFilters));
  }

  /** The same for a line of output, with its line feed. */
  List<Integer> withLine(Bytes line) throws IOException {
    return filtered(SegmentFilter.Probe.ofLine(line, oldFilters));
  }

  private List<Integer> filtered(SegmentFilter.Probe probe) throws IOException {
    var pages = ReadAhead.of(filters, PAGES_AT_ONCE, it -> SegmentFilter.lookUp(store, it, probe));
    List<Integer> found = new ArrayList<>();
    long filter = 0;
    while (pages.hasNext()) {
      for (boolean maybe : pages.next()) {
        if (maybe) {
          found.add(segmentOf(filter, Mark::filters));
        }
        filter++;
      }
    }
    if (filter > 0 && filter != marks.getLast().filters()) {
      throw new Malformed("a log has other filters than its marks count");
    }
    return found;
  }

  /** The segments, in order, that may have anything. */
  List<Integer> unfiltered() {
    return IntStream.range(0, segments())
        .filter(it -> filters.isEmpty() || marks.get(it).filters() == marks.get(it + 1).filters())
        .boxed()
        .toList();
  }

  /** Reads what comes before the first segment. */
  LogReader header() throws IOException {
    return read(0, marks.getFirst().offset());
  }

  LogReader entries(int segment) throws IOException {
    return read(marks.get(segment).offset(), marks.get(segment + 1).offset());
  }

  private LogReader read(long from, long to) throws IOException {
    var reads = new TreeMap<Long, BackgroundRead<byte[]>>();
    blocks
        .subMap(blocks.floorKey(from), to)
        .forEach((at, block) -> reads.put(at, start(at, block)));
    var bytes = new ByteWriter(Math.toIntExact(to - from));
    for (var read : reads.entrySet()) {
      byte[] block = read.getValue().get();
      int start = (int) Math.max(0, from - read.getKey());
      bytes.write(block, start, (int) Math.min(block.length, to - read.getKey()) - start);
    }
    return new LogReader(new ByteArrayInputStream(bytes.array(), 0, bytes.size()));
  }

  private synchronized BackgroundRead<byte[]> start(long offset, LogIndex.Block block) {
    BackgroundRead<byte[]> read =
        recent.computeIfAbsent(
            offset, _ -> BackgroundRead.of(() -> StoredLog.load(store, List.of(block))));
    if (recent.size() > BLOCKS_KEPT) {
      recent.pollFirstEntry();
    }
    return read;
  }
}

package dev.reprise.incident.fetch;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.incident.fetch.ChainFetch.Seen;
import dev.reprise.replay.EventId;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.SliceReader;
import dev.reprise.state.Cell;
import dev.reprise.store.BackgroundRead;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Reads the states and the events of some keys of one operator that share a course. */
record KeyEpochs(
    String pipeline, String operator, Set<Bytes> keys, KeyCourse course, ChainWindow window) {
  /** With more keys than this, reading every segment costs less than asking the filters. */
  static final int KEYS_TO_LOOK_UP = 16;

  private static final int SEGMENTS_AT_ONCE = 12;

  /** An epoch's segments are read ahead of their turn if they are no longer than this in all. */
  private static final long SMALL_BYTES = 256 << 10;

  /**
   * The segments of one epoch that may have the keys.
   *
   * @param bytes their length
   * @param whole whether they go on to the epoch's end
   */
  record Candidates(long epoch, List<Integer> segments, long bytes, boolean whole) {}

  /** One segment's events of the keys, and its steps with no others. */
  record Read(List<Seen> events, List<Step> steps) {}

  /** An epoch's opening, its last watermarks, and the segments between. */
  record Opened(Frame.Opening opening, Step end, Iterator<BackgroundRead.Read<Read>> segments) {}

  Plan.Task task(long epoch) {
    return course.task(window.version(epoch), operator);
  }

  SliceReader reader(long epoch) throws IOException {
    return new SliceReader(window.capture(epoch), task(epoch));
  }

  Candidates candidates(long epoch) throws IOException {
    SliceReader reader = reader(epoch);
    List<Integer> segments =
        keys.size() > KEYS_TO_LOOK_UP
            ? IntStream.range(0, reader.segments()).boxed().toList()
            : reader.candidates(reader.withTables(keys));
    return new Candidates(epoch, segments, segments.stream().mapToLong(reader::bytes).sum(), true);
  }

  /** As {@link #candidates}, but a small log is read to be sure, since it may have no filter. */
  Candidates sifted(long epoch) throws IOException {
    Candidates all = candidates(epoch);
    if (all.bytes > SMALL_BYTES) {
      return all;
    }
    SliceReader reader = reader(epoch);
    for (int segment : all.segments) {
      if (!reader.ofKeys(segment, reader.withTables(keys)).placed().isEmpty()) {
        return all;
      }
    }
    return new Candidates(epoch, List.of(), 0, true);
  }

  Opened open(Candidates epoch) throws IOException {
    SliceReader reader = reader(epoch.epoch);
    int task = task(epoch.epoch).index();
    ReadAhead<Read> reads =
        ReadAhead.of(
            epoch.segments,
            SEGMENTS_AT_ONCE,
            number -> {
              SliceReader.Segment segment = reader.ofKeys(number, reader.withTables(keys));
              return new Read(
                  segment.placed().stream().map(it -> Seen.of(epoch.epoch, task, it)).toList(),
                  segment.steps());
            });
    List<BackgroundRead.Read<Read>> segments = new ArrayList<>();
    for (int i = 0; i < epoch.segments.size(); i++) {
      Read early = epoch.bytes <= SMALL_BYTES ? reads.next() : null;
      segments.add(early == null ? reads::next : () -> early);
    }
    return new Opened(reader.opening(), reader.end(), segments.iterator());
  }

  /** A cell for each key and each table, as of an epoch's start. */
  List<Cell> cellsAt(long epoch) throws IOException {
    return cells(window.stateAt(epoch));
  }

  /** The cells of one epoch's start, as any upgrades up to a later epoch would leave them. */
  List<Cell> cellsAt(long epoch, long later) throws IOException {
    Capture from = window.stateAt(epoch);
    return cells(window.capture(later).startingFrom(from.startingPlan(), from.starting()));
  }

  /** The cells of keys and tables that hold nothing. */
  List<Cell> emptyCells(long epoch) throws IOException {
    Capture capture = window.capture(epoch);
    return cells(capture.startingFrom(capture.plan(), List.of()));
  }

  boolean holdStateAt(long epoch) throws IOException {
    return !cellsAt(epoch).equals(emptyCells(epoch));
  }

  private List<Cell> cells(Capture capture) throws IOException {
    List<Cell> cells = new ArrayList<>(capture.startingCells(task(capture.epoch().number()), keys));
    cells.addAll(capture.startingTables(operator));
    return cells;
  }

  /** What a bundle of so many of the keys' events holds. */
  Contents contents(long first, long last, long events) {
    String key =
        keys.size() == 1
            ? new Describer(window.version(last).plan(), task(last)).key(keys.iterator().next())
            : null;
    return Contents.ofTask(pipeline, task(last), first, last, 0)
        .part(key, Contents.Cut.SOME_EVENTS, events);
  }

  EventId id(Seen event) {
    return EventId.of(window.capture(event.epoch()), task(event.epoch()), event.number());
  }
}

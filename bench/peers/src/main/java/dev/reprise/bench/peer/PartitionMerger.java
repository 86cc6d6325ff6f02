package dev.reprise.bench.peer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.reprise.bench.referee.Folders;
import dev.reprise.bench.regions.RegionFile;
import dev.reprise.bench.regions.Regions;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ObjLongConsumer;

/** Reads several partitions at once, always advancing the one with the lowest watermark. */
public final class PartitionMerger<T> implements Closeable {
  private static final JsonFactory JSON = new JsonFactory();
  private static final int BATCH = 128;

  /**
   * How far a partition has been read.
   *
   * @param regions null, unless each file is read once for each of these
   * @param rank its place in order of size, and then of region
   */
  public record Position(String file, Regions regions, int rank, long offset, long watermark)
      implements Serializable {
    /** Deals partitions back and forth in order of size, which gives readers about equal loads. */
    public int reader(int readers) {
      return rank / readers % 2 == 0 ? rank % readers : readers - 1 - rank % readers;
    }
  }

  /** Reads the rest of an object that has been opened. */
  public interface Parser<T> extends Serializable {
    T parse(JsonParser json) throws IOException;
  }

  public interface EventTime<T> extends Serializable {
    long of(T record);
  }

  public record Decoder<T>(Parser<T> parser, EventTime<T> time, long lagMillis)
      implements Serializable {}

  private final Decoder<T> decoder;
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparingLong(c -> c.watermark));

  public PartitionMerger(Decoder<T> decoder) {
    this.decoder = decoder;
  }

  public static List<Position> start(Path input) {
    return start(input, null);
  }

  public static List<Position> start(Path input, Regions regions) {
    return start(Folders.partitions(input).stream().map(Path::toFile).toList(), regions);
  }

  public static List<Position> start(List<File> files, Regions regions) {
    var positions = new ArrayList<Position>();
    files.stream()
        .sorted(Comparator.comparingLong(File::length))
        .flatMap(file -> Collections.nCopies(regions == null ? 1 : regions.count(), file).stream())
        .forEach(file ->
            positions.add(
                new Position(file.getPath(), regions, positions.size(), 0, Long.MIN_VALUE)));
    return positions;
  }

  public void add(Position position) {
    try {
      cursors.add(new Cursor(position));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The positions of the unfinished partitions. */
  public List<Position> positions() {
    return cursors.stream().map(Cursor::position).toList();
  }

  public boolean isFinished() {
    return cursors.isEmpty();
  }

  public long watermark() {
    return isFinished() ? Long.MAX_VALUE : cursors.peek().watermark;
  }

  public void readBatch(ObjLongConsumer<T> consumer) throws IOException {
    Cursor cursor = cursors.remove();
    for (int i = 0; i < BATCH; i++) {
      if (cursor.json.nextToken() == null) {
        cursor.json.close();
        return;
      }
      T record = decoder.parser.parse(cursor.json);
      long time = decoder.time.of(record);
      cursor.watermark = Math.max(cursor.watermark, time - decoder.lagMillis);
      consumer.accept(record, time);
    }
    cursors.add(cursor);
  }

  @Override
  public void close() throws IOException {
    for (Cursor cursor : cursors) {
      cursor.json.close();
    }
  }

  private static final class Cursor {
    final Position opened;
    final JsonParser json;
    long watermark;

    Cursor(Position position) throws IOException {
      InputStream file;
      if (position.regions == null) {
        file = new FileInputStream(position.file);
        file.skipNBytes(position.offset);
      } else {
        int region = position.rank % position.regions.count();
        file = new RegionFile(position.regions, region, Path.of(position.file), position.offset);
      }
      opened = position;
      json = JSON.createParser(new BufferedInputStream(file, 1 << 16));
      watermark = position.watermark;
    }

    Position position() {
      long offset = opened.offset + json.currentLocation().getByteOffset();
      return new Position(opened.file, opened.regions, opened.rank, offset, watermark);
    }
  }
}

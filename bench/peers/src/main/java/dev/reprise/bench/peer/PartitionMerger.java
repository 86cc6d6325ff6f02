package dev.reprise.bench.peer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.reprise.bench.peer.Model.Scan;
import dev.reprise.bench.referee.Folders;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** Reads several partitions at once, always advancing the one with the lowest watermark. */
public final class PartitionMerger implements Closeable {
  private static final JsonFactory JSON = new JsonFactory();
  private static final char[] DELIVERED = "DELIVERED".toCharArray();
  private static final int BATCH = 128;

  /** How far a partition has been read. {@code rank} is its place in order of size. */
  public record Position(String file, int rank, long offset, long watermark)
      implements Serializable {
    /** Deals partitions back and forth in order of size, which gives readers about equal loads. */
    public int reader(int readers) {
      return rank / readers % 2 == 0 ? rank % readers : readers - 1 - rank % readers;
    }
  }

  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparingLong(c -> c.watermark));

  public static List<Position> start(Path input) {
    var positions = new ArrayList<Position>();
    Folders.partitions(input).stream()
        .map(Path::toFile)
        .sorted(Comparator.comparingLong(File::length))
        .forEach(file ->
            positions.add(new Position(file.getPath(), positions.size(), 0, Long.MIN_VALUE)));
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

  public void readBatch(Consumer<Scan> consumer) throws IOException {
    Cursor cursor = cursors.remove();
    for (int i = 0; i < BATCH; i++) {
      if (cursor.json.nextToken() == null) {
        cursor.json.close();
        return;
      }
      Scan scan = parse(cursor.json);
      cursor.watermark = Math.max(cursor.watermark, scan.ts() - Model.WATERMARK_LAG_MS);
      consumer.accept(scan);
    }
    cursors.add(cursor);
  }

  @Override
  public void close() throws IOException {
    for (Cursor cursor : cursors) {
      cursor.json.close();
    }
  }

  private static Scan parse(JsonParser json) throws IOException {
    long id = 0;
    long ts = 0;
    Text parcel = null;
    Text depot = null;
    Text dest = null;
    boolean delivered = false;
    int hopsLeft = 0;
    int weight = 0;
    for (String name; (name = json.nextFieldName()) != null; ) {
      json.nextToken();
      switch (name) {
        case "scan_id" -> id = json.getLongValue();
        case "parcel" -> parcel = text(json);
        case "ts" -> ts = json.getLongValue();
        case "depot" -> depot = text(json);
        case "dest" -> dest = text(json);
        case "status" ->
            delivered =
                Arrays.equals(
                    json.getTextCharacters(),
                    json.getTextOffset(),
                    json.getTextOffset() + json.getTextLength(),
                    DELIVERED,
                    0,
                    DELIVERED.length);
        case "hops_left" -> hopsLeft = json.getIntValue();
        case "weight_g" -> weight = json.getIntValue();
        default -> json.skipChildren();
      }
    }
    return new Scan(id, parcel, ts, depot, dest, delivered, hopsLeft, weight);
  }

  private static Text text(JsonParser json) throws IOException {
    return Text.of(json.getTextCharacters(), json.getTextOffset(), json.getTextLength());
  }

  private static final class Cursor {
    final Position opened;
    final JsonParser json;
    long watermark;

    Cursor(Position position) throws IOException {
      var file = new FileInputStream(position.file);
      file.skipNBytes(position.offset);
      opened = position;
      json = JSON.createParser(new BufferedInputStream(file, 1 << 16));
      watermark = position.watermark;
    }

    Position position() {
      long offset = opened.offset + json.currentLocation().getByteOffset();
      return new Position(opened.file, opened.rank, offset, watermark);
    }
  }
}

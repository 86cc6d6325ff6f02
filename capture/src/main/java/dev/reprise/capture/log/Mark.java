package dev.reprise.capture.log;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A place between two entries of a log, with the task's counts up to there. The entries from one
 * mark to the next are a <em>segment</em>, which can be read, and joined to its outputs, alone.
 *
 * <pre>
 * marks = channels | routes | mark...
 * mark  = offset | filters | events | watermark | emitted watermark | records, for each channel
 *         | records, bytes, CRC32C, for each route
 * </pre>
 *
 * A mark's numbers are zigzag varints, each less the same number of the mark before.
 *
 * @param offset in the log's bytes before compression
 * @param filters how many of the segments before it have a {@link SegmentFilter}
 * @param received the records of each channel, whether they were handled or held
 */
public record Mark(
    long offset,
    long filters,
    long events,
    long watermark,
    long emittedWatermark,
    List<Long> received,
    List<Sent> sent) {

  /**
   * What has gone out on a route.
   *
   * @param bytes a sink's, or else 0
   * @param crc32c of those bytes that are in the sink's unfinished part
   */
  public record Sent(long records, long bytes, int crc32c) {}

  private static final int FIXED = 5;

  private long[] numbers() {
    long[] numbers = new long[FIXED + received.size() + 3 * sent.size()];
    int at = 0;
    numbers[at++] = offset;
    numbers[at++] = filters;
    numbers[at++] = events;
    numbers[at++] = watermark;
    numbers[at++] = emittedWatermark;
    for (long records : received) {
      numbers[at++] = records;
    }
    for (Sent route : sent) {
      numbers[at++] = route.records;
      numbers[at++] = route.bytes;
      numbers[at++] = route.crc32c;
    }
    return numbers;
  }

  /** Encodes one log's marks as they are made, so that a long epoch's take little memory. */
  public static final class Writer {
    private final ByteWriter out = new ByteWriter();
    private long[] before = new long[0];

    public void add(Mark mark) {
      long[] numbers = mark.numbers();
      if (before.length == 0) {
        out.writeVarint(mark.received.size());
        out.writeVarint(mark.sent.size());
        before = new long[numbers.length];
      }
      for (int i = 0; i < numbers.length; i++) {
        out.writeZigzag(numbers[i] - before[i]);
      }
      before = numbers;
    }

    public byte[] toArray() {
      return out.toArray();
    }
  }

  static List<Mark> decode(ByteReader in) {
    List<Mark> marks = new ArrayList<>();
    if (in.remaining() == 0) {
      return marks;
    }
    int channels = count(in);
    int routes = count(in);
    long[] numbers = new long[FIXED + channels + 3 * routes];
    while (in.remaining() > 0) {
      for (int i = 0; i < numbers.length; i++) {
        numbers[i] += in.readZigzag();
      }
      List<Long> received = new ArrayList<>(channels);
      List<Sent> sent = new ArrayList<>(routes);
      int at = FIXED;
      while (received.size() < channels) {
        received.add(numbers[at++]);
      }
      while (sent.size() < routes) {
        sent.add(new Sent(numbers[at++], numbers[at++], (int) numbers[at++]));
      }
      marks.add(
          new Mark(numbers[0], numbers[1], numbers[2], numbers[3], numbers[4], received, sent));
    }
    return marks;
  }

  /** Each thing counted takes at least a byte of what follows. */
  private static int count(ByteReader in) {
    long count = in.readVarint();
    in.position(in.skip(count));
    return (int) count;
  }
}

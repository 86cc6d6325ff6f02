package dev.reprise.capture.log;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;

/**
 * A cursor over a list of channels, each with a watermark. Neighbouring channels with the same
 * watermark make a run, which takes a few bytes however long it is.
 *
 * <pre>
 * run = twice its channels, plus 1 if a jump follows: varint | jump: zigzag | watermark: zigzag
 * </pre>
 *
 * A run starts where the one before ended, plus its jump. Its watermark is less that run's.
 */
public final class ChannelWatermarks {
  private final ByteReader in = new ByteReader();
  private final int channels;
  private int channel = -1;
  private int end;
  private long watermark;

  /** Reads a list of a task that has so many channels. */
  public ChannelWatermarks(Bytes list, int channels) {
    this.channels = channels;
    in.reset(list.array(), list.from(), list.to());
  }

  /** Moves to the next channel, and says whether there is one. */
  public boolean next() {
    if (channel + 1 < end) {
      channel++;
      return true;
    } else if (in.remaining() == 0) {
      return false;
    }
    long head = in.readVarint();
    long first = end + ((head & 1) == 0 ? 0 : in.readZigzag());
    long count = head >>> 1;
    if (first < 0 || count == 0 || count > channels - first) {
      throw new Malformed("a log has a watermark of a channel that its task lacks");
    }
    channel = (int) first;
    end = (int) (first + count);
    watermark += in.readZigzag();
    return true;
  }

  public int channel() {
    return channel;
  }

  public long watermark() {
    return watermark;
  }

  /** Writes one list after another. */
  public static final class Writer {
    private final ByteWriter out = new ByteWriter();
    private int writtenEnd;
    private long writtenWatermark;
    private int first;
    private int count;
    private long watermark;

    public void add(int channel, long itsWatermark) {
      if (channel != first + count || itsWatermark != watermark) {
        endRun();
        first = channel;
        watermark = itsWatermark;
      }
      count++;
    }

    private void endRun() {
      if (count > 0) {
        out.writeVarint(2L * count + (first == writtenEnd ? 0 : 1));
        if (first != writtenEnd) {
          out.writeZigzag(first - (long) writtenEnd);
        }
        out.writeZigzag(watermark - writtenWatermark);
        writtenEnd = first + count;
        writtenWatermark = watermark;
        count = 0;
      }
    }

    /** Returns the list so far, and starts the next. */
    public Bytes take() {
      endRun();
      Bytes list = out.size() == 0 ? Bytes.EMPTY : Bytes.of(out.toArray());
      out.clear();
      writtenEnd = 0;
      writtenWatermark = 0;
      return list;
    }
  }
}

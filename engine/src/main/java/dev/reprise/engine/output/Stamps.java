package dev.reprise.engine.output;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import java.util.Arrays;

/**
 * The watermark that a batch's sender had as it wrote each record, which is that record's stamp.
 * Either every record of a batch has one, or none has.
 *
 * <p>A stamp is kept as its distance from its record's time. On ordered input that is the same for
 * all records, and is kept once.
 */
public final class Stamps {
  public static final Stamps NONE = new Stamps(new long[0]);

  /** What a sender gives in place of a stamp when its input is merged or out of order. */
  public static final long UNSTAMPED = Long.MAX_VALUE;

  /** A greater distance may be a negative one that has wrapped around. */
  private static final long MOST_DISTANCE = 1L << 62;

  private final long[] distances;

  private Stamps(long[] distances) {
    this.distances = distances;
  }

  public boolean isEmpty() {
    return distances.length == 0;
  }

  /** The stamp of the record that has this place in the batch, and this time. */
  public long of(int row, long time) {
    return time - distances[distances.length == 1 ? 0 : row];
  }

  /** False only if every record's time is after its stamp. */
  public boolean mayHaveLateRecord() {
    for (long distance : distances) {
      if (distance <= 0 || distance > MOST_DISTANCE) {
        return true;
      }
    }
    return false;
  }

  /** The stamps of a range of the records. */
  public Stamps slice(int from, int to) {
    if (from == to) {
      return NONE;
    }
    return distances.length <= 1 ? this : new Stamps(Arrays.copyOfRange(distances, from, to));
  }

  public void writeTo(ByteWriter out) {
    out.writeVarint(distances.length);
    for (long distance : distances) {
      out.writeZigzag(distance);
    }
  }

  public static Stamps readFrom(ByteReader in) {
    long count = in.readVarint();
    if (count < 0 || count > in.remaining()) {
      throw new Malformed("a batch claims " + count + " stamps, which its frame can't hold");
    }
    long[] distances = new long[(int) count];
    Arrays.setAll(distances, _ -> in.readZigzag());
    return count == 0 ? NONE : new Stamps(distances);
  }

  /** Gathers the stamps of one route's next batch. */
  public static final class Writer {
    private long[] distances = new long[1];
    private int count;
    private boolean varies;
    private boolean incomplete;

    /** Whether a record had no stamp, so that the batch will have none. */
    boolean isIncomplete() {
      return incomplete;
    }

    /** Takes the next record's stamp, which may be {@link #UNSTAMPED}. */
    public void add(long time, long stamp) {
      incomplete |= stamp == UNSTAMPED;
      long distance = time - stamp;
      if (count == 0) {
        distances[0] = distance;
      } else if (!incomplete && (varies || distance != distances[0])) {
        addVarying(distance);
      }
      count++;
    }

    private void addVarying(long distance) {
      if (count >= distances.length) {
        distances = Arrays.copyOf(distances, 2 * count);
      }
      if (!varies) {
        Arrays.fill(distances, 1, count, distances[0]);
        varies = true;
      }
      distances[count] = distance;
    }

    /** Returns the stamps so far, and starts the next batch. */
    public Stamps take() {
      Stamps stamps =
          incomplete || count == 0
              ? NONE
              : new Stamps(Arrays.copyOf(distances, varies ? count : 1));
      count = 0;
      varies = false;
      incomplete = false;
      return stamps;
    }
  }
}

package dev.reprise.bench.peer;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.Serializable;

/**
 * The pipeline's records and per-key logic, with their binary forms. Shared by the peer engines.
 */
public final class Model {
  public static final long WATERMARK_LAG_MS = 30_001;

  /** A source announces its watermark each time that it has advanced this far. */
  public static final long WATERMARK_STEP_MS = 1_000;

  public static final long TIMEOUT_MS = 1_800_000;
  public static final long WINDOW_MS = 600_000;
  public static final long SLIDE_MS = 300_000;

  private Model() {}

  public interface Reader<T> extends Serializable {
    T read(DataInput in) throws IOException;
  }

  public interface Writer<T> extends Serializable {
    void write(T value, DataOutput out) throws IOException;
  }

  public record Scan(
      long id,
      Text parcel,
      long ts,
      Text depot,
      Text dest,
      boolean delivered,
      int hopsLeft,
      int weight) {
    public Lane lane() {
      return new Lane(depot, dest);
    }

    public static Scan read(DataInput in) throws IOException {
      return new Scan(
          in.readLong(),
          Text.read(in),
          in.readLong(),
          Text.read(in),
          Text.read(in),
          in.readBoolean(),
          in.readInt(),
          in.readInt());
    }

    public void write(DataOutput out) throws IOException {
      out.writeLong(id);
      parcel.write(out);
      out.writeLong(ts);
      depot.write(out);
      dest.write(out);
      out.writeBoolean(delivered);
      out.writeInt(hopsLeft);
      out.writeInt(weight);
    }
  }

  public record Progress(
      long scanId, Text parcel, long since, int n, long ts, Text depot, int hopsLeft, long legMs) {
    public static Progress read(DataInput in) throws IOException {
      return new Progress(
          in.readLong(),
          Text.read(in),
          in.readLong(),
          in.readInt(),
          in.readLong(),
          Text.read(in),
          in.readInt(),
          in.readLong());
    }

    public void write(DataOutput out) throws IOException {
      out.writeLong(scanId);
      parcel.write(out);
      out.writeLong(since);
      out.writeInt(n);
      out.writeLong(ts);
      depot.write(out);
      out.writeInt(hopsLeft);
      out.writeLong(legMs);
    }
  }

  public record Lane(Text depot, Text dest) {
    public static Lane read(DataInput in) throws IOException {
      return new Lane(Text.read(in), Text.read(in));
    }

    public void write(DataOutput out) throws IOException {
      depot.write(out);
      dest.write(out);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Lane lane && depot.equals(lane.depot) && dest.equals(lane.dest);
    }

    @Override
    public int hashCode() {
      return depot.hashCode() * 31 + dest.hashCode();
    }
  }

  /** A lane's totals over the period that ends at {@code end}: a whole window, or a part of one. */
  public record LaneWindow(Lane lane, long end, long scans, long weight) {
    public static LaneWindow read(DataInput in) throws IOException {
      return new LaneWindow(Lane.read(in), in.readLong(), in.readLong(), in.readLong());
    }

    public void write(DataOutput out) throws IOException {
      lane.write(out);
      out.writeLong(end);
      out.writeLong(scans);
      out.writeLong(weight);
    }
  }

  public record Estimate(
      long scanId, Text parcel, long since, int n, Text depot, long k, long eta) {}

  public record Stalled(Text parcel, long since, int n, long lastTs, Text depot) {}

  /** The state of {@code track} for one parcel. */
  public static final class Track {
    private long since;
    private int n;
    private long lastTs;
    private Text depot;
    private boolean delivered;

    public Progress apply(Scan scan) {
      long legMs = -1;
      if (++n == 1) {
        since = scan.ts;
      } else if (scan.ts > lastTs) {
        legMs = scan.ts - lastTs;
      }
      if (n == 1 || scan.ts > lastTs) {
        lastTs = scan.ts;
        // Leaving an equal depot in place spares the collector an old-to-young reference.
        depot = scan.depot.equals(depot) ? depot : scan.depot;
        delivered = scan.delivered;
      }
      return new Progress(
          scan.id, scan.parcel, since, n, scan.ts, scan.depot, scan.hopsLeft, legMs);
    }

    public long deadline() {
      return lastTs + TIMEOUT_MS;
    }

    /** Returns null if the parcel was delivered. */
    public Stalled expire(Text parcel) {
      return delivered ? null : new Stalled(parcel, since, n, lastTs, depot);
    }

    public Track copy() {
      var copy = new Track();
      copy.since = since;
      copy.n = n;
      copy.lastTs = lastTs;
      copy.depot = depot;
      copy.delivered = delivered;
      return copy;
    }

    public static Track read(DataInput in) throws IOException {
      var track = new Track();
      track.since = in.readLong();
      track.n = in.readInt();
      track.lastTs = in.readLong();
      track.depot = Text.read(in);
      track.delivered = in.readBoolean();
      return track;
    }

    public void write(DataOutput out) throws IOException {
      out.writeLong(since);
      out.writeInt(n);
      out.writeLong(lastTs);
      depot.write(out);
      out.writeBoolean(delivered);
    }
  }

  /** The state of {@code estimate} for one depot. */
  public static final class Pace {
    private long k;
    private long paceMs = 300_000;

    public Estimate apply(Progress p) {
      if (p.legMs >= 0) {
        paceMs += Math.floorDiv(p.legMs - paceMs, 16);
      }
      return new Estimate(
          p.scanId, p.parcel, p.since, p.n, p.depot, ++k, p.ts + p.hopsLeft * paceMs);
    }

    public Pace copy() {
      var copy = new Pace();
      copy.k = k;
      copy.paceMs = paceMs;
      return copy;
    }

    public static Pace read(DataInput in) throws IOException {
      var pace = new Pace();
      pace.k = in.readLong();
      pace.paceMs = in.readLong();
      return pace;
    }

    public void write(DataOutput out) throws IOException {
      out.writeLong(k);
      out.writeLong(paceMs);
    }
  }
}

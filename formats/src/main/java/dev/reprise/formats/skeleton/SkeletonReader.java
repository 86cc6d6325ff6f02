package dev.reprise.formats.skeleton;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.LineReader;
import dev.reprise.data.record.SourceLines;
import dev.reprise.types.StandIn;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON by its source's skeleton, and by the general parser where that does not fit. Either
 * way a line gives the same record or the same error. One task owns each instance.
 */
public final class SkeletonReader<T> implements LineReader<T> {
  /** The most lines that one read adds to the sample, so that it comes from many partitions. */
  private static final int SAMPLED_LINES = 100;

  private final LineReader<T> general;
  private final SkeletonLearner learner;
  private final LinePacker packer;
  private final LineCursor cursor;
  private final List<byte[]> sample = new ArrayList<>();
  private Skeleton.@Nullable Code code;
  private boolean makesRecords;
  private boolean packs;
  private byte[] array = {};

  /** Lines that start before this have their line feed, and padding after it, in the array. */
  private int padded;

  private byte[] copy = {};
  private int count;
  private int missed;

  /** Where the last line of the array started. One that is read again must not be packed twice. */
  private int lastStart;

  public SkeletonReader(LineReader<T> general, SkeletonLearner learner, LinePacker packer) {
    this.general = general;
    this.learner = learner;
    this.packer = packer;
    this.cursor = packer.cursor;
    cursor.general.readAsIn(learner.type);
    cursor.mapsAreHidden = StandIn.hidesMaps(learner.type);
  }

  /** Precedes the lines of each read, and follows {@link LinePacker#begin}. */
  public void begin(Bytes lines) {
    array = lines.array();
    lastStart = -1;
    padded =
        SourceLines.endOfWhole(
            array, lines.from(), Math.min(lines.to(), array.length - LineCursor.PADDING));
    Skeleton skeleton = learner.skeleton();
    packs = packer.isPacking();
    makesRecords = skeleton != null && skeleton.makesRecords();
    code = null;
    if (skeleton != null && (packs || makesRecords)) {
      Skeleton.Compiled compiled = skeleton.compiled(packs);
      code = compiled.line;
      if (packs) {
        packer.use(compiled);
      }
    }
  }

  /** Follows the lines of each read. */
  public void end() {
    if (count > 0 && (code != null || learner.skeleton() == null)) {
      learner.report(count, missed, sample, packs);
    }
    sample.clear();
    count = 0;
    missed = 0;
  }

  /** The line is one of those given to {@link #begin}, or a message's value. */
  @Override
  @SuppressWarnings({"unchecked", "ReferenceEquality"})
  public @Nullable T read(ByteReader in) {
    if (in.array() == array) {
      if (in.position() == lastStart) {
        return general.read(in);
      }
      lastStart = in.position();
    }
    Object made = parse(in);
    if (made == null || !makesRecords || cursor.needsDefault) {
      return general.read(in);
    }
    in.position(cursor.end);
    return (T) made;
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Object parse(ByteReader in) {
    count++;
    int start = in.position();
    Skeleton.Code fast = code;
    if (fast == null || in.array() != array) {
      noteMisfit(in);
      return null;
    }
    if (packs) {
      packer.beginLine(start);
    }
    cursor.start = start;
    cursor.needsDefault = false;
    Object made;
    try {
      made = start < padded ? fast.parse(cursor, array, start) : parseCopy(fast, start, in.limit());
    } catch (RuntimeException _) {
      made = null; // The general parser says what is wrong, if anything is.
    }
    if (packs) {
      packer.endLine(made != null);
    }
    if (made == null) {
      noteMisfit(in);
    }
    return made;
  }

  private @Nullable Object parseCopy(Skeleton.Code fast, int start, int limit) {
    var rest = new SourceLines(new Bytes(array, start, limit));
    boolean whole = rest.skip(1) == 1;
    int length = rest.position() - start;
    if (!whole || length > SkeletonLearner.MAX_LINE_BYTES) {
      return null;
    }
    if (copy.length < length + LineCursor.PADDING) {
      copy = new byte[length + LineCursor.PADDING];
    }
    System.arraycopy(array, start, copy, 0, length);
    Object made = fast.parse(cursor, copy, 0);
    cursor.end = start + length;
    return made;
  }

  private void noteMisfit(ByteReader in) {
    missed++;
    if (sample.size() < SAMPLED_LINES && learner.wantsLines()) {
      Bytes line = new SourceLines(new Bytes(in.array(), in.position(), in.limit())).next();
      if (line.length() <= SkeletonLearner.MAX_LINE_BYTES) {
        sample.add(line.toArray());
      }
    }
  }
}

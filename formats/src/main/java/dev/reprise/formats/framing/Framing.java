package dev.reprise.formats.framing;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.util.function.Consumer;

/** Cuts one file that is not JSON Lines into records, and writes each as a line for a source. */
public interface Framing {
  /** In {@link #droppedReturns}, it says that the first line lost a byte order mark. */
  int BYTE_ORDER_MARK_BIT = 0;

  static Framing of(Encoding encoding) {
    return switch (encoding) {
      case Encoding.Lines _ -> new LineFraming(LineFraming.NO_SEPARATOR, false, null);
      case Encoding.Csv csv ->
          new LineFraming(csv.separator(), csv.header() != null, csv.columns());
      case Encoding.Avro _ -> new AvroFraming();
      case Encoding.Delimited _, Encoding.Protobuf _, Encoding.Registered _ ->
          new DelimitedFraming();
    };
  }

  /**
   * Reads the header, if files have one. It is called before {@link #cut}, wherever that starts.
   *
   * @param last whether nothing follows {@code start}
   * @return false if it needs more of the file
   */
  default boolean readHeader(Bytes start, boolean last) {
    return true;
  }

  /** What the decoder needs of the header. */
  default byte[] context() {
    return new byte[0];
  }

  /**
   * Writes the whole records at the start of {@code bytes}: about {@code limit} at most.
   *
   * @param offset where the bytes are in the file
   * @param last whether the file ends with them, in which case at least one byte is used
   * @return the bytes used, or 0 if they hold no whole record
   */
  int cut(Bytes bytes, long offset, boolean last, int limit, ByteWriter lines) throws IOException;

  /**
   * As {@link #cut}, but it writes nothing of a block that is too large to hold as lines. It gives
   * that to {@code large} instead, and uses no bytes beyond it.
   */
  default int cut(
      Bytes bytes,
      long offset,
      boolean last,
      int limit,
      ByteWriter lines,
      Consumer<BlockLines> large)
      throws IOException {
    return cut(bytes, offset, last, limit, lines);
  }

  /** Whether it depends on the lines around an excerpt if its own are records. */
  default boolean needsNeighbours(Bytes excerpt, long firstLine) {
    return false;
  }

  /**
   * The lines of the last {@link #cut} that lost a carriage return, as a {@code BitSet}'s bytes.
   * They are counted from 1, after {@link #BYTE_ORDER_MARK_BIT}.
   */
  default byte[] droppedReturns() {
    return new byte[0];
  }

  /** The stated length of the record or block that these bytes are the start of, if it has one. */
  default long lengthOfFirst(Bytes start) throws IOException {
    throw new IOException("a record is longer than the limit, and does not say how long");
  }

  /** Whether {@link #cut} gives a whole block of records, whatever its limit. */
  default boolean hasBlocks() {
    return false;
  }

  /** The length of the header that comes before the blocks, once it has been read, or else 0. */
  default int bytesBeforeBlocks() {
    return 0;
  }

  /** Whether a record starts after any line feed, so that one which is too long can be passed. */
  default boolean isLines() {
    return false;
  }
}

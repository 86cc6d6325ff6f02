package dev.reprise.history.lines;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageLines;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The hash of a table's name and of one of its messages' keys. */
record OutputKey(long high, long low) {
  /** Null if the line has no key. */
  static @Nullable OutputKey of(String table, Bytes line) {
    Bytes key = bytesOf(line);
    if (key == null) {
      return null;
    }
    HashValue128 hash =
        Hashing.xxh3_128().hashBytesTo128Bits(key.array(), key.from(), key.length());
    return new OutputKey(
        hash.getMostSignificantBits() ^ Hashing.wyhashFinal4().hashCharsToLong(table),
        hash.getLeastSignificantBits());
  }

  static @Nullable Bytes bytesOf(Bytes line) {
    return line.length() == 0 || !MessageLines.isMessage(line.array(), line.from())
        ? null
        : new MessageLines.Reader()
            .read(new ByteReader().reset(line.array(), line.from(), line.to()))
            .key();
  }

  static OutputKey read(DataInput in) throws IOException {
    return new OutputKey(in.readLong(), in.readLong());
  }

  void write(DataOutput out) throws IOException {
    out.writeLong(high);
    out.writeLong(low);
  }
}

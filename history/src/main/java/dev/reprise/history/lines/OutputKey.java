package dev.reprise.history.lines;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Decimals;
import dev.reprise.data.record.MessageLines;
import dev.reprise.store.Json;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The hash of a {@link KeySpace} and of one of its messages' keys. */
record OutputKey(long high, long low) {
  private static final ObjectReader KEYS =
      Json.MAPPER.reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  /** Null if the line has no key by which it replaces another. */
  static @Nullable OutputKey of(KeySpace space, Bytes line) {
    Bytes key = space.form() == KeySpace.Form.APPENDED ? null : bytesOf(line);
    if (key == null) {
      return null;
    }
    return hash(space, space.form() == KeySpace.Form.COLUMNS ? inOneSpelling(key) : key);
  }

  private static OutputKey hash(KeySpace space, Bytes key) {
    HashValue128 hash =
        Hashing.xxh3_128().hashBytesTo128Bits(key.array(), key.from(), key.length());
    return new OutputKey(
        hash.getMostSignificantBits() ^ space.salt(), hash.getLeastSignificantBits());
  }

  /** An upgrade may reorder a key's columns, or give them other cases, types or scales. */
  private static Bytes inOneSpelling(Bytes key) {
    Map<String, String> columns = new TreeMap<>();
    try {
      for (var column : KEYS.readTree(key.array(), key.from(), key.length()).properties()) {
        JsonNode value = column.getValue();
        columns.merge(
            column.getKey().toLowerCase(Locale.ROOT),
            value.isNumber()
                ? '"' + Decimals.plain(value.decimalValue().stripTrailingZeros()) + '"'
                : value.toString(),
            String::concat);
      }
    } catch (IOException _) {
      return key; // Another version wrote messages there, and not rows.
    }
    return columns.isEmpty() ? key : Bytes.of(columns.toString().getBytes(UTF_8));
  }

  /** The same key among its table's {@linkplain KeySpace#whole whole rows}. */
  OutputKey ofWholeRow(KeySpace space) {
    return new OutputKey(high ^ space.salt() ^ space.whole().salt(), low);
  }

  /** The line must have a key. */
  static boolean isDeletion(Bytes line) {
    return new MessageLines.Reader()
            .read(new ByteReader().reset(line.array(), line.from(), line.to()))
            .value()
        == null;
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

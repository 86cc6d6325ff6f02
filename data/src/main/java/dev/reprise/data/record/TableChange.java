package dev.reprise.data.record;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A broadcast table's new value for one of its keys, or with null its removal. It travels as the
 * value of a record whose key stands for the whole table, so a slice picks it like any other key's.
 *
 * <pre>
 * record's key   = ten bytes of 0xFF, which start no number or string | the table's name
 * record's value = key length: varint | key | whether a value follows: u8 | value
 * </pre>
 */
public record TableChange(Bytes key, @Nullable Bytes value) {
  private static final int PREFIX_BYTES = 10;
  private static final byte[] PREFIX = new byte[PREFIX_BYTES];

  static {
    Arrays.fill(PREFIX, (byte) 0xFF);
  }

  /** The key that stands for a table, in its readers' logs and bundles. */
  public static Bytes keyOf(String table) {
    var key = new ByteWriter();
    key.write(PREFIX);
    key.write(table.getBytes(US_ASCII));
    return Bytes.of(key.toArray());
  }

  public static TableChange read(Bytes bytes) {
    var in = new ByteReader().reset(bytes.array(), bytes.from(), bytes.to());
    var key = new Bytes(in.array(), in.skip(in.readVarint()), in.position());
    return new TableChange(
        key, in.readByte() == 0 ? null : new Bytes(in.array(), in.position(), in.limit()));
  }

  public void write(ByteWriter to) {
    to.writeVarint(key.length());
    to.write(key.array(), key.from(), key.length());
    to.writeByte(value == null ? 0 : 1);
    if (value != null) {
      to.write(value.array(), value.from(), value.length());
    }
  }
}

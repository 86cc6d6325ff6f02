package dev.reprise.engine.output;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Keys;

/** The keys under which a window's hot keys are added up: a key's bytes, and then a number. */
public final class SpreadKeys {
  private SpreadKeys() {}

  /** With the lowest number that makes it this task's key. */
  public static byte[] of(byte[] own, int keyGroups, int tasks, int task) {
    Codec<byte[]> codec = Codecs.of(byte[].class);
    var key = new ByteWriter();
    var encoded = new ByteWriter();
    for (long number = 0; ; number++) {
      key.clear();
      key.writeFew(own, 0, own.length);
      key.writeZigzag(number);
      byte[] longer = key.toArray();
      encoded.clear();
      codec.write(longer, encoded);
      int group = Keys.group(Keys.hash(encoded.array(), 0, encoded.size()), keyGroups);
      if (Keys.owner(group, keyGroups, tasks) == task) {
        return longer;
      }
    }
  }
}

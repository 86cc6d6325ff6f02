package dev.reprise.bench.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** The count of some messages, and a 64-bit digest of them that ignores their order. */
record Tally(long count, long digest) {
  static final Tally NONE = new Tally(0, 0);

  static Tally of(byte[] message) {
    var first = new CRC32C();
    var second = new CRC32();
    first.update(message);
    second.update(message);
    return new Tally(1, Draws.mix((first.getValue() << 32) | second.getValue()));
  }

  static Tally of(String message) {
    return of(message.getBytes(UTF_8));
  }

  Tally plus(Tally other) {
    return new Tally(count + other.count, digest + other.digest);
  }

  void expect(String what, Tally wanted) throws IOException {
    if (!equals(wanted) || count == 0) {
      throw new IOException("the output is wrong: %s has %s, not %s".formatted(what, this, wanted));
    }
  }
}

package dev.reprise.connect.sink;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Sink;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageLines;
import java.io.IOException;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * Finds each key's last line in a staged part. It keeps no object for a line, as most are dropped.
 */
final class LastLines {
  private LastLines() {}

  /** Passes them on in their order, under the ids that they have among all the lines. */
  static void pass(OutgoingPart part, Bytes lines, Sink.Receiver receiver) throws IOException {
    int[] starts = new int[Math.toIntExact(part.records())];
    // An open table, in which a slot has a key's hash and then its last line's number plus one.
    long[] slots = new long[Integer.highestOneBit(starts.length) * 4];
    var in = new ByteReader().reset(lines.array(), lines.from(), lines.to());
    var line = new MessageLines.Reader();
    var back = new ByteReader();
    IntFunction<MessageLines.Reader> reread =
        number -> line.read(back.reset(lines.array(), starts[number], lines.to()));
    IntPredicate given = part.givenLines();
    for (int number = 0; number < starts.length; number++) {
      starts[number] = in.position();
      Bytes key = requireNonNull(line.read(in).key());
      if (!given.test(number)) {
        starts[number] = -1;
        continue;
      }
      int hash = key.hashCode();
      int slot = hash & (slots.length - 1);
      for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
        int earlier = (int) slots[slot] - 1;
        if (slots[slot] >> 32 == hash && key.equals(reread.apply(earlier).key())) {
          starts[earlier] = -1;
          break;
        }
      }
      slots[slot] = (long) hash << 32 | (number + 1);
    }
    for (int number = 0; number < starts.length; number++) {
      if (starts[number] >= 0) {
        receiver.accept(part.ids() + (part.first() + number), reread.apply(number).message());
      }
    }
  }
}

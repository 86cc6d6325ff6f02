package dev.reprise.state.run;

import dev.reprise.data.bytes.ByteWriter;
import java.io.IOException;

/** Does reads that don't depend on each other, in any order and perhaps at once. */
public interface Reads {
  interface Read {
    /** {@code scratch} is this read's own until it returns. */
    void read(int index, ByteWriter scratch) throws IOException;
  }

  void run(int count, Read read) throws IOException;

  /** One after another, on the caller's thread. */
  static Reads inTurn() {
    return (count, read) -> {
      var scratch = new ByteWriter();
      for (int i = 0; i < count; i++) {
        read.read(i, scratch);
      }
    };
  }
}

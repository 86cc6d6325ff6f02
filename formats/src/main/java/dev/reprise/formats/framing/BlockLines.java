package dev.reprise.formats.framing;

import dev.reprise.data.bytes.ByteWriter;
import java.io.IOException;

/** The lines of a block that are still to be given. */
public interface BlockLines extends AutoCloseable {
  long left();

  /** Adds at least one of them and at most {@code limit}, and returns how many. */
  int write(long limit, ByteWriter lines) throws IOException;

  /** About how much of the heap it takes. */
  long heldBytes();

  @Override
  default void close() throws IOException {}
}

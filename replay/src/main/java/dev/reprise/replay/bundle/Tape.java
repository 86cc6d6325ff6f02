package dev.reprise.replay.bundle;

import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Production's frames in order, whether they come from the store or from a bundle. */
public interface Tape extends Closeable {
  /** The next frame, or null after the last. */
  @Nullable Frame next() throws IOException;

  @Override
  default void close() throws IOException {}
}

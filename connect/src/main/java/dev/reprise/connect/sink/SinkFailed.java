package dev.reprise.connect.sink;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A sink failed on a task's own thread. Its message may quote the records that it was given. */
public final class SinkFailed extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  SinkFailed(IOException cause) {
    super(cause);
  }
}

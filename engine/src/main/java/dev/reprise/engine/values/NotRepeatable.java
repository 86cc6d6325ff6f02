package dev.reprise.engine.values;

import org.jspecify.annotations.Nullable;

/** A record had to be made again, and the pipeline's code did something else the second time. */
public final class NotRepeatable extends IllegalStateException {
  private static final long serialVersionUID = 1;

  NotRepeatable(String difference, @Nullable Throwable cause) {
    super(
        "a step may change a record that is still needed, so the functions before it ran again,"
            + " and the second time they "
            + difference
            + ". Keep counters and what has been seen in the key's state, and take ids from"
            + " UUID.randomUUID(). `reprise check` lists what is not recorded",
        cause);
  }
}

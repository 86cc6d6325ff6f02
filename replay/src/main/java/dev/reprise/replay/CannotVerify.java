package dev.reprise.replay;

import dev.reprise.data.bytes.Malformed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;

/** Something that a check needs is missing, damaged or unchecked. The message is for the user. */
public final class CannotVerify extends Exception {
  private static final long serialVersionUID = 1;

  public CannotVerify(String message) {
    super(message);
  }

  /** Explains a failure to read recorded data. */
  public CannotVerify(Exception cause) {
    super(explain(cause), cause);
  }

  private static String explain(Exception cause) {
    return switch (cause) {
      case NoSuchFileException missing -> missing.getFile() + " is missing";
      case UncheckedIOException wrapper when wrapper.getCause() != null ->
          explain(wrapper.getCause());
      case IOException failure when failure.getMessage() != null -> failure.getMessage();
      case Malformed bytes when bytes.getMessage() != null -> bytes.getMessage();
      case IllegalArgumentException unfit when unfit.getMessage() != null ->
          "the recording can't be read: " + unfit.getMessage();
      default -> "the recording can't be read: " + cause;
    };
  }
}

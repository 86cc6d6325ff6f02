package dev.reprise.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Message;
import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Holds messages to a limit of {@link ColumnLimit.Measure#MESSAGE_BYTES}. */
final class MessageSizeCheck {
  /** The feature level from which a plan may have such a limit. */
  static final int FIRST_LEVEL = 6;

  private static final int HEADER_BYTES = 10;

  /** How many times its staged line a message may be, as when a digit becomes a wide decimal. */
  private static final int MOST_GROWTH = 16;

  private final String output;
  private final UnaryOperator<Sink.Receiver> finisher;
  private final String setting;
  private final long most;
  private Sink.@Nullable Receiver finishing;

  MessageSizeCheck(String output, UnaryOperator<Sink.Receiver> finisher, ColumnLimit limit) {
    this.output = output;
    this.finisher = finisher;
    setting = limit.type();
    most = limit.below().longValue() - 1;
  }

  boolean surelyFits(long stagedBytes) {
    return stagedBytes * MOST_GROWTH <= most;
  }

  void check(Message staged) {
    if (finishing == null) {
      finishing = finisher.apply((_, message) -> checkFinished(message));
    }
    try {
      finishing.accept("", staged);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkFinished(Message message) {
    long bytes = length(message.key()) + length(message.value());
    for (Message.Header header : message.headers()) {
      bytes += HEADER_BYTES + length(header.name().getBytes(UTF_8)) + length(header.value());
    }
    if (bytes > most) {
      throw new IllegalArgumentException(
          "the output '%s' can't hold a message of %s bytes, since %s leaves room for %s. Raise that or change the code, and then run `reprise upgrade`"
              .formatted(output, bytes, setting, most));
    }
  }

  private static long length(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }
}

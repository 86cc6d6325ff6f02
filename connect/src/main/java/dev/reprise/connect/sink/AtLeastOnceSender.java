package dev.reprise.connect.sink;

import dev.reprise.api.connect.Sink;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.effects.Outside;
import dev.reprise.formats.OutgoingValues;
import dev.reprise.host.Thrown;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Sends one route's lines to a sink as they are made, for {@code delivery=at-least-once}. An epoch
 * ends only once they are durable there, so a failure repeats records but loses none.
 */
public final class AtLeastOnceSender {
  /** Null if another sender closes it. */
  private final @Nullable Sink sink;

  private final Sink.Writer writer;
  private final Sink.Receiver finishing;
  private long sent;
  private @Nullable RuntimeException failure;

  /** It closes the sink. */
  public AtLeastOnceSender(Sink sink, String family, @Nullable Encoding encoding)
      throws IOException {
    this.sink = sink;
    try {
      this.writer = sink.writer(family);
      this.finishing = OutgoingValues.before(writer, encoding);
    } catch (IOException | RuntimeException e) {
      sink.close();
      throw e;
    }
  }

  /** For another route to the same output. It shares the writer, which keeps their order. */
  public AtLeastOnceSender(AtLeastOnceSender first, @Nullable Encoding encoding)
      throws IOException {
    this.sink = null;
    this.writer = first.writer;
    this.finishing = OutgoingValues.before(writer, encoding);
  }

  /**
   * A buffer may fill in the middle of an event. The sink is no part of that: it draws none of the
   * event's random values, and its failure is kept from the pipeline's code, for the next call.
   */
  public void send(Bytes lines, String ids) {
    Outside event = Outside.stepOut();
    try {
      if (failure == null) {
        sent = new StagedMessages(ids, sent, finishing).passAll(lines);
      }
    } catch (IOException e) {
      failure = new SinkFailed(e);
    } catch (UncheckedIOException e) {
      failure = new SinkFailed(Objects.requireNonNull(e.getCause()));
    } catch (RuntimeException e) {
      failure = e;
    } finally {
      if (event != null) {
        event.enter();
      }
    }
    if (event == null) {
      throwIfFailed();
    }
  }

  public void endEpoch() {
    throwIfFailed();
    try {
      writer.flush();
      sent = 0;
    } catch (IOException e) {
      throw new SinkFailed(e);
    } catch (UncheckedIOException e) {
      throw new SinkFailed(Objects.requireNonNull(e.getCause()));
    }
  }

  private void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
  }

  /** Gives up whatever has not been sent, which the next attempt makes again. */
  public void discard() {
    try {
      Thread.interrupted();
      if (sink != null) {
        sink.close();
      }
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(AtLeastOnceSender.class)
          .warn("A sink did not close", Thrown.withoutRecords(e));
    }
  }
}

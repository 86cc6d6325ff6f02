package dev.reprise.runtime.sink;

import dev.reprise.api.connect.Sink;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** What a leader gives one output's committed parts to, an epoch at a time. */
public interface PartSink extends Closeable {
  /** Does ahead of time whatever the first epoch would otherwise wait for. */
  default void prepare() throws IOException {}

  /** As {@link Sink#publish}, where {@code output} has these parts. */
  void publish(Sink.Output output, List<OutgoingPart> parts, Crew crew) throws IOException;

  /** It closes the sink. */
  static PartSink of(Sink sink) {
    return new PartSink() {
      @Override
      public void publish(Sink.Output output, List<OutgoingPart> parts, Crew crew)
          throws IOException {
        sink.publish(output);
      }

      @Override
      public void close() throws IOException {
        sink.close();
      }
    };
  }
}

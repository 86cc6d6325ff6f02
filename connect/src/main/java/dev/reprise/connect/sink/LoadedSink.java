package dev.reprise.connect.sink;

import dev.reprise.api.connect.Sink;
import dev.reprise.store.manifest.Submission;
import java.io.Closeable;
import java.io.IOException;

/** A connector's sink, and the code that it came from, which is let go when the sink is closed. */
public record LoadedSink(Sink sink, Closeable code) implements Closeable {
  /** Opens an output that is not a folder. It may block. */
  public interface Opener {
    LoadedSink open(Submission submission, String output, String url) throws IOException;
  }

  @Override
  public void close() throws IOException {
    try (code) {
      sink.close();
    }
  }
}

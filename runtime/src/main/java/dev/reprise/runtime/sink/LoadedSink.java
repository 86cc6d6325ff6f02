package dev.reprise.runtime.sink;

import dev.reprise.api.connect.Sink;
import dev.reprise.store.manifest.Submission;
import java.io.Closeable;
import java.io.IOException;

/** A connector's sink, and the code that it came from, which is let go when the sink is closed. */
public record LoadedSink(Sink sink, Closeable code, Ability ability) implements Closeable {
  public LoadedSink(Sink sink, Closeable code) {
    this(sink, code, () -> true);
  }

  /** Looks into a sink's code. It may block. */
  public interface Ability {
    /** False only if the sink has no way to read a part. */
    boolean mayRead() throws IOException;
  }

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

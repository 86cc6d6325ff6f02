package dev.reprise.replay;

import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.replay.stored.Capture;
import dev.reprise.store.StoredObject;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Loads each jar that some captures ran, once. */
public final class Jars implements Closeable {
  private final Map<StoredObject, PipelineCode> loaded = new HashMap<>();
  private final Scratch scratch;

  public Jars(Scratch scratch) {
    this.scratch = scratch;
  }

  public synchronized PipelineCode of(Capture capture) throws IOException {
    StoredObject jar = capture.version().submission().code();
    PipelineCode code = loaded.get(jar);
    if (code == null) {
      code = Code.of(capture.code(), scratch);
      loaded.put(jar, code);
    }
    return code;
  }

  @Override
  public synchronized void close() throws IOException {
    for (PipelineCode code : loaded.values()) {
      code.close();
    }
  }
}

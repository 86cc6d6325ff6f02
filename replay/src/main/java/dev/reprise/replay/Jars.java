package dev.reprise.replay;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.replay.stored.Capture;
import dev.reprise.store.StoredObject;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The code that some captures ran. As in production, each attempt has classes of its own. */
public final class Jars implements Closeable {
  private record Loaded(PipelineCode jar, AttemptClasses nodes) {}

  private final Map<StoredObject, Path> files = new HashMap<>();

  /** By attempt. */
  private final NavigableMap<Long, Loaded> loaded = new TreeMap<>();

  private final Scratch scratch;

  public Jars(Scratch scratch) {
    this.scratch = scratch;
  }

  public PipelineCode of(Capture capture) throws IOException {
    return attempt(capture).jar;
  }

  /** The classes of the node that wrote a log of the capture. */
  public PipelineCode of(Capture capture, LogHeader log) throws IOException {
    return attempt(capture).nodes.of(log);
  }

  private synchronized Loaded attempt(Capture capture) throws IOException {
    Loaded attempt = loaded.get(capture.epoch().attempt());
    if (attempt == null) {
      PipelineCode jar = PipelineCode.load(file(capture));
      attempt = new Loaded(jar, new AttemptClasses(jar));
      loaded.put(capture.epoch().attempt(), attempt);
    }
    return attempt;
  }

  private Path file(Capture capture) throws IOException {
    StoredObject jar = capture.version().submission().code();
    Path file = files.get(jar);
    if (file == null) {
      file = Files.write(scratch.file(".jar"), capture.code());
      files.put(jar, file);
    }
    return file;
  }

  /** Lets go of the classes of earlier attempts, which nothing may still be using. */
  public synchronized void closeBefore(long attempt) throws IOException {
    while (!loaded.isEmpty() && loaded.firstKey() < attempt) {
      Loaded oldest = loaded.pollFirstEntry().getValue();
      try (var _ = oldest.jar) {
        oldest.nodes.close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    closeBefore(Long.MAX_VALUE);
  }
}

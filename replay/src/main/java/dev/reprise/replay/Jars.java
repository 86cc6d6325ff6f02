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
  private final Map<StoredObject, Path> files = new HashMap<>();

  /** By attempt, and then by node. */
  private final NavigableMap<Long, Map<String, PipelineCode>> loaded = new TreeMap<>();

  private final Scratch scratch;

  public Jars(Scratch scratch) {
    this.scratch = scratch;
  }

  public PipelineCode of(Capture capture) throws IOException {
    return of(capture, "");
  }

  /** The classes of the node that wrote a log of the capture. */
  public PipelineCode of(Capture capture, LogHeader log) throws IOException {
    return of(capture, log.environment().getOrDefault(LogHeader.CLASSES, ""));
  }

  private synchronized PipelineCode of(Capture capture, String node) throws IOException {
    var byNode = loaded.computeIfAbsent(capture.epoch().attempt(), _ -> new HashMap<>());
    PipelineCode code = byNode.get(node);
    if (code == null) {
      code = PipelineCode.load(file(capture));
      byNode.put(node, code);
    }
    return code;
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
      for (PipelineCode code : loaded.pollFirstEntry().getValue().values()) {
        code.close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    closeBefore(Long.MAX_VALUE);
  }
}

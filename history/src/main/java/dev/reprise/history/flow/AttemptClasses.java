package dev.reprise.history.flow;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.engine.graph.PipelineCode;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The classes on which a run's tasks go through one attempt. A constant may hold its node's zone,
 * locale or charset, so nodes that differ in those get classes of their own. Like nodes share them,
 * since each copy takes memory and is compiled anew.
 */
final class AttemptClasses implements Closeable {
  private final PipelineCode jar;
  private final Map<List<String>, PipelineCode> byDefaults = new HashMap<>();

  AttemptClasses(PipelineCode jar) {
    this.jar = jar;
  }

  /** Those for the node that wrote this log. */
  synchronized PipelineCode of(LogHeader log) throws IOException {
    List<String> defaults =
        Stream.of("zone", "locale", "charset")
            .map(it -> log.environment().getOrDefault(it, ""))
            .toList();
    PipelineCode code = byDefaults.get(defaults);
    if (code == null) {
      code = jar.again();
      byDefaults.put(defaults, code);
    }
    return code;
  }

  @Override
  public synchronized void close() throws IOException {
    for (PipelineCode code : byDefaults.values()) {
      code.close();
    }
  }
}

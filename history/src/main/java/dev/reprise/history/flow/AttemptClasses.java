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
 * or one that code has set there, so each node gets classes of its own. A log up to release 0.4.0
 * tells nodes apart only by their defaults.
 */
final class AttemptClasses implements Closeable {
  private final PipelineCode jar;
  private final Map<List<String>, PipelineCode> byNode = new HashMap<>();

  AttemptClasses(PipelineCode jar) {
    this.jar = jar;
  }

  /** Those for the node that wrote this log. */
  synchronized PipelineCode of(LogHeader log) throws IOException {
    List<String> node =
        Stream.of(LogHeader.CLASSES, "zone", "locale", "charset")
            .map(it -> log.environment().getOrDefault(it, ""))
            .toList();
    PipelineCode code = byNode.get(node);
    if (code == null) {
      code = jar.again();
      byNode.put(node, code);
    }
    return code;
  }

  @Override
  public synchronized void close() throws IOException {
    for (PipelineCode code : byNode.values()) {
      code.close();
    }
  }
}

package dev.reprise.replay;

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
 * or one that code has set there, so each node gets classes of its own.
 */
public final class AttemptClasses implements Closeable {
  private final PipelineCode jar;
  private final Map<List<String>, PipelineCode> byNode = new HashMap<>();

  public AttemptClasses(PipelineCode jar) {
    this.jar = jar;
  }

  /** Those for the node that wrote this log. */
  public synchronized PipelineCode of(LogHeader log) throws IOException {
    List<String> node = nodeOf(log);
    PipelineCode code = byNode.get(node);
    if (code == null) {
      code = jar.again();
      byNode.put(node, code);
    }
    return code;
  }

  /**
   * A log up to release 0.4.0 names no node. Nodes with equal defaults make equal constants, unless
   * the code sets others. Each task then counts as a node, and its log has what its constants read.
   */
  private List<String> nodeOf(LogHeader log) throws IOException {
    if (!log.environment().containsKey(LogHeader.CLASSES) && jar.maySetDefaults()) {
      return List.of(log.operator(), "" + log.task());
    }
    return Stream.concat(
            Stream.of(log.environment().getOrDefault(LogHeader.CLASSES, "")),
            defaultsOf(log).stream())
        .toList();
  }

  static List<String> defaultsOf(LogHeader log) {
    return Stream.of("zone", "locale", "charset")
        .map(it -> log.environment().getOrDefault(it, ""))
        .toList();
  }

  @Override
  public synchronized void close() throws IOException {
    for (PipelineCode code : byNode.values()) {
      code.close();
    }
  }
}

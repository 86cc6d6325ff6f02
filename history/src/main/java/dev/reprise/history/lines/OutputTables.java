package dev.reprise.history.lines;

import dev.reprise.connect.Servers;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Says which outputs write one table, and so share their keys. They are those that have one URL,
 * and an output and the one that took its place under another name. Each goes by its newest URL.
 */
final class OutputTables {
  private final Map<String, String> urls = new TreeMap<>();
  private final Map<String, String> tables = new HashMap<>();

  /** Takes one version's outputs and their URLs. One that is known stays with its table. */
  synchronized void learn(Map<String, String> outputs) {
    new TreeMap<>(outputs)
        .forEach((output, url) -> {
          if (!urls.containsKey(output)) {
            tables.put(
                output, find(output, url, url.startsWith("kafka:") ? Set.of() : outputs.keySet()));
            urls.put(output, url);
          }
        });
  }

  /**
   * The outputs {@code beside} this one must agree in their options too. Those may name a table or
   * a server, though never another Kafka topic.
   */
  private String find(String output, String url, Set<String> beside) {
    String table = output;
    for (var other : urls.entrySet()) {
      if (Servers.leadToOnePlace(url, other.getValue())) {
        return of(other.getKey());
      } else if (!beside.contains(other.getKey())
          && Servers.leadToOnePlace(Servers.place(url), Servers.place(other.getValue()))) {
        table = of(other.getKey());
      }
    }
    return table;
  }

  /** A table has the name of one of its outputs. An output that production lacks has its own. */
  synchronized String of(String output) {
    return tables.getOrDefault(output, output);
  }
}

package dev.reprise.history.lines;

import dev.reprise.connect.Servers;
import dev.reprise.store.manifest.History;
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

  /** Takes the outputs that are new in this history. Any other stays with its table. */
  synchronized void learn(History history) {
    for (var version : history.versions().reversed()) {
      Map<String, String> outputs = new TreeMap<>(version.submission().outputs());
      outputs.forEach((output, url) -> {
        if (!urls.containsKey(output)) {
          tables.put(output, find(output, url, outputs.keySet()));
          urls.put(output, url);
        }
      });
    }
  }

  /**
   * A connector's options may name a table, so outputs that ran side by side must agree in them.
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

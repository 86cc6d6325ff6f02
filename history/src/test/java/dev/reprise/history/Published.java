package dev.reprise.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.incident.Recording;
import dev.reprise.store.Checked;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A recording's output lines by their ids, as a reader of its sinks would have them. */
final class Published {
  private final Map<String, Map<String, String>> byOutput = new HashMap<>();

  Published(Recording run) throws IOException {
    for (Epoch epoch : run.history.epochs()) {
      for (TaskSnapshot task : run.manifest.snapshots(epoch)) {
        Map<Integer, Integer> counts = new HashMap<>();
        for (StagedPart part : task.staged()) {
          String ids =
              Layout.outputIds(
                  task.operator(), task.index(), epoch.attempt(), epoch.number(), part.route());
          for (String line :
              new String(Checked.read(run.store, part.object()), UTF_8).lines().toList()) {
            of(part.output()).put(ids + (counts.merge(part.route(), 1, Integer::sum) - 1), line);
          }
        }
      }
    }
  }

  private Map<String, String> of(String output) {
    return byOutput.computeIfAbsent(output, _ -> new LinkedHashMap<>());
  }

  Published corrected(Path corrections) throws IOException {
    for (String text : Files.readAllLines(corrections)) {
      JsonNode it = Json.MAPPER.readTree(text);
      Map<String, String> lines = of(it.get("output").asText());
      if (it.get("action").asText().equals("withdraw")) {
        assertThat(lines.remove(it.get("id").asText())).isEqualTo(it.get("line").asText());
      } else {
        assertThat(lines.put(it.get("id").asText(), it.get("line").asText())).isNull();
      }
    }
    return this;
  }

  List<String> lines(String output) {
    return List.copyOf(of(output).values());
  }

  <T> List<T> records(String output, Class<T> type) throws IOException {
    List<T> records = new ArrayList<>();
    for (String line : lines(output)) {
      records.add(Json.parse(line.getBytes(UTF_8), type));
    }
    return records;
  }
}

package dev.reprise.bench;

import static dev.reprise.bench.RunOptions.PIPELINE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.client.Job;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Drives another checkout's cluster through that checkout's own command, since its protocol and
 * formats may differ from ours. Starting {@code submit} adds about half a second to its time.
 *
 * @param cores where the commands run
 * @param capture as {@code submit} takes it, or "default"
 */
record CommandDriver(Path checkout, String store, Cores cores, String capture) implements Driver {
  @Override
  public void complete(Job job) throws IOException, InterruptedException {
    var words = new ArrayList<Object>(List.of("submit", job.jar(), "--name", job.name(), "--wait"));
    words.addAll(
        List.of("--parallelism", job.parallelism(), "--epoch", job.epoch().toMillis() + "ms"));
    job.inputs().forEach((name, url) -> words.addAll(List.of("--in", name + "=" + url)));
    job.outputs().forEach((name, url) -> words.addAll(List.of("--out", name + "=" + url)));
    job.parameters().forEach((name, value) -> words.addAll(List.of("--set", name + "=" + value)));
    if (!capture.equals("default")) {
      words.addAll(List.of("--capture", capture));
    }
    ask(words.toArray());
  }

  @Override
  public void checkHealth() throws IOException, InterruptedException {
    JsonNode status = Json.MAPPER.readTree(ask("status", PIPELINE, "--json"));
    if (status.hasNonNull("crash")) {
      throw new IOException("a task failed: " + status.get("crash"));
    }
  }

  @Override
  public List<EpochRow> epochs() throws IOException, InterruptedException {
    var rows = new ArrayList<EpochRow>();
    for (String line : ask("captures", PIPELINE, "--json").lines().toList()) {
      JsonNode row = Json.MAPPER.readTree(line);
      rows.add(
          new EpochRow(
              row.required("epoch").asLong(),
              row.required("attempt").asLong(),
              Instant.parse(row.required("start").asText()),
              Instant.parse(row.required("end").asText()),
              row.required("status").asText(),
              row.required("operators").valueStream().map(JsonNode::asText).toList(),
              row.required("gaps").propertyStream().map(Object::toString).toList(),
              row.required("logBytes").asLong()));
    }
    return rows;
  }

  @Override
  public void purge(Instant until) throws IOException, InterruptedException {
    ask("purge", PIPELINE, "--from", Instant.EPOCH, "--to", until);
  }

  private String ask(Object... words) throws IOException, InterruptedException {
    List<String> command = Programs.reprise(checkout, words);
    command.addAll(List.of("--store", store));
    return Programs.runQuietly(cores.pin(command));
  }
}

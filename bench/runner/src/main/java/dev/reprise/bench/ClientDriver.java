package dev.reprise.bench;

import static dev.reprise.bench.RunOptions.PIPELINE;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** Drives this checkout's cluster through its client library. */
public record ClientDriver(ClusterClient client, Manifest manifest) implements Driver {
  @Override
  public void complete(Job job) throws IOException {
    client.submit(job);
    client.await(PIPELINE);
  }

  @Override
  public void checkHealth() throws IOException {
    var crash = client.status(PIPELINE).crash();
    if (crash != null) {
      throw new IOException("a task failed: " + crash);
    }
  }

  @Override
  public List<EpochRow> epochs() throws IOException {
    return manifest.read().epochs().stream()
        .map(epoch ->
            new EpochRow(
                epoch.number(),
                epoch.attempt(),
                Instant.ofEpochMilli(epoch.startMillis()),
                Instant.ofEpochMilli(epoch.commitMillis()),
                epoch.status().name().toLowerCase(Locale.ROOT),
                epoch.operators(),
                epoch.gaps().entrySet().stream().map(Object::toString).toList(),
                epoch.sizes().logBytes()))
        .toList();
  }

  @Override
  public void purge(Instant until) throws IOException {
    client.purge(PIPELINE, Instant.EPOCH, until);
  }
}

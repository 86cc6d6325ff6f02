package dev.reprise.client;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.History;
import java.io.IOException;

/**
 * A stop that a command makes for its own work. It undoes only that, and never a stop that somebody
 * else has asked for, before it or meanwhile.
 *
 * @param switches as the history had them just before
 */
public record Pause(String name, boolean wasRunning, long switches) {
  /** Changes nothing yet. */
  public static Pause of(ClusterClient client, String name) throws IOException {
    History now = client.history(name);
    return new Pause(name, !now.stopped(), now.switches());
  }

  /** Returns once the pipeline is at rest, or can't publish. */
  public PipelineStatus begin(ClusterClient client) throws IOException {
    // If it has been stopped, this is a repeat of that request, and only waits.
    return client.ask(new Request.Switch(name, true, wasRunning ? switches : switches - 1));
  }

  /** Resumes the pipeline if this alone has stopped it, and says whether it did. */
  public boolean end(ClusterClient client) throws IOException {
    if (!isAlone(client)) {
      return false;
    }
    try {
      client.ask(new Request.Switch(name, false, switches + 1));
      return true;
    } catch (IllegalArgumentException refusal) {
      if (isAlone(client)) {
        throw refusal;
      }
      return false;
    }
  }

  private boolean isAlone(ClusterClient client) throws IOException {
    History now = client.history(name);
    return wasRunning && now.stopped() && now.switches() == switches + 1;
  }
}

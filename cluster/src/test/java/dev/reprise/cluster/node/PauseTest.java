package dev.reprise.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.client.Pause;
import dev.reprise.protocol.PipelineStatus.State;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command that stops a pipeline for its own work undoes nobody else's stop. */
class PauseTest {
  @Test
  void onlyItsOwnStopIsUndone(@TempDir Path dir) throws Exception {
    var table = new Table(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      var client = cluster.client;
      table.submit(client, table.folder.toString(), "unsigned");

      Pause alone = Pause.of(client, "p");
      assertThat(alone.begin(client).state()).isEqualTo(State.STOPPED);
      assertThat(Pause.of(client, "p").begin(client).state()).isEqualTo(State.STOPPED);
      assertThat(alone.end(client)).isTrue();
      assertThat(client.status("p").state()).isNotEqualTo(State.STOPPED);

      Pause overtaken = Pause.of(client, "p");
      overtaken.begin(client);
      client.stop("p");
      assertThat(overtaken.end(client)).as("after a stop meanwhile").isFalse();

      Pause late = Pause.of(client, "p");
      late.begin(client);
      assertThat(late.end(client)).as("after an earlier stop").isFalse();
      assertThat(client.status("p").state()).isEqualTo(State.STOPPED);
    }
  }
}

package dev.reprise.connect;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.BatchSink;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ConnectorGuardTest {
  @Test
  void aSinkThatAsksForItsEpochsAgainIsHeard() throws IOException {
    var guard = new ConnectorGuard(this);
    assertThatThrownBy(() ->
            guard.call(() -> {
              throw new BatchSink.KeysMerged();
            }))
        .isInstanceOf(BatchSink.KeysMerged.class);
  }
}

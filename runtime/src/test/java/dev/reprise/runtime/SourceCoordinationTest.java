package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.InputUrl;
import dev.reprise.runtime.exchange.InputProgress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceCoordinationTest {
  @Test
  void anEmptyInputThatEndsBeforeItsTurnLetsNoOtherStart(@TempDir Path in) throws IOException {
    String url = in + "?continues=archive";
    var urls = Map.of("customers", "" + in, "archive", in + "?after=customers", "live", url);
    var ended = new InputProgress(true, 0, null, Map.of());
    var reading = new InputProgress(false, 0, null, Map.of());
    try (var source = new Connectors("p", null).source("live", url)) {
      var live = new SourceCoordination("live", InputUrl.parse(url).order(), urls, source, true);

      live.start(Map.of("customers", reading, "archive", ended));
      assertThat(live.waits()).isTrue();
      live.atBarrier(Map.of("customers", ended, "archive", ended));
      assertThat(live.waits()).isFalse();
    }
  }
}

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
    var urls = Map.of("customers", "" + in, "archive", in + "?continues=customers", "live", url);
    var ended = new InputProgress(true, true, Long.MIN_VALUE, null, Map.of());
    var reading = new InputProgress(false, false, 7, null, Map.of());
    try (var source = new Connectors("p", Connectors.class.getClassLoader()).source("live", url)) {
      var live =
          new SourceCoordination("live", InputUrl.parse(url).order(), urls, Map.of(), source, true);

      live.start(Map.of("customers", reading, "archive", ended));
      assertThat(live.waits()).isTrue();
      assertThat(live.inheritedWatermark()).isEqualTo(7);
      live.atBarrier(Map.of("customers", ended, "archive", ended));
      assertThat(live.waits()).isFalse();
    }
  }
}

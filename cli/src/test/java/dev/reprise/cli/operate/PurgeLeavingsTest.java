package dev.reprise.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Submission;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PurgeLeavingsTest {
  private static Submission writing(String url) {
    var code = new StoredObject("none", 0, 0);
    return new Submission("p", code, Map.of(), Map.of(), Map.of("out", url), 1, List.of());
  }

  @Test
  void everyPlaceThatAnOutputHasHadIsNamedWithWhatItSetAside() {
    var versions =
        List.of(
            writing("postgres://db/shop/orders?user=u&refused=set-aside"),
            writing("send://?refused-to=/data/refused&refused=set-aside"),
            writing("/data/out"),
            writing("/data/out"));

    assertThat(PurgeLeavings.of(versions, true))
        .contains("state", "backups")
        .contains("reprise_refused beside postgres://db/shop/orders\n", "in /data/refused\n")
        .containsOnlyOnce("/data/out");
    assertThat(PurgeLeavings.of(List.of(writing("/data/out")), false))
        .doesNotContain("state", "set aside");
  }
}

package dev.reprise.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.state.run.IndexCache;
import dev.reprise.state.run.Layer;
import dev.reprise.state.run.RunReader;
import dev.reprise.state.run.RunSource;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Run;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompactionPolicyTest {
  private static final long LARGE = 1 << 30;

  private boolean filtersFit = true;
  private final CompactionPolicy policy = new CompactionPolicy(LARGE, () -> filtersFit);

  private int merged(int layers, long bytesEach) {
    var object = new StoredObject("run", bytesEach, 0);
    var run =
        new RunReader(
            new Run(object, 0, 0),
            1,
            RunSource.of(new MemoryStore(), object),
            new IndexCache(0, _ -> {}));
    return policy.choose(
        Stream.generate(() -> new Layer(List.of(run))).limit(layers).toList(), layers, 0);
  }

  @Test
  void largeLayersWithNoGarbageAreMergedOnlyInTens() {
    policy.setLiveBytes(6 * LARGE);
    assertThat(merged(6, LARGE / 2)).isEqualTo(6);
    assertThat(merged(9, LARGE)).isZero();
    assertThat(merged(10, LARGE)).isEqualTo(10);
  }

  @Test
  void garbageOrFiltersThatDoNotFitMergeThemSooner() {
    policy.setLiveBytes(LARGE);
    assertThat(merged(6, LARGE)).isEqualTo(6);
    policy.setLiveBytes(6 * LARGE);
    filtersFit = false;
    assertThat(merged(6, LARGE)).isEqualTo(6);
  }
}

package dev.reprise.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.EpochDigest;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DataListingTest {
  private static EpochDigest page(long attempt, long first, int listed) {
    return new EpochDigest(
        first,
        first + 999,
        1_000,
        0,
        listed,
        1_000 - listed,
        1_000,
        0,
        attempt,
        true,
        0,
        0,
        0,
        0,
        0,
        0);
  }

  @Test
  void itListsAllButThePagesThatHaveOnlyCaptures() throws IOException {
    var listing =
        new DataListing(
            "p",
            Stream.of(
                page(2, 9_000, 1_000),
                page(2, 10_000, 1_000),
                page(2, 11_000, 999),
                page(2, 12_000, 1_000)));
    var store = new MemoryStore();
    List<String> expected = new ArrayList<>();
    for (long attempt = 1; attempt <= 3; attempt++) {
      for (long epoch :
          new long[] {1, 8_999, 9_000, 10_999, 11_000, 11_999, 12_500, 13_000, 9_000_000_000L}) {
        String name = Layout.data("p", attempt, epoch, Layout.Kind.LOG, "x");
        store.put(name);
        boolean skipped = attempt == 2 && List.of(9_000L, 10_999L, 12_500L).contains(epoch);
        assertThat(listing.skips(name)).isEqualTo(skipped);
        if (!skipped) {
          expected.add(name);
        }
      }
    }
    assertThat(listing.read(store)).extracting(Store.Listed::name).isEqualTo(expected);
  }
}

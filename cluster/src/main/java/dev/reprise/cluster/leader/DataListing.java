package dev.reprise.cluster.leader;

import dev.reprise.store.Store;
import dev.reprise.store.manifest.EpochDigest;
import dev.reprise.store.manifest.EpochTable;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Lists the data objects that may be garbage. It skips each page of epochs that are all captured,
 * which with short epochs is nearly all of many millions of objects. The few notes that such a page
 * no longer needs go when its first capture does.
 */
final class DataListing {
  private static final long ALL_PAGES = Math.powExact(10L, Layout.DIGITS) / EpochTable.PAGE_EPOCHS;

  private final String data;

  /** By the name of an attempt's folder. */
  private final Map<String, NavigableSet<Long>> skippedPages = new HashMap<>();

  DataListing(String pipeline, Stream<EpochDigest> pages) {
    data = Layout.data(pipeline);
    pages
        .filter(EpochDigest::allCaptured)
        .forEach(page ->
            skippedPages
                .computeIfAbsent(Layout.number(page.attempt()), _ -> new TreeSet<>())
                .add(EpochTable.pageOf(page.first())));
  }

  boolean skips(long attempt, long epoch) {
    NavigableSet<Long> pages = skippedPages.get(Layout.number(attempt));
    return pages != null && pages.contains(EpochTable.pageOf(epoch));
  }

  boolean skips(String object) {
    return object.startsWith(data)
        && Layout.parseData(object).filter(it -> skips(it.attempt(), it.epoch())).isPresent();
  }

  List<Store.Listed> read(Store store) throws IOException {
    if (skippedPages.isEmpty()) {
      return store.list(data, "");
    }
    List<String> prefixes = new ArrayList<>();
    for (String attempt : store.folders(data)) {
      cover(
          data + attempt + "/",
          0,
          ALL_PAGES,
          skippedPages.getOrDefault(attempt, new TreeSet<>()),
          prefixes);
    }
    List<Store.Listed> found = new ArrayList<>();
    for (String prefix : prefixes) {
      found.addAll(store.list(prefix, ""));
    }
    return found;
  }

  /**
   * Adds the fewest prefixes that take in the {@code count} pages under one, but for those that are
   * skipped.
   */
  private static void cover(
      String prefix, long first, long count, NavigableSet<Long> skipped, List<String> prefixes) {
    if (skipped.subSet(first, first + count).isEmpty()) {
      prefixes.add(prefix);
    } else if (count > 1) {
      for (int digit = 0; digit < 10; digit++) {
        cover(prefix + digit, first + digit * count / 10, count / 10, skipped, prefixes);
      }
    }
  }
}

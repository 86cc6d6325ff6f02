package dev.reprise.cluster.leader;

import dev.reprise.store.Store;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * Space that is set aside for each of the entries by which a full store is freed. The
 * pipeline's own reserve has often been spent by then, and its room taken.
 */
final class Earmarks {
  private static final int BYTES = 64 << 10;

  private final String prefix;

  Earmarks(String pipeline) {
    prefix = Layout.earmarks(pipeline);
  }

  /** The objects to delete so that these entries fit. */
  List<String> namesFor(List<Entry> entries) {
    return entries.stream()
        .flatMap(entry ->
            switch (entry) {
              case Entry.Stopped _ -> Stream.of(prefix + "stop");
              case Entry.Cancelled _ -> Stream.of(prefix + "cancel");
              case Entry.Purged _ -> Stream.of(prefix + "purge");
              case Entry.Expired it when it.deleteAtMillis() == 0 -> Stream.of(prefix + "evict");
              default -> Stream.<String>empty();
            })
        .toList();
  }

  /** Writes those that are missing. Blocks. */
  void restore(Store store) throws IOException {
    List<String> present = store.list(prefix, "").stream().map(Store.Listed::name).toList();
    for (String name : all()) {
      if (!present.contains(name)) {
        store.put(name, ByteBuffer.allocate(BYTES));
      }
    }
  }

  List<String> all() {
    return namesFor(List.of(new Entry.Expired(0, 0, 0), new Entry.Cancelled(), new Entry.Purged(0, 0), new Entry.Stopped()));
  }
}

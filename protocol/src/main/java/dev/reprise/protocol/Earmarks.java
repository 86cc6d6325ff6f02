package dev.reprise.protocol;

import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whoever spends a pipeline's reserve puts part of it straight back, as padding for each of the
 * entries by which a full store is freed. The rest of that room may soon be taken. Calls block.
 */
public final class Earmarks {
  private static final int BYTES = 16 << 10;

  private final Store store;
  private final String reserve;
  private final String prefix;

  public Earmarks(Store store, String pipeline) {
    this.store = store;
    reserve = Layout.reserve(pipeline);
    prefix = Layout.earmarks(pipeline);
  }

  /** Frees the reserve, and the padding that these entries have of their own. */
  public void makeRoomFor(List<Entry> entries) throws IOException {
    List<String> present = store.list(reserve, "").stream().map(Store.Listed::name).toList();
    List<String> own = namesFor(entries);
    if (present.contains(reserve)) {
      store.delete(reserve);
      putBack(all().stream().filter(it -> !present.contains(it) && !own.contains(it)).toList());
    }
    for (String name : present) {
      if (own.contains(name)) {
        store.delete(name);
      }
    }
  }

  public void deleteAll() throws IOException {
    for (Store.Listed padding : store.list(reserve, "")) {
      store.delete(padding.name());
    }
  }

  private void putBack(List<String> names) throws IOException {
    try {
      for (String name : names) {
        store.put(name, ByteBuffer.allocate(BYTES));
      }
    } catch (StoreFull _) {
      // Another writer was quicker.
    }
  }

  private List<String> all() {
    return namesFor(
        List.of(
            new Entry.Expired(0, 0, 0),
            new Entry.Cancelled(),
            new Entry.Purged(0, 0),
            new Entry.Stopped()));
  }

  private List<String> namesFor(List<Entry> entries) {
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
}

package dev.reprise.cluster.leader;

import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.History;
import java.util.ArrayList;
import java.util.List;

/** The next change to a manifest while it is being put together. */
final class ChangeDraft {
  private final List<Entry> entries = new ArrayList<>();
  private final long nowMillis;

  private History history;

  ChangeDraft(History base, long nowMillis) {
    history = base;

    this.nowMillis = nowMillis;
  }

  /** As it would be with the entries so far, except for its change numbers. */
  History history() {
    return history;
  }

  long nowMillis() {
    return nowMillis;
  }

  List<Entry> entries() {
    return entries;
  }

  void add(Entry entry) {
    entries.add(entry);
    history =
        history.after(new Change(history.change() + 1, history.fence(), nowMillis, List.of(entry)));
  }

  /**
   * Whether the change stays for as long as an epoch does, so that no purge of a crash removes it.
   */
  boolean staysWithAnEpoch() {
    return entries.stream()
        .anyMatch(it -> it instanceof Entry.EpochCommitted || it instanceof Entry.CaptureListed);
  }
}

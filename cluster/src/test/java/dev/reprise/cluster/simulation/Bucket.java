package dev.reprise.cluster.simulation;

import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;

/** What a store really holds, and how it is misbehaving. {@link RemoteStore} is the way to it. */
final class Bucket {
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private long usedBytes;

  final String url;
  long capacityBytes = Long.MAX_VALUE;
  boolean down;

  /** The share of calls that it turns away, as a server that is too busy does. */
  double refusedShare;

  /** While this is set, calls neither fail nor return. */
  boolean hangs;

  /** The share of calls that fail before they land, after they land, or long before they land. */
  double flakiness;

  /** How much longer than usual a host's call about a name takes to arrive. */
  ToLongBiFunction<Host, String> stallMillis = (_, _) -> 0;

  /** Asked once a call about a name has had its effect. */
  Predicate<String> losesReply = _ -> false;

  BiConsumer<String, byte[]> written = (_, _) -> {};
  Consumer<String> deleted = _ -> {};

  Bucket(String url) {
    this.url = url;
  }

  boolean refuses(Timeline time) {
    return down || (refusedShare > 0 && time.chance(refusedShare));
  }

  /** Makes it hold just what the other does, and tells nobody. */
  void copy(Bucket other) {
    objects.clear();
    objects.putAll(other.objects);
    usedBytes = other.usedBytes;
  }

  byte[] get(String name) {
    return objects.get(name);
  }

  boolean has(String name) {
    return objects.containsKey(name);
  }

  long usedBytes() {
    return usedBytes;
  }

  void put(String name, byte[] content) throws StoreFull {
    if (usedBytes + content.length > capacityBytes) {
      throw new StoreFull("simulated:", name);
    }
    byte[] old = objects.put(name, content);
    usedBytes += content.length - (old == null ? 0 : old.length);
    written.accept(name, content);
  }

  void delete(String name) {
    byte[] old = objects.remove(name);
    if (old != null) {
      usedBytes -= old.length;
      deleted.accept(name);
    }
  }

  List<Store.Listed> list(String prefix, String startAfter) {
    return objects.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
        .filter(object -> object.getKey().compareTo(startAfter) > 0)
        .map(object -> new Store.Listed(object.getKey(), object.getValue().length))
        .toList();
  }
}

package dev.reprise.history.lines;

import dev.reprise.store.Location;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Says which outputs write one table, and so share their keys. They are those that have one place,
 * and an output and the one that took its place under another name. Each goes by its newest URL.
 */
final class OutputTables {
  private final Map<String, String> urls = new TreeMap<>();
  private final Map<String, String> tables = new HashMap<>();

  /** Takes one version's outputs and their URLs. One that is known stays with its table. */
  synchronized void learn(Map<String, String> outputs) {
    new TreeMap<>(outputs)
        .forEach((output, url) -> {
          if (!urls.containsKey(output)) {
            tables.put(output, find(output, url, outputs.keySet()));
            urls.put(output, url);
          }
        });
  }

  /**
   * An output {@code beside} this one can't have been renamed to it, so doubt counts against that.
   */
  private String find(String output, String url, Set<String> beside) {
    String table = output;
    for (var other : urls.entrySet()) {
      if (Location.of(url).isSurely(Location.of(other.getValue()))) {
        return of(other.getKey());
      } else if (!beside.contains(other.getKey())
          && Location.of(url).mayBeOnItsServer(Location.of(other.getValue()))) {
        table = of(other.getKey());
      }
    }
    return table;
  }

  /** The output's newest URL, if it has one. */
  synchronized @Nullable String urlOf(String output) {
    return urls.get(output);
  }

  /** A table has the name of one of its outputs. An output that production lacks has its own. */
  synchronized String of(String output) {
    return tables.getOrDefault(output, output);
  }

  /**
   * The tables that have an output's lines of an epoch. If it has moved since, they stay with
   * whichever output has the old place. They count in the new place too, unless that had lines of
   * its own by then.
   */
  synchronized Set<String> holding(History history, Epoch epoch, String output) {
    if (!history.version(epoch.attempt()).submission().outputs().containsKey(output)) {
      return Set.of(of(output)); // Only the tried code has it there.
    }
    String published = history.placeOf(epoch, output);
    Location then = Location.of(published);
    Location now = Location.of(urls.getOrDefault(output, published));
    if (then.isSurely(now)) {
      return Set.of(of(output));
    }
    Set<String> found = new TreeSet<>();
    urls.forEach((other, url) -> {
      if (Location.of(url).isSurely(then)) {
        found.add(of(other));
      }
    });
    if ((found.isEmpty() && then.mayBeOnItsServer(now)) || !wasUsed(now, history, epoch)) {
      found.add(of(output));
    }
    return found;
  }

  private static boolean wasUsed(Location place, History history, Epoch upTo) {
    return history.versions().stream()
        .filter(it -> it.firstAttempt() <= upTo.attempt())
        .flatMap(it -> it.submission().outputs().values().stream())
        .map(Location::of)
        .anyMatch(place::isSurely);
  }

  /**
   * The tables whose lines, in any of these epochs, were not those of the outputs that now write
   * them. Each has the last such epoch.
   *
   * @param written the outputs that have lines with keys in each epoch
   */
  Map<String, Long> takenOver(History history, Map<Epoch, Set<String>> written) {
    Map<String, Long> until = new HashMap<>();
    for (var entry : written.entrySet()) {
      Epoch epoch = entry.getKey();
      for (String output : entry.getValue()) {
        Set<String> odd = new TreeSet<>(holding(history, epoch, output));
        if (!odd.remove(of(output))) {
          odd.add(of(output));
        }
        odd.forEach(table -> until.merge(table, epoch.number(), Math::max));
      }
    }
    return until;
  }
}

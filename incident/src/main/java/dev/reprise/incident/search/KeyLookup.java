package dev.reprise.incident.search;

import static java.util.stream.Collectors.toSet;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.incident.fetch.TypedKey;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.SliceReader;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds one key's events in one task's capture, by its log's filters. It runs no code. */
record KeyLookup(
    Capture capture,
    Plan.Task task,
    Set<Bytes> keys,
    SliceReader reader,
    List<Integer> candidates) {
  private static final int SEGMENTS_AT_ONCE = 8;

  /** The plans that the retained epochs ran by, and the newest, which is last. */
  static List<Plan> plans(Archive archive) {
    return archive.history().versions().stream().map(Version::plan).toList();
  }

  /**
   * The lookups in each captured operator that can have the key, or in the named one, in order of
   * task.
   */
  static List<KeyLookup> all(Archive archive, Epoch epoch, @Nullable String operator, String typed)
      throws IOException {
    Capture capture = Capture.logsOnly(archive, epoch);
    Plan plan = capture.plan();
    Set<Integer> widths =
        archive.history().versions().stream().map(Version::width).collect(toSet());
    Map<Plan.Task, Set<Bytes>> keys = new TreeMap<>(Comparator.comparingInt(Plan.Task::id));
    for (Plan.Operator each : plan.operators()) {
      if (epoch.operators().contains(each.name()) && TypedKey.isNamed(operator, plan, each)) {
        for (byte[] key : new TypedKey(typed).in(plan, each, widths)) {
          keys.computeIfAbsent(capture.owner(each.name(), key), _ -> new HashSet<>())
              .add(Bytes.of(key));
        }
      }
    }
    List<KeyLookup> lookups = new ArrayList<>();
    for (var own : keys.entrySet()) {
      var reader = new SliceReader(capture, own.getKey());
      lookups.add(
          new KeyLookup(
              capture, own.getKey(), own.getValue(), reader, reader.candidates(own.getValue())));
    }
    return lookups;
  }

  /** The key's events in each of some segments. */
  ReadAhead<SliceReader.Segment> read(List<Integer> segments) {
    return ReadAhead.of(segments, SEGMENTS_AT_ONCE, it -> reader.ofKeys(it, keys));
  }
}

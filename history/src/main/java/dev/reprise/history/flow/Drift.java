package dev.reprise.history.flow;

import dev.reprise.store.Store;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Where a run has left production's course, other than in its lines. Any thread may add to it. */
final class Drift {
  private record Partition(String source, String name) {}

  /** By operator, the first epoch in which its state or its watermark differed. */
  final Map<String, Long> states = new ConcurrentSkipListMap<>();

  final Map<String, Long> watermarks = new ConcurrentSkipListMap<>();

  final OwnReader files;

  /** The partitions whose watermarks now differ from production's. */
  private final Map<Partition, Long> partitions = new ConcurrentHashMap<>();

  /** The partitions that are awake only for what production could not read. */
  private final Set<Partition> awake = ConcurrentHashMap.newKeySet();

  Drift(Store store) {
    this.files = new OwnReader(store);
  }

  void noteAwake(Plan.Operator source, Position position, boolean is) {
    var partition = new Partition(source.name(), position.nameIn(source));
    if (is) {
      awake.add(partition);
    } else {
      awake.remove(partition);
    }
  }

  boolean isAwake(Plan.Operator source, Position position) {
    return awake.contains(new Partition(source.name(), position.nameIn(source)));
  }

  /** Compares a source task's positions at the end of an epoch. */
  void note(Plan.Operator source, List<Position> was, List<Position> is) {
    Map<String, Long> recorded = new HashMap<>();
    was.forEach(it -> recorded.put(it.nameIn(source), it.watermark()));
    for (Position position : is) {
      var partition = new Partition(source.name(), position.nameIn(source));
      if (recorded.getOrDefault(partition.name, position.watermark()) == position.watermark()) {
        partitions.remove(partition);
      } else {
        partitions.put(partition, position.watermark());
      }
    }
  }

  /** Production's positions, with the run's watermarks and idleness. */
  List<Position> own(Plan.Operator source, List<Position> recorded) {
    return recorded.stream()
        .map(it -> {
          long own =
              partitions.getOrDefault(
                  new Partition(source.name(), it.nameIn(source)), it.watermark());
          boolean idle = it.idle() && !isAwake(source, it);
          return it.ended()
              ? it
              : new Position(
                  it.partition(), it.name(), it.offset(), it.note(), it.lines(), own, idle);
        })
        .toList();
  }

  /** The run starts again from production's snapshots. */
  void startFrom(List<TaskSnapshot> snapshots) {
    files.startFrom(snapshots);
    partitions.clear();
    awake.clear();
  }
}

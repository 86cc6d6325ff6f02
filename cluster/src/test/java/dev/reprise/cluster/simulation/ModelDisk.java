package dev.reprise.cluster.simulation;

import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.WarmRuns;
import dev.reprise.store.manifest.Warmth;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A node's cache of runs. Each run stands for {@link World#runBytes}, and takes time to fetch. */
final class ModelDisk {
  private static final long BYTES_A_MILLISECOND = 100_000;

  private final SimulatedNode node;
  final Set<StoredObject> cached = new HashSet<>();
  private final List<Kept> lists = new ArrayList<>();

  /** Whether it has room only for the runs that tasks use. */
  boolean full;

  ModelDisk(SimulatedNode node) {
    this.node = node;
  }

  WarmRuns keep() {
    lists.add(new Kept());
    return lists.getLast();
  }

  /** The runs that it holds on to for tasks that are not here. */
  List<StoredObject> kept() {
    return lists.stream().flatMap(list -> list.wanted.stream()).toList();
  }

  private final class Kept implements WarmRuns {
    private final Set<StoredObject> wanted = new LinkedHashSet<>();
    private boolean fetching;

    @Override
    public void change(int keyGroups, List<Run> added, Collection<StoredObject> dropped) {
      Violation.check(wanted.containsAll(dropped), "only a kept run is dropped", dropped);
      dropped.forEach(wanted::remove);
      added.forEach(run -> wanted.add(run.object()));
      fetch();
    }

    private void fetch() {
      if (!fetching && !full && !absent().isEmpty()) {
        fetching = true;
        StoredObject next = absent().getFirst();
        node.after(
            node.world.runBytes / BYTES_A_MILLISECOND,
            () -> {
              fetching = false;
              if (!node.world.shared.down && !node.store.cutOff) {
                cached.add(next);
                fetch();
              }
            });
      }
    }

    private List<StoredObject> absent() {
      return wanted.stream().filter(object -> !cached.contains(object)).toList();
    }

    @Override
    public Warmth warmth() {
      long absent = absent().size() * node.world.runBytes;
      return new Warmth(
          wanted.size() * node.world.runBytes - absent, full ? 0 : absent, full ? absent : 0);
    }

    @Override
    public void close() {
      wanted.clear();
      lists.remove(this);
    }
  }
}

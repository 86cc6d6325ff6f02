package dev.reprise.connect.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import dev.reprise.store.manifest.Plan;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Which of a source's partitions are one task's. A planned partition goes to a task by its place in
 * the plan, and one that is found later by its name, so tasks agree without a word.
 */
public final class Share {
  private final Plan.Task task;
  private final int readers;
  private final Map<String, Integer> planned = new LinkedHashMap<>();
  private final Set<Integer> plannedHashes;

  public Share(Plan.Task task) {
    this(task, task.operator().parallelism());
  }

  /** Only so many of the source's first tasks have any partitions. */
  public Share(Plan.Task task, int readers) {
    this.task = task;
    this.readers = readers;
    task.operator().partitions().forEach(it -> planned.put(it.name(), planned.size()));
    plannedHashes =
        planned.keySet().stream().filter(this::has).map(String::hashCode).collect(toSet());
  }

  /** Null for a partition that was found later. */
  public @Nullable Integer placeInPlan(String name) {
    return planned.get(name);
  }

  /** A rotated log stays with the task of the name that it had. */
  public boolean has(String partition) {
    String name = RotatedName.logOf(partition);
    return hasKey(planned.getOrDefault(name, name.hashCode()));
  }

  /** Whether it has some name with this {@code hashCode}. */
  boolean mayHave(int nameHash) {
    return hasKey(nameHash) || plannedHashes.contains(nameHash);
  }

  private boolean hasKey(int key) {
    return Math.floorMod(key, readers) == task.index();
  }

  /** Tasks whose ids are equal have the same names. */
  String id() {
    var names = UUID.nameUUIDFromBytes(String.join("//", planned.keySet()).getBytes(UTF_8));
    return task.index() + "/" + readers + " " + names;
  }
}

package dev.reprise.store.manifest;

import dev.reprise.store.StoredObject;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * How a commit's runs differ from those of the commit before.
 *
 * @param departures the names of the objects that it has let go
 */
record Turnover(RunBytes bytes, DepartedRuns departures) {
  static Turnover between(List<TaskSnapshot> before, List<TaskSnapshot> after) {
    Set<StoredObject> wasCaptured = TaskSnapshot.runs(before, Run.Reader.CAPTURES);
    Set<StoredObject> captured = TaskSnapshot.runs(after, Run.Reader.CAPTURES);
    Set<StoredObject> own = TaskSnapshot.runs(after, Run.Reader.TASK);
    Set<String> staying = names(Stream.concat(own.stream(), captured.stream()));
    List<StoredObject> left =
        TaskSnapshot.runs(before).stream().filter(it -> !staying.contains(it.name())).toList();
    // A pack is not spent if captures read any of its pieces, as earlier captures may have done.
    List<StoredObject> spent =
        left.stream().filter(it -> !it.isPiece() && !wasCaptured.contains(it)).toList();
    return new Turnover(
        new RunBytes(
            sum(own.stream()),
            sum(wasCaptured.stream().filter(it -> !captured.contains(it))),
            sum(spent.stream())),
        new DepartedRuns(names(left.stream()), names(spent.stream())));
  }

  private static Set<String> names(Stream<StoredObject> objects) {
    Set<String> names = new TreeSet<>();
    objects.forEach(it -> names.add(it.name()));
    return names;
  }

  private static long sum(Stream<StoredObject> objects) {
    return objects.mapToLong(StoredObject::length).sum();
  }
}

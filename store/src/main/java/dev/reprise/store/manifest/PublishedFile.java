package dev.reprise.store.manifest;

import dev.reprise.store.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The staged parts that make one file in an output folder. Parts of one operator's route that lie
 * end to end in a pack share a file, and every other part has its own.
 *
 * @param task the index of the first part's task
 * @param place where the first part stands among that task's parts of the epoch
 */
public record PublishedFile(String operator, int task, int place, List<StagedPart> parts) {
  /** A file of several tasks' parts has this added to the number in its name. */
  public static final int SHARED = 900_000;

  private record Route(String operator, String output, int number, String pack) {}

  /** An epoch's files, in the order of their first parts. */
  public static List<PublishedFile> of(List<TaskSnapshot> snapshots) {
    List<PublishedFile> each = new ArrayList<>();
    for (TaskSnapshot task : snapshots) {
      for (int place = 0; place < task.staged().size(); place++) {
        each.add(
            new PublishedFile(
                task.operator(), task.index(), place, List.of(task.staged().get(place))));
      }
    }
    return join(each);
  }

  /** Joins those that share a file. Each operator's must be in the order of its tasks. */
  public static List<PublishedFile> join(List<PublishedFile> each) {
    List<PublishedFile> files = new ArrayList<>();
    Map<Route, PublishedFile> latest = new HashMap<>();
    for (PublishedFile next : each) {
      StagedPart part = next.parts.getFirst();
      var route = new Route(next.operator, part.output(), part.route(), part.object().name());
      PublishedFile file = latest.get(route);
      if (file == null || !file.parts.getLast().object().adjoins(part.object())) {
        file = new PublishedFile(next.operator, next.task, next.place, new ArrayList<>());
        files.add(file);
        latest.put(route, file);
      }
      file.parts.addAll(next.parts);
    }
    return files;
  }

  public String output() {
    return parts.getFirst().output();
  }

  /** Its lines, as they were staged. */
  public StoredObject staged() {
    return parts.stream().map(StagedPart::object).reduce(StoredObject::followedBy).orElseThrow();
  }

  public long lines() {
    return parts.stream().mapToLong(StagedPart::lines).sum();
  }

  /** Its name, less the extension. */
  public String name(String pipeline, Epoch epoch) {
    return name(pipeline, epoch.attempt(), epoch.token(), epoch.number());
  }

  public String name(String pipeline, long attempt, @Nullable String token, long epoch) {
    int number = parts.size() == 1 ? place : SHARED + place;
    return Layout.published(pipeline, attempt, token, epoch, operator, task, number);
  }
}

package dev.reprise.connect.source;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Files are written, renamed, taken away and brought back at random, among the steps of tasks that
 * are restarted and rescaled. An operator does only what a message asks. The model is the list of
 * the lines that were written, each of which must be committed once.
 */
@Tag("slow")
class FollowedFolderModelTest {
  private static final Pattern RENAMED =
      Pattern.compile("(\\S+) in .* (?:have been|was) renamed (\\S+), .*");
  private static final Pattern MISSING = Pattern.compile("(\\S+) in .*: put it back.*");

  private static final class Log {
    String name;
    boolean outside;

    /** The step of its last change, and of the last that gave it a name. */
    int changedAt;

    int namedAt;
  }

  @TempDir Path root;
  private final List<String> written = new ArrayList<>();
  private final List<Log> logs = new ArrayList<>();
  private final Map<String, Log> everNamed = new HashMap<>();
  private final List<String> story = new ArrayList<>();
  private Random random;
  private Followers followers;
  private boolean away;
  private int step;

  /** All that happened before this step is older than the last commit. */
  private int committedTo;

  /** When the first task had the barrier that is under way, or -1. */
  private int barrierAt = -1;

  private boolean wasAwayInBarrier;

  /** With those below 0, tasks also move at commits. */
  static IntStream seeds() {
    int count = Integer.getInteger("seeds", 60);
    return IntStream.range(-count / 2, count);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyLineIsCommittedOnce(int seed) throws IOException {
    random = new Random(seed);
    Files.createDirectory(root.resolve("in"));
    Files.createDirectory(root.resolve("outside"));
    boolean staggered = keepsTimesOfBirth();
    try (var all = new Followers(root.resolve("in") + "?follow=true&files=*.log")) {
      followers = all;
      all.moves = seed < 0 ? new Random(seed) : null;
      restart();
      for (step = 1; step <= 400; step++) {
        if (random.nextInt(3) == 0) {
          changeFolder();
        } else {
          attempt(() -> stepTasks(staggered));
        }
      }
      if (away) {
        toggleMount();
      }
      for (int rounds = 0; rounds < logs.size() * 3 + 3; rounds++) {
        attempt(() -> followers.readAll().commit());
        obey(followers.problem());
      }
      assertThatCode(() -> followers.readAll().commit())
          .as(() -> String.join("\n", story))
          .doesNotThrowAnyException();
      assertThat(followers.committed)
          .as(() -> String.join("\n", story))
          .containsExactlyInAnyOrderElementsOf(written);
    }
  }

  /** Without those, a rename is sure to be noticed only if no task reads during a barrier. */
  private boolean keepsTimesOfBirth() throws IOException {
    Path probe = Files.setLastModifiedTime(root.resolve("outside"), FileTime.fromMillis(1_000));
    return !Files.getAttribute(probe, "creationTime").equals(FileTime.fromMillis(1_000));
  }

  private interface Steps {
    void run() throws IOException;
  }

  private void attempt(Steps steps) throws IOException {
    try {
      steps.run();
    } catch (IOException stop) {
      story.add("stopped: " + stop.getMessage());
      assertThat(stop.getMessage())
          .as(() -> String.join("\n", story))
          .containsAnyOf("renamed", "put it back", "input folder");
      if (random.nextBoolean() || step > 400) {
        obey(stop.getMessage());
      }
      restart();
    }
  }

  private void restart() throws IOException {
    barrierAt = -1;
    followers.start(1 + random.nextInt(3));
    story.add("started " + followers.tasks.size());
  }

  private void obey(String message) throws IOException {
    Matcher renamed = RENAMED.matcher(message);
    Matcher missing = MISSING.matcher(message);
    Matcher found = renamed.matches() ? renamed : missing.matches() ? missing : null;
    if (found != null) {
      move(everNamed.get(found.group(1)), found.group(1), false);
    }
  }

  private void stepTasks(boolean staggered) throws IOException {
    int index = random.nextInt(followers.tasks.size());
    Followers.Task task = followers.tasks.get(index);
    int deed = random.nextInt(20);
    if (deed == 0) {
      restart();
    } else if (deed < 3 || (deed < 5 && staggered)) {
      wasAwayInBarrier = away || (barrierAt >= 0 && wasAwayInBarrier);
      barrierAt = barrierAt < 0 ? step : barrierAt;
      story.add(deed < 3 ? "commit" : "barrier at " + index);
      task.barrier();
      if (deed < 3) {
        followers.commit();
        committedTo = wasAwayInBarrier || !followers.problem().isEmpty() ? committedTo : barrierAt;
        obey(followers.problem());
        barrierAt = -1;
      }
    } else {
      if (deed < 10 || !task.hasLooked) {
        story.add("look by " + index);
        task.look();
      }
      List<Integer> partitions = List.copyOf(task.partitions());
      if (!partitions.isEmpty()) {
        task.read(partitions.get(random.nextInt(partitions.size())), 1 + random.nextInt(8));
        story.add("read by " + index);
      }
    }
  }

  private void changeFolder() throws IOException {
    int deed = random.nextInt(20);
    if (logs.isEmpty() || deed < 2) {
      var log = new Log();
      log.name = newName(".log", log);
      log.namedAt = step;
      logs.add(log);
      append(log);
      return;
    }
    Log log = logs.get(random.nextInt(logs.size()));
    boolean isInput = !log.outside && log.name.endsWith(".log");
    boolean young = log.namedAt >= committedTo;
    if (away ? deed < 8 : deed == 2) {
      toggleMount();
    } else if (deed < 11 && isInput) {
      append(log);
    } else if (deed < 13 && isInput) {
      move(log, newName(".log", log), false);
    } else if (deed < 15 && isInput && !young) {
      if (random.nextBoolean()) {
        append(log);
      }
      move(log, newName(".done", log), false);
    } else if (deed < 18 && !log.outside && log.changedAt < committedTo) {
      move(log, log.name, true);
    } else if (log.outside) {
      move(log, log.name, false);
    }
  }

  private String newName(String ending, Log log) {
    String name = everNamed.size() + ending;
    everNamed.put(name, log);
    return name;
  }

  private Path path(Log log) {
    return root.resolve(log.outside ? "outside" : away ? "away" : "in").resolve(log.name);
  }

  private void append(Log log) throws IOException {
    int first = written.size();
    List<String> lines =
        IntStream.rangeClosed(first, first + random.nextInt(4)).mapToObj(n -> "" + n).toList();
    Files.write(path(log), lines, CREATE, APPEND);
    written.addAll(lines);
    log.changedAt = step;
    story.add("wrote " + lines + " to " + log.name);
  }

  private void move(Log log, String name, boolean outside) throws IOException {
    Path from = path(log);
    log.name = name;
    log.outside = outside;
    log.changedAt = log.namedAt = step;
    Files.move(from, path(log), ATOMIC_MOVE);
    story.add("moved " + root.relativize(from) + " to " + root.relativize(path(log)));
  }

  private void toggleMount() throws IOException {
    if (away) {
      Files.move(root.resolve("away"), root.resolve("in"), ATOMIC_MOVE);
    } else {
      Files.move(root.resolve("in"), root.resolve("away"));
      Files.createDirectory(root.resolve("in"));
      wasAwayInBarrier = true;
    }
    away = !away;
    story.add(away ? "mount dropped" : "mount back");
  }
}

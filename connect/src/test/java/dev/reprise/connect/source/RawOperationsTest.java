package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws what programs do to files, with no regard for what the input declares, also while it is
 * stopped. No line is committed twice, and each whose bytes are still in the folder is committed,
 * unless a stop, a question or a notice speaks of its file or its log.
 */
class RawOperationsTest {
  private static final List<String> LOGS = List.of("a.log", "b.log");

  @TempDir Path in;

  private final Map<String, String> logOfLine = new HashMap<>();
  private final List<String> story = new ArrayList<>();

  /** Inputs that have a copy that is input. One that left first would be known only by its name. */
  private final Set<String> copied = new HashSet<>();

  private Random random;
  private Followers run;
  private int unique;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 150));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachLineIsCommittedOnceOrSpokenOf(int seed) throws IOException {
    try (var _ = follow(seed, seed % 2 == 0 ? "" : "&repeats=rotated")) {
      String stop = null;
      for (int step = random.nextInt(10); step >= 0 && stop == null; step--) {
        operate(LOGS.get(random.nextInt(LOGS.size())));
        stop = random.nextBoolean() ? null : settle();
      }
      stop = stop != null ? stop : settle();
      assertThat(run.committed).as("%s", story).doesNotHaveDuplicates();
      List<String> said = new ArrayList<>(stop == null ? run.questions().keySet() : List.of(stop));
      run.tasks.forEach(it -> it.source.holdUp().ifPresent(said::add));
      List<String> hints = new ArrayList<>();
      for (String file : files()) {
        for (String line : linesOf(file)) {
          if (!run.committed.contains(line)) {
            hints.addAll(List.of(file, logOfLine.get(line)));
          }
        }
      }
      // A stop holds back every file, and a task gives one notice at a time.
      if (!hints.isEmpty() && stop == null && said.stream().noneMatch(it -> it.contains(" more"))) {
        assertThat(said.toString()).as("%s", story).containsAnyOf(hints.toArray(String[]::new));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void rotationWithDelayedCompressionLeavesNothingOpen(int seed) throws IOException {
    try (var _ = follow(seed, "&repeats=rotated")) {
      List<String> written = new ArrayList<>(logOfLine.keySet());
      for (int day = 0; day < 4; day++) {
        String log = LOGS.get(random.nextInt(LOGS.size()));
        if (Files.exists(in.resolve(log + ".1"))) {
          compress(log + ".1", (seed % 3 == 0 ? "_old/" + day : log + "-" + day) + ".gz");
        }
        written.addAll(append(log, log));
        move(log, log + ".1");
        // Some days' logs start just as the last one did.
        List<String> same = random.nextBoolean() ? linesOf(log + ".1") : List.of();
        Files.write(in.resolve(log), same);
        written.addAll(same);
        written.addAll(append(log + ".1", log));
        assertThat(settle()).as("%s", story).isNull();
        assertThat(run.problem()).as("%s", story).isEmpty();
      }
      assertThat(run.committed).containsExactlyInAnyOrderElementsOf(written);
    }
  }

  private Followers follow(int seed, String options) throws IOException {
    random = Random.from(new SplittableRandom(seed));
    Files.createDirectory(in.resolve("_old"));
    for (String log : LOGS) {
      append(log, log);
    }
    run = new Followers(in + "?follow=true&files=*.log" + options);
    return run.start(1 + random.nextInt(3)).readAll().commit();
  }

  /** Gives the message of a stop that outlasts a restart, or null. */
  private String settle() throws IOException {
    String stop = null;
    for (int attempt = 0; attempt < 2; attempt++) {
      if (stop != null || random.nextBoolean()) {
        run.start(1 + random.nextInt(3));
      }
      story.add("read with " + run.tasks.size());
      try {
        run.readAll().commit().readAll().commit();
        return null;
      } catch (IOException e) {
        stop = e.getMessage();
      }
    }
    return stop;
  }

  private void operate(String log) throws IOException {
    Path file = in.resolve(log);
    String other = (random.nextInt(3) == 0 ? "_old/" : "") + log + "." + ++unique;
    int deed = random.nextInt(12);
    story.add("%d to %s".formatted(deed, log));
    if (deed < 3 || !Files.exists(file) || (copied.contains(log) && deed > 6)) {
      append(log, log);
      return;
    }
    switch (deed) {
      case 3 -> Files.setLastModifiedTime(file, FileTime.fromMillis(1_000L * unique));
      case 4 -> Files.copy(file, in.resolve(unique + "-copy.log"));
      case 5 -> Files.createLink(in.resolve(unique + "-link.log"), file);
      case 6 -> Files.copy(file, in.resolve(other));
      case 7 -> {
        move(log, other);
        append(other, log);
      }
      case 8 -> compress(log, other + ".gz");
      case 9 -> {
        Files.copy(file, in.resolve(other));
        Files.write(file, List.of());
      }
      case 10 -> {
        Files.copy(file, in.resolve(".next"));
        append(".next", log);
        FileClock.deleteOnceOlder(file);
        move(".next", log);
      }
      default -> FileClock.deleteOnceOlder(file);
    }
    if (deed == 4 || deed == 5) {
      copied.add(log);
    }
  }

  private List<String> append(String file, String log) throws IOException {
    List<String> lines = Stream.generate(() -> "" + ++unique).limit(random.nextInt(3)).toList();
    lines.forEach(it -> logOfLine.put(it, log));
    story.add("wrote %s to %s".formatted(lines, file));
    Files.write(in.resolve(file), lines, CREATE, APPEND);
    return lines;
  }

  private void move(String from, String to) throws IOException {
    story.add("moved %s to %s".formatted(from, to));
    Files.move(in.resolve(from), in.resolve(to), ATOMIC_MOVE);
  }

  private void compress(String file, String archive) throws IOException {
    story.add("compressed %s as %s".formatted(file, archive));
    try (var out = new GZIPOutputStream(Files.newOutputStream(in.resolve(archive)))) {
      Files.copy(in.resolve(file), out);
    }
    if (random.nextBoolean()) {
      Files.setLastModifiedTime(in.resolve(archive), Files.getLastModifiedTime(in.resolve(file)));
    }
    FileClock.deleteOnceOlder(in.resolve(file));
  }

  private List<String> files() throws IOException {
    try (var all = Files.walk(in)) {
      return all.filter(Files::isRegularFile).map(it -> in.relativize(it).toString()).toList();
    }
  }

  private List<String> linesOf(String file) throws IOException {
    try (InputStream stored = Files.newInputStream(in.resolve(file));
        InputStream bytes = file.endsWith(".gz") ? new GZIPInputStream(stored) : stored) {
      return new String(bytes.readAllBytes(), UTF_8).lines().toList();
    }
  }
}

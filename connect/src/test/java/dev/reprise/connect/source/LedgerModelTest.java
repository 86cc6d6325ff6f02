package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds a followed folder to its contract, while a few names are used again and again for files
 * that are much alike. The model keeps every record of every file that was ever read, and says
 * which records are committed and which files ask.
 */
@Tag("slow")
class LedgerModelTest {
  private static final List<String> NAMES = List.of("a", "b", "c");

  /** A file in the folder. */
  private static final class Present {
    final List<String> records = new ArrayList<>();

    /** How many of them count as read, or -1 while it waits. */
    int read = -1;

    /** How many of its records were called a repeat, while more of the original could come. */
    int dismissed;

    /** Each count that has been, since no answer is withdrawn. */
    final List<Integer> calledRepeats = new ArrayList<>(List.of(0));

    /** How many of its records another object had too when it came, or 0. */
    int copied;

    boolean asks() {
      return read < 0 && records.size() > dismissed;
    }
  }

  @TempDir Path root;
  private final Map<String, Present> folder = new TreeMap<>();

  /** What was read under each name, the last at the end. */
  private final Map<String, List<List<String>>> generations = new HashMap<>();

  private final List<String> expected = new ArrayList<>();
  private final List<Path> rotated = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private Random random;
  private Followers run;
  private TestBucket bucket;
  private boolean alwaysNew;
  private boolean longerIsGrowth;
  private boolean keepsTimesOfBirth;
  private String lineEnd;
  private long clock = 1_000_000;

  /** With those below 0, tasks also move at commits. */
  static IntStream seeds() {
    int count = Integer.getInteger("seeds", 36);
    return IntStream.range(-count / 2, count);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void recordsAndQuestionsAreThoseOfTheModel(int seed) throws IOException {
    random = Random.from(new SplittableRandom(seed));
    alwaysNew = random.nextInt(5) == 0;
    lineEnd = random.nextBoolean() ? "\n" : "\r\n";
    Path in = Files.createDirectory(root.resolve("in"));
    Files.setLastModifiedTime(in, FileTime.fromMillis(clock));
    keepsTimesOfBirth = !Files.getAttribute(in, "creationTime").equals(FileTime.fromMillis(clock));
    boolean onS3 = Math.floorMod(seed, 2) == 1;
    longerIsGrowth = onS3 || Math.floorMod(seed, 4) == 0;
    String options =
        alwaysNew ? "&repeats=rotated&replaced=new" : longerIsGrowth ? "&replaced=grown" : "";
    try (var all =
        new Followers(in + "?follow=true" + options + (onS3 && !alwaysNew ? "" : "&copies=new"))) {
      run = all;
      all.moves = seed < 0 ? new Random(seed) : null;
      run.encoding =
          switch (Math.floorMod(seed, 3)) {
            case 0 -> null;
            case 1 -> new Encoding.Csv(',', "n");
            default -> new Encoding.Delimited();
          };
      if (onS3) {
        bucket = new TestBucket();
        run.objects = bucket::open;
      }
      restart();
      for (int step = 0; step < 300; step++) {
        change(oneOf(NAMES));
        settle();
      }
    } catch (AssertionError | IOException e) {
      throw new AssertionError(
          String.join("\n", story.reversed().stream().limit(30).toList().reversed()), e);
    }
  }

  /** Commits the folder as it is, perhaps after an attempt that read it and was rolled back. */
  private void settle() throws IOException {
    int fault = random.nextInt(12);
    if (fault == 0) {
      run.readAll();
    }
    if (fault < 2) {
      restart();
    }
    run.readAll().commit();
    assertThat(
            run.committed.stream().map(it -> it.replaceAll("\\D", "")).filter(it -> !it.isEmpty()))
        .containsExactlyElementsOf(expected);
    assertThat(run.questions().keySet())
        .containsExactlyElementsOf(
            folder.keySet().stream().filter(it -> folder.get(it).asks()).toList());
    run.committed.clear();
    expected.clear();
  }

  private void restart() throws IOException {
    run.start(1 + random.nextInt(3));
    story.add("started " + run.tasks.size());
  }

  private void change(String name) throws IOException {
    Present file = folder.get(name);
    int deed = random.nextInt(10);
    boolean hasIds = bucket == null && keepsTimesOfBirth;
    if (file == null) {
      folder.put(name, new Present());
      append(name, content(name));
    } else if (deed < 2) {
      append(name, records(1 + random.nextInt(2)));
    } else if (file.asks() && deed < 9) {
      answer(name, file, random.nextBoolean());
    } else if (file.asks()) {
      cleanAway(name);
    } else if (deed == 2 && hasIds && file.read > 0) {
      story.add("away and back " + name);
      Path away = Files.move(path(name), root.resolve("away"));
      settle();
      Files.move(away, path(name));
    } else if (deed == 3 && !rotated.isEmpty()) {
      renameIn(oneOf(rotated));
    } else {
      if (deed == 4 && hasIds && file.read > 0) {
        rotated.add(Files.move(path(name), root.resolve(name + "." + rotated.size())));
      }
      remove(name);
    }
  }

  /** A new file, or all or part of an earlier one of any name, perhaps with more. */
  private List<String> content(String name) {
    List<List<String>> earlier = generationsOf(random.nextInt(4) == 0 ? oneOf(NAMES) : name);
    if (earlier.isEmpty() || random.nextInt(3) == 0) {
      return records(random.nextInt(8));
    }
    List<String> old = random.nextBoolean() ? earlier.getLast() : oneOf(earlier);
    int kept = random.nextBoolean() ? old.size() : random.nextInt(old.size() + 1);
    return Stream.concat(old.stream().limit(kept), records(random.nextInt(2)).stream()).toList();
  }

  private List<String> records(int count) {
    return Stream.generate(() -> oneOf(List.of("1", "2", "12", "3".repeat(130))))
        .limit(count)
        .toList();
  }

  private void append(String name, List<String> more) throws IOException {
    story.add(
        "wrote " + more.stream().map(it -> it.replaceAll("3+", "3")).toList() + " to " + name);
    Present file = folder.get(name);
    file.records.addAll(more);

    write(name, bytesOf(file.records));
    // If repeats are new, each upload is a file of its own.
    if (file.read < 0 || (alwaysNew && bucket != null)) {
      judge(name, file);
    }
    readOn(file);
  }

  /** The contract. */
  private void judge(String name, Present file) {
    List<List<String>> earlier = generationsOf(name);
    List<String> extended = longestExtended(name, file);
    if (alwaysNew || (extended.isEmpty() && !isPart(name, file))) {
      if (file.copied == 0 && bucket != null && !alwaysNew && equalsAnother(file)) {
        file.copied = file.records.size();
      }
      file.read = file.copied == 0 ? 0 : -1;
    } else if (longerIsGrowth
        && !isPart(name, file)
        && extended.equals(earlier.getLast())
        && extended.size() < file.records.size()) {
      resume(name, file);
    } else if (!isPart(name, file) && file.calledRepeats.contains(extended.size())) {
      resume(name, file);
    }
  }

  private boolean equalsAnother(Present file) {
    return folder.values().stream().filter(it -> it.records.equals(file.records)).count() > 1;
  }

  private void resume(String name, Present file) {
    List<String> extended = longestExtended(name, file);
    file.read = extended.size();
    if (generationsOf(name).getLast().equals(extended)) {
      generationsOf(name).removeLast();
    }
  }

  private List<String> longestExtended(String name, Present file) {
    return generationsOf(name).stream()
        .filter(old -> startsWith(file.records, old))
        .reduce(List.of(), (one, other) -> one.size() > other.size() ? one : other);
  }

  private boolean isPart(String name, Present file) {
    return generationsOf(name).stream()
        .anyMatch(old ->
            (old.size() > file.records.size() && startsWith(old, file.records))
                || mayBeCutFrom(old, file.records));
  }

  /**
   * A last row with no line feed may be the start of a longer one, if all but the last sixteenth of
   * the bytes agree.
   */
  private boolean mayBeCutFrom(List<String> old, List<String> records) {
    int last = records.size() - 1;
    String bytes = bytesOf(records).stripTrailing();
    int compared =
        IntStream.iterate(0, at -> at <= bytes.length(), at -> at + 1 + at / 16)
            .max()
            .orElseThrow();
    return !endsLine(records)
        && bytesOf(old).startsWith(bytes.substring(0, compared))
        && old.size() > last
        && startsWith(old, records.subList(0, last))
        && old.get(last).length() > records.get(last).length();
  }

  /** An object's first version may lack its last line feed, which a later one adds. */
  private boolean endsLine(List<String> records) {
    return bucket == null || records.size() % 2 == 0 || run.encoding instanceof Encoding.Delimited;
  }

  private static boolean startsWith(List<String> whole, List<String> start) {
    return whole.size() >= start.size() && whole.subList(0, start.size()).equals(start);
  }

  private void readOn(Present file) {
    if (file.read >= 0) {
      expected.addAll(file.records.subList(file.read, file.records.size()));
      file.read = file.records.size();
    }
  }

  private void answer(String name, Present file, boolean isNew) throws IOException {
    story.add("answered " + (isNew ? "new" : "repeat") + " for " + name);
    run.answer(name, isNew);
    if (isNew) {
      file.read = 0;
    } else if (file.copied > 0) {
      file.read = file.copied;
    } else if (isPart(name, file)) {
      file.dismissed = file.records.size();
      file.calledRepeats.add(file.dismissed);
    } else {
      resume(name, file);
    }
    readOn(file);
  }

  private void cleanAway(String name) throws IOException {
    remove(name);
    assertStopsAgainAndAgain("lost=" + name);
    String url = run.url;
    run.url += "&lost=" + name;
    run.start(1).readAll().commit();
    run.url = url;
  }

  /** A file that was read, however long ago, comes back under another name. */
  private void renameIn(Path old) throws IOException {
    story.add("renamed in " + old.getFileName());
    Path renamed = Files.move(old, path("renamed-" + random.nextInt(3)));
    assertStopsAgainAndAgain("renamed " + renamed.getFileName());
    Files.move(renamed, old);
    restart();
  }

  private void assertStopsAgainAndAgain(String words) throws IOException {
    assertThatThrownBy(() -> run.readAll().commit()).hasMessageContaining(words);
    restart();
    assertThatThrownBy(() -> run.readAll().commit()).hasMessageContaining(words);
  }

  private void remove(String name) throws IOException {
    if (bucket != null && !alwaysNew && equalsAnother(folder.get(name))) {
      // A rename that is quicker may stop the input instead, as FeedModelTest has it.
      for (int epoch = 0; epoch < FormerNames.BARRIERS_TO_AGREE; epoch++) {
        settle();
      }
    }
    story.add("removed " + name);
    Present file = folder.remove(name);
    if (file.read >= 0 && !bytesOf(file.records).isEmpty()) {
      generationsOf(name).add(file.records);
    }
    if (bucket != null) {
      bucket.delete(name);
    } else if (Files.exists(path(name))) {
      // Steps are quicker than the clock that gives times of birth, so no inode is used again.
      Files.move(path(name), root.resolve("removed-" + clock++));
    }
  }

  private String bytesOf(List<String> records) {
    if (run.encoding instanceof Encoding.Delimited) {
      return records.stream()
          .map(it -> (char) it.length() + (it.length() < 128 ? "" : "\1") + it)
          .collect(joining());
    }
    return Stream.concat(Stream.ofNullable(run.encoding).map(_ -> "n"), records.stream())
        .map(it -> it + lineEnd)
        .collect(joining());
  }

  private void write(String name, String all) throws IOException {
    if (bucket != null) {
      bucket.times.put(name, clock++);
      bucket.put(name, endsLine(folder.get(name).records) ? all : all.stripTrailing());
    } else {
      int had = Files.exists(path(name)) ? (int) Files.size(path(name)) : 0;
      Files.writeString(path(name), all.substring(had), ISO_8859_1, CREATE, APPEND);
    }
  }

  private Path path(String name) {
    return root.resolve("in").resolve(name);
  }

  private List<List<String>> generationsOf(String name) {
    return generations.computeIfAbsent(name, _ -> new ArrayList<>());
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

package dev.reprise.connect.source;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Feeds write among the steps of tasks that are restarted and rescaled, and an operator who knows
 * what they did answers each question. Every record must be committed once, and a feed that keeps
 * to its declaration must never ask or stop. Unlike {@link LedgerModelTest}, it lets files change
 * while they are half read, or between two tasks' barriers.
 */
@Tag("slow")
class FeedModelTest {
  private static final int STEPS = 400;

  @TempDir Path in;
  private final List<String> written = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private Random random;
  private Followers run;
  private long clock = 1_000_000;
  private int unique;
  private int step;

  /** All that happened before this step is older than the last commit. */
  private int committedTo;

  private int lastCommitAt;

  /** When the first task had the barrier that is under way, or -1. */
  private int barrierAt = -1;

  private interface Feed {
    void change() throws IOException;

    /** Whether a file that asks has new records. */
    default boolean isNew(String file) {
      throw new AssertionError(file + " asks");
    }

    default boolean bearsARestart() {
      return true;
    }

    /** Does what a sentence in `status` asks. */
    default void heed(String notice) throws IOException {}

    /** Does what a stop's message asks. */
    default void obey(IOException stop) throws IOException {
      throw stop;
    }
  }

  /** With those below 0, tasks also move at commits. */
  static IntStream seeds() {
    int count = Integer.getInteger("seeds", 12);
    return IntStream.range(-count / 2, count);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void batchesOfOneName(int seed) throws IOException {
    check(seed, "&repeats=new", new Batches(Math.floorMod(seed, 3) > 0));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void objectsThatAreRenamedOrEqual(int seed) throws IOException {
    var feed = new Bucket(Math.floorMod(seed, 4) > 1, Math.floorMod(seed, 4) == 1);
    feed.bucket.encrypts = Math.floorMod(seed, 8) > 3;
    check(seed, feed.declared ? "&repeats=new&copies=new" : "", feed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void declaredObjectsThatAreRenamedAtOnce(int seed) throws IOException {
    check(seed, "&repeats=new&copies=new", new Bucket(true, true));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void logsThatAreRotated(int seed) throws IOException {
    checkLogs(seed, false);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void logsThatAreArchivedUnderAnyName(int seed) throws IOException {
    checkLogs(seed, true);
  }

  /** A log is read past its last listing and rotated, and its archive is then damaged. */
  @ParameterizedTest
  @ValueSource(ints = -62)
  void logsThatWereReadPastTheirListing(int seed) throws IOException {
    checkLogs(seed, true);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void logsThatComeAndGoUnseen(int seed) throws IOException {
    makeHiddenFolder();
    check(seed, "&files=*.log&repeats=rotated&others=errors*", new DailyLogs());
  }

  /**
   * A log is read, committed and archived under a new name between two listings of another task.
   */
  @ParameterizedTest
  @ValueSource(ints = {51, 171})
  void logsThatOneTaskNeverLists(int seed) throws IOException {
    logsThatComeAndGoUnseen(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void logsThatGoWithLinesThatNoTaskHasSeen(int seed) throws IOException {
    check(seed, "&files=*.log&repeats=rotated&replaced=new", new HastyLogs());
  }

  private void makeHiddenFolder() throws IOException {
    Files.setLastModifiedTime(Files.createDirectory(in.resolve("_old")), FileTime.fromMillis(1));
    assumeThat(Files.getAttribute(in.resolve("_old"), "creationTime"))
        .isNotEqualTo(FileTime.fromMillis(1));
  }

  private void checkLogs(int seed, boolean packs) throws IOException {
    makeHiddenFolder();
    check(
        seed,
        "&files=*.log&repeats=rotated",
        new Logs(Math.floorMod(seed, 3) == 0 ? "_old/" : "", packs));
  }

  /** Rotates as logrotate does, while writers add to the new log and to the old ones. */
  private final class Logs implements Feed {
    private final String archive;

    /** The lines of each log's files, newest first. */
    private final Map<String, List<List<String>>> logs = new HashMap<>();

    private final boolean packs;

    /** The lines of each archive that was made before they were all committed. */
    private final Map<Path, List<String>> early = new HashMap<>();

    private final Set<Path> damaged = new HashSet<>();
    private final Set<Path> emptyAndDamaged = new HashSet<>();

    Logs(String archive, boolean packs) {
      this.archive = archive;
      this.packs = packs;
    }

    @Override
    public void change() throws IOException {
      String name = oneOf(List.of("a.log", "b.log"));
      List<List<String>> files = logs.computeIfAbsent(name, _ -> new ArrayList<>());
      int deed = random.nextInt(10);
      if (files.isEmpty() || deed < 2) {
        story.add("rotated " + name);
        for (int age = files.size(); age > 0; age--) {
          Files.move(path(name, age - 1), path(name, age));
        }
        Files.createFile(path(name, 0));
        files.addFirst(new ArrayList<>());
        append(name, 0, random.nextInt(3));
        for (boolean shown = false; !shown; ) {
          shown = attempt(this, () -> show(name));
        }
      } else if (packs && deed > 6 && files.size() > 1 && areCommitted(files.getLast())) {
        pack(name, files);
      } else if (deed < 9) {
        append(
            name, random.nextBoolean() ? 0 : random.nextInt(files.size()), 1 + random.nextInt(5));
      } else if (files.size() > 1 && areCommitted(files.getLast())) {
        story.add("deleted the oldest " + name);
        files.removeLast();
        FileClock.deleteOnceOlder(path(name, files.size()));
      }
    }

    /** Compresses the oldest log, which may get a last line that no task sees. */
    private void pack(String name, List<List<String>> files) throws IOException {
      Path oldest = path(name, files.size() - 1);
      List<String> late = lines(random.nextInt(2));
      boolean wasEmpty = files.getLast().isEmpty();
      if (barrierAt >= 0 || !early.isEmpty() || (wasEmpty && !late.isEmpty())) {
        return;
      }
      Path packed = in.resolve(archive + new UUID(random.nextLong(), step));
      if (!late.isEmpty()) {
        write(oldest, late);
        written.addAll(late);
        early.put(packed, late);
      }
      var bytes = new ByteArrayOutputStream();
      try (var out = new GZIPOutputStream(bytes)) {
        Files.copy(oldest, out);
      }
      int kept = random.nextBoolean() ? bytes.size() : 3 + random.nextInt(bytes.size() - 3);
      story.add("packed %s and %s in %d bytes of %s".formatted(oldest, late, kept, packed));
      if (kept < bytes.size()) {
        damaged.add(packed);
      }
      if (kept < bytes.size() && wasEmpty) {
        emptyAndDamaged.add(packed);
      }
      Files.write(packed, Arrays.copyOf(bytes.toByteArray(), kept));
      Files.setLastModifiedTime(packed, Files.getLastModifiedTime(oldest));
      files.removeLast();
      FileClock.deleteOnceOlder(oldest);
    }

    /**
     * An archive with unread lines stops the input, and those are delivered anew. A damaged one may
     * too, but only until the log whose archive was taken away has been settled.
     */
    @Override
    public void obey(IOException stop) throws IOException {
      Path packed = in.resolve(stop.getMessage().split(" ", 2)[0]);
      List<String> late = early.get(packed);
      if (late == null && (early.isEmpty() || !damaged.contains(packed))) {
        throw stop;
      }
      FileClock.deleteOnceOlder(packed);
      if (late != null) {
        answered.add(early::clear);
        write(Files.createFile(in.resolve("rest-" + unique++ + ".log")), late);
      }
    }

    /** Nothing is kept of an empty log that no commit had, so nothing accounts for its archive. */
    @Override
    public void heed(String notice) throws IOException {
      Path packed = in.resolve(notice.split(" ", 2)[0]);
      if (emptyAndDamaged.contains(packed)) {
        FileClock.deleteIfExists(packed);
      }
    }

    private void append(String name, int age, int count) throws IOException {
      List<String> more = lines(count);
      story.add("wrote " + more + " to " + in.relativize(path(name, age)));
      write(path(name, age), more);
      logs.get(name).get(age).addAll(more);
      written.addAll(more);
    }

    private Path path(String name, int age) {
      return in.resolve(age == 0 ? name : archive + name + "." + age);
    }
  }

  /**
   * Gives each log a new name, and puts some away before any task has seen them. Old archives and
   * another program's logs lie beside them, of which no stop or notice may speak.
   */
  private final class DailyLogs implements Feed {
    private final Map<String, List<String>> logs = new TreeMap<>();
    private final Map<String, List<String>> unseen = new HashMap<>();

    DailyLogs() throws IOException {
      for (String old : List.of("app-0.log.gz", "_old/first", "errors.1.gz")) {
        compress(create("old", lines(1)), old);
      }
      create("errors", lines(1));
    }

    @Override
    public void change() throws IOException {
      String name = "app-%d.log".formatted(unique++);
      int deed = random.nextInt(8);
      if (lastCommitAt == 0) {
        return; // Until then, all archives are older than the input.
      } else if (deed < 2) {
        logs.put(name, lines(1 + random.nextInt(2)));
        written.addAll(logs.get(name));
        create(name, logs.get(name));
        story.add("wrote " + name);
      } else if (deed < 3) {
        putAwayUnseen(name);
      } else if (deed < 4) {
        compress(write(in.resolve("errors"), lines(1)), "errors.%d.gz".formatted(unique++));
        create("errors", lines(1));
      } else if (barrierAt < 0 && !logs.isEmpty()) {
        String old = oneOf(List.copyOf(logs.keySet()));
        if (areCommitted(logs.get(old))) {
          logs.remove(old);
          compress(in.resolve(old), oneOf(List.of(old + ".gz", name + ".gz", "_old/" + step)));
        }
      }
    }

    private void putAwayUnseen(String name) throws IOException {
      List<String> lines = lines(1 + random.nextInt(2));
      written.addAll(lines);
      String archive =
          oneOf(List.of("", "_old/"))
              + oneOf(List.of(name + ".gz", name + ".1.gz", name + ".1", "day" + step));
      unseen.put(archive, lines);
      if (archive.endsWith(".1")) {
        story.add("renamed %s to %s".formatted(name, archive));
        Files.move(create(name, lines), in.resolve(archive));
      } else {
        compress(create(name, lines), archive);
      }
    }

    private Path create(String name, List<String> lines) throws IOException {
      return write(Files.createFile(in.resolve(name)), lines);
    }

    private void compress(Path file, String archive) throws IOException {
      story.add("compressed %s as %s".formatted(in.relativize(file), archive));
      try (var out = new GZIPOutputStream(Files.newOutputStream(in.resolve(archive)))) {
        Files.copy(file, out);
      }
      Files.setLastModifiedTime(in.resolve(archive), Files.getLastModifiedTime(file));
      FileClock.deleteOnceOlder(file);
    }

    @Override
    public void obey(IOException stop) throws IOException {
      heed(stop.getMessage());
    }

    @Override
    public void heed(String notice) throws IOException {
      String archive = notice.split(" ", 2)[0];
      assertThat(unseen).as(notice).containsKey(archive);
      if (Files.exists(in.resolve(archive))) {
        FileClock.deleteOnceOlder(in.resolve(archive));
        create("rest-%d.log".formatted(unique++), unseen.get(archive));
      }
    }
  }

  /** Writes to a log and at once deletes or compresses it, under its own name or a rotated one. */
  private final class HastyLogs implements Feed {
    private final Map<String, List<String>> logs = new TreeMap<>();

    /** The lines of those that have gone, which only their tasks' descriptors may still reach. */
    private final List<String> gone = new ArrayList<>();

    @Override
    public void change() throws IOException {
      String name = oneOf(List.of("a.log", "b.log", "a.log.1"));
      List<String> its = logs.get(name);
      if (its == null && name.endsWith(".log")) {
        Files.createFile(in.resolve(name));
        logs.put(name, new ArrayList<>());
        append(name);
      } else if (its == null && isBegun("a.log")) {
        story.add("rotated a.log");
        show("a.log");
        Files.move(in.resolve("a.log"), in.resolve(name));
        logs.put(name, logs.remove("a.log"));
        show(name);
      } else if (its != null && random.nextInt(3) > 0) {
        append(name);
      } else if (isBegun(name) && (name.endsWith(".log") || !areCommitted(its))) {
        show(name);
        append(name);
        putAway(name);
      }
    }

    private boolean isBegun(String name) {
      return logs.containsKey(name) && areCommitted(logs.get(name).subList(0, 1));
    }

    private void putAway(String name) throws IOException {
      story.add("put away " + name);
      if (random.nextBoolean()) {
        Path archive = in.resolve(name.substring(0, 5) + "." + (10 + step) + ".gz");
        try (var out = new GZIPOutputStream(Files.newOutputStream(archive))) {
          Files.copy(in.resolve(name), out);
        }
        Files.setLastModifiedTime(archive, Files.getLastModifiedTime(in.resolve(name)));
      }
      FileClock.deleteOnceOlder(in.resolve(name));
      gone.addAll(logs.remove(name));
    }

    private void append(String name) throws IOException {
      List<String> more = lines(1 + random.nextInt(6));
      story.add("wrote " + more + " to " + name);
      write(in.resolve(name), more);
      logs.get(name).addAll(more);
      written.addAll(more);
    }

    @Override
    public boolean bearsARestart() {
      return areCommitted(gone);
    }
  }

  /** Delivers each batch by a rename or, if it is careless, in any way that keeps the old bytes. */
  private final class Batches implements Feed {
    private final boolean careless;
    private final Map<String, List<String>> files = new HashMap<>();

    /** For each file that was written in place and has yet to ask, whether that was a batch. */
    private final Map<String, Boolean> inDoubt = new HashMap<>();

    Batches(boolean careless) {
      this.careless = careless;
    }

    @Override
    public void change() throws IOException {
      String name = oneOf(List.of("a", "b", "c"));
      List<String> old = files.getOrDefault(name, List.of());
      List<String> more = lines(random.nextInt(3) + (old.isEmpty() ? 1 : 0));
      List<String> longer = Stream.concat(old.stream(), more.stream()).toList();
      if (inDoubt.containsKey(name)) {
        return;
      } else if (careless && !old.isEmpty() && random.nextBoolean()) {
        boolean isBatch = random.nextBoolean();
        story.add((isBatch ? "overwrote " : "appended to ") + name + ": " + longer);
        write(in.resolve(name), more);
        written.addAll(isBatch ? longer : more);
        files.put(name, longer);
        inDoubt.put(name, isBatch);
      } else if (areCommitted(old)) {
        List<String> batch = random.nextInt(3) == 0 ? lines(3) : longer;
        story.add("delivered " + name + ": " + batch);
        Path part = write(Files.createFile(in.resolve(".part")), batch);
        FileClock.deleteIfExists(in.resolve(name));
        Files.move(part, in.resolve(name), ATOMIC_MOVE);
        written.addAll(batch);
        files.put(name, batch);
        show(name);
      }
    }

    @Override
    public boolean isNew(String file) {
      assertThat(inDoubt).containsKey(file);
      boolean isBatch = inDoubt.get(file);
      answered.add(() -> inDoubt.remove(file));
      return isBatch;
    }
  }

  /** Puts objects, and renames them by a copy and a deletion that may be far apart. */
  private final class Bucket implements Feed {
    private static final Pattern RENAMED = Pattern.compile("(\\S+) in .* renamed (\\S+), .*");

    final TestBucket bucket = new TestBucket();
    final boolean declared;
    private final boolean renames;
    private final Map<String, List<String>> objects = new TreeMap<>();
    private final Map<String, Integer> putAt = new HashMap<>();

    /** The original of each copy. */
    private final Map<String, String> copies = new HashMap<>();

    private final Set<String> givenUp = new HashSet<>();
    private final Set<String> renamedEarly = new HashSet<>();

    Bucket(boolean renames, boolean declared) {
      this.renames = renames;
      this.declared = declared;
    }

    @Override
    public void change() throws IOException {
      String fresh = random.nextInt(1_000) + "-" + unique++;
      String old = objects.isEmpty() ? null : oneOf(List.copyOf(objects.keySet()));
      int deed = random.nextInt(8);
      if (old == null || deed == 0) {
        written.addAll(put(fresh, lines(2)));
      } else if (deed == 1 && declared) {
        written.addAll(put(fresh, objects.get(old)));
      } else if (declared && renames && deed < 5) {
        renameIfNew(old, fresh);
      } else if (deed < 3 && renames && isSettled(old)) {
        put(fresh, objects.get(old));
        copies.put(fresh, old);
      } else if (mayGo(old)) {
        delete(old);
      }
    }

    private void renameIfNew(String old, String fresh) throws IOException {
      if (barrierAt < 0 && putAt.get(old) > lastCommitAt) {
        put(fresh, objects.get(old));
        delete(old);
        renamedEarly.add(old);
      }
    }

    private boolean mayGo(String name) {
      return !copies.containsKey(name) && areCommitted(objects.get(name));
    }

    private boolean isSettled(String name) {
      return putAt.get(name) < committedTo && mayGo(name) && !copies.containsValue(name);
    }

    private List<String> put(String name, List<String> lines) throws IOException {
      story.add("put " + name + ": " + lines);
      bucket.times.put(name, clock += random.nextInt(2));
      bucket.put(name, String.join("\n", lines) + "\n");
      objects.put(name, lines);
      putAt.put(name, step);
      return lines;
    }

    private void delete(String name) throws IOException {
      story.add("deleted " + name);
      bucket.delete(name);
      objects.remove(name);
    }

    @Override
    public boolean isNew(String file) {
      assertThat(copies).containsKey(file);
      answered.add(() -> copies.remove(file));
      return false;
    }

    /** If the stop outlasts a restart, the operator renames the object back. */
    @Override
    public void obey(IOException stop) throws IOException {
      if (!renamedEarly.isEmpty()) {
        renamedEarly.forEach(this::giveUp);
        renamedEarly.clear();
        return;
      } else if (!renames || declared || !stop.getMessage().contains("renamed")) {
        throw stop;
      }
      try {
        restart();
        run.readAll();
      } catch (IOException again) {
        Matcher names = RENAMED.matcher(again.getMessage());
        if (!names.matches()) {
          throw again;
        }
        String original = names.group(1);
        String copy = names.group(2);
        assertThat(copies.remove(copy)).isNotNull();
        long time = bucket.times.get(original);
        put(original, objects.get(copy));
        bucket.times.put(original, time);
        delete(copy);
        giveUp(copy);
      }
    }

    private void giveUp(String name) {
      givenUp.add(name);
      run.url = run.url.replaceFirst("&lost=[^&]*", "") + "&lost=" + String.join(",", givenUp);
    }
  }

  /** What to do once the answers that were given have been committed. */
  private final List<Runnable> answered = new ArrayList<>();

  private void check(int seed, String options, Feed feed) throws IOException {
    random = Random.from(new SplittableRandom(seed));
    try (var all = new Followers(in + "?follow=true" + options)) {
      run = all;
      all.deletedFilesLast = !(feed instanceof Logs logs && logs.packs);
      all.moves = seed < 0 && !(feed instanceof HastyLogs) ? new Random(seed) : null;
      run.objects = feed instanceof Bucket objects ? objects.bucket::open : null;
      restart();
      for (step = 1; step <= STEPS; step++) {
        if (random.nextInt(4) == 0) {
          feed.change();
        } else {
          attempt(feed, () -> stepTasks(feed));
        }
      }
      for (int round = 0; round < 8; round++) {
        attempt(
            feed,
            () -> {
              run.readAll();
              commit(feed);
            });
      }
      assertThat(run.readAll().commit().problem()).isEmpty();
      assertThat(run.committed).containsExactlyInAnyOrderElementsOf(written);
    } catch (AssertionError | IOException e) {
      throw new AssertionError(String.join("\n", story), e);
    }
  }

  /** Whether the steps were taken without a stop. */
  private boolean attempt(Feed feed, Followers.Step steps) throws IOException {
    try {
      steps.take();
      return true;
    } catch (IOException stop) {
      story.add("stopped: " + stop.getMessage());
      feed.obey(stop);
      restart();
      return false;
    }
  }

  private void restart() throws IOException {
    barrierAt = -1;
    run.start(1 + random.nextInt(3));
    story.add("started " + run.tasks.size());
  }

  private void stepTasks(Feed feed) throws IOException {
    int index = random.nextInt(run.tasks.size());
    Followers.Task task = run.tasks.get(index);
    int deed = random.nextInt(20);
    if (deed == 0 && feed.bearsARestart()) {
      restart();
    } else if (deed < 3) {
      commit(feed);
    } else if (deed < 6) {
      barrierAt = barrierAt < 0 ? step : barrierAt;
      story.add("barrier at " + index);
      task.barrier();
    } else {
      if (deed < 9 || !task.hasLooked) {
        story.add("look by " + index);
        task.look();
      }
      for (int partition : task.partitions()) {
        if (random.nextBoolean()) {
          story.add("read " + partition + " by " + index);
          task.read(partition, 1 + random.nextInt(4));
        }
      }
    }
  }

  private void commit(Feed feed) throws IOException {
    story.add("commit");
    run.commit();
    for (Followers.Task task : run.tasks) {
      for (String notice : task.source.holdUp().stream().toList()) {
        feed.heed(notice);
      }
    }
    lastCommitAt = step;
    committedTo = barrierAt < 0 ? step : barrierAt;
    barrierAt = -1;
    if (run.questions().isEmpty()) {
      answered.forEach(Runnable::run);
      answered.clear();
    }
    for (String file : run.questions().keySet()) {
      if (step > STEPS || random.nextBoolean()) {
        story.add("answered for " + run.questions().get(file));
        run.answer(file, feed.isNew(file));
      }
    }
  }

  /** Has the tasks list the folder, since nothing is promised of a file that none has seen. */
  private void show(String name) throws IOException {
    story.add("showed " + name);
    for (Followers.Task task : run.tasks) {
      task.look();
    }
  }

  private boolean areCommitted(List<String> lines) {
    return lines.stream().allMatch(it -> count(it, run.committed) == count(it, written));
  }

  private static long count(String line, List<String> lines) {
    return lines.stream().filter(line::equals).count();
  }

  private List<String> lines(int count) {
    return Stream.generate(() -> "" + (10_000 + unique++)).limit(count).toList();
  }

  /** An overwrite that keeps the old bytes leaves just what an append does. */
  private Path write(Path file, List<String> lines) throws IOException {
    return Files.setLastModifiedTime(
        Files.write(file, lines, APPEND), FileTime.fromMillis(clock++));
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

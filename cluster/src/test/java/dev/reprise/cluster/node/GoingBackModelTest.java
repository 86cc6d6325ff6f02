package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.Message;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.client.RestoreChoice;
import dev.reprise.client.TableChoice;
import dev.reprise.client.Upgrade;
import dev.reprise.cluster.keyed.Upserting;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.FileTrees;
import dev.reprise.store.Parallel;
import dev.reprise.store.backup.StoreCopy;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds the commands that go back to a plain model, on real nodes. The pipeline steps back, is
 * forked and is restored, each time with code that skips other rows, and its table loses commits.
 * The table must be what the surviving history wrote, or else the output must have stopped. Without
 * a loss, nothing may stop.
 */
@Tag("slow")
class GoingBackModelTest {
  private static final int STEPS = 5;
  private static final TableChoice REWIND = new TableChoice(TableChoice.Mode.REWIND, null);
  private static final TableChoice KEEP = new TableChoice(TableChoice.Mode.KEEP, null);
  private static final String AT_LEAST_ONCE = "?delivery=at-least-once";

  /**
   * A backup, and the epoch that began just after it, before which {@code ranWith} had been run.
   */
  private record Saved(Path path, long epoch, List<Integer> ranWith) {}

  @TempDir Path dir;
  private Random random;
  private TestCluster cluster;
  private ClusterClient client;
  private Upserting.Table table;
  private String pipeline = "p";
  private int skips = 2;
  private int names;
  private boolean folderToo;
  private final List<Upserting.Row> input = new ArrayList<>();

  /** For each row of the input, the parameter with which the surviving history ran it. */
  private final List<Integer> ranWith = new ArrayList<>();

  /** Those of {@link #pipeline}'s surviving history. */
  private final List<Saved> saved = new ArrayList<>();

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("goingBackSeeds", 2));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theTableIsWhatTheSurvivingHistoryWroteOrTheOutputHasStopped(long seed) throws Exception {
    random = new Random(new SplittableRandom(seed).nextLong());
    submit();
    int commits = 0;
    for (int step = 0; step < STEPS; step++) {
      save();
      arrive();
      commits = table.commits().size();
      switch (random.nextInt(7)) {
        case 0, 1 -> stepBack();
        case 2 -> fork(change(0, false), TableChoice.USUAL);
        case 3 -> forkFromEarlier();
        case 4 -> replacePurgedFork();
        case 5 -> replaceFork();
        default -> restore();
      }
      settle();
    }
    lose(random.nextBoolean() ? commits : random.nextInt(commits));
  }

  /** Backups are taken at bad moments too, and a command that is given one may only refuse. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noMishapLeavesOtherRowsThanTheSurvivingHistoryWrote(long seed) throws Exception {
    random = new Random(new SplittableRandom(seed).nextLong());
    submit("");
    List<Mishap> mishaps = new ArrayList<>(List.of(Mishap.values()));
    Collections.shuffle(mishaps, random);
    for (Mishap mishap : mishaps) {
      suffer(mishap);
      settle();
      arrive();
    }
  }

  @ParameterizedTest
  @EnumSource
  void oneMishapLeavesTheRowsThatTheSurvivingHistoryWrote(Mishap mishap) throws Exception {
    random = new Random(1);
    submit("");
    suffer(mishap);
    settle();
  }

  enum Mishap {
    BACKUP_OF_A_LATE_REPLICA,
    BACKUP_AFTER_A_FORK,
    BACKUP_AFTER_AN_AT_LEAST_ONCE_FORK,
    STUCK_PARENT,
    STUCK_SIBLING,
    STOPPED_PARENT,
    UNREADABLE_ROW
  }

  private void suffer(Mishap mishap) throws Exception {
    client.stop(pipeline);
    save();
    Saved good = saved.getLast();
    String parent = pipeline;
    switch (mishap) {
      case BACKUP_OF_A_LATE_REPLICA -> {
        int commits = table.commits().size();
        client.resume(parent);
        arrive();
        client.stop(parent);
        Path whole = Restores.copy(table.folder(), dir.resolve("whole" + names++));
        truncate(commits);
        save();
        FileTrees.delete(table.folder());
        Restores.copy(whole, table.folder());
        Saved late = saved.getLast();
        client.resume(parent);
        send(List.of(new Upserting.Row(-input.size(), unskipped())));
        settle();
        // With this option, going back compares every key.
        client.upgrade(parent, excusing("lost-until=1", 0));
        ranWith.removeLast();
        forkWithEither(late, good);
      }
      case BACKUP_AFTER_A_FORK, BACKUP_AFTER_AN_AT_LEAST_ONCE_FORK -> {
        String options = mishap == Mishap.BACKUP_AFTER_A_FORK ? "" : AT_LEAST_ONCE;
        fork(change(0, true, Map.of("out", "table://" + table.folder() + options)), KEEP);
        arrive();
        client.cancel(pipeline);
        pipeline = parent;
        ranWith.subList(good.ranWith.size(), ranWith.size()).clear();
        save();
        forkWithEither(saved.getLast(), good);
      }
      case STUCK_PARENT, STUCK_SIBLING -> {
        if (mishap == Mishap.STUCK_PARENT) {
          client.resume(parent);
          arrive();
        } else {
          fork(change(0, true), KEEP);
        }
        String stuck = pipeline;
        Path lock = Files.createFile(table.folder().resolve("locked"));
        send(List.of(new Upserting.Row(-input.size(), unskipped())));
        eventually(() -> history().sourceRecords() == input.size());
        Thread.startVirtualThread(new FutureTask<>(() -> client.cancel(stuck)));
        eventually(() -> history().ended());
        refuseToFork(parent, good, stuck + " has yet to ");
        Files.delete(lock);
        eventually(this::isPublished);
        pipeline = parent;
        forkBackTo(good);
      }
      case STOPPED_PARENT -> {
        client.resume(parent);
        arrive();
        client.stop(parent);
        refuseToFork(parent, good, "while " + parent + " may write there");
        forkBackTo(good);
      }
      case UNREADABLE_ROW -> {
        client.resume(parent);
        arrive();
        client.stop(parent);
        for (long key : List.of(input.getFirst().k(), input.getLast().k())) {
          write(key, "{\"k\":%d,\"v\":\"00:01:30\"}".formatted(key));
        }
        forkBackTo(good);
      }
    }
  }

  private void refuseToFork(String parent, Saved to, String why) {
    var tables = new TableChoice(TableChoice.Mode.SAFE, to.path.toString());
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork(parent, "refused", change(to.epoch, true), false, tables))
        .withMessageContaining(why);
  }

  private void forkBackTo(Saved to) throws Exception {
    ranWith.subList(to.ranWith.size(), ranWith.size()).clear();
    skips = random.nextInt(2, 6);
    fork(change(to.epoch, true), rewindFrom(to));
  }

  /** Forks from the doubtful backup's epoch, with code that at first overwrites no row. */
  private void forkWithEither(Saved doubtful, Saved good) throws Exception {
    String parent = pipeline;
    skips = 1;
    Upgrade change = change(doubtful.epoch, true, Map.of("out", "table://" + table.folder()));
    try {
      fork(change, rewindFrom(doubtful));
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageContaining("can't be put back");
      pipeline = parent;
      fork(change, rewindFrom(good));
    }
    settle();
    skips = random.nextInt(2, 6);
    client.upgrade(pipeline, change(0, false));
  }

  /** Nothing puts the table back here, so the fork builds on all that came before its epoch. */
  @ParameterizedTest
  @CsvSource({"own, true", "own, false", "purged, true", "inherited, true", "inherited, false"})
  void aForkStopsOnlyIfItsTableLacksAnEpochThatItDoesNotRunAgain(String earlier, boolean lacks)
      throws Exception {
    random = new Random(1);
    submit();
    int before = table.commits().size();
    arrive();
    if (earlier.equals("inherited")) {
      fork(change(0, false), TableChoice.USUAL);
      settle();
    } else if (earlier.equals("purged")) {
      client.purge(pipeline, Instant.EPOCH, Instant.now());
      eventually(() -> history().epochs().stream().allMatch(it -> it.sizes().outputBytes() == 0));
    }
    long epoch = client.stop(pipeline).epoch() + 1;
    int kept = lacks ? before : table.commits().size();
    client.resume(pipeline);
    arrive();
    client.cancel(pipeline);
    truncate(kept);

    fork(change(epoch, true), KEEP);
    if (lacks) {
      eventually(() -> client.status(pipeline).problem() != null || isPublished());
      assertThat(client.status(pipeline).problem()).contains("had confirmed", "lost-until=1 ");
    } else {
      settle();
    }
  }

  @Test
  void aForkThatIsCancelledBeforeItsRewindIsOutKeepsOthersFromItsTable() throws Exception {
    FutureTask<?> command = forkIntoALockedTable();
    Saved to = saved.getLast();
    eventually(() -> new Manifest(cluster.store, "q").read().lastEpoch() > 1);
    Thread.startVirtualThread(new FutureTask<>(() -> client.cancel("q")));
    eventually(() -> new Manifest(cluster.store, "q").read().ended());

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork("p", "r", change(to.epoch, true), false, rewindFrom(to)))
        .withMessageContaining("q has yet to put");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork("q", "r", change(2, true), false, TableChoice.USUAL))
        .withMessageContaining("q has yet to put");
    Files.delete(table.folder().resolve("locked"));
    command.get();
    client.await("q");
    fork(change(to.epoch, true), rewindFrom(to));
    settle();
  }

  /** The level is raised in between, as after a release has been rolled out. */
  @ParameterizedTest
  @CsvSource({"false, true", "false, false", "true, true", "true, false"})
  void aForkFromBelowTheLevelOfAmendmentsStopsOnlyIfItsTableLacksAnEpoch(
      boolean forkedAgain, boolean lacks) throws Exception {
    random = new Random(1);
    var earlier = new DirectoryStore(dir.resolve("earlier"));
    var _ = Secret.readOrCreate(earlier);
    StoreCopy.begin(earlier, new DirectoryStore(dir.resolve("store")), false)
        .seal(Gate.AMENDMENTS.level() - 1, earlier.url());
    submit();
    int before = table.commits().size();
    arrive();
    fork(change(0, false), TableChoice.USUAL);
    settle();
    assertThat(history().amendments()).isEmpty();
    client.raiseLevel(Gate.AMENDMENTS.level());
    if (forkedAgain) {
      fork(change(0, false), TableChoice.USUAL);
      settle();
    }
    if (!lacks) {
      arrive();
      return;
    }

    client.stop(pipeline);
    truncate(before);
    client.resume(pipeline);
    send(List.of(new Upserting.Row(0, unskipped())));
    eventually(() -> isPublished() || client.status(pipeline).problem() != null);
    String problem = client.status(pipeline).problem();
    assertThat(problem).contains("had confirmed", " of p,");
    client.upgrade(pipeline, excusing(problem, 0));
    eventually(this::isPublished);
  }

  /** The copy would have the rows that are undone, and going back to it would bring them back. */
  @Test
  void aBackupHasNoCopyOfATableThatHasYetToBePutBack() throws Exception {
    FutureTask<?> command = forkIntoALockedTable();
    pipeline = "q";
    eventually(() -> history().lastEpoch() > 0);
    save();
    Files.delete(table.folder().resolve("locked"));
    command.get();
    settle();

    Upgrade back = change(saved.getLast().epoch, true);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.upgrade("q", back, rewindFrom(saved.getLast())))
        .withMessageContaining("can't be put back");
  }

  /** Its rows come with no marks, and its commits are noted in a folder if it has one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takingBackTheRowsOfAPurgedAtLeastOnceForkNeedsTheOperatorsWord(boolean hasFolder)
      throws Exception {
    random = new Random(1);
    folderToo = hasFolder;
    submit("?delivery=at-least-once");
    replacePurgedFork();
    settle();
    arrive();
  }

  /** The table has the notes of a sibling that was allowed to leave them, and no other sign. */
  @ParameterizedTest
  @CsvSource({
    "at-least-once, false, true, false",
    "at-least-once, true, true, false",
    "at-least-once, false, false, false",
    "at-least-once, false, false, true",
    "exactly-once, false, false, false",
    "exactly-once, false, false, true"
  })
  void aForkTakesBackWhatASiblingSentAtLeastOnce(
      String delivery, boolean hasFolder, boolean noted, boolean forgotten) throws Exception {
    random = new Random(1);
    folderToo = hasFolder;
    submit("?delivery=" + delivery);
    client.cancel("p");
    runASibling(noted);
    if (forgotten) {
      forget("q");
    }
    skips = 1; // It skips every row, and so overwrites none of its sibling's.
    // Nothing shows where a forgotten sibling wrote, so this fork needs no --republish.
    Upgrade change = change(0, !forgotten);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork("p", "r", change, false, TableChoice.USUAL))
        .withMessageContaining("--tables rewind");
    if (forgotten) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> client.fork("p", "r", change, false, REWIND))
          .withMessageContaining("--inputs-whole");
    }
    pipeline = "r";
    client.fork("p", "r", change, forgotten, REWIND);
    settle();
    arrive();
  }

  @Test
  void aStepBackTakesBackWhatAForkSentAtLeastOnce() throws Exception {
    random = new Random(1);
    submit("");
    long epoch = client.stop("p").epoch() + 1;
    client.resume("p");
    List<Integer> before = List.copyOf(ranWith);
    arrive();
    client.stop("p");
    runASibling(false);
    ranWith.subList(before.size(), ranWith.size()).clear();
    skips = 1;
    client.upgrade("p", change(epoch, true), REWIND);
    assertThat(table.rows()).isEqualTo(expected());
  }

  @ParameterizedTest
  @CsvSource({"at-least-once, false", "at-least-once, true", "exactly-once, false"})
  void goingBackTakesBackWhatAnAncestorWroteBesideItsFork(String delivery, boolean forgotten)
      throws Exception {
    random = new Random(1);
    submit("?delivery=" + delivery);
    client.stop("p");
    pipeline = "q";
    client.fork("p", "q", change(0, true, Map.of("out", "table://" + table.folder())), false, KEEP);
    arrive();
    client.stop("q");
    save();
    client.resume("p");
    send(List.of(new Upserting.Row(-1, unskipped())));
    eventually(() -> table.rows().contains(json(input.getLast())));
    client.cancel("p");
    if (forgotten) {
      forget("p");
    }
    ranWith.removeLast();
    client.cancel("q");
    skips = 1; // It skips the row that p has written.
    Upgrade back = change(saved.getLast().epoch, true);
    client.fork("q", "r", back, forgotten, rewindFrom(saved.getLast()));
    assertThat(table.rows()).isEqualTo(expected());
  }

  @Test
  void aForkThatCarriesOnAsksOnceAboutWhatAnAncestorPublishedBesideItsParent() throws Exception {
    random = new Random(1);
    submit("");
    client.stop("p");
    pipeline = "q";
    client.fork("p", "q", change(0, true), false, KEEP);
    arrive();
    client.stop("q");
    client.resume("p");
    send(List.of(new Upserting.Row(-1, unskipped())));
    eventually(() -> table.rows().contains(json(input.getLast())));
    client.cancel("p");
    client.cancel("q");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork("q", "r", change(0, true), false, TableChoice.USUAL))
        .withMessageContaining("--tables keep");
    fork(change(0, true), KEEP);
    fork(change(0, false), TableChoice.USUAL);
  }

  @Test
  void aSinkThatHidesItsWritersProvesNothingAboutADeletedFork() throws Exception {
    random = new Random(1);
    submit("");
    Files.createFile(table.folder().resolve("hides-writers"));
    client.cancel("p");
    runASibling(false);
    forget("q");
    skips = 1;
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork("p", "r", change(0, false), true, TableChoice.USUAL))
        .withMessageContaining("--tables rewind");
    client.fork("p", "r", change(0, false), true, REWIND);
    assertThat(table.rows()).isEqualTo(expected());
  }

  /** Tasks send such a row before its epoch commits, which it then never may. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void goingBackTakesBackARowThatNoEpochCommitted(boolean forks) throws Exception {
    random = new Random(1);
    submit("?delivery=at-least-once");
    long epoch = client.stop("p").epoch() + 1;
    sendUncommitted();
    if (forks) {
      client.cancel("p");
    }
    Parallel.Action<TableChoice> command =
        forks
            ? tables -> client.fork("p", "q", change(0, true), false, tables)
            : tables -> client.upgrade("p", change(epoch, true), tables);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> command.apply(TableChoice.USUAL))
        .withMessageContaining("--tables rewind");
    command.apply(REWIND);
    assertThat(table.rows()).isEqualTo(expected());
  }

  /** The backup is from before the fork, so the store has no sign of that either. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredStoreTakesBackWhatALostForkSentAtLeastOnce(boolean ended) throws Exception {
    random = new Random(1);
    submit("");
    var _ = ended ? client.cancel("p") : client.stop("p");
    save();
    runASibling(false);
    cluster.close();
    Restores.putBack(saved.getLast().path, dir, false);
    start();
    skips = 1;
    Parallel.Action<TableChoice> restore =
        tables ->
            client
                .restorer()
                .restore("p", new RestoreChoice(Map.of(), Map.of(), false, true, false, tables));
    Parallel.Action<TableChoice> command =
        ended ? tables -> client.fork("p", "r", change(0, false), true, tables) : restore;
    if (ended) {
      restore.apply(TableChoice.USUAL);
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> command.apply(TableChoice.USUAL))
        .withMessageContaining("--tables rewind");
    command.apply(REWIND);
    assertThat(table.rows()).isEqualTo(expected());
  }

  /** The table of a fork could not be put back without a backup. */
  @ParameterizedTest
  @CsvSource({"at-least-once, false", "exactly-once, true"})
  void aForkNeedsNoChoiceForASiblingThatIsKnownToHaveWrittenElsewhere(
      String delivery, boolean forgotten) throws Exception {
    random = new Random(1);
    submit("?delivery=" + delivery);
    client.cancel("p");
    String other = "table://" + Files.createDirectory(dir.resolve("other")) + AT_LEAST_ONCE;
    client.fork("p", "q", change(0, false, Map.of("out", other)), false, TableChoice.USUAL);
    client.cancel("q");
    if (forgotten) {
      forget("q");
    }
    fork(change(0, false), TableChoice.USUAL);
    settle();
    arrive();
    fork(change(0, false), TableChoice.USUAL);
    settle();
  }

  /** Lets q, a fork of p, send rows at least once, which are no part of the surviving history. */
  private void runASibling(boolean mayLeaveNotes) throws Exception {
    int known = ranWith.size();
    Path refusal = table.folder().resolve("no-marks");
    if (!mayLeaveNotes) {
      Files.createFile(refusal);
    }
    var outputs = withNewFolder(Map.of("out", "table://" + table.folder() + AT_LEAST_ONCE));
    pipeline = "q";
    client.fork("p", "q", change(0, true, outputs), false, KEEP);
    arrive();
    client.cancel("q");
    Files.deleteIfExists(refusal);
    pipeline = "p";
    ranWith.subList(known, ranWith.size()).clear();
  }

  private void sendUncommitted() throws IOException {
    write(-1, json(new Upserting.Row(-1, 1)));
  }

  private void write(long k, String row) throws IOException {
    byte[] key = "{\"k\":%d}".formatted(k).getBytes(UTF_8);
    table
        .writer()
        .accept("", new Message(key, row.getBytes(UTF_8), List.of(), Message.NO_TIMESTAMP));
  }

  private void forget(String name) throws IOException {
    client.purge(name, Instant.EPOCH, Instant.now());
    client.forget(name);
  }

  /** The command that makes q of p returns once the table is unlocked. */
  private FutureTask<?> forkIntoALockedTable() throws Exception {
    random = new Random(1);
    submit();
    save();
    arrive();
    client.cancel("p");
    Saved to = goBack();
    Files.createFile(table.folder().resolve("locked"));
    var command =
        new FutureTask<>(
            () -> client.fork("p", "q", change(to.epoch, true), false, rewindFrom(to)));
    Thread.startVirtualThread(command);
    return command;
  }

  private void truncate(int commits) throws IOException {
    List<Path> all = table.commits();
    for (Path commit : all.subList(commits, all.size())) {
      Files.delete(commit);
    }
  }

  /** Its URL has an option that an earlier failover has left there, which must excuse no other. */
  private void submit() throws Exception {
    submit(random.nextBoolean() ? "?lost-until=9999" : "");
  }

  private void submit(String options) throws Exception {
    start();
    table = new Upserting.Table(Files.createDirectory(dir.resolve("table")));
    String url = "table://" + table.folder() + options;
    Job job = new Table(dir, Upserting.class).job(pipeline, url, "out");
    client.submit(
        new Job(
            pipeline,
            job.jar(),
            Map.of("skips", "" + skips, "outputs", folderToo ? "out,folder" : "out"),
            job.inputs(),
            withNewFolder(job.outputs()),
            1,
            Duration.ofMillis(100),
            null));
    arrive();
  }

  private Map<String, String> withNewFolder(Map<String, String> outputs) {
    Map<String, String> all = new TreeMap<>(outputs);
    if (folderToo) {
      all.put("folder", dir.resolve("folder" + names++).toString());
    }
    return all;
  }

  private void start() throws Exception {
    cluster = new TestCluster(dir, 1);
    client = cluster.client;
  }

  private Upgrade change(long fromEpoch, boolean republish) {
    return change(fromEpoch, republish, withNewFolder(Map.of()));
  }

  private Upgrade change(long fromEpoch, boolean republish, Map<String, String> outputs) {
    return new Upgrade(
        null,
        Map.of("skips", "" + skips),
        Map.of(),
        outputs,
        0,
        null,
        it -> it,
        List.of(),
        fromEpoch,
        republish,
        List.of(),
        List.of());
  }

  private void save() throws Exception {
    Path path = dir.resolve("backup" + names++);
    Restores.backUp(dir.resolve("store"), path);
    long epoch = history().lastEpoch() + 1;
    saved.add(new Saved(path, epoch, List.copyOf(ranWith)));
  }

  /** Takes the model back to any backup, and returns that. */
  private Saved goBack() {
    int index = random.nextInt(saved.size());
    Saved to = saved.get(index);
    saved.subList(index + 1, saved.size()).clear();
    ranWith.clear();
    ranWith.addAll(to.ranWith);
    skips = random.nextInt(2, 6);
    return to;
  }

  private static TableChoice rewindFrom(Saved backup) {
    return new TableChoice(TableChoice.Mode.REWIND, backup.path.toString());
  }

  private void stepBack() throws Exception {
    boolean stopped = random.nextBoolean();
    if (stopped) {
      client.stop(pipeline);
    }
    Saved to = goBack();
    client.upgrade(pipeline, change(to.epoch, true), rewindFrom(to));
    if (stopped) {
      assertThat(table.rows()).isEqualTo(expected());
      client.resume(pipeline);
    }
  }

  private void fork(Upgrade change, TableChoice tables) throws IOException {
    String parent = pipeline;
    client.cancel(parent);
    pipeline = "fork" + names++;
    saved.clear();
    client.fork(parent, pipeline, change, false, tables);
  }

  private void forkFromEarlier() throws Exception {
    Saved to = goBack();
    fork(change(to.epoch, true), rewindFrom(to));
  }

  /** Lets a fork write on and then cancels it, and returns its parent's last backup. */
  private Saved runAndCancelAFork() throws Exception {
    save();
    Saved last = saved.getLast();
    fork(change(0, false), TableChoice.USUAL);
    arrive();
    client.cancel(pipeline);
    ranWith.subList(last.ranWith.size(), ranWith.size()).clear();
    return last;
  }

  private void replaceFork() throws Exception {
    String parent = pipeline;
    Saved last = runAndCancelAFork();
    pipeline = parent;
    skips = random.nextInt(2, 6);
    fork(change(0, true), rewindFrom(last));
  }

  /** Nothing says which files a purged fork read, so only the operator's word lets its rows go. */
  private void replacePurgedFork() throws Exception {
    String parent = pipeline;
    Saved last = runAndCancelAFork();
    forget(pipeline);
    pipeline = "fork" + names++;
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork(parent, pipeline, change(0, true), false, rewindFrom(last)))
        .withMessageContaining("--inputs-whole");
    client.fork(parent, pipeline, change(0, true), true, rewindFrom(last));
  }

  /** The pipeline stays stopped through it, so that it can be given other code before it runs. */
  private void restore() throws Exception {
    client.stop(pipeline);
    save();
    Saved to = saved.getLast();
    client.resume(pipeline);
    arrive();
    cluster.close();
    Restores.putBack(to.path, dir, false);
    start();
    ranWith.subList(to.ranWith.size(), ranWith.size()).clear();
    client
        .restorer()
        .restore(pipeline, new RestoreChoice(Map.of(), Map.of(), true, true, false, REWIND));
    assertThat(table.rows()).isEqualTo(expected());
    skips = random.nextInt(2, 6);
    client.upgrade(pipeline, change(0, false));
    client.resume(pipeline);
    saved.clear();
  }

  /** Takes the table back to so many commits, and then has one more row written. */
  private void lose(int commits) throws Exception {
    client.stop(pipeline);
    truncate(commits);
    client.resume(pipeline);
    send(List.of(new Upserting.Row(0, unskipped())));
    eventually(() -> isPublished() || client.status(pipeline).problem() != null);
    String problem = client.status(pipeline).problem();
    if (problem == null) {
      assertThat(table.rows()).isEqualTo(expected());
    } else {
      assertThat(problem).contains("had confirmed");
      makeLostRowsAgain(problem);
    }
  }

  /** One command accepts the loss, as the problem advises, and steps back. */
  private void makeLostRowsAgain(String problem) throws Exception {
    if (saved.isEmpty()) {
      return;
    }
    Saved to = goBack();
    client.upgrade(pipeline, excusing(problem, to.epoch), rewindFrom(to));
    catchUp();
    eventually(this::isPublished);
    assertThat(table.rows()).isEqualTo(expected());
  }

  private Upgrade excusing(String problem, long fromEpoch) {
    String option = problem.replaceFirst(".*(lost-until=\\d+).*", "$1");
    var outputs = Map.of("out", "table://" + table.folder() + "?" + option);
    return change(fromEpoch, fromEpoch > 0, outputs).redirecting(List.of("out"));
  }

  /** A value that no code skips, and that no row has had. */
  private long unskipped() {
    return 60L * input.size() + 1;
  }

  private void arrive() throws Exception {
    List<Upserting.Row> rows =
        new ArrayList<>(List.of(new Upserting.Row(100 + input.size(), unskipped())));
    for (int i = 0; i < 5; i++) {
      rows.add(new Upserting.Row(random.nextInt(1, 3 + input.size()), random.nextInt(1_000)));
    }
    send(rows);
    settle();
  }

  private void send(List<Upserting.Row> rows) throws IOException {
    input.addAll(rows);
    Files.write(
        dir.resolve("in/rows.jsonl"),
        rows.stream().map(GoingBackModelTest::json).toList(),
        CREATE,
        APPEND);
    catchUp();
  }

  private void catchUp() {
    while (ranWith.size() < input.size()) {
      ranWith.add(skips);
    }
  }

  private void settle() throws Exception {
    catchUp();
    eventually(() -> {
      assertThat(client.status(pipeline).problem()).isNull();
      return isPublished();
    });
    assertThat(table.rows()).isEqualTo(expected());
  }

  private boolean isPublished() throws IOException {
    History now = history();
    long lastWithInput =
        now.epochs().stream()
            .filter(it -> it.sizes().events() > 0 || it.isRestored())
            .mapToLong(it -> it.number())
            .max()
            .orElse(0);
    return now.sourceRecords() == input.size() && now.published() >= lastWithInput;
  }

  private History history() throws IOException {
    return new Manifest(cluster.store, pipeline).read();
  }

  private List<String> expected() {
    Map<String, String> rows = new TreeMap<>();
    for (int i = 0; i < ranWith.size(); i++) {
      Upserting.Row row = input.get(i);
      if (row.v() % ranWith.get(i) != 0) {
        rows.put(row.k() + "}", json(row));
      }
    }
    return List.copyOf(rows.values());
  }

  private static String json(Upserting.Row row) {
    return "{\"k\":%d,\"v\":%d}".formatted(row.k(), row.v());
  }
}

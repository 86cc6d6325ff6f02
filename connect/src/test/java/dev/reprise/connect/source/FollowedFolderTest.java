package dev.reprise.connect.source;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.ledger.Share;
import dev.reprise.state.StateEngine;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens to a followed file is judged whether or not its reader gets a turn. */
@Tag("slow")
class FollowedFolderTest {
  @TempDir Path root;
  private Path in;
  private Followers run;
  private final TestBucket bucket = new TestBucket();

  @BeforeEach
  void follow() throws IOException {
    in = Files.createDirectory(root.resolve("in"));
    run = new Followers(in + "?follow=true");
  }

  @AfterEach
  void close() throws IOException {
    run.close();
  }

  private static List<String> lines(int first, int count) {
    return IntStream.range(first, first + count).mapToObj(n -> "" + n).toList();
  }

  @Test
  void aRenamedFileIsNotCommittedTwiceAndGoesOnOnceItIsRenamedBack() throws IOException {
    Path file = Files.write(in.resolve("a"), lines(0, 3));
    run.start(2).readAll().commit();
    // The task of the old name has had the barrier, so only that of the new name can tell.
    run.tasks.get("a".hashCode() % 2).barrier();
    Files.move(file, in.resolve("b"));
    assertThatThrownBy(run.tasks.get("b".hashCode() % 2)::look).hasMessageContaining("renamed b");
    assertThatThrownBy(run.start(2)::readAll).hasMessageContaining("renamed b");

    Files.write(Files.move(in.resolve("b"), file), lines(3, 1), APPEND);
    assertThat(run.start(3).readAll().commit().committed).isEqualTo(lines(0, 4));
  }

  @Test
  void aFileThatIsRenamedBeforeAnyOfItIsCommittedIsReadUnderItsNewName() throws IOException {
    Path file = Files.write(in.resolve("a.tmp"), lines(0, 3));
    run.start(2).readAll();
    Files.move(file, in.resolve("a"));
    assertThatThrownBy(run::commit).hasMessageContaining("renamed");
    assertThat(run.start(2).readAll().commit().committed).isEqualTo(lines(0, 3));
  }

  @Test
  void linesThatAreOlderThanTheLastCommitAreOwedThoughTheirReaderHadNoTurn() throws IOException {
    Path file = Files.write(in.resolve("live"), lines(0, 3));
    run.start(1).readAll();
    Files.write(file, lines(3, 1), APPEND);
    run.commit();
    FileClock.deleteOnceOlder(file);
    assertThatThrownBy(run::commit).hasMessageContaining("deleted before all of it");
    assertThatThrownBy(run.start(1)::commit).hasMessageContaining("deleted before all of it");
  }

  @Test
  void aFileThatIsRotatedOutOfThePatternKeepsItsLastLines() throws IOException {
    run.url += "&files=*.log";
    Path file = Files.write(in.resolve("a.log"), lines(0, 3));
    run.start(1).readAll().commit();
    Path done = Files.move(Files.write(file, lines(3, 1), APPEND), in.resolve("a.done"));
    assertThatThrownBy(run::commit).hasMessageContaining("renamed a.done");

    Files.move(done, file);
    run.start(1).readAll().commit();
    Files.move(file, done);
    assertThat(run.commit().problem()).isEmpty();
    Files.write(done, lines(4, 1), APPEND);
    assertThat(run.commit().problem()).contains("a.done", "has grown");
    Files.move(done, file);
    assertThat(run.readAll().commit().committed).isEqualTo(lines(0, 5));
  }

  @Test
  void aLaterLeaderExcusesOnlyFilesThatLookedLikeOneInACommit() throws IOException {
    Files.write(in.resolve("a"), lines(0, 3));
    List<TaskSnapshot> before = run.start(1).readAll().commit().snapshots;
    Path file = in.resolve("a");
    List<TaskSnapshot> both = new ArrayList<>(before);
    for (String name : List.of("b", "c")) { // One of them is the second task's.
      file = Files.move(file, in.resolve(name));
      try (var other = new Followers(run.url)) {
        both.add(other.start(2).readAll().commit().snapshots.getLast());
      }
    }

    assertThat(RenamedFiles.after(Set.of("in"), before).problem(both)).contains("one file");
    assertThat(RenamedFiles.after(Set.of("in"), both).problem(both)).isNull();
  }

  @Test
  void filesWithEqualBytesAreNotTakenForOneAnother() throws IOException {
    run.url += "&copies=new";
    run.encoding = new Encoding.Csv(',', "n");
    Files.write(in.resolve("1"), List.of("n"));
    Files.write(in.resolve("2"), List.of("n", "7"));
    Files.write(in.resolve("3"), List.of("n", "7"));
    run.start(2).readAll().commit();
    Files.write(in.resolve("4"), List.of("n"));
    FileClock.deleteOnceOlder(in.resolve("1"));
    FileClock.deleteOnceOlder(in.resolve("2"));
    assertThat(run.readAll().commit().committed).hasSize(6);
  }

  @Test
  void aCopyThatTakesAFilesPlaceStopsTheInputUntilItIsCalledAnotherFile() throws IOException {
    Path file = Files.write(in.resolve("a"), lines(0, 3));
    run.start(2).readAll().commit();
    Files.copy(file, in.resolve("b"));
    FileClock.deleteOnceOlder(file);
    assertThatThrownBy(run::commit).hasMessageContainingAll("renamed b", "lost=a");
    run.url += "&lost=a";
    assertThat(run.start(2).readAll().commit().committed).hasSize(6);
  }

  @Test
  void aFileThatWasGivenUpIsNotTheNextOfItsName() throws IOException {
    Path file = Files.write(in.resolve("a"), lines(0, 3));
    run.start(1).commit();
    FileClock.deleteOnceOlder(file);
    run.url += "&lost=a";
    run.start(1).commit();
    Files.write(file, lines(3, 3));
    run.commit();
    FileClock.deleteOnceOlder(file);
    assertThatThrownBy(run::commit).hasMessageContaining("deleted before all of it");
  }

  @Test
  void aMountThatIsMissingAtARestartIsWaitedFor() throws IOException {
    Files.write(in.resolve("a"), lines(0, 3));
    run.start(1).readAll().commit();
    Path away = Files.move(in, root.resolve("away"));
    Files.createDirectory(in);
    run.start(2).readAll().commit();
    assertThat(run.problem()).contains("has gone");
    assertThat(run.snapshots).flatMap(task -> task.positions()).hasSize(1);
    Files.move(away, in, ATOMIC_MOVE);
    assertThat(run.readAll().commit().committed).isEqualTo(lines(0, 3));
    assertThat(run.problem()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {480, 700})
  void filesThatWereAwayWhileOthersCameAreNotReadAgain(int count) throws IOException {
    Path depot = Files.createDirectory(in.resolve("a"));
    for (int file = 0; file < count; file++) {
      // Their names all go to one task.
      Path path = Files.write(depot.resolve(nameOfTaskZero("a/", file)), lines(file, 1));
      Files.setLastModifiedTime(path, FileTime.fromMillis(1_000_000 + file));
    }
    run.start(8).readAll().commit();
    Path away = Files.move(depot, root.resolve("away"));
    run.commit().commit();
    for (int file = count; file < count + 100; file++) {
      Files.write(in.resolve(nameOfTaskZero("", file)), lines(file, 1));
    }
    run.readAll().commit();
    Files.move(away, depot);
    run.start(3).readAll().commit();

    assertThat(run.committed).containsExactlyInAnyOrderElementsOf(lines(0, count + 100));
    assertThat(run.problem()).isEmpty();
  }

  private static String nameOfTaskZero(String folder, int file) {
    return IntStream.range(0, 8)
        .mapToObj(n -> file + "-" + n)
        .filter(name -> Math.floorMod((folder + name).hashCode(), 8) == 0)
        .findAny()
        .orElseThrow();
  }

  @Test
  void aFileThatIsSlowlyPutBackWaitsAndAShorterOneWithOtherLinesDoesNot() throws IOException {
    Path file = Files.write(in.resolve("a"), lines(100, 10));
    run.start(1).readAll().commit();
    FileClock.deleteOnceOlder(file);
    run.commit();
    for (String piece : List.of("", "10", "0\n", "101\n102", "\n103\n")) {
      Files.writeString(file, Files.exists(file) ? Files.readString(file) + piece : piece);
      assertThat(run.start(1).readAll().commit().committed).hasSize(10);
    }
    assertThat(run.problem()).contains("a in " + in, "may be the start of");
    Files.write(file, lines(104, 7), APPEND);
    Files.setLastModifiedTime(file, FileTime.from(Instant.now().plusSeconds(9)));
    assertThat(run.readAll().commit().problem())
        .contains("a in " + in, "starts with all the bytes");
    assertThat(run.answer("a", false).readAll().commit().committed).isEqualTo(lines(100, 11));

    FileClock.deleteOnceOlder(file);
    run.commit();
    Files.write(file, List.of("100", "7"));
    assertThat(run.readAll().commit().committed).endsWith("110", "100", "7");
  }

  @ParameterizedTest
  @CsvSource({
    "false, 5, 2",
    "true, 5, 2",
    "false, 16, 14",
    "false, 200000, 180000",
    "true, 900, 800"
  })
  void aShorterFileThatOnlyStartsLikeTheLastIsRead(boolean onS3, int rows, int same)
      throws IOException {
    put("a", text(lines(100, rows)), onS3);
    run.start(1).readAll().commit();
    delete("a");
    List<String> next = new ArrayList<>(lines(100, same));
    next.addAll(lines(101 + same, rows - same - 1));
    put("a", text(next), onS3);
    run.start(2).readAll().commit();
    assertThat(run.committed.size()).isEqualTo(rows + next.size());
    assertThat(run.problem()).isEmpty();
  }

  @Test
  void aCopyWaitsWhereverItPausesAndHoweverItsOriginalWasRead() throws IOException {
    String whole = text(lines(0, 400_000));
    put("a", whole.substring(0, 77), false);
    run.start(1).readAll().commit();
    Files.writeString(in.resolve("a"), whole.substring(77), APPEND);
    run.start(2).readAll().commit();
    delete("a");
    for (int length = 1; length < whole.length(); length += 1 + length / 2) {
      put("a", whole.substring(0, length), false);
      (length % 2 == 0 ? run : run.start(1)).readAll().commit();
    }
    put("a", whole, false);
    run.readAll().commit().answer("a", false).commit();
    delete("a");
    assertThat(run.start(1).readAll().commit().committed.size()).isEqualTo(400_000);
  }

  @ParameterizedTest
  @CsvSource({
    "false, running", "false, stopped", "false, uncommitted", "false, replaced",
    "true, running", "true, stopped", "true, uncommitted", "true, replaced"
  })
  void aFileThatGoesWhileItWaitsStopsTheInput(boolean onS3, String how) throws IOException {
    put("a", text(lines(0, 5)), onS3);
    run.start(1).readAll().commit();
    delete("a");
    put("a", text(lines(0, 3)), onS3);
    run.readAll();
    if (!how.equals("uncommitted")) {
      run.commit().start(2).commit().commit();
    }
    bucket.delete("a");
    FileClock.deleteIfExists(in.resolve("a"));
    if (how.equals("replaced")) {
      put("a", text(lines(7, 4)), onS3);
    } else if (!how.equals("running")) {
      run.start(3);
    }
    assertThatThrownBy(run::commit).hasMessageContaining("lost=a ");
    assertThatThrownBy(run.start(1)::commit).hasMessageContaining("lost=a ");
    run.url += "&lost=a";
    assertThat(run.start(1).readAll().commit().committed).hasSize(how.equals("replaced") ? 9 : 5);
    assertThat(run.problem()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aFileThatWaitsIsReadOnceItHasAnotherName(boolean onS3, boolean stopped) throws IOException {
    put("a", text(lines(0, 5)), onS3);
    run.start(1).readAll().commit();
    delete("a");
    put("a", text(lines(0, 3)), onS3);
    run.readAll().commit();
    if (onS3) {
      put("b", text(lines(0, 3)));
      bucket.delete("a");
    } else {
      Files.move(in.resolve("a"), in.resolve("b"));
    }
    assertThat((stopped ? run.start(3) : run).readAll().commit().committed).hasSize(8);
    delete("b");
    assertThat(run.start(1).commit().problem()).isEmpty();
  }

  @Test
  void aHeaderAloneMayComeAndGo() throws IOException {
    run.encoding = new Encoding.Csv(',', "n");
    put("a", "n\n1\n2\n", false);
    run.start(1).readAll().commit();
    delete("a");
    put("a", "n\n", false);
    assertThat(run.readAll().commit().problem()).isEmpty();
    delete("a");
    assertThat(run.problem()).isEmpty();
  }

  @Test
  void aShorterObjectIsReadThoughTheLastHadOneRowWithNoLineFeed() throws IOException {
    run.encoding = new Encoding.Csv(',', "n");
    put("a", "n\n1000");
    run.start(1).readAll().commit();
    delete("a");
    put("a", "n\n7");
    assertThat(run.readAll().commit().committed).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n"})
  void theVersionsOfAnObjectThatBeganWithAnUnendedRowMayBePutBack(String end) throws IOException {
    run.url += "&replaced=grown";
    run.encoding = new Encoding.Csv(',', "n");
    put("a", "n" + end + "1");
    run.start(1).readAll().commit();
    put("a", String.join(end, "n", "1", "2", "3", "4"));
    run.readAll().commit();
    delete("a");
    String version = "n";
    for (int row = 1; row <= 5; row++) {
      version += end + row;
      put("a", version);
      assertThat(run.readAll().commit().committed).hasSize(1 + Math.max(row, 4));
    }
    delete("a");
    put("a", "n" + end + "7");
    assertThat(run.readAll().commit().committed).hasSize(8);
  }

  @Test
  void anExactCopyThatGoesUnreadStopsTheInputUntilItIsCalledARepeat() throws IOException {
    put("a", "1\n", false);
    run.start(1).readAll().commit();
    delete("a");
    put("a", "1\n", false);
    Files.setLastModifiedTime(in.resolve("a"), FileTime.from(Instant.now().plusSeconds(9)));
    run.readAll().commit();
    assertThatThrownBy(() -> delete("a")).hasMessageContaining("while it waited");
    assertThat(run.answer("a", false).readAll().commit().committed).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0 7, false, false",
    "new, 7, true, false",
    "0, 0, false, true",
    "0, 0, true, true"
  })
  void aFileIsJudgedAlikeHoweverManyOthersWentSinceItsNamesake(
      String name, String rows, boolean old, boolean asks) throws IOException {
    run.url += "&replaced=grown";
    int count = RecentlyDeleted.KEPT_BY_AN_INPUT + 10;
    for (int n = 0; n < count; n++) {
      Path file = Files.write(in.resolve("" + n), lines(n, 1));
      Files.setLastModifiedTime(file, FileTime.fromMillis(1_000_000 + n));
    }
    run.start(1).readAll().commit();
    for (int n = 0; n < count; n++) {
      FileClock.deleteOnceOlder(in.resolve("" + n));
    }
    run.commit();
    put("later", "-1\n", false);
    run.readAll().commit();
    Path file = Files.write(in.resolve(name), List.of(rows.split(" ")));
    if (old) {
      Files.setLastModifiedTime(file, FileTime.fromMillis(1_000_000));
    }
    assertThat(run.readAll().commit().committed)
        .hasSize(count + (asks ? 1 : 2))
        .containsOnlyOnce("0");
    FileClock.deleteOnceOlder(file);
    if (asks) {
      assertThatThrownBy(run::commit).hasMessageContaining("lost=" + name);
      assertThatThrownBy(run.start(2)::commit).hasMessageContaining("lost=" + name);
    } else {
      assertThat(run.commit().problem()).isEmpty();
    }
  }

  private static String text(List<String> lines) {
    return String.join("\n", lines) + "\n";
  }

  private void delete(String name) throws IOException {
    bucket.delete(name);
    FileClock.deleteIfExists(in.resolve(name));
    run.commit();
  }

  @Test
  void aSecondNameOfAFileIsNotRead() throws IOException {
    Path file = Files.write(in.resolve("log-1"), lines(0, 3));
    Files.createSymbolicLink(in.resolve("current"), file.getFileName());
    Files.createSymbolicLink(in.resolve("all"), Path.of("."));
    run.start(2).readAll().commit().commit().commit();
    assertThat(run.problem()).isEmpty();
    Files.createLink(in.resolve("hard"), file);
    assertThat(run.readAll().commit().committed).isEqualTo(lines(0, 3));
    assertThat(run.problem()).contains("another name of log-1");
  }

  @Test
  void aNameThatWasUsedAgainSinceTheLastCommitIsANewFileAfterARollback() throws IOException {
    Path file = Files.write(in.resolve("a"), lines(0, 3));
    run.start(1).readAll().commit();
    FileClock.deleteOnceOlder(file);
    run.readAll();
    Files.write(file, lines(3, 5));
    run.readAll();
    assertThat(run.start(2).readAll().commit().committed).isEqualTo(lines(0, 8));
  }

  @Test
  void anUnreadFileThatIsReplacedByAShorterOneIsMissed() throws IOException {
    Path file = Files.write(in.resolve("a"), lines(0, 9));
    run.start(1).commit();
    Files.write(file, lines(20, 2));
    assertThatThrownBy(run.start(1)::commit).hasMessageContaining("cut or replaced");
    run.url += "&lost=a";
    assertThat(run.start(1).readAll().commit().committed).isEqualTo(lines(20, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void tasksThatListAHardLinkAtOtherTimesReadOneName(int early) throws IOException {
    Path file = Files.write(in.resolve("b"), lines(0, 3));
    run.start(2).tasks.get(early).look();
    Files.createLink(in.resolve("a"), file);
    assertThatThrownBy(run::readAll).hasMessageContaining("agree on which");
    assertThat(run.start(2).readAll().commit().committed).isEqualTo(lines(0, 3));
  }

  @Test
  void aFileThatCameAndWentBeforeARollbackIsOwedOnlyIfItHadBytes() throws IOException {
    Path lock = Files.createFile(in.resolve("lock"));
    Path log = Files.createFile(in.resolve("log"));
    run.start(1).readAll();
    Files.write(log, lines(0, 1));
    run.tasks.getFirst().look();
    FileClock.deleteOnceOlder(lock);
    FileClock.deleteOnceOlder(log);
    assertThatThrownBy(run.start(1)::commit).hasMessageContaining("lost=log ");
  }

  @Test
  void aQuietFileThatIsFilledInWithoutGrowingIsReadOn() throws IOException {
    Path file = Files.writeString(in.resolve("a"), "1\n  ");
    Followers.Task task = run.start(1).readAll().commit().tasks.getFirst();
    Files.setLastModifiedTime(Files.writeString(file, "1\n2\n"), FileTime.fromMillis(1_000));
    task.watched("a").grewAt -= Duration.ofMinutes(1).toNanos();
    assertThat(run.readAll().commit().committed).containsExactly("1", "2");
  }

  @Test
  void aPipeIsPassedOver() throws Exception {
    assertThat(new ProcessBuilder("mkfifo", in + "/pipe").start().waitFor()).isZero();
    assertThat(run.start(1).readAll().commit().problem()).isEmpty();
  }

  @Test
  void aSecondNameIsNotPlanned() throws IOException {
    Files.createLink(in.resolve("b"), Files.write(in.resolve("a"), lines(0, 3)));
    try (var source =
        new Connectors("p", Connectors.class.getClassLoader()).source("in", run.url)) {
      assertThat(source.plan()).singleElement().matches(it -> it.name().equals("a"));
    }
  }

  @Test
  void anArchiveIsSearchedForAFileThatLeftButIsNotKeptInMind() throws IOException {
    Path done = Files.createDirectory(in.resolve("_done"));
    Files.write(done.resolve("old"), lines(7, 1));
    Path file = Files.write(in.resolve("a"), lines(0, 3));
    run.start(1).readAll().commit();
    Files.move(Files.write(file, lines(3, 1), APPEND), done.resolve("a"));
    assertThatThrownBy(run.start(1)::commit).hasMessageContaining("renamed _done/a");
    var lister = new FolderLister(new DirectoryStore(in), _ -> true);
    assertThat(lister.list(true, Set.of()).others).isEmpty();
  }

  @Test
  void objectsThatWentAreNotEachComparedWithAllThatCame() throws IOException {
    for (int file = 100; file < 140; file++) {
      put("old" + file, file + "\n");
    }
    run.start(1).readAll().commit();
    for (int file = 100; file < 140; file++) {
      bucket.delete("old" + file);
      put("new" + file, (file + 100) + "\n");
    }
    bucket.requests.set(0);
    run.commit();
    assertThat(bucket.requests.get()).isLessThan(400);
  }

  @Test
  void whatIsNotInputIsNeverInTheWay() throws IOException {
    Files.createSymbolicLink(in.resolve(".#a.log"), Path.of("nowhere"));
    Path notes = Files.write(in.resolve("notes"), lines(7, 1));
    run.start(1).commit();
    run.url += "&files=*.log";
    Files.write(in.resolve("a.log"), lines(0, 3));
    assertThat(run.start(1).readAll().commit().committed).isEqualTo(lines(0, 3));
    FileClock.deleteOnceOlder(notes);
    assertThat(run.commit().problem()).isEmpty();
  }

  @Test
  void theFilesOfAnotherFolderAreNotDemanded() throws IOException {
    Files.write(in.resolve("wrong"), lines(7, 1));
    run.start(1).readAll();
    run.url = root.resolve("right") + "?follow=true";
    assertThat(run.start(1).commit().problem()).contains("right is not there");
    Files.write(Files.createDirectory(root.resolve("right")).resolve("a"), lines(0, 3));
    assertThat(run.readAll().commit().committed).isEqualTo(lines(0, 3));
  }

  @Test
  void anObjectsLastLineNeedsNoLineFeedAndMayNotGoOn() throws IOException {
    run.url += "&replaced=grown";
    put("a", "0\n1");
    assertThat(run.start(1).readAll().commit().committed).isEqualTo(lines(0, 2));
    put("a", "0\n1\n2");
    assertThat(run.start(1).readAll().commit().committed).isEqualTo(lines(0, 3));
    put("a", "0\n1\n23\n");
    assertThatThrownBy(run.start(1)::readAll).hasMessageContaining("line 3 was its last");
  }

  @Test
  void aRenamedObjectStopsTheInputOnlyUntilItIsRenamedBack() throws IOException {
    put("a", "0\n1\n");
    run.start(2).readAll().commit();
    put("b", "0\n1\n");
    bucket.delete("a");
    Followers.Task other = run.tasks.get("b".hashCode() % 2);
    other.look();
    other.read(other.partitions().iterator().next(), 10);
    assertThatThrownBy(run::commit).hasMessageContaining("renamed b");
    put("a", "0\n1\n");
    bucket.delete("b");
    assertThat(run.start(2).readAll().commit().committed).isEqualTo(lines(0, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aYoungFileThatIsRenamedBetweenTwoTasksBarriersIsReadOnce(boolean onS3) throws IOException {
    put("other", "7\n");
    run.objects = onS3 ? run.objects : null;
    Followers.Task first = run.start(2).readAll().tasks.get("a".hashCode() % 2);
    put("a", "0\n1\n", onS3);
    first.look();
    first.read(first.partitions().stream().max(Integer::compare).orElseThrow(), 10);
    first.barrier();
    if (onS3) {
      put("b", "0\n1\n");
      bucket.delete("a");
    } else {
      Files.move(in.resolve("a"), in.resolve("b"));
    }
    Followers.Task second = run.tasks.get("b".hashCode() % 2);
    second.look();
    second.read(second.partitions().stream().max(Integer::compare).orElseThrow(), 10);
    assertThatThrownBy(run::commit).hasMessageContaining("renamed");
    assertThat(run.start(2).readAll().commit().committed).containsOnlyOnce("0", "1");
  }

  @ParameterizedTest
  @CsvSource({"1,true,0", "2,true,5", "1,false,5", "2,false,0"})
  void aCopyAsksHoweverLongItsOriginalStays(int parallelism, boolean encrypts, int epochs)
      throws IOException {
    bucket.encrypts = encrypts;
    put("b", "0\n");
    run.start(parallelism).readAll().commit();
    put("a", "0\n");
    assertThat(run.readAll().commit().problem()).contains("a in", "copy of b", "repeats=new");
    for (int epoch = 0; epoch < epochs; epoch++) {
      run.readAll().commit();
    }
    bucket.delete("b");
    if (epochs == 0) {
      assertThatThrownBy(run::commit).hasMessageContaining("renamed a");
      run.start(3);
    }
    assertThat(run.readAll().commit().start(2).readAll().commit().questions())
        .containsOnlyKeys("a");
    assertThat(run.answer("a", false).readAll().commit().committed).containsExactly("0");

    put("c", "0\n");
    bucket.delete("a");
    assertThatThrownBy(run::readAll).hasMessageContaining("renamed c");
  }

  @Test
  void aRenameThatOnlyTheOriginalsTaskSawBeginStopsTheInput() throws IOException {
    put("a", "0\n");
    run.start(2).readAll().commit().commit().commit();
    run.tasks.get("b".hashCode() % 2).barrier();
    put("b", "0\n");
    run.commit();
    run.tasks.get("a".hashCode() % 2).barrier();
    bucket.delete("a");
    assertThatThrownBy(() -> run.readAll().commit()).hasMessageContaining("renamed b");
    assertThatThrownBy(run.start(1)::readAll).hasMessageContaining("renamed b");
  }

  @ParameterizedTest
  @CsvSource({"new,1", "new,2", "rotated&copies=new,2"})
  void aRenameBeforeTheCommitStopsADeclaredFeed(String repeats, int tasks) throws IOException {
    run.url += "&repeats=" + repeats;
    put("a", "0\n");
    run.start(tasks).readAll();
    put("b", "0\n");
    bucket.delete("a");
    assertThatThrownBy(() -> run.readAll().commit()).hasMessageContaining("renamed b");
    assertThatThrownBy(run.start(3)::readAll).hasMessageContaining("lost=a");

    run.url += "&lost=a";
    assertThat(run.start(1).readAll().commit().committed).containsExactly("0");
  }

  @Test
  void soDoesOneBetweenTwoTasksBarriers() throws IOException {
    run.url += "&repeats=new";
    put("b", "0\n");
    run.start(2).readAll().tasks.getFirst().barrier();
    put("a", "0\n");
    bucket.delete("b");
    Followers.Task second = run.tasks.getLast();
    second.look();
    second.read(second.partitions().iterator().next(), 10);
    assertThatThrownBy(run::commit).hasMessageContaining("one file that was renamed");
  }

  @Test
  void objectsAskOnlyIfTheyHaveAnothersRecords() throws IOException {
    run.encoding = new Encoding.Csv(',', "n");
    String end = "7\n".repeat(3_000);
    for (String name : List.of("1", "2")) {
      put("empty " + name, "");
      put("header " + name, "n\n");
      put("rows " + name, "n\n" + name + "\n" + end);
    }
    assertThat(run.start(2).readAll().commit().committed).containsOnlyOnce("1", "2");
    assertThat(run.questions()).isEmpty();
  }

  /** It keeps its time if its bucket has versions, and its deletion is undone. */
  @Test
  void anObjectWhoseDeletionIsUndoneIsKnownAndASlowUploadIsRead() throws IOException {
    long now = System.currentTimeMillis();
    int count = RecentlyDeleted.KEPT_BY_AN_INPUT + 10;
    for (int n = 0; n < count; n++) {
      bucket.times.put("" + n, n == 0 ? now - Duration.ofDays(2).toMillis() : now);
      put("" + n, n + "\n");
    }
    run.start(1).readAll().commit();
    for (int n = 0; n < count; n++) {
      bucket.delete("" + n);
    }
    run.commit();
    for (int n = count; n < count + 5; n++) {
      bucket.times.put("" + n, now);
      put("" + n, n + "\n");
    }
    run.readAll().commit();

    put("0", "0\n");
    bucket.times.put("begun long ago", now - Duration.ofHours(20).toMillis());
    put("begun long ago", "-1\n");
    assertThat(run.start(2).readAll().commit().committed).containsOnlyOnce("0", "-1");
    assertThat(run.problem()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatIsWrittenAgainLongAfterItWasDeletedIsNotReadAgain(boolean onS3) throws IOException {
    run.url += "&replaced=grown";
    int count = RecentlyDeleted.KEPT_BY_AN_INPUT + 100;
    for (int round = 0; round < 3; round++) {
      for (int n = round * count; n < (round + 1) * count; n++) {
        put("" + n, n + "\n", onS3);
      }
      run.start(3 - round).readAll().commit();
      for (int n = round * count; n < (round + 1) * count; n++) {
        bucket.delete("" + n);
        FileClock.deleteIfExists(in.resolve("" + n));
      }
      run.commit();
    }
    for (int n = 0; n < count; n++) {
      put("" + n, n == 1 ? "1\n-1\n" : n == 2 ? "-2\n" : n + "\n", onS3);
    }
    for (int parallelism : List.of(0, 4)) {
      (parallelism == 0 ? run : run.start(parallelism)).readAll().commit();
      assertThat(run.committed).hasSize(3 * count + 2).contains("-1", "-2").doesNotHaveDuplicates();
      assertThat(run.questions()).hasSize(count - 2);
    }
  }

  @Test
  void equalObjectsAreBothReadIfRepeatsAreNew() throws IOException {
    run.url += "&repeats=new";
    put("a", "0\n");
    run.start(2).readAll().tasks.get("a".hashCode() % 2).barrier();
    put("b", "0\n");
    assertThat(run.readAll().commit().readAll().commit().committed).containsExactly("0", "0");
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void anUnreadFileThatIsReplacedByALongerOneIsMissed(boolean onS3, boolean committed)
      throws IOException {
    put("a", "0\n", onS3);
    run.start(1).tasks.getFirst().look();
    if (committed) {
      run.commit();
    }
    put("a", "1\n2\n", onS3);
    assertThatThrownBy(run::readAll).hasMessageContainingAll("replaced", "lost=a");
    assertThatThrownBy(run.start(1)::readAll).hasMessageContainingAll("replaced", "lost=a");
    run.url += "&lost=a";
    assertThat(run.start(1).readAll().commit().committed).isEqualTo(lines(1, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQuoteInAFirstRowMayBeClosed(boolean restarts) throws IOException {
    run.encoding = new Encoding.Csv(',', "n");
    Path file = Files.write(in.resolve("a"), List.of("n", "\"0", "1"));
    run.start(1).readAll();
    if (!restarts) {
      run.commit();
    }
    Files.write(file, List.of("n", "\"0\"", "1"));
    assertThat((restarts ? run.start(1) : run).readAll().commit().committed).endsWith("\"0\"", "1");
  }

  @Test
  void aFileThatCouldNotBeReadMayBeMended() throws IOException {
    Path file = Files.write(in.resolve("a"), new byte[] {037, (byte) 0213, 010});
    assertThatThrownBy(run.start(1).commit()::readAll).hasMessageContaining("gzip");
    Files.write(file, lines(0, 3));
    assertThat(run.start(1).readAll().commit().committed).isEqualTo(lines(0, 3));
  }

  @Test
  void anUnreadFileMayGrowAndBeRotatedToAnotherInput() throws IOException {
    Path file = Files.write(in.resolve("a"), lines(0, 2));
    run.start(1).commit();
    Files.move(Files.write(file, lines(2, 1), APPEND), in.resolve("b"));
    Files.write(file, lines(3, 4));
    assertThat(run.start(1).readAll().commit().committed)
        .containsExactlyInAnyOrderElementsOf(lines(0, 7));
  }

  @Test
  void anObjectThatIsReplacedByOneOfItsLengthIsNoticedInTheListing() throws IOException {
    String end = "7\n".repeat(200);
    put("a", "0\n" + end);
    run.start(1).readAll().commit();
    put("a", "1\n" + end);
    assertThatThrownBy(run::commit).hasMessageContainingAll("has changed", "lost=a");
    assertThatThrownBy(run.start(1)::commit).hasMessageContaining("has changed");
    run.url += "&lost=a";
    assertThat(run.start(1).readAll().commit().committed).hasSize(402);
  }

  @Test
  void aCopyOfAnUnreadFileMayTakeItsPlace() throws IOException {
    Path file = Files.createFile(in.resolve("a"));
    run.start(1).commit();
    Path done = Files.createDirectory(in.resolve("_done")).resolve("a");
    Files.copy(Files.move(Files.write(file, lines(0, 3)), done), file);
    assertThat(run.start(1).readAll().commit().committed).isEqualTo(lines(0, 3));
  }

  /** Where the JDK knows no time of birth, it gives that of the last change. */
  @Test
  void aHardLinkIsKnownThoughItsFilesIdChanges() throws IOException {
    Files.createLink(in.resolve("a"), Files.write(in.resolve("b"), lines(0, 3)));
    try (var source =
            (FolderSource)
                new Connectors("p", Connectors.class.getClassLoader()).source("in", run.url);
        var engine = new StateEngine(run.store, null, 64 << 20, 0);
        var ledger = new Ledger(engine, null, _ -> "unused")) {
      ledger.restore(List.of(), new Share(run.start(1).plan.tasks().getFirst()));
      var names = new FormerNames(source, _ -> true, ledger, _ -> null);
      for (int change = 0; change < 4; change++) {
        var listing = new FolderListing(false);
        listing.inputs.put("b", new FolderListing.Entry(change, new FileId(7, change), 0));
        var link = new FolderListing.Entry(change, new FileId(7, change == 3 ? 9 : change), 0);
        if (change > 0) {
          listing.inputs.put("a", link);
        }
        names.learn(listing);
        assertThat(change == 0 ? "b" : names.check("a", link, listing)).isEqualTo("b");
        names.settle(listing);
      }
    }
  }

  @Test
  void aBlankLineLeavesIdleFilesTheirGrace() throws IOException {
    long second = 1_000_000_000;
    run.idle = Duration.ofSeconds(10);
    Path a = Files.createFile(in.resolve("a"));
    Path b = Files.createFile(in.resolve("b"));
    Followers.Task task = run.start(1).tasks.getFirst();
    task.look();
    for (long now : List.of(0L, 10 * second)) {
      task.read(0, 10, now);
      task.read(1, 10, now);
    }
    assertThat(task.intake.idle()).isTrue();
    Files.writeString(a, "\n");
    task.read(0, 10, 11 * second, true);
    task.read(0, 10, 11 * second);

    Files.write(b, lines(0, 1));
    task.read(1, 10, 12 * second);
    task.read(0, 10, 12 * second);
    assertThat(task.intake.idlePartitions()).isEmpty();
  }

  private void put(String name, String text, boolean onS3) throws IOException {
    if (onS3) {
      put(name, text);
    } else {
      Files.writeString(in.resolve(name), text);
    }
  }

  /** Makes the input a bucket. */
  private void put(String name, String text) throws IOException {
    bucket.put(name, text);
    run.objects = bucket::open;
  }
}

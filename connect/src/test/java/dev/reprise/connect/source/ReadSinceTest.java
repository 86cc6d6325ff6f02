package dev.reprise.connect.source;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.connect.ReadSince;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A step back to epoch 2 owes every file that came since, or is refused. */
class ReadSinceTest {
  @TempDir Path in;
  private Followers run;
  private Manifest manifest;
  private History history = History.EMPTY;
  private Map<String, String> inputs;
  private List<TaskSnapshot> start;

  @BeforeEach
  void commitTheFirstEpoch() throws IOException {
    run = new Followers(in + "?follow=true").start(1);
    manifest = new Manifest(run.store, "p");
    inputs = Map.of("in", run.url);
    var code = new StoredObject("none", 0, 0);
    var submission = new Submission("p", code, Map.of(), inputs, Map.of("out", "o"), 1, List.of());
    append(new Entry.Submitted("first", submission, run.plan));
    append(new Entry.AttemptStarted(1, List.of("node"), "it was submitted"));
    commit();
    start = run.snapshots;
  }

  @AfterEach
  void close() throws IOException {
    run.close();
  }

  private void append(Entry entry) throws IOException {
    history =
        manifest
            .append(history, new Fence(1, 1), System.currentTimeMillis(), List.of(entry))
            .history();
  }

  private void commit() throws IOException {
    append(
        new Entry.EpochCommitted(
            history.attempt(), history.lastEpoch() + 1, 0, run.readAll().commit().snapshots));
  }

  private void collect(long epoch) throws IOException {
    append(new Entry.Gap(epoch, Map.of()));
    append(new Entry.Collected(List.of(epoch)));
  }

  private List<TaskSnapshot> stepBack() throws IOException {
    return ReadSince.addTo(start, history.version(), inputs, 2, run.store, history);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 8})
  void repeatsNewKeepsItsMeaningThroughAStepBackToTheFirstEpoch(int level) throws IOException {
    run.url += "&repeats=new";
    run.level = level;
    inputs = Map.of("in", run.url);
    var code = history.version().submission().code();
    var submission = new Submission("p", code, Map.of(), inputs, Map.of("out", "o"), 1, List.of());
    append(new Entry.Upgraded("second", submission, run.start(1).plan));
    append(new Entry.AttemptStarted(2, List.of("node"), "it was upgraded"));
    Path file = Files.write(in.resolve("a"), List.of("1"));
    commit();

    run.level = 8;
    run.snapshots = ReadSince.addTo(List.of(), history.version(), inputs, 1, run.store, history);
    run.committed.clear();
    run.start(1).readAll().commit();
    Files.write(file, List.of("2"), APPEND);

    assertThat(run.start(1).readAll().commit().committed).hasSize(level == 6 ? 2 : 1);
    assertThat(run.questions()).hasSize(level == 6 ? 0 : 1);
  }

  @Test
  void anotherSpellingOfTheFolderOwesItsFilesToo(@TempDir Path links) throws IOException {
    Path file = Files.write(in.resolve("a"), List.of("1"));
    commit();
    FileClock.deleteOnceOlder(file);
    commit();
    for (Path same : List.of(in.resolve("."), Files.createSymbolicLink(links.resolve("in"), in))) {
      inputs = Map.of("in", same + "/?follow=true");
      assertThat(owed(stepBack())).containsExactly("a");
    }
    inputs = Map.of("in", links + "?follow=true");
    assertThat(owed(stepBack())).isEmpty();
    inputs = Map.of("in", in.toString());
    assertThatThrownBy(this::stepBack).hasMessageContaining("[a] has since been deleted");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void equalFilesOfOneNameAreEachOwed(int since) throws IOException {
    run.url += "&repeats=new";
    run.start(1);
    append(new Entry.AttemptStarted(2, List.of("node"), "it was upgraded"));
    Path file = Files.write(in.resolve("a"), List.of("1"));
    commit();
    List<TaskSnapshot> third = run.snapshots;
    for (int n = 1; n <= since; n++) {
      FileClock.deleteOnceOlder(file);
      commit();
      Files.setLastModifiedTime(Files.write(file, List.of("1")), FileTime.fromMillis(n));
      commit();
    }
    run.snapshots = ReadSince.addTo(third, history.version(), inputs, 3, run.store, history);
    run.committed.clear();
    if (since > 1) {
      assertThatThrownBy(run.start(1)::readAll).hasMessageContaining("lost=a ");
      run.url += "&lost=a";
    }
    assertThat(run.start(1).readAll().commit().committed).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({
    "ask, replaced, 1", "ask, overwritten, 1", "ask, asking, 1", "ask, rotated, 1",
    "new, replaced, 1", "new, overwritten, 1", "new, replaced, 2", "new, rotated, 2"
  })
  void anotherFileWithTheOwedBytesIsReadOnlyOnceItsOwnerSaysWhatItIs(
      String repeats, String how, int lines) throws IOException {
    run.url += "&repeats=" + repeats;
    Path file = Files.write(in.resolve("a"), List.of("1"));
    commit();
    if (!how.equals("overwritten")) {
      Files.move(file, in.resolve(".old"));
    }
    if (how.equals("asking")) {
      commit();
    }
    Files.setLastModifiedTime(Files.writeString(file, "1\n".repeat(lines)), FileTime.fromMillis(7));
    if (!how.equals("rotated")) {
      Files.deleteIfExists(in.resolve(".old"));
    }
    if (how.equals("asking")) {
      commit();
    }

    List<TaskSnapshot> back = stepBack();
    for (String answer : List.of("&lost=a", "&put-back=a")) {
      try (var again = run.fork()) {
        again.snapshots = back;
        for (int tasks = 1; tasks < 3; tasks++) {
          assertThatThrownBy(again.start(tasks)::readAll)
              .hasMessageContainingAll("put-back=a ", "lost=a ");
        }
        again.url += answer;
        assertThat(again.start(2).readAll().commit().committed).hasSize(lines);
      }
    }
  }

  @Test
  void aCopyThatIsPutBackIsReadOnEvenIfRepeatsAreNew() throws IOException {
    Path file = Files.write(in.resolve("a"), List.of("1"));
    commit();
    List<TaskSnapshot> third = run.snapshots;
    Files.writeString(file, "2\n", APPEND);
    commit();
    Files.move(Files.copy(file, in.resolve(".copy")), file, ATOMIC_MOVE);

    run.snapshots = ReadSince.addTo(third, history.version(), inputs, 3, run.store, history);
    run.committed.clear();
    run.url += "&repeats=new";
    assertThatThrownBy(run.start(1)::readAll).hasMessageContaining("put-back=a ");
    run.url += "&put-back=a";
    assertThat(run.start(1).readAll().commit().committed).containsExactly("2");

    // The word was about that copy alone.
    Path next = Files.copy(file, in.resolve(".next"));
    Files.move(Files.setLastModifiedTime(next, FileTime.fromMillis(7)), file, ATOMIC_MOVE);
    assertThat(run.start(1).readAll().commit().committed).containsExactly("2", "1", "2");
  }

  @Test
  void aFileThatOnlyEndsAlikeDoesNotPassForAnOwedOne() throws IOException {
    Path file = Files.writeString(in.resolve("a"), "1\n" + "0\n".repeat(200));
    commit();
    Files.writeString(file, "2\n" + "0\n".repeat(201));

    run.snapshots = stepBack();
    assertThatThrownBy(run.start(1)::readAll).hasMessageContaining("must be read again");
  }

  @Test
  void aNameThatWasUsedAgainSinceIsANewFile() throws IOException {
    Path file = Files.write(in.resolve("a"), List.of("1"));
    commit();
    List<TaskSnapshot> third = run.snapshots;
    FileClock.deleteOnceOlder(file);
    commit();
    Files.write(file, List.of("2", "3"));
    commit();
    run.snapshots = ReadSince.addTo(third, history.version(), inputs, 3, run.store, history);
    run.committed.clear();
    assertThat(run.start(1).readAll().commit().committed).containsExactly("2", "3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatCouldNotBeReadMayBeMendedFirst(boolean foundBeforeTheCommit) throws IOException {
    if (foundBeforeTheCommit) {
      Files.write(in.resolve("a"), new byte[] {037, (byte) 0213, 010});
    }
    append(new Entry.EpochCommitted(1, 2, 0, run.commit().snapshots));
    Path file = Files.write(in.resolve("a"), new byte[] {037, (byte) 0213, 010});
    assertThatThrownBy(run::readAll).hasMessageContaining("gzip");
    Files.write(file, List.of("1", "2"));
    try (var fork = run.fork()) {
      fork.snapshots = ReadSince.addLast(stepBack(), inputs, history);
      assertThat(fork.start(1).readAll().commit().committed).containsExactly("1", "2");
    }
  }

  private static Stream<String> owed(List<TaskSnapshot> snapshots) {
    return snapshots.getFirst().readAgain().stream().map(FileRead::name).distinct();
  }

  private void comeAndGo(String name) throws IOException {
    Path file = Files.write(in.resolve(name), List.of("1"));
    commit();
    FileClock.deleteOnceOlder(file);
    commit();
  }

  @Test
  void aFileThatWasOnlySeenIsOwed() throws IOException {
    Files.write(in.resolve("seen"), List.of("1"));
    run.tasks.getFirst().look();
    assertThat(owed(stepBack())).containsExactly("seen");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatWaitsIsOwed(boolean deleted) throws IOException {
    Path file = Files.write(in.resolve("a"), List.of("1", "2", "3"));
    commit();
    FileClock.deleteOnceOlder(file);
    commit();
    List<TaskSnapshot> fourth = run.snapshots;
    Files.write(file, List.of("1", "2"));
    commit();
    commit();
    var bounded = Map.of("in", in.toString());
    assertThat(ReadSince.addTo(fourth, history.version(), bounded, 4, run.store, history))
        .isEqualTo(fourth);
    run.snapshots = ReadSince.addTo(fourth, history.version(), inputs, 4, run.store, history);
    if (deleted) {
      FileClock.deleteOnceOlder(file);
      assertThatThrownBy(() -> run.start(2).commit()).hasMessageContaining("lost=a ");
      run.url += "&lost=a";
    }
    assertThat(run.start(2).readAll().commit().committed).hasSize(3);
  }

  @Test
  void theLeaderAddsWhatWasCommittedAfterTheClientLooked() throws IOException {
    comeAndGo("a");
    List<TaskSnapshot> sent = stepBack();
    comeAndGo("b");
    assertThat(owed(ReadSince.addLast(sent, inputs, history))).containsExactly("a", "b");
  }

  @Test
  void collectedCommitsAreCrossedOnlyWhileTheirFilesAreRemembered() throws IOException {
    comeAndGo("a");
    commit();
    collect(2);
    collect(3);
    assertThat(owed(stepBack())).containsExactly("a");
    Files.write(in.resolve("a"), List.of("2"));
    commit();
    collect(4);
    assertThatThrownBy(this::stepBack).hasMessageContaining("just after epoch 1");
  }

  @Test
  void aLastCommitThatHasGoneIsNotTakenForNothingRead() throws IOException {
    Files.write(in.resolve("a"), List.of("1"));
    commit();
    append(new Entry.Cancelled());
    append(new Entry.Collected(List.of(2L)));
    assertThatThrownBy(this::stepBack).hasMessageContaining("just after epoch 1");
  }

  @Test
  void recordsThatNoFileAccountsForAreNotSteppedOver() throws IOException {
    Path file = Files.write(in.resolve("a"), List.of("1"));
    run.readAll();
    FileClock.deleteOnceOlder(file);
    // Release 0.2.0 remembered no deleted file.
    TaskSnapshot old = run.commit().snapshots.getFirst().withFiles(List.of(), List.of());
    append(new Entry.EpochCommitted(1, 2, 0, List.of(old)));
    assertThatThrownBy(this::stepBack).hasMessageContaining("just after epoch 1");
  }
}

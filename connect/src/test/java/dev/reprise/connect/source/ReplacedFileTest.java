package dev.reprise.connect.source;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.Source;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that take another's name, whether or not a listing has shown the name to be free. */
class ReplacedFileTest {
  @TempDir Path root;
  private final TestBucket bucket = new TestBucket();
  private Path in;
  private Followers run;
  private long clock = 2_000_000;

  @AfterEach
  void close() throws IOException {
    run.close();
  }

  @ParameterizedTest
  @CsvSource({
    "false, listing", "false, read", "false, restart", "false, rollback",
    "true, listing", "true, read", "true, restart", "true, rollback"
  })
  void ifRepeatsAreNewEachReplacementIsReadOnceFromItsStart(boolean onS3, String next)
      throws IOException {
    follow(onS3, "&repeats=new");
    for (String text : new String[] {"1\n2\n", "1\n2\n", "1\n2\n3\n", "1\n", "7\n8\n"}) {
      put(text);
      switch (next) {
        case "read" -> readOnce(10);
        case "restart" -> run.start(2);
        case "rollback" -> run.readAll().start(3);
        default -> {}
      }
      assertThat(run.readAll().commit().committed).isEqualTo(text.lines().toList());
      assertThat(run.start(1).readAll().commit().committed).isEqualTo(text.lines().toList());
      run.committed.clear();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aLongerReplacementAsks(boolean onS3, boolean isNew) throws IOException {
    for (String repeats : onS3 ? List.of("ask") : List.of("ask", "rotated")) {
      root = Files.createDirectory(root.resolve(repeats));
      follow(onS3, "&repeats=" + repeats);
      put("1\n");
      run.readAll().commit();
      put("1\n2\n");
      readOnce(10);
      assertThat(run.readAll().commit().start(2).readAll().commit().committed).containsExactly("1");
      assertThat(String.join("", run.answer("a", isNew).readAll().commit().committed))
          .isEqualTo(isNew ? "112" : "12");
      run.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"ask, grown, 123", "rotated, grown, 123", "ask, new, 112123", "rotated, new, 112123"})
  void oneAnswerMayCoverAllLongerReplacements(String repeats, String answer, String read)
      throws IOException {
    follow(false, "&repeats=%s&replaced=%s".formatted(repeats, answer));
    for (String text : List.of("1\n", "1\n2\n", "1\n2\n3\n")) {
      put(text);
      readOnce(10);
      run.readAll().start(2).readAll().commit();
    }
    assertThat(String.join("", run.committed)).isEqualTo(read);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongerFileMayNotReplaceAnUnreadOneUnlessItIsGrowth(boolean onS3) throws IOException {
    follow(onS3, "");
    put("1\n");
    run.tasks.getFirst().look();
    put("1\n2\n");
    assertThatThrownBy(run::readAll).hasMessageContaining("replaced=grown");
    assertThatThrownBy(run.start(2)::readAll).hasMessageContaining("replaced=grown");
    run.url += "&replaced=grown";
    assertThat(run.start(1).readAll().commit().committed).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void anEqualReplacementAsksThoughALongerOneIsGrowth(boolean onS3, boolean isNew)
      throws IOException {
    follow(onS3, "&replaced=grown");
    put("1\n");
    run.readAll().commit();
    put("1\n2\n");
    readOnce(10);
    assertThat(run.readAll().commit().questions()).isEmpty();
    put("1\n2\n");
    assertThat(run.readAll().commit().questions()).containsOnlyKeys("a");
    assertThat(run.answer("a", isNew).readAll().commit().committed).hasSize(isNew ? 4 : 2);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void ifRepeatsAreNewAHalfReadFileMayNotBeReplaced(boolean onS3, boolean isNew)
      throws IOException {
    follow(onS3, "&repeats=new");
    put("1\n2\n");
    run.commit();
    readOnce(1);
    run.commit();
    put("1\n2\n");
    assertThatThrownBy(run::readAll).hasMessageContaining("lost=a ");
    run.url = isNew ? run.url + "&lost=a" : run.url.replace("&repeats=new", "");
    assertThat(String.join("", run.start(1).readAll().commit().committed))
        .isEqualTo(isNew ? "112" : "12");
  }

  static Stream<Arguments> uncommittedFiles() {
    return Stream.of("found", "found commit restart", "found restart", "commit read restart")
        .flatMap(steps ->
            Stream.of("1\n", "1\n2\n")
                .flatMap(text ->
                    Stream.of(Arguments.of(false, steps, text), Arguments.of(true, steps, text))));
  }

  @ParameterizedTest
  @MethodSource("uncommittedFiles")
  void ifRepeatsAreNewAFileWithNoCommittedRecordMayNotBeReplaced(
      boolean onS3, String steps, String text) throws IOException {
    follow(onS3, "&repeats=new");
    put("1\n");
    run.tasks.getFirst().look();
    if (steps.contains("commit")) {
      run.commit();
    }
    if (steps.contains("read")) {
      run.readAll();
    }
    put(text);
    assertThatThrownBy(() -> (steps.contains("restart") ? run.start(2) : run).readAll().commit())
        .hasMessageContainingAll("was replaced", "leave out repeats=new", "lost=a ");
    assertThatThrownBy(() -> run.start(1).readAll().commit()).hasMessageContaining("lost=a ");
    run.url = text.equals("1\n") ? run.url.replace("&repeats=new", "") : run.url + "&lost=a";
    assertThat(run.start(1).readAll().commit().committed).isEqualTo(text.lines().toList());
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void aFileThatWasCalledNewIsNoGrowthOfTheLast(int lines, boolean answerIsDropped)
      throws IOException {
    follow(false, "");
    put("1\n1\n");
    run.readAll().commit();
    Files.delete(in.resolve("a"));
    run.commit();
    put("1\n".repeat(lines));
    String unanswered = run.url;
    run.commit().answer("a", true);
    if (answerIsDropped) {
      run.readAll().url = unanswered;
    }
    Files.writeString(in.resolve("a"), "1\n".repeat(3 - lines), APPEND);
    run.start(2).readAll().commit();
    if (answerIsDropped) {
      assertThat(run.questions()).containsOnlyKeys("a");
      run.answer("a", true).readAll().commit();
    }
    assertThat(run.committed).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFileThatWasCalledARepeatMayGoBetweenTwoAttempts(int lines) throws IOException {
    follow(true, "");
    comeAndGo("1\n1\n");
    put("1\n".repeat(lines));
    run.commit().answer("a", false).readAll();
    bucket.delete("a");
    assertThat(run.start(2).readAll().commit().committed).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"new, 112", "repeat, 12", "rotated, 12"})
  void aBatchThatGrowsInPlaceAsks(String answer, String read) throws IOException {
    follow(false, "&repeats=new");
    put("1\n");
    run.readAll().commit();
    overwrite("1\n2\n");
    readOnce(10);
    assertThat(run.readAll().commit().problem()).contains("appended to", "repeats=rotated");
    assertThat(run.start(2).readAll().commit().committed).containsExactly("1");
    if (answer.equals("rotated")) {
      run.url = run.url.replace("=new", "=rotated");
      run.start(1);
    } else {
      run.answer("a", answer.equals("new"));
    }
    assertThat(String.join("", run.readAll().commit().committed)).isEqualTo(read);
    assertThat(run.questions()).isEmpty();
  }

  @Test
  void anInputThatHadRepeatsNewAtAnEarlierLevelReadsOnUntilItHasRunWithout() throws IOException {
    in = Files.createDirectory(root.resolve("in"));
    run = new Followers(in + "?follow=true&repeats=new");
    run.level = 6;
    put("1\n");
    run.start(1).readAll().commit().level = 8;
    for (String line : new String[] {"2\n", "3\n"}) {
      Files.writeString(in.resolve("a"), line, APPEND);
      run.start(2).readAll().commit();
    }
    assertThat(run.committed).containsExactly("1", "2", "3");
    assertThat(run.problem()).contains("since release 0.6.0", "repeats=rotated");
    run.url = run.url.replace("=new", "=rotated");
    run.start(1).readAll().commit().url = run.url.replace("=rotated", "=new");
    Files.writeString(in.resolve("a"), "4\n", APPEND);
    assertThat(run.start(1).readAll().commit().questions()).containsOnlyKeys("a");
  }

  @Test
  void aFileThatGrowsOrIsTouchedOrMovesWithItsFolderIsTheSame() throws IOException {
    follow(false, "&repeats=rotated");
    put("1\n");
    run.readAll().commit();
    Path file = Files.writeString(in.resolve("a"), "2\n", APPEND);
    run.readAll().commit();
    Files.setLastModifiedTime(file, FileTime.fromMillis(clock));
    assertThat(run.readAll().commit().questions()).isEmpty();
    run.close();
    Path old = Files.move(in, root.resolve("old"));
    Files.createDirectory(in);
    Files.copy(old.resolve("a"), file, COPY_ATTRIBUTES);
    assertThat(run.start(2).readAll().commit().committed).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource({"ask, false", "ask, true", "new, false", "new, true"})
  void aFileThatIsTouchedOrOverwrittenWithItsOwnBytesAsks(String repeats, boolean isNew)
      throws IOException {
    follow(false, "&repeats=" + repeats);
    put("1\n2\n");
    run.readAll().commit();
    for (int round = 1; round < 4; round++) {
      run.committed.clear();
      overwrite("1\n2\n");
      if (round > 1) {
        (round == 2 ? run : run.readAll()).start(round);
      }
      assertThat(run.readAll().commit().questions()).containsOnlyKeys("a");
      assertThat(run.start(2).readAll().commit().questions()).containsOnlyKeys("a");
      assertThat(run.answer("a", isNew).readAll().commit().questions()).isEmpty();
      assertThat(run.start(1).readAll().commit().committed).hasSize(isNew ? 2 : 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"ask, none, 12", "ask, new, 112", "new, none, 1", "new, new, 112", "new, repeat, 12"})
  void suchAFileMayGrow(String repeats, String answer, String read) throws IOException {
    follow(false, "&repeats=" + repeats);
    put("1\n");
    run.readAll().commit();
    overwrite("1\n");
    run.readAll().commit();
    Files.writeString(in.resolve("a"), "2\n", APPEND);
    if (!answer.equals("none")) {
      run.answer("a", answer.equals("new"));
    }
    assertThat(String.join("", run.readAll().commit().committed)).isEqualTo(read);
    assertThat(run.questions()).hasSize(read.equals("1") ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifRepeatsAreNewARestartDoesNotForgetThatAFileWasSeenCut(boolean isNew) throws IOException {
    follow(false, "&repeats=new");
    put("1\n");
    run.readAll().commit();
    overwrite("");
    assertThatThrownBy(run::readAll).hasMessageContaining("has changed");
    overwrite("1\n2\n");

    assertThat(run.start(2).readAll().commit().questions()).containsOnlyKeys("a");
    assertThat(String.join("", run.answer("a", isNew).readAll().commit().committed))
        .isEqualTo(isNew ? "112" : "12");
  }

  @Test
  void ifRepeatsAreNewAnEqualFileDoesNotPassForOneThatWasRotatedBeforeItsCommit()
      throws IOException {
    follow(false, "&repeats=new");
    put("1\n");
    run.readAll();
    Files.move(in.resolve("a"), in.resolve(".a"));
    put("1\n");
    assertThatThrownBy(run.start(1)::readAll).hasMessageContaining("lost=a ");
  }

  @Test
  void aFileIsOpenedOnceIfItsReaderFoundTheLastOfItsNameGone() throws IOException {
    follow(false, "");
    put("1\n");
    run.readAll().commit();
    Files.delete(in.resolve("a"));
    assertThat(run.tasks.getFirst().read(0, 10)).isEqualTo(Source.Status.GONE);
    put("2\n");
    assertThat(run.readAll().commit().committed).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, 30", "true, 1", "true, 30"})
  void anObjectThatIsCutInsideARowWaits(boolean csv, int generations) throws IOException {
    follow(true, "");
    run.encoding = csv ? new Encoding.Csv(',', "n") : null;
    run.start(1);
    String text = "";
    for (int n = 0; n < generations; n++) {
      // The longest is the last but one, which lies deep in the ledger if there are many.
      String last = n == Math.max(0, generations - 2) ? "123456789" : "" + (100 + n);
      String whole = csv ? "n\n1\n" + last + "\n" : "{\"n\":1}\n{\"n\":{\"m\":" + last + "}}\n";
      text = whole.length() > text.length() ? whole : text;
      comeAndGo(whole);
    }
    run.committed.clear();
    put(text.substring(0, text.length() - 2));
    assertThat(run.start(2).readAll().commit().committed).isEmpty();
    assertThat(run.questions()).containsOnlyKeys("a");
  }

  @Test
  void aWholeJsonObjectIsNoPartOfALongerOne() throws IOException {
    follow(true, "");
    for (int digits = 12; digits > 0; digits--) {
      comeAndGo("{\"n\":" + "1".repeat(digits) + "}");
    }
    assertThat(run.committed).hasSize(12);
  }

  @Test
  void shorterAndShorterRowsThatDifferAreNew() throws IOException {
    follow(true, "");
    run.encoding = new Encoding.Csv(',', "n");
    run.start(1);
    for (int digits = 30; digits > 0; digits--) {
      comeAndGo("n\n" + digits + "x".repeat(digits));
    }
    assertThat(run.committed).hasSize(60);
  }

  private void follow(boolean onS3, String options) throws IOException {
    in = Files.createDirectory(root.resolve("in"));
    run = new Followers(in + "?follow=true" + options);
    run.objects = onS3 ? bucket::open : null;
    run.start(1).commit();
  }

  private void put(String text) throws IOException {
    if (run.objects != null) {
      synchronized (bucket) {
        bucket.times.put("a", clock++);
        bucket.put("a", text);
      }
    } else {
      Path hidden = Files.writeString(root.resolve("next"), text);
      Files.setLastModifiedTime(hidden, FileTime.fromMillis(clock++));
      Files.move(hidden, in.resolve("a"), ATOMIC_MOVE);
    }
  }

  private void overwrite(String text) throws IOException {
    Path file = Files.writeString(in.resolve("a"), text);
    Files.setLastModifiedTime(file, FileTime.fromMillis(clock++));
  }

  private void comeAndGo(String text) throws IOException {
    put(text);
    run.readAll().commit();
    bucket.delete("a");
    run.commit();
  }

  /** Gives each reader a turn, with no listing first. */
  private void readOnce(int lines) throws IOException {
    for (Followers.Task task : run.tasks) {
      for (int partition : task.partitions()) {
        task.read(partition, lines);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true, ''", "true, 3", "false, ''", "false, 3"})
  void aCopyThatIsPutBackAfterATruncationIsReadOnOnce(boolean committed, String more)
      throws IOException {
    Path file = Files.writeString(root.resolve("a"), "1\n");
    run = new Followers(root + "?follow=true").start(1).readAll().commit();
    Files.writeString(file, "2\n", StandardOpenOption.APPEND);
    var _ = committed ? run.readAll().commit() : run.readAll();
    Files.writeString(file, "");
    assertThatThrownBy(run::readAll).hasMessageContaining("put it back");
    assertThatThrownBy(run.start(2)::readAll).hasMessageContaining("put it back");

    String whole = "1\n2\n" + (more.isEmpty() ? "" : more + "\n");
    Files.move(
        Files.writeString(root.resolve(".copy"), whole), file, StandardCopyOption.ATOMIC_MOVE);
    assertThat(run.start(1).readAll().commit().committed).isEqualTo(whole.lines().toList());
    assertThat(run.questions()).isEmpty();

    Files.move(
        Files.writeString(root.resolve(".copy"), whole), file, StandardCopyOption.ATOMIC_MOVE);
    assertThat(run.start(1).readAll().commit().questions()).containsOnlyKeys("a");
  }
}

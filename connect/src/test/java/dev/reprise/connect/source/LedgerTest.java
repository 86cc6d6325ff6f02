package dev.reprise.connect.source;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.Source;
import dev.reprise.store.Checked;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nothing that was read is forgotten, and nothing but an answer settles a file that is in doubt.
 */
class LedgerTest {
  /**
   * From a commit of release 0.4.0, with the time of its forgotten files moved to 1970. It had read
   * and forgotten "oldest", with the lines from 1 to 3. It had read "daily", from 100 to 199, and
   * "waits", from 300 to 309, of which half had come back. It followed "live", from 200 to 299.
   */
  private static final String SNAPSHOT_OF_040 =
      """
      {"operator":"in","index":0,"watermark":0,"runs":[],"staged":[],"events":0,"late":0,"drained":false,
       "positions":[{"partition":552,"name":"live","offset":400,"lines":100,"watermark":0,"idle":false,
         "note":"0 885806768 256 1042863023 0 1 5644345 1550977115 1799400572756 5644737 400 0 400 885806768 4 1930129877 8 -296415763/421:qt4tsn8204jy82vzs1f22arij7cew62nst5vxs5zyvg2oca3aoq3it9ssiajwv6axftx12g7soalgen5"}],
       "deleted":[{"name":"","offset":0,"note":"1000000","lines":0,"goneMillis":1799400565903},
        {"name":"daily","offset":400,"lines":100,"goneMillis":1799400575733,
         "note":"0 1833602292 256 242840073 0 1 5644333 1278625334 1799400572753 5644737 400 0 400 1833602292 4 287963372 8 1462961085/421:ykzx2fi9qo2160gosib5u4ngf25mtb8039fbv81huip55n4r1yho7lciq2375kxcnb1u4mrnb6saheta"},
        {"name":"waits","offset":40,"lines":10,"goneMillis":1799400575733,
         "note":"0 1210746532 40 1210746532 0 1 5644375 1712640383 1799400572758 5644737 40 0 40 1210746532 4 -1370563731 8 2049759858/43:99tu3s03q0rwqcte8004"},
        {"name":"waits","offset":0,"lines":0,"goneMillis":0,"note":"0 0 0 0 0 0 5644712 737293490 1799400577658 5644737 20 0 20 2086214904"}],
       "forgotten":[{"name":"digests","length":16,"crc32c":CRC}]}
      """;

  private static final String DIGEST_OF_OLDEST = "c38ad5ff8a0322ac0000000000000006";

  @TempDir Path in;
  private final TestBucket bucket = new TestBucket();
  private Followers run;
  private long clock = 2_000_000;

  @BeforeEach
  void follow() {
    run = new Followers(in + "?follow=true");
  }

  @AfterEach
  void close() throws IOException {
    run.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mondaysFileAsksAfterTuesdaysAndAnAnswerCountsOnce(boolean isNew) throws IOException {
    comeAndGo("export", lines(0, 10));
    comeAndGo("export", lines(10, 20));
    write("export", lines(0, 10));
    assertThat(run.readAll().commit().committed).hasSize(20);
    assertThat(run.problem()).contains("export in " + in, "reprise answer");

    assertThat(run.answer("export", isNew).readAll().commit().committed).hasSize(isNew ? 30 : 20);
    delete("export");
    write("export", lines(0, 10));
    assertThat(run.start(2).readAll().commit().questions()).containsOnlyKeys("export");
  }

  @Test
  void aSlowCopyWaitsHoweverManyFilesWentSince() throws IOException {
    run.url += "&replaced=grown";
    String whole = lines(0, 2_000);
    comeAndGo("first", whole);
    for (int round = 0; round < 2; round++) {
      for (int n = 0; n <= RecentlyDeleted.KEPT_BY_AN_INPUT; n++) {
        FileClock.deleteIfExists(in.resolve("0-" + n));
        write(round + "-" + n, "-" + round + n + "\n");
      }
      run.readAll().commit();
    }
    assertThat(run.snapshots.getFirst().deleted()).noneMatch(it -> it.name().equals("first"));
    write("first", whole.substring(0, 8_192));
    run.start(3).readAll().commit();
    Files.writeString(in.resolve("first"), whole.substring(8_192) + "2000\n", APPEND);
    assertThat(run.readAll().commit().committed).doesNotHaveDuplicates().endsWith("2000");
  }

  @Test
  void aFileThatAsksHoldsTheWatermarkForEver() throws IOException {
    run.idle = Duration.ofSeconds(1);
    comeAndGo("a", lines(0, 3));
    write("a", lines(0, 2));
    Followers.Task task = run.commit().tasks.getFirst();
    for (long days : List.of(0, 1, 1_000)) {
      int partition = task.partitions().iterator().next();
      assertThat(task.read(partition, 10, Duration.ofDays(days).toNanos()))
          .isEqualTo(Source.Status.WAITING);
    }
    assertThat(task.intake.idle()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRollbackDoesNotTurnAnEqualFileIntoTheOneThatItFollowed(boolean alwaysNew)
      throws IOException {
    run.url += alwaysNew ? "&repeats=new" : "";
    run.objects = bucket::open;
    bucket.put("a", "1\n");
    run.start(1).readAll().commit();
    bucket.delete("a");
    run.readAll();
    bucket.put("a", "1\n");
    run.readAll().start(2).readAll().commit();
    assertThat(run.committed).hasSize(alwaysNew ? 2 : 1);
    assertThat(run.questions()).hasSize(alwaysNew ? 0 : 1);
  }

  @Test
  void afterARollbackOneFileDoesNotPassForTwoEqualOnes() throws IOException {
    run.url += "&repeats=new";
    write("a", "1\n");
    run.start(1).readAll();
    FileClock.deleteOnceOlder(in.resolve("a"));
    run.readAll();
    write("a", "1\n");
    assertThatThrownBy(run.readAll().start(2)::readAll).hasMessageContaining("lost=a ");
  }

  @Test
  void anObjectThatDiffersOnlyInAnUnendedRowIsNew() throws IOException {
    run.url += "&replaced=grown";
    run.objects = bucket::open;
    for (int rows : List.of(1, 6)) {
      bucket.put("a", lines(101, 101 + rows).strip());
      run.start(1).readAll().commit();
    }
    bucket.delete("a");
    run.commit();
    bucket.put("a", "101\n102\n999999999");
    assertThat(run.readAll().commit().committed).hasSize(9);
  }

  /** S3 dates an upload in parts by its start, which may come before the last object's deletion. */
  @Test
  void anObjectIsNotTakenForTheLastBecauseItsUploadBeganEarly() throws IOException {
    run.objects = bucket::open;
    bucket.times.put("a", 2_000L);
    bucket.put("a", "1\n");
    run.start(1).readAll().commit();
    bucket.delete("a");
    run.commit();
    bucket.times.put("a", 3_000L);
    bucket.put("a", "1\n");
    assertThat(run.readAll().commit().questions()).containsOnlyKeys("a");
    bucket.put("a", "1\n2\n");
    assertThat(run.readAll().commit().problem()).contains("starts with all the bytes");
  }

  @Test
  void aFileIsComparedWithFewOfItsNamesGenerationsAndMissesNone() throws IOException {
    run.objects = bucket::open;
    run.start(1);
    int count = 3_000;
    for (int n = 0; n < count; n++) {
      bucket.put("a", "0\n0\n" + n);
      run.readAll();
      bucket.delete("a");
      run.readAll();
    }
    assertThat(run.commit().committed).hasSize(3 * count);
    Followers.Task task = run.start(2).commit().start(1).tasks.getFirst();
    for (int n = 0; n < count; n += 97) {
      bucket.put("a", "0\n0\n" + n);
      var file = new FileScan(task.source, "a", ("0\n0\n" + n).length());
      assertThat(task.ledger.earlier("a", file::trail).generations()).hasSizeLessThan(30);
      assertThat(Likeness.of(file, null, task.ledger).extended()).isNotNull();
    }
  }

  @Test
  void theTasksOfANodeShareOneListingOfABucketForABarrier() throws IOException {
    run.objects = bucket::open;
    bucket.put("a", "1\n");
    run.start(16).barrierCameAt = System.nanoTime();
    run.commit();
    // A round in the background may have made it.
    assertThat(bucket.listings).hasValueLessThanOrEqualTo(1);
    assertThat(run.snapshots).flatMap(TaskSnapshot::positions).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void allThatRelease040KnewIsKept(int parallelism) throws IOException {
    run.url += "&replaced=grown";
    carryOnFrom040();
    write("waits", lines(300, 305));
    run.start(parallelism).readAll().commit().start(2);
    write("oldest", lines(1, 5));
    write("daily", lines(100, 150));
    Files.setLastModifiedTime(write("renamed", lines(1, 4)), FileTime.fromMillis(1_000_000));
    assertThat(run.readAll().commit().committed).containsExactly("300");
    assertThat(run.questions()).containsOnlyKeys("waits", "oldest", "daily", "renamed");

    Files.writeString(in.resolve("waits"), lines(305, 311), APPEND);
    assertThat(run.readAll().commit().committed).containsExactly("300", "310");
    run.answer("oldest", false).answer("renamed", false).readAll().commit();
    assertThat(run.committed).containsExactly("300", "310", "4");
    delete("renamed");
    Files.writeString(in.resolve("daily"), lines(900, 910), APPEND);
    assertThat(run.readAll().commit().committed).hasSize(3 + 60);
    assertThat(run.questions()).isEmpty();
  }

  @Test
  void aFileThatWaitedInRelease040IsStillOwed() throws IOException {
    carryOnFrom040();
    assertThatThrownBy(run.start(2)::commit).hasMessageContaining("lost=waits ");
  }

  @Test
  void aFileThatRelease030DeletedWaitsUntilItIsWholeAndIsReadOn() throws IOException {
    run.url += "&replaced=grown";
    comeAndGo("a", lines(0, 100));
    write("a", lines(0, 60));
    run.asOfRelease030().start(2).readAll().commit();
    Files.writeString(in.resolve("a"), lines(60, 101), APPEND);
    assertThat(run.readAll().commit().committed).isEqualTo(lines(0, 101).lines().toList());
  }

  private void carryOnFrom040() throws IOException {
    byte[] page = HexFormat.of().parseHex(DIGEST_OF_OLDEST);
    run.store.put("digests", ByteBuffer.wrap(page));
    run.snapshots =
        List.of(
            Json.MAPPER.readValue(
                SNAPSHOT_OF_040.replace("CRC", "" + Checked.crc32c(page)), TaskSnapshot.class));
    write("live", lines(200, 301));
  }

  private static String lines(int from, int to) {
    return IntStream.range(from, to).mapToObj(n -> n + "\n").collect(joining());
  }

  /** The clock that dates files is too coarse to tell these steps apart. */
  private Path write(String name, String text) throws IOException {
    return Files.setLastModifiedTime(
        Files.writeString(in.resolve(name), text), FileTime.fromMillis(clock++));
  }

  private void comeAndGo(String name, String text) throws IOException {
    write(name, text);
    run.start(1).readAll().commit();
    delete(name);
  }

  private void delete(String name) throws IOException {
    FileClock.deleteOnceOlder(in.resolve(name));
    run.commit();
  }
}

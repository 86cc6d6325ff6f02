package dev.reprise.incident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.reprise.incident.fetch.BundleFetcher;
import dev.reprise.incident.search.Finder;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.StagedPart;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Logs of many segments. In epoch 2 the ledger's consumer is not captured. Epoch 3 starts with a
 * backlog.
 */
@Tag("slow")
class IndexTest {
  @TempDir static Path dir;
  private static Recording run;
  private static Store counted;
  private static final AtomicLong bytesRead = new AtomicLong();

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1).start(2, Recording.ALL);
    for (int i = 0; i < 60; i++) {
      run.pause().feed(5000, 100_000);
    }
    run.commit();
    run.start(2, Set.of("ledger")).feed(40_000, 100_000).commit().stop();
    run.feed(150_000, 100_000).start(2, Recording.ALL).commit().stop();
    counted =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(run.store, arguments);
                  if (method.getName().equals("read")) {
                    bytesRead.addAndGet(result instanceof byte[] all ? all.length : (int) result);
                  }
                  return result;
                });
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static List<String> replay(Selection selection) throws Exception {
    Path file = dir.resolve("slice.bundle");
    BundleFetcher.fetch(counted, Recording.NAME, selection, file, Progress.NONE);
    var printed = new ByteArrayOutputStream();
    Verdict verdict = Replay.run(file, null, printed);
    assertThat(verdict.exitCode()).as("%s", verdict).isZero();
    return printed.toString(UTF_8).lines().toList();
  }

  /** Finds and replays some lines, and returns the fewest bytes that each of the two steps read. */
  private static List<Long> findAndReplay(long epoch, String operator, Random random)
      throws Exception {
    int task = random.nextInt(2);
    List<String> lines = run.output(epoch, operator, task).lines().toList();
    long finding = Long.MAX_VALUE;
    long fetching = Long.MAX_VALUE;
    for (int place :
        List.of(0, lines.size() - 1, lines.size() / 2 + random.nextInt(lines.size() / 2))) {
      var query =
          new Finder.Query(
              lines.get(place),
              Instant.ofEpochMilli(epoch * Recording.EPOCH_MILLIS - 1_000_000),
              100);
      List<Finder.Match> found = new ArrayList<>();
      bytesRead.set(0);
      Finder.find(counted, Recording.NAME, query, found::add);
      finding = Math.min(finding, bytesRead.getAndSet(0));
      assertThat(found).isNotEmpty().allMatch(match -> match.line().equals(query.text()));
      assertThat(replay(new Selection.Output(found.getFirst().id())))
          .contains(query.text())
          .hasSizeLessThan(1100);
      fetching = place == 0 ? fetching : Math.min(fetching, bytesRead.get());
    }
    return List.of(finding, fetching);
  }

  private static long outputBytes(long epoch) {
    return run.history.epoch(epoch).orElseThrow().sizes().outputBytes();
  }

  @Test
  void aWholeLineIsFoundAndReplayedFromASmallPartOfItsEpoch() throws Exception {
    for (String operator : List.of("in", "ledger", "branches", "turnover")) {
      List<Long> bytes = findAndReplay(1, operator, new Random(1));
      assertThat(bytes.getFirst()).as("finding in %s", operator).isLessThan(outputBytes(1) / 10);
      assertThat(bytes.getLast()).as("fetching from %s", operator).isLessThan(outputBytes(1) / 5);
    }
  }

  @Test
  void anEpochUnderABacklogIsReadAsSparingly() throws Exception {
    for (String operator : List.of("ledger", "branches")) {
      List<Long> bytes = findAndReplay(3, operator, new Random(3));
      assertThat(bytes.getFirst()).as("finding in %s", operator).isLessThan(outputBytes(3) / 10);
      assertThat(bytes.getLast()).as("fetching from %s", operator).isLessThan(outputBytes(3) / 5);
    }
  }

  @Test
  void aKeyHasEveryOneOfItsEvents() throws Exception {
    var random = new Random(2);
    List<String> lines = new ArrayList<>();
    for (int epoch = 1; epoch <= 3; epoch++) {
      lines.addAll(
          (run.output(epoch, "ledger", 0) + run.output(epoch, "ledger", 1)).lines().toList());
    }
    for (int i = 0; i < 4; i++) {
      byte[] line = lines.get(random.nextInt(lines.size())).getBytes(UTF_8);
      String account = Json.parse(line, Bank.Posted.class).account();
      assertThat(replay(new Selection.Key("ledger", 1, 3, account)))
          .isEqualTo(lines.stream().filter(it -> it.contains('"' + account + '"')).toList());
    }
    assertThat(replay(new Selection.Key("branches", 1, 1, "b7")))
        .isEqualTo(
            (run.output(1, "branches", 0) + run.output(1, "branches", 1))
                .lines()
                .filter(it -> it.contains("\"b7\""))
                .toList());
  }

  @Test
  void damageInARangeOfStagedOutputIsNotTakenForADivergence() throws Exception {
    StagedPart part = run.staged(1, "branches", 0).getFirst();
    byte[] whole = run.store.read(part.object().name());
    byte[] flipped = whole.clone();
    int start = (int) part.object().start();
    int at = start + (int) part.object().length() / 2;
    flipped[at] ^= 1;
    long line = new String(whole, start, at - start, UTF_8).chars().filter(c -> c == '\n').count();
    run.store.put(part.object().name(), ByteBuffer.wrap(flipped));
    try {
      assertThatExceptionOfType(CannotVerify.class)
          .isThrownBy(() -> run.fetch(new Selection.Output("branches.0.a1.e1.r0." + line)))
          .withMessageContaining("checksum");
    } finally {
      run.store.put(part.object().name(), ByteBuffer.wrap(whole));
    }
  }
}

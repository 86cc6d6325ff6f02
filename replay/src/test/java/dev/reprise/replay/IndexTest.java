package dev.reprise.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.reprise.replay.sample.Bank;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.StagedPart;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logs of many segments. In epoch 2 the ledger's consumer is not captured. */
class IndexTest {
  @TempDir static Path dir;
  private static Recording run;
  private static Store counted;
  private static final AtomicLong bytesRead = new AtomicLong();

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1).start(2, Recording.ALL).feed(300_000, 100_000).commit();
    run.start(2, Set.of("ledger")).feed(40_000, 100_000).commit().stop();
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
    Fetcher.fetch(counted, Recording.NAME, selection, file, Progress.NONE);
    var printed = new ByteArrayOutputStream();
    Verdict verdict = Replay.run(file, null, printed);
    assertThat(verdict.exitCode()).as("%s", verdict).isZero();
    return printed.toString(UTF_8).lines().toList();
  }

  private static long outputBytes() {
    return run.history.epoch(1).orElseThrow().sizes().outputBytes();
  }

  @Test
  void aWholeLineIsFoundAndReplayedFromASmallPartOfItsEpoch() throws Exception {
    var random = new Random(1);
    for (String operator : Recording.ALL) {
      int task = random.nextInt(2);
      List<String> lines = run.output(1, operator, task).lines().toList();
      for (int place :
          List.of(0, lines.size() - 1, random.nextInt(lines.size()), lines.size() / 2)) {
        String line = lines.get(place);
        List<Finder.Match> found = new ArrayList<>();
        bytesRead.set(0);
        Finder.find(counted, Recording.NAME, new Finder.Query(line, null, 100), found::add);
        assertThat(bytesRead).as("finding %s", line).hasValueLessThan(outputBytes() / 20);
        String id =
            found.stream()
                .map(Finder.Match::id)
                .filter(
                    it -> it.startsWith(operator + "." + task + ".") && it.endsWith("." + place))
                .findAny()
                .orElseThrow();

        bytesRead.set(0);
        assertThat(replay(new Selection.Output(id))).contains(line).hasSizeLessThan(1100);
        assertThat(bytesRead).as("fetching %s", line).hasValueLessThan(outputBytes() / 5);
      }
    }
  }

  @Test
  void aKeyHasEveryOneOfItsEvents() throws Exception {
    var random = new Random(2);
    List<String> lines = new ArrayList<>();
    for (int epoch = 1; epoch <= 2; epoch++) {
      lines.addAll(
          (run.output(epoch, "ledger", 0) + run.output(epoch, "ledger", 1)).lines().toList());
    }
    for (int i = 0; i < 12; i++) {
      byte[] line = lines.get(lines.size() - 1 - random.nextInt(100_000)).getBytes(UTF_8);
      String account = Json.parse(line, Bank.Posted.class).account();
      assertThat(replay(new Selection.Key("ledger", 1, 2, account)))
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
    int at = whole.length / 2;
    flipped[at] ^= 1;
    long line = new String(whole, 0, at, UTF_8).chars().filter(c -> c == '\n').count();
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

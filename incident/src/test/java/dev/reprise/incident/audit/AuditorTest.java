package dev.reprise.incident.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.incident.Recording;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.replay.verify.Verdict.Outcome;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.TaskSnapshot;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditorTest {
  @TempDir Path dir;
  private final List<Verdict> verdicts = new ArrayList<>();

  private Auditor.Summary audit(Recording run) throws CannotVerify {
    verdicts.clear();
    return Auditor.audit(run.store, Recording.NAME, verdicts::add);
  }

  @Test
  void everyListedTaskIsReplayedAndTheStoreIsOnlyRead() throws Exception {
    try (var run = new Recording(dir, 1).start(4, Recording.ALL)) {
      run.feed(2000, 200).commit().feed(2000, 200).commit();
      run.start(3, Set.of("in", "branches")).feed(1000, 200).commit();
      run.start(2, Set.of()).feed(100, 200).commit().stop();
      List<Store.Listed> before = run.store.list("", "");
      Auditor.Summary summary = audit(run);
      assertThat(summary.verdict()).as("%s", verdicts).isEqualTo(Outcome.IDENTICAL);
      assertThat(summary.identical()).isEqualTo(16 + 16 + 6);
      assertThat(summary.gaps()).isEqualTo(2);
      assertThat(run.store.list("", "")).isEqualTo(before);
    }
  }

  @Test
  void nothingToAuditIsNotAPass() throws Exception {
    try (var run = new Recording(dir, 2).start(1, Set.of())) {
      assertThat(audit(run.feed(10, 5).commit()).exitCode()).isEqualTo(3);
    }
  }

  @Test
  void codeThatIsNotDeterministicDiverges() throws Exception {
    try (var run = new Recording(dir, 3, Bank.Unrepeatable.class).start(1, Recording.ALL)) {
      Auditor.Summary summary = audit(run.feed(100, 5).commit());
      assertThat(summary.exitCode()).isEqualTo(1);
      assertThat(verdicts)
          .filteredOn(verdict -> verdict.verdict() != Outcome.IDENTICAL)
          .extracting(verdict -> verdict.divergence().task() + verdict.divergence().event())
          .containsExactly("branches[0]0");
    }
  }

  /** Its heap is small, and holds several blocks of each log that it reads. */
  @Test
  void aSampleOfAWidePipelineReadsFewOfItsLogs() throws Exception {
    try (var run = new Recording(dir, 6).start(32, Recording.ALL)) {
      run.feed(400, 50).commit().stop();
      var reads = new AtomicInteger();
      InvocationHandler counting =
          (_, method, arguments) -> {
            if (method.getName().equals("read") && arguments[0].toString().contains("LOG")) {
              reads.incrementAndGet();
            }
            try {
              return method.invoke(run.store, arguments);
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          };
      Class<?>[] types = {Store.class};
      var store = (Store) Proxy.newProxyInstance(getClass().getClassLoader(), types, counting);
      List<Sampler.Sampled> samples = new ArrayList<>();

      Sampler.sample(store, Recording.NAME, 1, samples::add);

      assertThat(samples).isNotEmpty().allMatch(it -> it.events() > 0 && it.divergence() == null);
      assertThat(reads).hasValueBetween(1, 50);
    }
  }

  @Test
  void aSampleSkipsAnOperatorThatWouldWriteAFileAndTakesTheOthers() throws Exception {
    try (var run = new Recording(dir, 6, Bank.Journaling.class).start(1, Recording.ALL)) {
      run.feed(100, 5).commit().stop();
      Files.delete(Bank.Journaling.FILE);
      List<Sampler.Sampled> samples = new ArrayList<>();
      Sampler.sample(run.store, Recording.NAME, 1, samples::add);

      assertThat(Bank.Journaling.FILE).doesNotExist();
      assertThat(samples).allMatch(it -> it.divergence() == null).anyMatch(it -> it.events() > 0);
      assertThat(samples)
          .filteredOn(it -> it.skipped() != null)
          .extracting(it -> it.operator() + ": " + it.skipped())
          .containsExactly(
              "branches: its code may do I/O: it calls java.nio.file.Files.writeString");
    }
  }

  @Test
  void aDamagedOrMissingLogOrOutputOrJarCannotVerify() throws Exception {
    try (var run = new Recording(dir, 4).start(2, Recording.ALL)) {
      run.feed(300, 50).commit().stop();
      var random = new Random(4);
      for (Store.Listed object : run.store.list(Layout.pipeline(Recording.NAME), "")) {
        String name = object.name();
        if (name.contains("/LOG-") || name.contains("/OUTPUT-") || name.endsWith(".jar")) {
          byte[] whole = run.store.read(name);
          for (int i = 0; i < (name.contains("/LOG-") ? 10 : 1); i++) {
            byte[] flipped = whole.clone();
            flipped[random.nextInt(whole.length)] ^= 1;
            run.store.put(name, ByteBuffer.wrap(flipped));
            assertThat(audit(run).exitCode()).as("%s: %s", name, verdicts).isEqualTo(3);
          }
          run.store.delete(name);
          assertThat(audit(run).exitCode()).as("without %s", name).isEqualTo(3);
          run.store.put(name, ByteBuffer.wrap(whole));
        }
      }
      assertThat(audit(run).exitCode()).isZero();
    }
  }

  @Test
  void productionOutputThatIsLeftOverDiverges() throws Exception {
    try (var run = new Recording(dir, 5).start(1, Recording.ALL)) {
      run.feed(100, 5).commit().stop();
      var epoch = run.history.epoch(1).orElseThrow();
      ByteBuffer line = ByteBuffer.wrap("{\"extra\":1}\n".getBytes(UTF_8));
      run.store.put("extra", line);
      List<TaskSnapshot> snapshots = new ArrayList<>();
      for (TaskSnapshot task : run.manifest.snapshots(epoch)) {
        List<StagedPart> staged = new ArrayList<>(task.staged());
        if (task.operator().equals("branches")) {
          staged.add(new StagedPart("running", 0, Checked.describe("extra", line), 1));
        }
        snapshots.add(
            new TaskSnapshot(
                task.operator(),
                0,
                task.watermark(),
                task.positions(),
                task.runs(),
                staged,
                task.events(),
                0,
                false));
      }
      run.rewriteManifest(
          new Entry.EpochCommitted(1, 1, 0, snapshots), run.manifest.capture(epoch));

      assertThat(audit(run).diverged()).isEqualTo(1);
      assertThat(verdicts.toString()).contains("the replay left out an output", "{\"extra\":1}");
    }
  }
}

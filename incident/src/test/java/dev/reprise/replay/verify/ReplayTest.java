package dev.reprise.replay.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.incident.Recording;
import dev.reprise.incident.keep.Transcript;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.OutputId;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.describe.Divergence;
import dev.reprise.replay.describe.Divergence.Kind;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Fault;
import dev.reprise.replay.verify.Verdict.Outcome;
import dev.reprise.state.Cell;
import dev.reprise.store.Json;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class ReplayTest {
  private static final Map<Fault, Kind> KINDS =
      Map.of(
          Fault.CHANGED_VALUE, Kind.OUTPUT,
          Fault.DROPPED_OUTPUT, Kind.MISSING_OUTPUT,
          Fault.EXTRA_OUTPUT, Kind.EXTRA_OUTPUT,
          Fault.SWAPPED_OUTPUTS, Kind.OUTPUT,
          Fault.STATE_ALONE, Kind.STATE,
          Fault.TIMER_ALONE, Kind.STATE,
          Fault.THROWS, Kind.EXCEPTION);

  @TempDir static Path dir;
  private static Recording run;
  private static Path ledger;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1).start(3, Recording.ALL);
    for (int epoch = 1; epoch <= 3; epoch++) {
      run.feed(1500, 200).commit();
    }
    ledger = run.stop().fetch(new Selection.Task("ledger", 2, 3, 1));
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static Verdict replay(Path bundle, PipelineDefinition code) throws CannotVerify {
    return Transcript.of(bundle, () -> code).verdict();
  }

  @Test
  void everyTaskReplaysAndPrintsWhatItsSinkWrote() throws Exception {
    for (String operator : Recording.ALL) {
      for (int task = 0; task < 3; task++) {
        var printed = new ByteArrayOutputStream();
        Verdict verdict =
            Replay.run(run.fetch(new Selection.Task(operator, 2, 3, task)), null, printed);
        assertThat(verdict.verdict()).as("%s", verdict).isEqualTo(Outcome.IDENTICAL);
        assertThat(verdict.scope()).isEqualTo(operator + "[" + task + "] in bank, epochs 2..3");
        assertThat(verdict.events()).isPositive();
        assertThat(printed.toString(UTF_8))
            .isEqualTo(run.output(2, operator, task) + run.output(3, operator, task));
      }
    }
  }

  /** Where a payment stands in production's order, worked out from the sink's lines alone. */
  private record Place(long id, String account, long epoch, long event) {}

  private static List<Place> places() throws Exception {
    List<Place> places = new ArrayList<>();
    for (long epoch = 2; epoch <= 3; epoch++) {
      long event = 0;
      for (String line : run.output(epoch, "ledger", 1).lines().toList()) {
        Bank.Posted posted = Json.parse(line.getBytes(UTF_8), Bank.Posted.class);
        if (posted.entry().equals("opening")) {
          places.add(new Place(posted.id(), posted.account(), epoch, event));
        } else {
          event++;
        }
      }
    }
    return places;
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void aFaultDivergesAtItsOwnEventInATaskAndInAKey(Fault fault) throws Exception {
    List<Place> places = places();
    for (int seed = 0; seed < 12; seed++) {
      int index = new Random(seed * 31L + fault.name().hashCode()).nextInt(places.size());
      Place place = places.get(seed == 0 ? 0 : seed == 1 ? places.size() - 1 : index);
      for (Path bundle :
          List.of(ledger, run.fetch(new Selection.Key("ledger", 2, 3, place.account)))) {
        Verdict verdict = replay(bundle, new Bank(fault, place.id));
        assertThat(verdict.exitCode()).as("seed %d: %s", seed, verdict).isEqualTo(1);
        Divergence found = verdict.divergence();
        assertThat(List.<Object>of(found.kind(), found.epoch(), found.event(), found.key()))
            .as("seed %d: %s", seed, verdict)
            .containsExactly(KINDS.get(fault), place.epoch, place.event, '"' + place.account + '"');
        assertThat(found.input()).startsWith("{\"id\":" + place.id + ",");
      }
    }
  }

  @Test
  void aDivergenceShowsBothSidesBytesAndFields() throws Exception {
    Divergence found =
        replay(ledger, new Bank(Fault.CHANGED_VALUE, places().get(9).id)).divergence();
    assertThat(found.production().bytes()).isNotEqualTo(found.replay().bytes());
    assertThat(found.fields()).hasSize(1);
    Divergence.Field total = found.fields().getFirst();
    assertThat(total.path()).isEqualTo("total");
    assertThat(Long.parseLong(total.replay())).isEqualTo(Long.parseLong(total.production()) + 1);
  }

  @Test
  void aDivergenceOfStateShowsBothStates() throws Exception {
    String id = run.find("{\"id\":500,\"account\"").getFirst().id();
    Path task = run.fetch(new Selection.Task("ledger", 1, 1, OutputId.parse(id).task()));
    Verdict verdict = Replay.run(task, Recording.jar(dir, Bank.Recounted.class), null);
    assertThat(verdict.divergence().fields())
        .extracting(Divergence.Field::path)
        .containsExactly("state.payments");
  }

  @Test
  void aFlippedByteOrATruncationAnywhereCannotVerify() throws Exception {
    byte[] whole = Files.readAllBytes(ledger);
    Path jar = Recording.jar(dir, Bank.Fixed.class);
    Path damaged = dir.resolve("damaged.bundle");
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed * 7919L);
      int at = random.nextInt(whole.length);
      byte[] bytes = seed % 2 == 0 ? Arrays.copyOf(whole, at) : whole.clone();
      if (seed % 2 == 1) {
        bytes[at] ^= (byte) (1 + random.nextInt(255));
      }
      var printed = new ByteArrayOutputStream();
      Verdict verdict =
          Replay.run(Files.write(damaged, bytes), seed % 3 == 0 ? jar : null, printed);
      assertThat(verdict.exitCode()).as("seed %d", seed).isEqualTo(3);
      assertThat(printed.size()).isZero();
    }
  }

  private static List<Frame> frames(Path file) throws Exception {
    List<Frame> frames = new ArrayList<>();
    try (Bundle bundle = Bundle.open(file);
        Tape tape = bundle.tape()) {
      for (Frame frame; (frame = tape.next()) != null; ) {
        frames.add(frame);
      }
    }
    return frames;
  }

  /** Replays a copy of a bundle that has valid checksums and other frames. */
  private static Verdict replayWith(Path file, List<Frame> frames, boolean keepState)
      throws Exception {
    Path rewritten = dir.resolve("rewritten.bundle");
    try (Bundle bundle = Bundle.open(file);
        var out = new BundleWriter(rewritten)) {
      for (Frame frame : frames) {
        out.add(frame);
      }
      List<Cell> cells = new ArrayList<>();
      bundle.forEachCell(cells::add);
      for (Cell cell : keepState ? cells : List.<Cell>of()) {
        out.add(cell);
      }
      out.commit(bundle.contents(), bundle.code());
    }
    return Replay.run(rewritten, null, null);
  }

  @Test
  void aBundleThatLacksAnyFrameWithEventsOrChecksNeverPasses() throws Exception {
    Path key = run.fetch(new Selection.Key("ledger", 2, 3, places().getFirst().account));
    List<Frame> frames = frames(key);
    assertThat(replayWith(key, frames, true).exitCode()).isZero();
    for (int i = 0; i < frames.size(); i++) {
      List<Frame> rest = new ArrayList<>(frames);
      Frame lost = rest.remove(i);
      if (!(lost instanceof Step step) || step.events() > 0) {
        assertThat(replayWith(key, rest, true).exitCode()).as("%s", lost).isNotZero();
      }
    }
  }

  @Test
  void stateThatIsNotInABundleIsNotTakenForAbsent() throws Exception {
    Path key = run.fetch(new Selection.Key("ledger", 2, 3, places().getFirst().account));
    for (Verdict verdict :
        List.of(replayWith(key, frames(key), false), replayWith(key, frames(ledger), true))) {
      assertThat(verdict.verdict()).isEqualTo(Outcome.CANNOT_VERIFY);
      assertThat(verdict.detail()).contains("is not in this bundle");
    }
  }

  @Test
  void aTimerThatOnlyTheFixSetsStillFires() throws Exception {
    PipelineDefinition alarmed =
        pipeline ->
            pipeline
                .read("in", Bank.Posted.class)
                .untimed()
                .keyBy(Bank.Posted::branch)
                .process(
                    "branches",
                    Long.class,
                    String.class,
                    (entry, state, out) -> state.wakeAt(1_800),
                    (branch, state, out) -> out.emit(branch + " at " + state.time()))
                .writeTo("alarms");
    Path key = run.fetch(new Selection.Key("branches", 1, 2, "b3"));
    assertThat(Transcript.of(key, () -> alarmed).outputs())
        .extracting(Transcript.Output::json)
        .contains("\"b3 at 1800\"");
  }

  record WiderPayment(long id, String account, long ts, long amount, @Nullable String note) {}

  record WiderBalance(@Nullable String owner, long total, long payments) {}

  record WiderPosted(long id, long total, @Nullable String note) {}

  private static void defineWider(Pipeline pipeline) {
    pipeline
        .read("in", WiderPayment.class)
        .eventTime(WiderPayment::ts, Duration.ofMillis(50))
        .keyBy(WiderPayment::account)
        .process(
            "ledger",
            WiderBalance.class,
            WiderPosted.class,
            (payment, state, out) -> {
              var before = state.orElse(new WiderBalance(null, 0, 0));
              var after = state.set(new WiderBalance("x", before.total + payment.amount, 0));
              state.wakeAt(payment.ts + 300);
              out.emit(new WiderPosted(payment.id, after.total, payment.note));
            },
            (account, state, out) -> state.remove())
        .writeTo("posted");
  }

  @Test
  void codeWhoseRecordsGainedAndLostFieldsReadsProductionsInputAndState() throws Exception {
    List<String> expected = new ArrayList<>();
    for (String line : (run.output(2, "ledger", 1) + run.output(3, "ledger", 1)).lines().toList()) {
      Bank.Posted posted = Json.parse(line.getBytes(UTF_8), Bank.Posted.class);
      if (posted.entry().equals("closing")) {
        expected.add(
            "{\"id\":%d,\"total\":%d,\"note\":null}".formatted(posted.id(), posted.total()));
      }
    }
    Transcript wider = Transcript.of(ledger, () -> ReplayTest::defineWider);
    assertThat(wider.verdict().verdict()).isEqualTo(Outcome.DIVERGED);
    assertThat(wider.outputs()).extracting(Transcript.Output::json).isEqualTo(expected);
  }

  /** {@link Bank.Posted} with two names exchanged, so the same bytes mean something else. */
  record Mislabelled(long total, String account, String branch, String entry, long id) {}

  record Renamed(long id, String account, String branch, String entry, long total) {}

  /** The ledger as it was, but for the type of what it sends on. */
  private static final class Resending<R> extends Bank {
    private final Class<R> type;
    private final Function<Posted, R> convert;

    Resending(Class<R> type, Function<Posted, R> convert) {
      this.type = type;
      this.convert = convert;
    }

    @Override
    protected void sendOn(KeyedFlow<String, Posted> byBranch) {
      byBranch
          .mapValues(type, convert)
          .process("branches", Long.class, Long.class, (_, _, _) -> {});
    }
  }

  @Test
  void theSameBytesOnAnEdgeMatchOnlyIfTheyMeanTheSame() throws Exception {
    var mislabelled =
        new Resending<>(
            Mislabelled.class,
            it -> new Mislabelled(it.id(), it.account(), it.branch(), it.entry(), it.total()));
    Verdict verdict = replay(ledger, mislabelled);
    assertThat(verdict.verdict()).isEqualTo(Outcome.DIVERGED);
    assertThat(verdict.divergence().fields())
        .extracting(Divergence.Field::path)
        .containsExactlyInAnyOrder("value.id", "value.total");

    var renamed =
        new Resending<>(
            Renamed.class,
            it -> new Renamed(it.id(), it.account(), it.branch(), it.entry(), it.total()));
    assertThat(replay(ledger, renamed).verdict()).isEqualTo(Outcome.IDENTICAL);
  }

  @Test
  void codeThatLeavesItsThreadInterruptedStillReplays() throws Exception {
    var interrupting =
        new Bank() {
          @Override
          protected long quietMillis() {
            Thread.currentThread().interrupt();
            return super.quietMillis();
          }
        };
    assertThat(replay(ledger, interrupting).verdict()).isEqualTo(Outcome.IDENTICAL);
    assertThat(Thread.interrupted()).isFalse();
  }

  @Test
  void codeWithoutTheOperatorOrAMissingFileCannotVerify() throws Exception {
    assertThat(Replay.run(dir.resolve("none"), null, null).detail()).endsWith("none is missing");
    assertThat(Replay.run(ledger, ledger, null).exitCode()).isEqualTo(3);
    assertThat(Replay.run(ledger, Recording.jar(dir, Bank.Unborn.class), null).detail())
        .endsWith("constructor threw java.lang.IllegalStateException: no settings");
    Path turnover = run.fetch(new Selection.Task("turnover", 1, 1, 0));
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> replay(turnover, ReplayTest::defineWider))
        .withMessageContaining("no operator is called 'turnover'");
  }
}

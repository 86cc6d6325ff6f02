package dev.reprise.replay.verify;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.effects.code.Reloaded;
import dev.reprise.incident.Recording;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.incident.keep.Transcript;
import dev.reprise.replay.Answers;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Fixes;
import dev.reprise.replay.sample.Tardy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where a fix's records enter the order that production merged from three channels. */
@Tag("slow")
class SpliceTest {
  @TempDir static Path dir;
  @TempDir Path project;
  private static Recording run;
  private static Path chain;
  private static List<Entry> was;
  private static List<Entry> is;
  private static List<Entry> sent;

  /** A record for the busy branch; {@code task} is the ledger's that sent it. */
  private record Entry(long id, String entry, long total, long time, int task) {
    /** Equal for a record and what a fix changes it to. */
    List<Object> place() {
      return List.of(id, entry.equals("opening"));
    }
  }

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1).start(3, Recording.ALL);
    run.feed(1500, 40).commit().feed(1500, 40).commit().stop();
    String last =
        run.find("\"branch\":\"busy\",\"total\"").stream()
            .filter(it -> it.epoch() == 2 && it.operator().equals("branches"))
            .toList()
            .getLast()
            .id();
    chain = run.fetch(new Selection.Chain(last, null, Selection.Chain.Width.CHEAP));
    was = fed(Bank::new, new ArrayList<>());
    sent = new ArrayList<>();
    is = fed(Fixes.Mixed::new, sent);
  }

  private static List<Entry> fed(Supplier<PipelineDefinition> code, List<Entry> sent)
      throws Exception {
    Map<Bytes, Entry> byBytes = new HashMap<>();
    List<Entry> fed = new ArrayList<>();
    try (Bundle bundle = Bundle.open(chain);
        var scratch = new Scratch();
        ChainParts parts = ChainParts.of(bundle, scratch);
        var rerun = new Rerun(parts, code, scratch, Rerun.NO_STATES)) {
      for (Rerun.Round round; (round = rerun.next()) != null; ) {
        for (HandledEvent event : round.played()) {
          for (LogEntry.Output output : event.event().outputs()) {
            JsonNode json = Trees.of(event.writes().output(output));
            if (event.route(output).target().equals("branches")
                && json.get("key").asText().equals("busy")) {
              sent.add(
                  new Entry(
                      json.at("/value/id").asLong(),
                      json.at("/value/entry").asText(),
                      json.at("/value/total").asLong(),
                      json.get("time").asLong(),
                      event.log().task()));
              byBytes.put(output.records(), sent.getLast());
            }
          }
          if (event.log().operator().equals("branches")) {
            fed.add(byBytes.get(event.event().input()));
          }
        }
      }
    }
    return fed;
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static boolean isAdded(Entry entry) {
    return entry.entry.equals("extra")
        || was.stream().noneMatch(it -> it.place().equals(entry.place()));
  }

  @Test
  void productionsCodeGetsProductionsOrder() {
    assertThat(Replay.run(chain, null, null).exitCode()).isZero();
    assertThat(was)
        .doesNotContainNull()
        .hasSizeGreaterThan(2000)
        .extracting(Entry::task)
        .contains(0, 1, 2);
  }

  @Test
  void changedRecordsKeepTheirPlacesAndRemovedOnesLeaveThem() {
    assertThat(is.stream().filter(it -> !isAdded(it)).map(Entry::place))
        .containsExactlyElementsOf(
            was.stream()
                .filter(it -> it.id % 10 != 1 || it.entry.equals("opening"))
                .map(Entry::place)
                .toList());
    assertThat(is).extracting(Entry::entry).contains("changed", "extra", "moved");
  }

  @Test
  void eachChannelDeliversAllThatTheFixSentInOrder() {
    assertThat(is.stream().collect(groupingBy(Entry::task)))
        .isEqualTo(sent.stream().collect(groupingBy(Entry::task)));
  }

  @Test
  void anAddedRecordWaitsOnlyForRecordsThatAreNoLater() {
    for (int i = 0; i < is.size(); i++) {
      Entry added = is.get(i);
      for (int before = i - 1;
          added.entry.equals("extra") && is.get(before).task != added.task;
          before--) {
        assertThat(is.get(before).time).isLessThanOrEqualTo(added.time);
      }
    }
  }

  @Test
  void anAddedRecordTakesNoOtherEventsRandomValues() throws Exception {
    List<Transcript.Output> once = drawn(Fixes.Drawing::new);
    List<Transcript.Output> twice = drawn(Fixes.DrawingTwice::new);

    assertThat(twice).hasSize(2 * once.size()).doesNotHaveDuplicates();
    assertThat(twice.stream().filter(it -> it.by() != null).map(Transcript.Output::json))
        .isNotEmpty()
        .isEqualTo(once.stream().map(Transcript.Output::json).toList());
  }

  private static List<Transcript.Output> drawn(Supplier<PipelineDefinition> code) throws Exception {
    return Transcript.of(chain, Reloaded.of(code)).outputs().stream()
        .filter(it -> it.json().contains("\"branch\":\"busy\",\"total\""))
        .toList();
  }

  /** A recording may happen to have no record between an added one and the next on its channel. */
  @Test
  void anAddedRecordPassesEarlierOnesAndStopsAtALaterOneItsChannelOrAWatermark() {
    List<Step> steps =
        List.of(
            step(1, 10),
            step(1, 20),
            Step.watermarks(0, 25, 25),
            step(1, 30),
            step(0, 5),
            step(1, 40));
    var next = new Splice.Edit(1, 9, 0, record(5), record(5), Long.MIN_VALUE, false);
    Splice.Edit[] replacing = {null, null, null, null, next, null};

    Map.of(15L, 1, 20L, 2, 25L, 2, 26L, 3, 99L, 4)
        .forEach((time, before) ->
            assertThat(Splice.place(steps, List.of(added(0, time), next), replacing))
                .as("at %s", time)
                .containsOnlyKeys(before));
    assertThat(Splice.place(steps, List.of(next, added(0, 15)), replacing)).containsOnlyKeys(5);
    assertThat(Splice.place(steps, List.of(next, added(0, 99)), replacing)).containsOnlyKeys(6);
    // The first is forced in by its channel, and must not overtake the second.
    assertThat(Splice.place(steps, List.of(added(0, 99), next, added(2, 50)), replacing))
        .isEqualTo(Map.of(4, List.of(added(2, 50), added(0, 99))));
  }

  private static Bytes record(long time) {
    return Event.record(Bytes.EMPTY, time, new byte[0]);
  }

  private static Step step(int channel, long time) {
    return Step.ofRecord(0, channel, record(time));
  }

  private static Splice.Edit added(int channel, long time) {
    return new Splice.Edit(1, 0, channel, null, record(time), Long.MIN_VALUE, false);
  }

  @Test
  void thousandsOfChangedEventsShrinkToOneCauseAndItsEffect() throws Exception {
    Keeper.Kept kept = Keeper.keep(chain, Recording.jar(dir, Fixes.Mixed.class), project, null);

    Path small = Path.of(kept.files().get(1));
    try (Bundle bundle = Bundle.open(small)) {
      assertThat(bundle.contents().events()).isLessThanOrEqualTo(8);
    }
    assertThat(kept.bytes()).isLessThan(50_000);
    List<String> approved = Files.readAllLines(Path.of(kept.files().get(2)));
    assertThat(Transcript.of(small, Fixes.Mixed::new, kept.causes()).lines(false))
        .isEqualTo(approved);
    assertThat(Transcript.of(small, Bank::new, kept.causes()).lines(false)).isNotEqualTo(approved);
    assertThat(Transcript.of(small, Bank::new).verdict().exitCode()).isZero();
  }

  @Test
  void aLineWhoseRecordTheFixNoLongerSendsIsKeptAsRemoved() throws Exception {
    Entry unsent =
        was.stream()
            .filter(it -> it.id() % 10 == 1 && it.entry().equals("closing"))
            .toList()
            .get(20);
    String line = "{\"id\":%s,\"branch\":\"busy\",\"total\"".formatted(unsent.id());
    Path fetched =
        run.fetch(
            new Selection.Chain(run.find(line).getLast().id(), null, Selection.Chain.Width.CHEAP));
    Keeper.Kept kept = Keeper.keep(fetched, Recording.jar(dir, Fixes.Mixed.class), project, null);

    Path small = Path.of(kept.files().get(1));
    try (Bundle bundle = Bundle.open(small)) {
      EventId event = EventId.of(bundle.contents().output());
      assertThat(Transcript.of(small, Bank::new).outputs()).anyMatch(it -> event.equals(it.by()));
      assertThat(Transcript.of(small, Fixes.Mixed::new).outputs())
          .noneMatch(it -> event.equals(it.by()));
    }
    assertThat(kept.bytes()).isLessThan(50_000);
  }

  @Test
  void anAddedRecordThatIsBehindItsSendersWatermarkStaysBehindIt(@TempDir Path own)
      throws Exception {
    try (var tardy = new Recording(own, 1, Tardy.class).start(1, Set.of("in", "ledger"))) {
      long handled = 0;
      for (List<Bank.Payment> some :
          List.of(
              Collections.nCopies(3, new Bank.Payment(1, "bob", "b", 1000, 0)),
              List.of(new Bank.Payment(2, "alice", "b", 100, Fixes.FEE)),
              Collections.nCopies(3, new Bank.Payment(3, "bob", "b", 5000, 0)),
              List.of(new Bank.Payment(4, "alice", "b", 6000, 0)))) {
        handled += some.size() + some.stream().filter(it -> it.amount() != Fixes.FEE).count();
        tardy.feed(some).awaitEvents(handled);
      }
      String id = tardy.commit().stop().find("{\"id\":4,").getFirst().id();
      for (var width : List.of(Selection.Chain.Width.CHEAP, Selection.Chain.Width.ALL)) {
        Path fetched = tardy.fetch(new Selection.Chain(id, null, width));
        String late = "{\"id\":2,\"branch\":\"late\",\"total\":999}";
        assertThat(Transcript.of(fetched, Tardy.Fixed::new).outputs())
            .as("%s", width)
            .extracting(Transcript.Output::json)
            .contains(late);
      }
    }
  }

  @Test
  void anAddedRecordComesBeforeTheWatermarkOfTheBatchThatItWasIn(@TempDir Path own)
      throws Exception {
    try (var tardy = new Recording(own, 1, Tardy.Windowed.class)) {
      List<Bank.Payment> backlog = new ArrayList<>();
      for (int i = 0; i < 600; i++) {
        backlog.add(
            new Bank.Payment(
                i, i < 3 || i / 3 == 7 ? "ann" : "bob", "b", 100L * i, i / 3 == 7 ? Fixes.FEE : 1));
      }
      tardy.feed(backlog).start(1, Set.of("in", "ledger")).awaitLines(600).commit().stop();
      String id = tardy.find("\"ann\",\"end\":10000").getFirst().id();
      Path fetched = tardy.fetch(new Selection.Chain(id, null, Selection.Chain.Width.CHEAP));

      var fixed = new Answers().set(Map.of("fees", "true")).givenTo(Tardy.Windowed::new);
      assertThat(Transcript.of(fetched, fixed).outputs())
          .filteredOn(Transcript.Output::sink)
          .extracting(Transcript.Output::json)
          .containsExactly("{\"branch\":\"ann\",\"end\":10000,\"total\":2334}");
    }
  }

  @Test
  void noAddedRecordIsHeldUpOnItsChannelUntilItIsLate() {
    List<Step> steps = List.of(step(1, 10), Step.watermarks(0, 25, 25), step(0, 30), step(1, 40));
    var sent = new Splice.Edit(1, 0, 0, record(30), record(30), 25, false);
    var byTimer = new Splice.Edit(1, 9, 0, null, record(20), Long.MIN_VALUE, true);
    Splice.Edit[] replacing = {null, null, sent, null};

    assertThat(Splice.place(steps, List.of(added(0, 99), added(0, 20), sent), replacing))
        .isEqualTo(Map.of(1, List.of(added(0, 99), added(0, 20))));
    assertThat(Splice.place(steps, List.of(sent, byTimer), replacing)).containsOnlyKeys(1);
  }
}

package dev.reprise.incident.trace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Selection;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Reminders;
import dev.reprise.replay.sample.TravelCards;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A trace names only what it has seen cause an event. */
@Tag("slow")
class BlameTest {
  @TempDir Path dir;

  /** A source's partitions take payments in turn, so these go to one, and stay in order. */
  private static Recording feed(Recording run, long id, String branch, long ts, int amount)
      throws IOException {
    return run.feedLine(
        new String(Json.bytes(new Bank.Payment(id, "a", branch, ts, amount)), UTF_8));
  }

  private static Lineage trace(Recording run, String text) throws Exception {
    String id = run.find(text).getLast().id();
    return Lineage.of(run.fetch(new Selection.Chain(id, null, Selection.Chain.Width.LINE)));
  }

  @Test
  void aTimerInASetIsTracedToTheRecordThatSetIt() throws Exception {
    try (var run = new Recording(dir, 1, Reminders.class)) {
      feed(
          feed(feed(feed(run, 1, "due", 1, 200), 2, "due", 2, 100), 3, "due", 3, 300),
          4,
          "due",
          4,
          300);
      feed(run, 5, "count", 5, 0).start(1, Set.of("in", "ledger", "branches")).commit();
      run.feed(Collections.nCopies(3, new Bank.Payment(9, "other", "count", 1000, 0)))
          .commit()
          .stop();

      Lineage second = trace(run, "{\"id\":1,\"branch\":\"a\"");
      assertThat(second.causes().get(1).event().input()).contains("\"id\":1,");
      assertThat(second.toString()).contains("That timer was set by");
      Lineage tied = trace(run, "{\"id\":3,\"branch\":\"a\"");
      assertThat(tied.causes().get(1).alternatives()).containsExactly("ledger.0.a1.e1.n2");
      assertThat(tied.toString()).doesNotContain("That timer was set by");
    }
  }

  @Test
  void aClockTimerIsNotBlamedOnALaterRecord() throws Exception {
    try (var run = new Recording(dir, 1, Reminders.class)) {
      feed(feed(feed(run, 1, "alarm", 1, 1500), 2, "count", 2, 0), 3, "count", 3, 0);
      // Three lines, three records, the clock timer and the record that it sends.
      run.start(1, Set.of("in", "ledger", "branches")).commitAfter(7).stop();

      Lineage lineage = trace(run, "{\"id\":1,\"branch\":\"a\"");
      assertThat(lineage.causes().get(1).link()).isEqualTo(Lineage.Link.SET_THE_TIMER);
      assertThat(lineage.causes().getLast().event().input()).contains("\"id\":1,");
    }
  }

  @Test
  void equalRecordsAreNotBlamedOnOneSender() throws Exception {
    try (var run = new Recording(dir, 1, Reminders.class)) {
      feed(feed(run, 1, "same", 1, 0), 2, "same", 1, 0)
          .start(1, Set.of("in", "ledger", "branches"))
          .commit()
          .stop();
      Lineage lineage =
          Lineage.of(
              run.fetch(
                  new Selection.Chain("branches.0.a1.e1.r0.0", null, Selection.Chain.Width.CHEAP)));
      assertThat(lineage.causes().get(1).alternatives()).containsExactly("ledger.0.a1.e1.n0");
      assertThat(lineage.toString()).contains("Equal records were sent by several events");
    }
  }

  @Test
  void aWriteThatWasOverwrittenIsNotWhatALineDependsOn() throws Exception {
    Set<String> all = Set.of("in", "values", "maps", "windows", "bill");
    try (var run = new Recording(dir, 1, TravelCards.class).start(1, all)) {
      feed(run, 1, "own", 1, -7).commit();
      run.feedLine(payment(2, -5) + "\n" + payment(3, -7)).commitAfter(4);
      feed(run, 4, "own", 4, 1).commitAfter(3).stop();

      assertThat(trace(run, "\"a4\"").branches())
          .noneMatch(Lineage.Branch::needed)
          .anySatisfy(
              it -> assertThat(it.causes().getLast().event().input()).contains("\"id\":3,"));
    }
  }

  private static String payment(long id, int amount) {
    return new String(Json.bytes(new Bank.Payment(id, "a", "own", id, amount)), UTF_8);
  }

  /** A copy of the list for each event would take over 10 GB. */
  @Test
  void aLongListIsLookedAtOnlyWhereItMattersAndShownByItsEnds() throws Exception {
    try (var run = new Recording(dir, 1, Reminders.class)) {
      feed(run, 0, "list", 0, Reminders.BULK);
      for (int id = 1; id < 6000; id++) {
        feed(run, id, id == 3000 ? "size" : "list", id, 1);
      }
      run.start(1, Set.of("in", "ledger", "branches")).commitAfter(12_001).stop();

      Lineage lineage = trace(run, "\"size\"");
      JsonNode seen = Trees.of(lineage.causes().getFirst().event().after()).at("/state/seen");
      assertThat(seen).hasSize(41);
      assertThat(seen.at("/20/omitted").asLong()).isEqualTo(Reminders.BULK + 2999 - 40);
      assertThat(lineage.causes().getFirst().stateFrom().getFirst().event().input())
          .contains("\"id\":2999,");
      assertThat(lineage.causes().getLast().event().kind()).isEqualTo("line");
    }
  }
}

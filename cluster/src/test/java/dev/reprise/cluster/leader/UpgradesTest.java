package dev.reprise.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Request;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UpgradesTest {
  private static final Plan PLAN =
      new Plan(
          1,
          List.of(
              new Plan.Operator("in", Plan.Kind.SOURCE, 1, "", null, null, List.of(), List.of())));
  private static final Submission SUBMISSION =
      new Submission(
          "p", new StoredObject("jar", 0, 0), Map.of(), Map.of(), Map.of(), 1, List.of());

  private static History after(History history, Entry entry) {
    return history.after(new Change(history.change() + 1, Fence.NONE, 0, List.of(entry)));
  }

  @Test
  void aRepairIsRefusedIfAnEpochCommitsWhileItIsOnItsWay() {
    History history = after(History.EMPTY, new Entry.Submitted("first", SUBMISSION, PLAN));
    history = after(history, new Entry.AttemptStarted(1, List.of("node"), ""));
    history = after(history, new Entry.EpochCommitted(1, 1, 0, List.of()));
    var origin = new Request.Origin("a repair", PLAN, List.of(), 1L);
    var upgrade =
        new Request.Upgrade(
            "second", Request.Seen.in(history, List.of()), SUBMISSION, PLAN, List.of(), origin);

    assertThat(Upgrades.refusal(upgrade, history)).isNull();
    assertThat(
            Upgrades.refusal(upgrade, after(history, new Entry.EpochCommitted(1, 2, 0, List.of()))))
        .contains("has committed epoch 2 since");
  }

  private static final History STARTED =
      after(
          after(History.EMPTY, new Entry.Submitted("first", SUBMISSION, PLAN)),
          new Entry.AttemptStarted(1, List.of("node"), ""));

  private static Submission otherCode(Map<String, String> inputs) {
    return new Submission(
        "p", new StoredObject("other", 0, 0), Map.of(), inputs, Map.of(), 1, List.of());
  }

  private static Request.Upgrade upgrade(History seen, Submission to, String... kept) {
    return new Request.Upgrade(
        "next", Request.Seen.in(seen, List.of(kept)), to, PLAN, List.of(), null);
  }

  private static History withState(History history) {
    var run = new Run(new StoredObject("run", 1, 0), 0, 0);
    var task = new TaskSnapshot("in", 0, 0, List.of(), List.of(run), List.of(), 1, 0, false);
    return after(
        history,
        new Entry.EpochCommitted(history.attempt(), history.lastEpoch() + 1, 0, List.of(task)));
  }

  @Test
  void stateThatTheClientNeverSawMustBeTriedFirst() {
    History now = withState(STARTED);
    Submission other = otherCode(Map.of());

    assertThat(Upgrades.news(upgrade(STARTED, other), now)).isEqualTo("in has gained state");
    assertThat(Upgrades.news(upgrade(STARTED, other, "in"), now)).isNull();
    assertThat(Upgrades.news(upgrade(STARTED, SUBMISSION), now)).isNull();
    assertThat(Upgrades.news(upgrade(now, other), withState(now))).isNull();
  }

  @Test
  void recordsThatWereHeldSinceTheClientLookedGoToNoOtherCode() {
    var run = new Run(new StoredObject("run", 1, 0), 0, 0, 0, 0, 0, 0, false, true);
    var task = new TaskSnapshot("in", 0, 0, List.of(), List.of(run), List.of(), 1, 0, false);
    History seen = withState(STARTED);
    History now = after(seen, new Entry.EpochCommitted(1, 2, 0, List.of(task)));
    Submission other = otherCode(Map.of());

    assertThat(Upgrades.refusal(upgrade(seen, other), now)).startsWith("in holds records");
    assertThat(Upgrades.refusal(upgrade(seen, other, "in"), now)).isNull();
    assertThat(Upgrades.refusal(upgrade(seen, SUBMISSION), now)).isNull();
    var unmarked = new Request.Seen(seen.change(), "first", 1, 1, "first", List.of("in", "in"));
    var ofOldCommand = new Request.Upgrade("next", unmarked, other, PLAN, List.of(), null);
    assertThat(Upgrades.refusal(ofOldCommand, now)).isNull();
    History granted = after(now, new Entry.Upgraded("second", other, PLAN));
    assertThat(Upgrades.refusal(upgrade(granted, other), granted)).isNull();
  }

  @Test
  void anUpgradeIsNotUndoneUntriedOnceItHasCommitted() {
    History seen =
        after(withState(STARTED), new Entry.Upgraded("second", otherCode(Map.of()), PLAN));
    History now = withState(after(seen, new Entry.AttemptStarted(2, List.of("node"), "")));

    assertThat(Upgrades.news(upgrade(seen, SUBMISSION), seen)).isNull();
    assertThat(Upgrades.news(upgrade(seen, SUBMISSION), now)).contains("another version");
  }

  @Test
  void anUpgradeDoesNotUndoARescale() {
    var wide = new Plan.Operator("in", Plan.Kind.SOURCE, 2, "", null, null, List.of(), List.of());
    History now =
        after(STARTED, new Entry.Submitted("first", SUBMISSION, new Plan(2, List.of(wide))));

    assertThat(Upgrades.news(upgrade(STARTED, SUBMISSION), now)).isEqualTo("it was rescaled");
  }

  @Test
  void aPositionWhosePlaceIsNotKnownIsNotCarriedToAnInputOfTheSameName() {
    History now = withState(STARTED);

    assertThat(Upgrades.refusal(upgrade(now, otherCode(Map.of("in", "/tuesday"))), now))
        .contains("from before it was dropped");
  }

  @Test
  void aRestorePutsBackThePlaceOfAPipelineThatWasCancelledWithOutputLeft() throws IOException {
    var task = new TaskSnapshot("in", 0, 0, List.of(), List.of(), List.of(), 5, 0, true);
    History history =
        after(
            after(STARTED, new Entry.EpochCommitted(1, 1, 0, List.of(task))),
            new Entry.Cancelled());
    var part = new StagedPart("out", 0, new StoredObject("part", 0, 0), 1);
    var amendment =
        new Amendment(
            Map.of("out", new Amendment.Rewind(null, List.of(part))), List.of(), List.of(), 0);
    var restore = new Pedigree.Restore("anew", 1, 70, List.of(), List.of(), List.of(), List.of());
    List<Entry> entries = Upgrades.afterRestore(restore, amendment, history, 0);
    history = after(history, new Entry.Restored(restore));
    for (Entry entry : entries) {
      history = after(history, entry);
    }

    assertThat(history.amendment(2)).isEqualTo(amendment);
    assertThat(history.state()).isEqualTo(History.State.CANCELLED);
    assertThat(history.drained()).isTrue();
    assertThat(history.attempt()).isEqualTo(71);
    assertThat(history.adjoins(1, 3)).isTrue();
  }

  @Test
  void aRepairsOutputIsKeptFromBeforeItsCommitUntilItIsPublished() throws IOException {
    var store = new MemoryStore();
    String name = Layout.data("p", 0, 2, Layout.Kind.OUTPUT, "part");
    store.put(name);
    var part = new StagedPart("out", 0, new StoredObject(name, 0, 0), 1);
    var task = new TaskSnapshot("in", 0, 0, List.of(), List.of(), List.of(part), 0, 0, false);
    var origin = new Request.Origin("a repair", PLAN, List.of(task), 1L);
    History history = after(STARTED, new Entry.EpochCommitted(1, 1, 0, List.of()));
    List<Entry> entries = new ArrayList<>(List.of(new Entry.Published(1, history.deliveries())));
    entries.addAll(Upgrades.from(origin, "second", SUBMISSION, PLAN, 2, history, 0));
    entries.add(new Entry.Published(2, history.deliveries()));

    for (Entry entry : entries) {
      history = after(history, entry);
      new Collector(store, new Manifest(store, "p"), Runnable::run, history, 0)
          .sweep(Set.of(), Set.of());
      assertThat(store.has(name)).as("after %s", entry).isEqualTo(history.published() < 2);
    }
    assertThat(history.epoch(2).orElseThrow().token()).isNotNull();
    assertThat(history.epoch(2).orElseThrow().isRestored())
        .as("though nothing is recorded")
        .isTrue();
  }
}

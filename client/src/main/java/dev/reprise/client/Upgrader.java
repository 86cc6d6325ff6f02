package dev.reprise.client;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.Checked;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.Temporary;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes one upgrade or fork: it works out an {@link UpgradePlan}, puts that through {@link
 * PlaceChecks} and {@link StateChecks}, and only then asks for an {@link UpgradeCommit}.
 */
final class Upgrader {
  private final ClusterClient client;
  private final Store store;
  private final String name;
  private final Upgrade change;
  private final History history;
  private @Nullable RepairUpgrade repair;
  private boolean inputsWhole;
  private TableChoice tableChoice = TableChoice.USUAL;
  private @Nullable Check ofOutcome;
  private Parallel.@Nullable Step onceChecked;

  /** The new version is called {@code name}, and so is a fork unless that is the history's own. */
  Upgrader(ClusterClient client, Store store, History history, String name, Upgrade change) {
    this.client = client;
    this.store = store;
    this.name = name;
    this.change = change;
    this.history = history;
  }

  interface Check {
    void refuse(History outcome) throws IOException;
  }

  /** Adds a check of the history as the upgrade would leave it. */
  Upgrader checking(Check check) {
    ofOutcome = check;
    return this;
  }

  Upgrader onlyFrom(Version seen) {
    if (!seen.request().equals(history.version().request())) {
      throw new IllegalArgumentException(
          name + " was upgraded by someone else meanwhile; look, and try again");
    }
    return this;
  }

  /** {@code inputsWhole} vouches for the followed files that a lost history may have read. */
  Upgrader withTables(TableChoice choice, boolean inputsWhole) {
    tableChoice = choice;
    this.inputsWhole = inputsWhole;
    return this;
  }

  /** Adds a step between the last check and the request. */
  Upgrader onceChecked(Parallel.Step step) {
    onceChecked = step;
    return this;
  }

  /** Carries on from the state in a repair's folder, unless the pipeline already has. */
  ClusterClient.Repaired runRepaired(Path folder, @Nullable Map<String, KeyMeaning> apply)
      throws IOException {
    if (change.fromEpoch() > 0 || change.jar() != null) {
      throw new IllegalArgumentException(
          "a repair has its own jar and its own epoch to carry on from; leave those out");
    }
    try (Store files = new DirectoryStore(folder)) {
      repair =
          new RepairUpgrade(
              client, store, history, RepairFolder.open(folder, files, history), apply);
      PipelineStatus status =
          repair.isDone() ? client.status(name) : run(plan(repair.folder.jar()));
      return new ClusterClient.Repaired(status, repair.written());
    }
  }

  PipelineStatus run() throws IOException {
    try (var spare = Temporary.file(".jar")) {
      return run(plan(jar(spare.path())));
    }
  }

  /**
   * Makes the checks that change nothing, which are all but those of a node that opens the new
   * inputs and outputs.
   */
  void check() throws IOException {
    try (var spare = Temporary.file(".jar")) {
      check(plan(jar(spare.path())));
    }
  }

  /** The new jar, or else the running one, which it writes to {@code spare}. */
  private Path jar(Path spare) throws IOException {
    return change.jar() != null
        ? change.jar()
        : Files.write(spare, Checked.read(store, history.version().submission().code()));
  }

  private UpgradePlan plan(Path jar) throws IOException {
    return new UpgradePlan(
        client, store, history, name, change, repair == null ? null : repair.folder, jar);
  }

  private void check(UpgradePlan upgrade) throws IOException {
    var state = new StateChecks(upgrade, upgrade.draftVersion());
    state.checkTypes();
    state.checkMeanings();
    var _ = new PlaceChecks(upgrade).checkUrls(inputsWhole);
  }

  private PipelineStatus run(UpgradePlan upgrade) throws IOException {
    if (upgrade.restates && !history.stopped()) {
      check(upgrade);
      return runWhileStopped();
    }
    var places = new PlaceChecks(upgrade);
    List<Stamp> repeated = places.checkUrls(inputsWhole);
    var tables =
        new TableRewind(
            client, store, history, upgrade.start.epoch() - 1, tableChoice, inputsWhole);
    var commit = new UpgradeCommit(upgrade, places, tables, repair);
    Version next;
    try {
      next = upgrade.version(commit.code, repeated);
      var state = new StateChecks(upgrade, next);
      state.checkTypes();
      StartingPoint copied = upgrade.stateToCopy();
      state.checkZones();
      state.checkMeanings();
      if (upgrade.goesBack) {
        places.checkTables(tables, next);
      }
      if (ofOutcome != null) {
        var entry = new Entry.Upgraded(upgrade.id, next.submission(), next.plan());
        ofOutcome.refuse(
            history.after(new Change(history.change() + 1, history.fence(), 0, List.of(entry))));
      }
      commit.prepare(next, copied);
      state.noteLimits();
    } catch (IOException | IllegalArgumentException e) {
      commit.discard();
      throw e;
    }
    return commit.ask(next, onceChecked != null ? onceChecked : () -> {});
  }

  private PipelineStatus runWhileStopped() throws IOException {
    Pause pause = Pause.of(client, name);
    pause.begin(client);
    // A step of the caller's own stops the pipeline, and the caller then decides when it goes on.
    if (onceChecked != null) {
      onceChecked.run();
    }
    try {
      var again = new Upgrader(client, store, client.history(name), name, change);
      again.ofOutcome = ofOutcome;
      again.run();
    } finally {
      if (onceChecked == null) {
        pause.end(client);
      }
    }
    return client.status(name);
  }
}

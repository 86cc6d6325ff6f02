package dev.reprise.client;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.rewind.SavedTable;
import dev.reprise.connect.sink.ForeignEpoch;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.access.Keyring;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoreHome;
import dev.reprise.store.backup.StoreCopy;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets pipelines go on whose store is a copy, or has lost commits. Calls block. */
public final class Restorer {
  private static final Logger LOG = LoggerFactory.getLogger(Restorer.class);

  private final ClusterClient client;
  private final Store store;

  Restorer(ClusterClient client, Store store) {
    this.client = client;
    this.store = store;
  }

  /** The pipelines that wait for a restore, or only those of them that have work left. */
  public List<String> waiting(boolean evenIfDone) throws IOException {
    List<String> names = Manifest.pipelines(store);
    List<Boolean> waits =
        Parallel.map(
            Thread::startVirtualThread,
            names,
            name -> {
              History history = new Manifest(store, name).read();
              boolean done =
                  history.ended()
                      && history.published() == history.lastEpoch()
                      && !history.cursorsOwed();
              return history.state() != History.State.ABSENT
                  && (evenIfDone || !done)
                  && RestoreCheck.whyWaiting(client, store, history, _ -> !done) != null;
            });
    return IntStream.range(0, names.size()).filter(waits::get).mapToObj(names::get).toList();
  }

  /** Restores a pipeline if it waits for that, or throws all that must still be decided. */
  public PipelineStatus restore(String name, RestoreChoice choice) throws IOException {
    History before = client.history(name);
    if (RestoreCheck.whyWaiting(client, store, before, _ -> true) == null) {
      PipelineStatus status = client.status(name);
      if (choice.moved() || !ForeignEpoch.isIn(status.problem())) {
        LOG.warn("{} does not wait for a restore, so it is left as it is", name);
        return status;
      }
      // Only a sink has noticed. It gives no stamp, so the loss is reported as one of the next
      // epoch.
      Footprint.ofUnknownCommit(store, before).report(store, name);
    }
    renewKeys(before);
    Map<String, String> inputs = new TreeMap<>(choice.inputs());
    if (!choice.moved() && !before.ended() && !before.drained() && StoreCopy.isSetApart(store)) {
      // As a fork does, it leaves a consumer group to the original.
      before
          .version()
          .submission()
          .inputs()
          .forEach((input, url) -> {
            if (!InputHandover.ownOptions(url).isEmpty()) {
              inputs.putIfAbsent(input, Connectors.inputRules(url).inherited(url, true));
            }
          });
    }
    if (!choice.outputs().isEmpty() || !inputs.isEmpty()) {
      var change =
          new Upgrade(
              null,
              Map.of(),
              inputs,
              choice.outputs(),
              0,
              null,
              it -> it,
              List.of(),
              0,
              choice.republish(),
              List.copyOf(choice.outputs().keySet()),
              List.of());
      ClusterClient.untilCurrent(() ->
          new Upgrader(client, store, client.history(name), name, change)
              .checking(outcome ->
                  new RestoreCheck(client, store, outcome)
                      .request(choice, choice.outputs().keySet(), tablesOf(outcome, choice)))
              .run());
    }
    return release(name, choice, choice.outputs().keySet());
  }

  /** No node may have known of the restore as it started. */
  private void renewKeys(History waiting) throws IOException {
    var keyring = new Keyring(store);
    if (waiting.pedigree().isCopyAt(StoreHome.of(store)) && keyring.knowsItsHome()) {
      return;
    }
    keyring.suspendIfRestored(true);
    if (keyring.isSecretDue()) {
      keyring.changeSecretIfDue();
      var _ = client.greetEveryNode(); // One that is silent learns of it from the others.
    }
  }

  private PipelineStatus release(String name, RestoreChoice choice, Collection<String> redirected)
      throws IOException {
    return ClusterClient.untilCurrent(() -> {
      History history = client.history(name);
      TableRewind tables = tablesOf(history, choice);
      var request = new RestoreCheck(client, store, history).request(choice, redirected, tables);
      holdForAFork(name, history);
      PipelineStatus status =
          tables.isNeeded() ? askWithRewinds(history, request, tables) : client.ask(request);
      if (!history.ended()) { // A fork may need them.
        SavedTable.deleteAll(store, name);
      }
      return tables.isNeeded() ? tables.awaitPublished(name, history.lastEpoch() + 1) : status;
    });
  }

  /** Asks for a restore whose first epoch puts places back. */
  private PipelineStatus askWithRewinds(
      History history, Request.Restore request, TableRewind tables) throws IOException {
    Amendment staged;
    try {
      staged = tables.stage(history, history.lastEpoch() + 1);
    } catch (IOException e) {
      tables.discard();
      throw e;
    }
    var amendment =
        new Amendment(
            staged.rewinds(), staged.prerequisites(), List.of(), history.departedRecords());
    try {
      return client.ask(
          new Request.Restore(
              request.pipeline(), request.seenVersion(), request.restore(), amendment));
    } catch (ClusterClient.Outdated e) {
      tables.discard();
      throw e;
    }
  }

  /** A restore has its own check of followed files. */
  private TableRewind tablesOf(History history, RestoreChoice choice) {
    return new TableRewind(client, store, history, history.lastEpoch(), choice.tables(), true);
  }

  /** An ended pipeline's last state gets a whole retention, however long it has waited. */
  private void holdForAFork(String name, History history) throws IOException {
    if (history.ended()) {
      client.keep(
          name,
          Hold.ofLastState(
              System.currentTimeMillis() + history.version().submission().retention().millis()));
    }
  }

  /**
   * A redirect that leaves nothing else to decide stands for the restore that a pipeline awaits.
   */
  PipelineStatus afterRedirect(PipelineStatus status, Upgrade change) throws IOException {
    String name = status.name();
    if (RestoreCheck.whyWaiting(client, store, client.history(name), _ -> false) == null) {
      return status;
    }
    try {
      if (StoreCopy.isSetApart(store)) {
        throw new IllegalArgumentException(
            "The store runs beside its original, whose inputs it may share.");
      }
      return release(name, RestoreChoice.NONE, change.redirected());
    } catch (IllegalArgumentException refusal) {
      LOG.warn(
          "The redirect is made, but `reprise restore {}` has more to ask. {}",
          name,
          refusal.getMessage());
      return client.status(name);
    }
  }
}

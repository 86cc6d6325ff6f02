package dev.reprise.client;

import static java.util.Objects.requireNonNull;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Request;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores what a checked upgrade or fork needs, and has a leader commit it. What a refusal leaves
 * unused is deleted again.
 */
final class UpgradeCommit {
  private final UpgradePlan upgrade;
  private final PlaceChecks places;
  private final TableRewind tables;
  private final @Nullable RepairUpgrade repair;
  private final ClusterClient client;
  private final Store store;
  private final History history;
  private final String name;

  /** The new version's jar. */
  final StoredObject code;

  private Request.@Nullable Origin origin;
  private @Nullable ForkClaim claim;
  private boolean asked;

  /** Stores the jar, which nodes need for their part of the checks. */
  UpgradeCommit(
      UpgradePlan upgrade, PlaceChecks places, TableRewind tables, @Nullable RepairUpgrade repair)
      throws IOException {
    this.upgrade = upgrade;
    this.places = places;
    this.tables = tables;
    this.repair = repair;
    client = upgrade.client;
    store = upgrade.store;
    history = upgrade.history;
    name = upgrade.name;
    code =
        upgrade.keepsJar()
            ? upgrade.current.submission().code()
            : client.storeJar(upgrade.job, "-" + upgrade.id);
  }

  /**
   * Claims the new folders, and stores the state and the output that the new version starts with.
   *
   * @param state null to carry on from the last commit
   */
  void prepare(Version next, @Nullable StartingPoint state) throws IOException {
    if (repair != null) {
      repair.stage(next, upgrade.dataflow);
    }
    FolderCheck.claim(upgrade.job, store, url -> upgrade.forks || !places.own.surelyInclude(url));
    if (state == null) {
      return;
    }
    Request.Origin copy =
        repair != null
            ? repair.copy(state, upgrade.id)
            : state.copy(store, name, upgrade.id, upgrade.job);
    origin =
        upgrade.restates
            ? new Request.Origin(copy.name(), copy.plan(), copy.snapshots(), history.lastEpoch())
            : copy;
  }

  /** For a command that has failed before {@link #ask}. */
  void discard() throws IOException {
    if (repair != null) {
      repair.discard();
    }
    deleteJar();
  }

  private void deleteJar() throws IOException {
    if (!upgrade.keepsJar()) {
      store.delete(code.name());
    }
  }

  /** {@code lastStep} comes between the last check of an upgrade and its request. */
  PipelineStatus ask(Version next, Parallel.Step lastStep) throws IOException {
    Parallel.Step beginNewInputs = upgrade.beginningOfInputs(next);
    PipelineStatus status;
    try {
      claimPlaces();
      status = upgrade.forks ? askForFork(next) : askForUpgrade(next, lastStep);
    } catch (IllegalArgumentException refused) {
      deleteJar();
      if (claim != null) {
        claim.release(client, store);
      }
      // Any other refusal may be that of a late repeat, whose copies the pipeline now runs on.
      if (origin != null && (refused instanceof ClusterClient.Outdated || !asked)) {
        for (StoredObject copy : TaskSnapshot.runs(origin.snapshots())) {
          store.delete(copy.name());
        }
      }
      throw refused;
    }
    beginNewInputs.run();
    if (claim != null && !upgrade.forks) { // The manifest now shows its places.
      claim.release(client, store);
    }
    return status;
  }

  private void claimPlaces() throws IOException {
    boolean republish = upgrade.change.republish();
    if (upgrade.forks || (upgrade.goesBack && !republish)) {
      List<String> urls = List.copyOf(upgrade.job.outputs().values());
      claim =
          new ForkClaim(
              client,
              store,
              new ForkClaim.Take(name, places.own.pipeline(), upgrade.id, urls, republish));
      places.checkRepublishing();
    }
  }

  private PipelineStatus askForFork(Version next) throws IOException {
    tables.run(history.lastEpoch(), Pedigree.FIRST_TIMELINE, 1);
    asked = true;
    long attemptsBefore = requireNonNull(claim).attemptsBefore();
    return client.ask(
        new Request.Submit(upgrade.id, next.submission(), next.plan(), origin, attemptsBefore));
  }

  private PipelineStatus askForUpgrade(Version next, Parallel.Step lastStep) throws IOException {
    asked = true;
    lastStep.run();
    var request =
        new Request.Upgrade(
            upgrade.id,
            Request.Seen.in(history, upgrade.change.kept()),
            next.submission(),
            next.plan(),
            upgrade.dropped(upgrade.start),
            origin);
    return !upgrade.goesBack
        ? client.ask(request)
        : LeftPlaces.noting(
            store,
            history,
            request,
            () -> tables.isNeeded() ? stepBack(request) : client.ask(request));
  }

  /** Places are put back once the old version's last epoch is out, and before the new one runs. */
  private PipelineStatus stepBack(Request.Upgrade request) throws IOException {
    boolean ran = !history.stopped();
    if (ran) {
      client.ask(new Request.Switch(name, true, history.switches()));
    }
    try {
      client.ask(request);
    } catch (IllegalArgumentException refusal) {
      if (ran && !client.history(name).ended()) {
        client.resume(name);
      }
      throw refusal;
    }
    try {
      long copy = client.stop(name).epoch();
      tables.run(copy - 1, history.pedigree().timeline(), copy);
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException(
          "%s has gone back, but stays stopped, as %s. Mend that, repeat the command, and then run `reprise resume %1$s`"
              .formatted(name, e.getMessage()),
          e);
    }
    return ran ? client.resume(name) : client.status(name);
  }
}

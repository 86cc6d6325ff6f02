package dev.reprise.client;

import static java.util.Objects.requireNonNull;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Request;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  /** The epoch that puts places back, if any does. */
  private long rewindEpoch;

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
    } catch (IOException | IllegalArgumentException e) {
      if (!asked || e instanceof IllegalArgumentException) {
        // Any other refusal may be that of a late repeat, whose copies the pipeline now runs on.
        clearAway(!asked || e instanceof ClusterClient.Outdated);
      }
      throw e;
    }
    beginNewInputs.run();
    if (claim != null) { // The manifest now shows its places.
      claim.release(client, store);
    }
    return tables.isNeeded() ? tables.awaitPublished(name, rewindEpoch) : status;
  }

  private void clearAway(boolean evenCopies) throws IOException {
    deleteJar();
    if (claim != null) {
      claim.release(client, store);
    }
    if (origin != null && evenCopies) {
      tables.discard();
      for (StoredObject copy : TaskSnapshot.runs(origin.snapshots())) {
        store.delete(copy.name());
      }
    }
  }

  /**
   * Stages any rewinds, and adds them to the origin with all else that the manifest is to say.
   *
   * @param atRest the history, which publishes nothing more if places are to be put back
   */
  private void amend(History atRest) throws IOException {
    if (origin != null && Gate.AMENDMENTS.isOpenAt(client.overview().level())) {
      rewindEpoch = upgrade.forks ? 1 : atRest.lastEpoch() + 1;
      Amendment all = upgrade.amendment(tables.stage(atRest, rewindEpoch), origin);
      origin =
          (tables.isNeeded() && !upgrade.forks ? origin.onlyWhile(atRest) : origin).amended(all);
    }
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
    amend(history);
    requireNonNull(claim).checkStands(store);
    asked = true;
    long attemptsBefore = claim.attemptsBefore();
    return client.ask(
        new Request.Submit(upgrade.id, next.submission(), next.plan(), origin, attemptsBefore));
  }

  private PipelineStatus askForUpgrade(Version next, Parallel.Step lastStep) throws IOException {
    lastStep.run();
    if (!tables.isNeeded()) {
      return askAfter(history, next);
    }
    redirectFirst(next);
    // What a place must lose is known only once it has the old version's last epoch.
    Pause pause = Pause.of(client, name);
    String problem = pause.begin(client).problem();
    try {
      History atRest = client.history(name);
      if (atRest.published() < atRest.lastEpoch()) {
        throw new IllegalArgumentException(
            "no place can be put back until %s has published all that it committed. Mend that first, or add --tables keep to go on with rows that may be wrong: %s"
                .formatted(name, problem));
      }
      return askAfter(atRest, next);
    } finally {
      pause.end(client);
    }
  }

  /**
   * Epochs that wait for a redirect must be out before their place is read. So the redirect is made
   * on its own, and the rest of the command is then prepared again.
   */
  private void redirectFirst(Version next) throws IOException {
    Map<String, String> urls = new TreeMap<>(next.submission().outputs());
    urls.keySet().retainAll(upgrade.change.redirected());
    urls.keySet().retainAll(upgrade.current.submission().outputs().keySet());
    if (history.published() < history.lastEpoch()
        && !upgrade.current.submission().outputs().entrySet().containsAll(urls.entrySet())) {
      new Upgrader(client, store, history, name, upgrade.change.onlyRedirecting(urls)).run();
      throw new ClusterClient.Outdated(name, "its output has been redirected");
    }
  }

  private PipelineStatus askAfter(History atRest, Version next) throws IOException {
    amend(atRest);
    var request =
        new Request.Upgrade(
            upgrade.id,
            Request.Seen.in(history, upgrade.change.kept()),
            next.submission(),
            next.plan(),
            upgrade.dropped(upgrade.start),
            origin);
    asked = true;
    return upgrade.goesBack
        ? LeftPlaces.noting(store, atRest, request, () -> client.ask(request))
        : client.ask(request);
  }
}

package dev.reprise.client;

import static java.util.Objects.requireNonNull;

import dev.reprise.client.TableRewind.Search;
import dev.reprise.connect.Connectors;
import dev.reprise.store.Store;
import dev.reprise.store.backup.StoreCopy;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Refuses an upgrade or a fork that would repeat output in a place, or skip input. */
final class PlaceChecks {
  private final UpgradePlan upgrade;
  private final ClusterClient client;
  private final Store store;
  private final History history;
  private final String name;
  private final Upgrade change;
  private final boolean forks;
  private final StartingPoint start;
  private final Job job;

  /** Where the pipeline that is upgraded or forked has written. */
  final OutputPlaces own;

  PlaceChecks(UpgradePlan upgrade) throws IOException {
    this.upgrade = upgrade;
    client = upgrade.client;
    store = upgrade.store;
    history = upgrade.history;
    name = upgrade.name;
    change = upgrade.change;
    forks = upgrade.forks;
    start = upgrade.start;
    job = upgrade.job;
    own = OutputPlaces.of(store, history);
  }

  /**
   * Makes the checks that need only the URLs, and returns the stamps of relatives whose output a
   * fork may repeat.
   */
  List<Stamp> checkUrls(boolean inputsWhole) throws IOException {
    checkRepublishing();
    if (upgrade.goesBack) {
      checkNoRewindWaits();
    }
    if (!change.republish()) {
      checkRedirects();
    }
    FolderCheck.checkPlaces(job, store);
    DivisionCheck.refuse(client, store, job, upgrade.current.submission());
    if (forks
        || !change.redirected().isEmpty()
        || !job.outputs().equals(upgrade.current.submission().outputs())) {
      checkRestored(inputsWhole);
    }
    List<Stamp> repeated =
        forks ? RelativesMarks.check(client, store, history, job, change.republish()) : List.of();
    InputHandover.check(client, store, history, start, job);
    return repeated;
  }

  void checkRepublishing() throws IOException {
    boolean carriesOn = upgrade.carriesOn();
    if (!forks && carriesOn) {
      if (!change.republish() && !job.outputs().equals(upgrade.current.submission().outputs())) {
        new MoveCheck(name, job.inputs(), job.outputs(), change.redirected()).make(client, store);
      }
      return;
    }
    List<PlaceSurvey> surveys =
        PlaceSurvey.ofConnectors(client::marks, store, history, job.outputs());
    if (carriesOn) {
      checkNotOvertaking(surveys);
    }
    if (change.republish()) {
      return;
    }
    new RepeatCheck(
            name, own.pipeline(), start.epoch(), carriesOn, job.inputs(), job.outputs(), surveys)
        .make(client, store);
  }

  private void checkNotOvertaking(List<PlaceSurvey> surveys) throws IOException {
    List<String> shared =
        job.outputs().entrySet().stream()
            .filter(output -> own.mayInclude(output.getValue(), surveys))
            .map(Map.Entry::getKey)
            .toList();
    String parent = own.pipeline();
    if (!shared.isEmpty()
        && history.published() < history.lastEpoch()
        && client.status(parent).published() < history.lastEpoch()) {
      throw new IllegalArgumentException(
          "%s has yet to publish all that it committed, and the fork's newer records would reach %s first. Wait until it has, as `reprise status %s` shows, or send that output elsewhere with `reprise upgrade %s --out NAME=URL --redirect NAME`"
              .formatted(parent, shared, parent, parent));
    }
  }

  /** A relative goes on trying to put a place back even once it has been cancelled. */
  private void checkNoRewindWaits() throws IOException {
    for (OutputPlaces relative : otherWriters()) {
      History its = relative.history();
      if (OutputPlaces.awaitsRewind(its)
          && client.status(relative.pipeline()).published()
              < its.amendments().keySet().stream().reduce(0L, Math::max)
          && its.version().submission().outputs().values().stream()
              .map(OutputPlaces::locate)
              .anyMatch(it ->
                  job.outputs().values().stream()
                      .map(OutputPlaces::locate)
                      .anyMatch(it::mayBeOnItsServer))) {
        throw new IllegalArgumentException(
            "%s has yet to put one of these places back, and would then overwrite newer rows. Wait until it has, as `reprise status %1$s` shows, or send its output to a folder with `reprise upgrade %1$s --out NAME=URL --redirect NAME`"
                .formatted(relative.pipeline()));
      }
    }
  }

  private void checkRedirects() {
    upgrade
        .redirected()
        .forEach((output, upTo) -> {
          if (!forks && (change.fromEpoch() > 0 || change.redirected().contains(output))) {
            UndoneRedirects.refuse(history, output, upTo, change.fromEpoch());
          }
        });
    for (PlaceSurvey.Place was : PlaceSurvey.placesAhead(history)) {
      String is = job.outputs().get(was.output());
      if (is != null
          && (change.redirected().contains(was.output())
              || (!forks && getsRedirectedEpochs(was)))) {
        new KafkaRedirect(was.output(), was.url(), is).refuseRepeats();
      }
    }
  }

  /** Epochs that have once been redirected follow their output through every later upgrade. */
  private boolean getsRedirectedEpochs(PlaceSurvey.Place place) {
    long upTo =
        Objects.requireNonNullElse(
                upgrade.current.submission().redirected(), Map.<String, Long>of())
            .getOrDefault(place.output(), 0L);
    return history
        .epoch(history.published(place.output()) + 1)
        .filter(it ->
            history.version(it.attempt()).firstAttempt() <= upTo
                && history.placeOf(it, place.output()).equals(place.url()))
        .isPresent();
  }

  /** New places must not let a store that has lost history skip input, or repeat output. */
  private void checkRestored(boolean inputsWhole) throws IOException {
    String waiting = RestoreCheck.whyWaiting(client, store, history, Connectors::isFolder);
    if (waiting != null) {
      var check = new RestoreCheck(client, store, history);
      check.refuseMissingInputs(job.inputs());
      // A fork from an earlier epoch is the way on from a copy that lacks its last state.
      if (forks && change.fromEpoch() == 0) {
        throw new IllegalArgumentException(waiting);
      } else if (forks && !inputsWhole) {
        check.refuseFollowedInputs(job.inputs());
      }
    }
    boolean neverRanHere = waiting != null || !history.freshRestores().isEmpty();
    if (forks && neverRanHere && StoreCopy.isSetApart(store)) {
      Map<String, String> given = new TreeMap<>(change.inputs());
      if (change.script() != null) { // It names every input, whether or not the operator has.
        given
            .entrySet()
            .removeAll(
                ScriptUrls.after(upgrade.current.submission(), change.script(), true)
                    .inputs()
                    .entrySet());
      }
      new RestoreCheck(client, store, history).refuseSharedInputs(given.keySet());
    }
    for (Pedigree.Restore restore : history.pedigree().restores()) {
      for (String url : restore.unproven()) {
        if (forks
            && !change.republish()
            && job.outputs().values().stream()
                .map(OutputPlaces::locate)
                .anyMatch(OutputPlaces.locate(url)::mayBe)) {
          throw new IllegalArgumentException(
              "the store was restored from a backup, and a fork that it has lost may have written to %s. Give the output another place with --out NAME=URL, or allow repeats with --republish"
                  .formatted(url));
        }
      }
    }
  }

  /** Finds the places that must be put back, and refuses the command if any can't be. */
  void checkTables(TableRewind tables, Version next) throws IOException {
    Submission submission = next.submission();
    Plan plan = next.plan();
    Predicate<String> shared =
        output -> own.mayInclude(requireNonNull(submission.outputs().get(output)));
    boolean waits = RestoreCheck.whyWaiting(client, store, history, _ -> false) != null;
    boolean mayBeAhead =
        waits
            || !upgrade.carriesOn()
            || history.freshRestores().stream().anyMatch(it -> !it.lost().isEmpty());
    if (!forks && waits) {
      // Its restore takes back only what a lost history wrote, and nothing is published until then.
      if (start.epoch() <= history.lastEpoch()
          && (!tables
                  .check(submission, plan, shared.and(_ -> change.republish()), Search.NOWHERE)
                  .isEmpty()
              || tables.isNeeded())) {
        throw new IllegalArgumentException(
            "%s has an output with a key, which can't be put back while it waits for a restore. Run `reprise restore %1$s` first, or add --tables keep to go on with rows that may be wrong"
                .formatted(name));
      }
      return;
    }
    List<String> changedByAFork =
        !forks
            ? List.of()
            : PlaceSurvey.ofConnectors(client::marks, store, history, submission.outputs()).stream()
                .filter(it -> !it.ofOtherForks(upgrade.current.submission()).isEmpty())
                .map(it -> it.place().output())
                .toList();
    Map<String, String> unsettled = unsettledPlaces(submission, waits);
    boolean parentRuns = forks && !waits && !history.ended();
    List<String> objections =
        tables.check(
            submission,
            plan,
            shared
                .and(_ -> change.republish() && mayBeAhead)
                .or(changedByAFork::contains)
                .or(unsettled::containsKey),
            forks && !parentRuns ? Search.of(change.republish()) : Search.NOWHERE);
    for (String output : tables.owed()) {
      if (parentRuns && shared.test(output)) {
        throw new IllegalArgumentException(
            "a place can't be put back while %s may write there; cancel that pipeline first, or add --tables keep to go on with rows that may be wrong"
                .formatted(own.pipeline()));
      } else if (unsettled.containsKey(output)) {
        throw new IllegalArgumentException(unsettled.get(output));
      }
    }
    if (!objections.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n  ", objections));
    }
  }

  /**
   * By output, the refusal for a place to which an ended pipeline of the family has yet to publish.
   * Its leader keeps trying, so its rows could land on newer ones.
   */
  private Map<String, String> unsettledPlaces(Submission next, boolean waits) throws IOException {
    Map<String, String> refusals = new TreeMap<>();
    for (OutputPlaces relative : otherWriters()) {
      History its = relative.history();
      if (!its.ended() || its.published() == its.lastEpoch() || (waits && relative.equals(own))) {
        continue;
      }
      // The leader knows of a publication before the manifest does.
      long published = client.status(relative.pipeline()).published();
      for (PlaceSurvey.Place ahead : PlaceSurvey.placesAhead(its)) {
        long done = Math.max(published, its.published(ahead.output()));
        if (its.epochs().stream()
            .noneMatch(it -> it.number() > done && it.sizes().outputBytes() > 0)) {
          continue;
        }
        next.outputs()
            .forEach((output, url) -> {
              if (OutputPlaces.locate(url).mayBe(OutputPlaces.locate(ahead.url()))) {
                refusals.put(
                    output,
                    "%s has yet to publish all that it committed, so the place of '%s' can't be put back. Wait until it has, as `reprise status %1$s` shows, or send its output to a folder with `reprise upgrade %1$s --out %3$s=URL --redirect %3$s`. A fork of it would then write to that folder too, so name the place again in the fork's --out %2$s=URL"
                        .formatted(relative.pipeline(), output, ahead.output()));
              }
            });
      }
    }
    return refusals;
  }

  /** The relatives of the version that is to go on, among which is a fork's parent. */
  private List<OutputPlaces> otherWriters() throws IOException {
    List<OutputPlaces> others =
        new ArrayList<>(OutputPlaces.ofRelatives(store, job.inputs(), history));
    if (forks) {
      others.add(own);
    }
    return others;
  }
}

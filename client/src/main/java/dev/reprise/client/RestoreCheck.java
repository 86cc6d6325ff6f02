package dev.reprise.client;

import dev.reprise.connect.Connectors;
import dev.reprise.protocol.Request;
import dev.reprise.store.Store;
import dev.reprise.store.StoreHome;
import dev.reprise.store.StoreIdentity;
import dev.reprise.store.StoredObject;
import dev.reprise.store.backup.NeededObjects;
import dev.reprise.store.backup.StoreCopy;
import dev.reprise.store.manifest.AwaitedRestore;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Stamp;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out what a pipeline's store has lost, and what the operator must decide before it goes on.
 * Each check says yes, no or unknown, and only a choice of the operator's gets past the last two.
 */
final class RestoreCheck {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreCheck.class);

  /** An attempt has ten digits in objects' names, which leaves room for a hundred such leaps. */
  private static final long LONGEST_LEAP = 9_000_000;

  private final Store store;
  private final History history;
  private final String name;

  /** The places that the pipeline has yet to publish to. */
  private final List<PlaceSurvey> ahead;

  private final List<Footprint> lost;

  RestoreCheck(ClusterClient client, Store store, History history) throws IOException {
    this.store = store;
    this.history = history;
    name = history.version().submission().name();
    List<PlaceSurvey.Place> places = new ArrayList<>(PlaceSurvey.placesAhead(history));
    int count = places.size();
    for (String url : OutputPlaces.of(store, history).urls()) {
      if (Connectors.isFolder(url) && places.stream().noneMatch(it -> it.url().equals(url))) {
        places.add(
            new PlaceSurvey.Place(Stamp.NO_OUTPUT, url, history.version().submission().code()));
      }
    }
    List<PlaceSurvey> surveys = PlaceSurvey.of(client::marks, store, history, places);
    ahead = surveys.subList(0, count);
    lost =
        Stream.concat(
                surveys.stream().flatMap(it -> it.foreign().stream()),
                Footprint.reported(store, name).stream())
            .filter(it -> it.awaitsRestore(history))
            .distinct()
            .toList();
  }

  /**
   * Says why a pipeline waits for a restore, or returns null. It first looks in these places, as
   * its leader may not have yet, and reports what it finds.
   */
  static @Nullable String whyWaiting(
      ClusterClient client, Store store, History history, Predicate<String> urls)
      throws IOException {
    String name = history.version().submission().name();
    var places =
        PlaceSurvey.placesAhead(history).stream().filter(it -> urls.test(it.url())).toList();
    for (PlaceSurvey survey : PlaceSurvey.of(client::marks, store, history, places)) {
      for (Footprint footprint : survey.foreign()) {
        if (footprint.awaitsRestore(history)) {
          footprint.report(store, name);
        }
      }
    }
    return AwaitedRestore.reason(history, StoreHome.of(store), Footprint.reported(store, name));
  }

  /**
   * Throws if a job with these inputs could not read all that the lost history is known to have.
   */
  void refuseMissingInputs(Map<String, String> inputs) throws IOException {
    refuse(new LostInputs(store, history, inputs).missing(lost));
  }

  /** Throws if any of these inputs is one for which the operator must vouch. */
  void refuseFollowedInputs(Map<String, String> inputs) throws IOException {
    refuse(
        new LostInputs(store, history, inputs)
            .followed().stream().map(RestoreCheck::needsVouching).toList());
  }

  /** Throws if an input that has not been given anew can't be read beside the store's original. */
  void refuseSharedInputs(Set<String> given) throws IOException {
    refuse(sharedWithOriginal(given));
  }

  private List<String> sharedWithOriginal(Set<String> given) throws IOException {
    return !StoreCopy.isSetApart(store)
        ? List.of()
        : history.version().submission().inputs().entrySet().stream()
            .filter(it ->
                !given.contains(it.getKey())
                    && !InputHandover.canBeShared(name, it.getKey(), it.getValue()))
            .map(it ->
                "The store has a secret of its own, so its original may still be running, and input '%1$s' would take that one's replication slot. Give it a copy that was made before the backup with --in %1$s=URL, or if the original has gone, the URL that it has: %2$s"
                    .formatted(it.getKey(), it.getValue()))
            .toList();
  }

  private boolean sharesASlotOrGroup() throws IOException {
    return !sharedWithOriginal(Set.of()).isEmpty()
        || (StoreCopy.isSetApart(store)
            && history.version().submission().inputs().values().stream()
                .anyMatch(it -> !InputHandover.ownOptions(it).isEmpty()));
  }

  private static String needsVouching(String input) {
    return "Nothing is sure to list all the files that input '%s' read since the backup, so any that have been deleted would be skipped unnoticed. Put back every file that came or grew since then, and add --inputs-whole."
        .formatted(input);
  }

  /**
   * The request that lets the pipeline go on. It throws all that stands in the way at once.
   *
   * @param redirected the outputs to which this command has given a place
   * @param tables learns which places must be put back first
   */
  Request.Restore request(RestoreChoice choice, Collection<String> redirected, TableRewind tables)
      throws IOException {
    List<String> objections = new ArrayList<>(missingObjects().stream().toList());
    if (choice.moved()) {
      lost.stream()
          .map(Footprint::stamp)
          .limit(1)
          .forEach(it ->
              objections.add(
                  "The store was not just moved: it lacks an epoch %d that %s committed. Leave out --moved."
                      .formatted(it.epoch(), it.pipeline())));
      // A fork of a pipeline that has ended would read its slot.
      if (history.ended() ? !sharedWithOriginal(Set.of()).isEmpty() : sharesASlotOrGroup()) {
        objections.add(
            "The store has a secret of its own, so its original may still be running, whose"
                + " replication slot or consumer group this pipeline would take. Leave out"
                + " --moved.");
      }
      refuse(objections);
      return new Request.Restore(name, history.version().request(), null);
    }
    boolean publishes =
        !(history.ended() || history.drained()) || history.published() < history.lastEpoch();
    List<PlaceSurvey> used =
        ahead.stream()
            .filter(it -> it.obstacle(history) != null && !isNew(it, redirected))
            .toList();
    if (publishes && !choice.republish()) {
      used.stream().map(this::objection).distinct().forEach(objections::add);
    }
    if (publishes) {
      objections.addAll(
          tables.check(
              history.version().submission(),
              history.version().plan(),
              output ->
                  ahead.stream()
                      .anyMatch(it ->
                          it.place()
                                  .url()
                                  .equals(history.version().submission().outputs().get(output))
                              && (used.contains(it) ? choice.republish() : it.wasRewound())),
              TableRewind.Search.FOR_OTHERS));
    }
    objections.addAll(aboutInputs(choice));
    refuse(objections);
    List<Stamp> met =
        used.stream().flatMap(it -> it.foreign().stream()).map(Footprint::stamp).toList();
    List<Stamp> all =
        Stream.concat(lost.stream().map(Footprint::stamp), met.stream()).distinct().toList();
    var restore =
        new Pedigree.Restore(
            StoreIdentity.fresh(),
            history.lastEpoch(),
            attemptBeyond(all),
            all,
            all.stream()
                .filter(it -> !it.hasOutput() || (choice.republish() && met.contains(it)))
                .toList(),
            ahead.stream()
                // The original may still be running, and a connector's name for its writer may span
                // places.
                .filter(it ->
                    isNew(it, redirected)
                        ? !Connectors.isFolder(it.place().url())
                        : choice.republish() && used.contains(it))
                .map(it -> it.place().output())
                .distinct()
                .toList(),
            choice.republish()
                ? List.of()
                : used.stream().map(it -> it.place().url()).distinct().toList());
    return new Request.Restore(name, history.version().request(), restore);
  }

  /**
   * A lost history may have had attempts that left no stamp, and so may another restore of this
   * backup. Only a random leap keeps clear of those.
   */
  private long attemptBeyond(List<Stamp> stamps) {
    long known =
        stamps.stream()
            .filter(it -> it.pipeline().equals(name))
            .mapToLong(Stamp::attempt)
            .reduce(history.nextAttempt(), Math::max);
    return known + ThreadLocalRandom.current().nextLong(LONGEST_LEAP);
  }

  /**
   * Whether the operator has just chosen a place that shows no use, and to which no attempt wrote.
   */
  private boolean isNew(PlaceSurvey survey, Collection<String> redirected) {
    return survey.foreign().isEmpty()
        && redirected.contains(survey.place().output())
        && OutputPlaces.runBy(history).noneMatch(survey::mayBe);
  }

  private String objection(PlaceSurvey survey) {
    return "The output '%1$s' goes to %2$s, which %3$s. Redirect it with --out %1$s=URL, or add --republish to write there again."
        .formatted(survey.place().output(), survey.place().url(), survey.obstacle(history));
  }

  /**
   * A footprint is left after its commit, so it can show that a file is missing, but not that none
   * is.
   */
  private List<String> aboutInputs(RestoreChoice choice) throws IOException {
    var inputs = new LostInputs(store, history, history.version().submission().inputs());
    List<String> objections = new ArrayList<>();
    if (!choice.inputsWhole()) {
      inputs.followed().forEach(input -> objections.add(needsVouching(input)));
    }
    objections.addAll(inputs.missing(lost));
    if (!history.ended()) {
      objections.addAll(sharedWithOriginal(choice.inputs().keySet()));
    }
    return objections;
  }

  private Optional<String> missingObjects() throws IOException {
    Map<String, Long> lengths = new HashMap<>();
    store.list(Layout.pipeline(name), "").forEach(it -> lengths.put(it.name(), it.length()));
    Predicate<StoredObject> absent = it -> !it.fits(lengths.getOrDefault(it.name(), -1L));
    var needs = new NeededObjects(new Manifest(store, name), history);
    long wholeStart = 0;
    int torn = 0;
    for (Epoch epoch : needs.captures()) {
      try {
        // Going on from a later epoch would skip output that has yet to be published.
        if (epoch.number() <= history.published() + 1
            && needs.toStart(epoch).stream().noneMatch(absent)) {
          wholeStart = epoch.number();
        }
        torn += needs.toReplay(epoch).stream().anyMatch(absent) ? 1 : 0;
      } catch (NoSuchFileException _) {
        torn++;
      }
    }
    if (torn > 0) {
      LOG.warn("The store lacks objects of {} captures of {}, which can't be verified", torn, name);
    }
    List<StoredObject> missing = needs.toRun().stream().filter(absent).toList();
    return missing.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "The store lacks %d of the objects that its commits need, such as %s. They were deleted, or the store was copied while nodes ran, which only `reprise backup` can do. Put them back, or restore another backup%s."
                .formatted(
                    missing.size(),
                    missing.getFirst().name(),
                    wholeStart == 0
                        ? ""
                        : ", or go on from the last epoch whose start is whole: `reprise fork %s NEW --from-epoch %d --out NAME=URL`"
                            .formatted(name, wholeStart)));
  }

  private void refuse(List<String> objections) {
    if (!objections.isEmpty()) {
      throw new IllegalArgumentException(
          name
              + " can't go on yet from a store that was restored from a backup:\n  "
              + String.join("\n  ", objections));
    }
  }
}

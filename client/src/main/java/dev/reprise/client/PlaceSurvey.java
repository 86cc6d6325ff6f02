package dev.reprise.client;

import static java.util.Objects.requireNonNull;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.folder.FolderFootprints;
import dev.reprise.store.Location;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * What one output's place remembers of a pipeline's family, as a command finds it.
 *
 * @param writers the pipelines whose marks a connector has there
 * @param stamps what those marks say, or the notes in an at-least-once place. A command of release
 *     0.6.0 sends none
 * @param foreign the footprints that the store did not commit
 * @param doubt why the place may have been used although it shows no sign of that, or null
 * @param failed whether it may have marks that could not be read
 */
record PlaceSurvey(
    Place place,
    List<String> writers,
    @Nullable List<Stamp> stamps,
    List<Footprint> foreign,
    @Nullable String doubt,
    boolean failed) {
  /** A place may be left just because it hangs. */
  private static final long PATIENCE_SECONDS = 10;

  /** {@code code} has its connector, if it has one. */
  record Place(String output, String url, StoredObject code) {}

  /** Those that the pipeline has yet to publish to. */
  static List<Place> placesAhead(History history) {
    Set<Place> places = new LinkedHashSet<>();
    Submission newest = history.version().submission();
    new TreeMap<>(newest.outputs())
        .forEach((output, url) -> places.add(new Place(output, url, newest.code())));
    for (Epoch epoch : history.epochs()) {
      if (epoch.number() > history.published()) {
        for (String output : history.version(epoch.attempt()).submission().outputs().keySet()) {
          if (epoch.number() > history.published(output)) {
            places.add(
                new Place(
                    output,
                    history.placeOf(epoch, output),
                    history.destination(epoch, output).submission().code()));
          }
        }
      }
    }
    return List.copyOf(places);
  }

  static List<PlaceSurvey> of(
      MarkSurvey.Reader reader, Store store, History history, List<Place> places)
      throws IOException {
    return Parallel.map(
        Thread::startVirtualThread,
        places,
        place -> {
          var reading = new FutureTask<>(() -> read(reader, store, history, place));
          Thread.ofPlatform().daemon().start(reading);
          try {
            return reading.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
          } catch (ExecutionException e) {
            return unread(place, "it can't be read: " + requireNonNull(e.getCause()).getMessage());
          } catch (TimeoutException _) {
            return unread(place, "it does not answer");
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while reading " + place.url);
          }
        });
  }

  /** Those of these outputs that a node must read. */
  static List<PlaceSurvey> ofConnectors(
      MarkSurvey.Reader reader, Store store, History history, Map<String, String> outputs)
      throws IOException {
    StoredObject code = history.version().submission().code();
    return of(
        reader,
        store,
        history,
        outputs.entrySet().stream()
            .filter(it -> !Connectors.isFolder(it.getValue()))
            .map(it -> new Place(it.getKey(), it.getValue(), code))
            .toList());
  }

  private static PlaceSurvey unread(Place place, String why) {
    return new PlaceSurvey(place, List.of(), null, List.of(), why, true);
  }

  private static PlaceSurvey unmarked(Place place, String why) {
    return new PlaceSurvey(place, List.of(), null, List.of(), why, false);
  }

  /**
   * Whether it may be the place at that URL, to which none of its {@link #writers} writes. A server
   * that has answered with no mark of that writer is another server.
   */
  boolean mayBe(String url) {
    Location own = OutputPlaces.locate(place.url);
    Location other = OutputPlaces.locate(url);
    return (failed || OutputUrl.parse(place.url).makesFiles())
        ? own.mayBe(other)
        : own.mayBeOnItsServer(other);
  }

  private static PlaceSurvey read(
      MarkSurvey.Reader reader, Store store, History history, Place place) throws IOException {
    Submission submission = history.version().submission();
    String family = Ancestry.familyOf(store, submission);
    OutputUrl url = OutputUrl.parse(place.url);
    if (Connectors.isFolder(place.url)) {
      try (Store folder = Stores.open(url.url())) {
        var found = FolderFootprints.read(store, submission.name(), family, folder);
        return new PlaceSurvey(
            place, List.of(), null, Footprint.foreign(store, history, found), null, false);
      }
    }
    var ofFamily = new MarkSurvey(submission.name(), place.code, place.output, place.url, family);
    if (url.atOnce()) {
      List<Footprint> notes = notedCommits(reader, ofFamily);
      return new PlaceSurvey(
          place,
          List.of(),
          notes.stream().map(Footprint::stamp).toList(),
          Footprint.foreign(store, history, notes),
          "at-least-once output leaves no marks",
          false);
    }
    List<Footprint> marks = reader.marks(ofFamily);
    var last =
        new MarkSurvey(
            submission.name(),
            place.code,
            place.output,
            place.url,
            Ancestry.namesakesOf(submission));
    boolean namesake =
        !marks.isEmpty()
            && !url.makesFiles()
            && reader.marks(last).stream().anyMatch(it -> !it.stamp().family().equals(family));
    return marks.isEmpty()
        ? unmarked(place, "it has no mark of this pipeline")
        : new PlaceSurvey(
            place,
            marks.stream().map(it -> it.stamp().pipeline()).toList(),
            marks.stream().map(Footprint::stamp).toList(),
            Footprint.foreign(store, history, marks),
            namesake ? "another pipeline of its name has written there since" : null,
            false);
  }

  /** An at-least-once output works without the right to read or leave marks. */
  private static List<Footprint> notedCommits(MarkSurvey.Reader reader, MarkSurvey survey)
      throws InterruptedIOException {
    try {
      return reader.marks(survey);
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException _) {
      return List.of();
    }
  }

  /** The stamps of those of the family that are no part of this pipeline's past. */
  List<Stamp> ofOtherForks(Submission own) {
    return Objects.requireNonNullElse(stamps, List.<Stamp>of()).stream()
        .filter(it -> Ancestry.isOfAnotherFork(it, own))
        .toList();
  }

  /**
   * Whether a lost history of release 0.6.0 has put it back. Only that left a stamp with no output
   * and no token.
   */
  boolean wasRewound() {
    return foreign.stream().anyMatch(it -> !it.stamp().hasOutput() && it.stamp().token() == null);
  }

  /** Why the pipeline may not simply go on publishing here, or null if it may. */
  @Nullable String obstacle(History history) {
    return foreign.stream()
        .filter(it -> it.stamp().hasOutput() && it.barsItsPlace(history))
        .map(Footprint::stamp)
        .max(Comparator.comparingLong(Stamp::epoch))
        .map(it ->
            "has an epoch %d of %s that this store did not commit"
                .formatted(it.epoch(), it.pipeline()))
        .orElse(doubt == null ? null : "may have been written to since the backup (" + doubt + ")");
  }
}

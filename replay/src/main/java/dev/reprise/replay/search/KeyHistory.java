package dev.reprise.replay.search;

import static java.util.stream.Collectors.joining;

import dev.reprise.data.bytes.Malformed;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Jars;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Span;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.fetch.SliceFetch;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.SliceReader;
import dev.reprise.replay.verify.HandledEvent;
import dev.reprise.replay.verify.NarratedEvent;
import dev.reprise.replay.verify.Narration;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What happened to one key, across epochs, rescales and upgrades. Inputs and outputs are
 * production's own. States come from replaying production's jar, which this runs.
 *
 * @param key as it was typed
 * @param events the newest that there was room for, oldest first
 * @param complete whether every epoch that was asked for could be searched. If not, the key may
 *     have had other events
 * @param notes what was left out, and why
 */
public record KeyHistory(
    String pipeline, String key, List<NarratedEvent> events, boolean complete, List<String> notes) {
  private static final int EPOCHS_AT_ONCE = 64;

  /**
   * Whose history to read.
   *
   * @param operator null for each that can have such a key
   * @param key a string as it is, and anything else as JSON
   * @param limit the most events to give
   */
  public record Query(@Nullable String operator, String key, Span span, int limit) {
    public Query {
      if (limit < 1) {
        throw new IllegalArgumentException("the limit must be 1 or more");
      }
    }
  }

  private record Hit(KeyLookup lookup, SliceReader.Segment last) {}

  /**
   * Needs only read access to the store.
   *
   * @throws IllegalArgumentException if there is no such pipeline or operator, or the key can't be
   *     one
   */
  public static KeyHistory read(Store store, String pipeline, Query query, Progress progress)
      throws CannotVerify {
    try (var scratch = new Scratch();
        var jars = new Jars(scratch)) {
      Archive archive = Archive.open(store, pipeline);
      KeyLookup.check(archive.history().version().plan(), query.operator, query.key);
      List<String> notes = new ArrayList<>();
      List<Epoch> epochs =
          query.span.epochs(archive, notes).stream()
              .sorted(Comparator.comparingLong(Epoch::number).reversed())
              .toList();
      Deque<NarratedEvent> events = new ArrayDeque<>();
      var hits = ReadAhead.of(epochs, EPOCHS_AT_ONCE, epoch -> hits(archive, epoch, query));
      int searched = 0;
      boolean whole = true;
      while (whole && hits.hasNext()) {
        for (Hit hit : hits.next().reversed()) {
          whole = whole && prepend(archive, hit, query.limit, events, jars, scratch);
        }
        progress.counted("searching epochs", ++searched, epochs.size());
        if (!whole) {
          notes.add("The key has earlier events. See them with --at TIME or a higher --limit.");
        }
      }
      var unsearched = new Unsearched();
      unsearched.addGaps(
          archive.history(),
          epochs.subList(0, searched),
          it -> query.operator == null ? it.keySchema() != null : it.name().equals(query.operator));
      if (whole) {
        unsearched.addExpired(archive.history(), query.span);
      }
      List<String> missed = unsearched.notes();
      notes.addAll(missed);
      if (events.stream().anyMatch(it -> it.after() == null)) {
        notes.add(NarratedEvent.STATES_UNKNOWN);
      }
      return new KeyHistory(pipeline, query.key, List.copyOf(events), missed.isEmpty(), notes);
    } catch (IOException | Malformed e) {
      throw new CannotVerify(e);
    }
  }

  /** What having no events shows. */
  public String absence() {
    return complete
        ? "No event has this key."
        : "Cannot tell: no event has this key in what could be searched.";
  }

  private static List<Hit> hits(Archive archive, Epoch epoch, Query query) throws IOException {
    List<Hit> hits = new ArrayList<>();
    if (!epoch.operators().isEmpty()) {
      for (KeyLookup lookup : KeyLookup.all(archive, epoch, query.operator, query.key)) {
        SliceReader.Segment last = lookup.last();
        if (last != null) {
          hits.add(new Hit(lookup, last));
        }
      }
    }
    return hits;
  }

  /** Puts an epoch's events before those found so far, and returns whether that was all of them. */
  private static boolean prepend(
      Archive archive, Hit hit, int limit, Deque<NarratedEvent> events, Jars jars, Scratch scratch)
      throws IOException, CannotVerify {
    KeyLookup lookup = hit.lookup;
    Capture capture = Capture.read(archive, lookup.capture().epoch());
    long number = hit.last.events().getLast().number();
    var focus = new Contents.Focus(EventId.of(capture, lookup.task(), number).toString(), number);
    Path file = scratch.file(".bundle");
    Contents contents =
        new SliceFetch(
                archive.pipeline(),
                lookup.task().operator().name(),
                List.of(capture),
                Progress.NONE,
                null)
            .leadingTo(
                new SliceReader(capture, lookup.task()),
                hit.last,
                focus,
                jars.of(capture),
                scratch,
                file);
    int room = limit - events.size();
    try (Bundle bundle = Bundle.open(file)) {
      List<HandledEvent> own =
          new Narration(bundle, SliceFetch.EVENTS_BEFORE_AN_OUTPUT, jars.of(capture), scratch)
              .events().stream().filter(HandledEvent::hasState).toList();
      own.reversed().stream().limit(room).forEach(it -> events.addFirst(it.moment()));
      return own.size() <= room
          && contents.cut() == Contents.Cut.WHOLE_EPOCHS
          && contents.events() <= SliceFetch.EVENTS_BEFORE_AN_OUTPUT;
    }
  }

  @Override
  public String toString() {
    return events.stream().map(NarratedEvent::toString).collect(joining("\n"));
  }
}

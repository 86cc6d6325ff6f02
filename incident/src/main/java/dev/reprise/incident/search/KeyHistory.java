package dev.reprise.incident.search;

import static java.util.stream.Collectors.joining;

import dev.reprise.data.bytes.Malformed;
import dev.reprise.incident.fetch.SliceFetch;
import dev.reprise.incident.fetch.TypedKey;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Jars;
import dev.reprise.replay.OutputId;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.Span;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.SliceReader;
import dev.reprise.replay.verify.HandledEvent;
import dev.reprise.replay.verify.NarratedEvent;
import dev.reprise.replay.verify.Narration;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What happened to one key, across epochs, rescales and upgrades. Inputs and outputs are
 * production's own. States come from replaying production's jar, which this runs.
 *
 * @param key as it was typed
 * @param events those that there was room for, oldest first
 * @param earlier whether the key has events before the first of those
 * @param later whether it has events after the last
 * @param complete whether every epoch that was asked for could be searched. If not, the key may
 *     have had other events
 * @param notes what was left out, and why
 */
public record KeyHistory(
    String pipeline,
    String key,
    List<NarratedEvent> events,
    boolean earlier,
    boolean later,
    boolean complete,
    List<String> notes) {

  /** Where an event lies among those that are wanted. */
  public enum Side {
    BEFORE,
    AROUND,
    AFTER
  }

  /** The events on one side of the event with this id, or on both. */
  public record Page(Side side, String event) {}

  /**
   * Whose history to read.
   *
   * @param operator null for each that can have such a key
   * @param key a string as it is, and anything else as JSON
   * @param limit the most events to give
   * @param page null for the events around the span's moment, or without one the newest
   */
  public record Query(
      @Nullable String operator, String key, Span span, int limit, @Nullable Page page) {
    public Query {
      if (limit < 1) {
        throw new IllegalArgumentException("the limit must be 1 or more");
      }
    }

    public Query(@Nullable String operator, String key, Span span, int limit) {
      this(operator, key, span, limit, null);
    }

    /** The events around the one that wrote an output line, of that event's key. */
    public static Query aroundOutput(Archive archive, String output, int limit)
        throws CannotVerify {
      try {
        OutputId id = OutputId.parse(output);
        archive.checkCommitted(output, id.attempt(), id.epoch());
        Capture capture = archive.capture(id.epoch(), id.operator());
        Plan.Task task = id.task(capture, archive.pipeline());
        if (task.operator().keySchema() == null) {
          throw new IllegalArgumentException(
              id.operator() + " is a source, so its lines have no key");
        }
        Event event =
            new SliceReader(capture, task).ofOutput(id.route(), id.line()).events().getFirst();
        String key = new Describer(capture.plan(), task).key(event.key());
        var page = new Page(Side.AROUND, EventId.of(capture, task, event.number()).toString());
        return new Query(id.operator(), key, Span.ALL, limit, page);
      } catch (IOException | Malformed e) {
        throw new CannotVerify(e);
      }
    }
  }

  /** Warns of an old event here that left no mark in the state, by which a chain would find it. */
  public Optional<String> chainMayLack() {
    return events.stream()
        .filter(it -> events.getLast().epoch() - it.epoch() > Selection.Chain.USUAL_EPOCHS)
        .filter(it -> it.before() != null && it.before().equals(it.after()))
        .findFirst()
        .map(it ->
            "The chain below may lack %s, which left the state as it was. For every event that is shown, add --epochs %s."
                .formatted(it.id(), events.getLast().epoch() - events.getFirst().epoch()));
  }

  /**
   * Needs only read access to the store. A key that has no events is tried again without any spaces
   * at its ends.
   *
   * @throws IllegalArgumentException if there is no such pipeline or operator, or the key can't be
   *     one
   */
  public static KeyHistory read(Store store, String pipeline, Query query, Progress progress)
      throws CannotVerify {
    try {
      Archive archive = Archive.open(store, pipeline);
      new TypedKey(query.key).check(KeyLookup.plans(archive), query.operator);
      KeyHistory history = read(archive, query, progress);
      if (history.events.isEmpty() && query.page == null) {
        new TypedKey(query.key).checkAbsence(KeyLookup.plans(archive), query.operator);
      }
      String bare = SearchTerms.withoutBlankEnds(query.key);
      return history.events.isEmpty() && !bare.equals(query.key)
          ? read(
              archive,
              new Query(query.operator, bare, query.span, query.limit, query.page),
              progress)
          : history;
    } catch (IOException | Malformed e) {
      throw new CannotVerify(e);
    }
  }

  private static KeyHistory read(Archive archive, Query query, Progress progress)
      throws IOException, CannotVerify {
    List<String> notes = new ArrayList<>();
    List<Epoch> epochs = query.span.epochs(archive, notes);
    var walk = new KeyWalk(archive, query, epochs, progress);
    Side side = query.page == null ? Side.AROUND : query.page.side;
    // One more than the limit shows whether there are others.
    KeyWalk.Found back = walk.from(false, side == Side.AFTER ? 1 : query.limit + 1L);
    KeyWalk.Found on = walk.from(true, side == Side.BEFORE ? 1 : query.limit + 1L);
    int wantedAfter =
        switch (side) {
          case BEFORE -> 0;
          case AROUND -> Math.max(Math.ceilDiv(query.limit, 2), query.limit - back.events().size());
          case AFTER -> query.limit;
        };
    int after = Math.min(wantedAfter, on.events().size());
    int before = side == Side.AFTER ? 0 : Math.min(query.limit - after, back.events().size());
    List<KeyWalk.Spot> spots = new ArrayList<>(back.events().subList(0, before).reversed());
    spots.addAll(on.events().subList(0, after));
    boolean earlier = back.events().size() > before;
    boolean later = on.events().size() > after;

    var unsearched = new Unsearched();
    List<Epoch> passed = new ArrayList<>(side == Side.AFTER ? List.of() : back.passed(before));
    passed.addAll(side == Side.BEFORE ? List.of() : on.passed(after));
    unsearched.addGaps(
        archive.history(),
        passed,
        it ->
            query.operator == null
                ? it.keySchema() != null
                : List.of(query.operator, query.operator + "-hot").contains(it.name()));
    // Epochs may also have expired between two that are kept.
    spots.forEach(it -> passed.add(it.lookup().capture().epoch()));
    unsearched.addExpired(
        archive.history(),
        earlier
            ? passed.stream().mapToLong(Epoch::commitMillis).min().orElse(Long.MAX_VALUE)
            : query.span.fromMillis(),
        later
            ? passed.stream().mapToLong(Epoch::startMillis).max().orElse(Long.MIN_VALUE)
            : query.span.toMillis());
    List<String> missed = unsearched.notes();
    notes.addAll(missed);
    List<NarratedEvent> events = narrate(archive, spots);
    if (events.stream().anyMatch(it -> it.after() == null)) {
      notes.add(NarratedEvent.STATES_UNKNOWN);
    }
    return new KeyHistory(
        archive.pipeline(), query.key, events, earlier, later, missed.isEmpty(), notes);
  }

  /** What having no events shows. */
  public String absence() {
    return earlier || later
        ? "The key has no event there."
        : complete
            ? "No event has this key."
            : "Cannot tell: no event has this key in what could be searched.";
  }

  private static List<NarratedEvent> narrate(Archive archive, List<KeyWalk.Spot> spots)
      throws IOException, CannotVerify {
    List<NarratedEvent> events = new ArrayList<>();
    try (var scratch = new Scratch();
        var jars = new Jars(scratch)) {
      for (int at = 0; at < spots.size(); ) {
        KeyLookup lookup = spots.get(at).lookup();
        NavigableSet<Long> numbers = new TreeSet<>();
        while (at < spots.size() && spots.get(at).lookup().equals(lookup)) {
          numbers.add(spots.get(at++).number());
        }
        events.addAll(narrate(archive, lookup, numbers, jars, scratch));
      }
    }
    return events;
  }

  /** A busy key's slice has only so many events, so this takes one after another, going back. */
  private static List<NarratedEvent> narrate(
      Archive archive, KeyLookup lookup, NavigableSet<Long> numbers, Jars jars, Scratch scratch)
      throws IOException, CannotVerify {
    Capture capture = Capture.read(archive, lookup.capture().epoch());
    var reader = new SliceReader(capture, lookup.task());
    var fetch =
        new SliceFetch(
            archive.pipeline(),
            lookup.task().operator().name(),
            List.of(capture),
            Progress.NONE,
            null);
    var narrated = new TreeMap<Long, NarratedEvent>();
    while (!numbers.isEmpty()) {
      long last = numbers.last();
      var focus = new Contents.Focus(EventId.of(capture, lookup.task(), last).toString(), last);
      Path file = scratch.file(".bundle");
      fetch.leadingTo(reader, reader.ofEvent(last), focus, jars.of(capture), scratch, file);
      try (Bundle bundle = Bundle.open(file)) {
        for (HandledEvent event :
            new Narration(bundle, Narration.MOST_EVENTS, jars.of(capture), scratch).events()) {
          if (numbers.remove(event.event().number())) {
            narrated.put(event.event().number(), event.moment());
          }
        }
      }
      if (numbers.contains(last)) {
        throw new CannotVerify("production's code does not replay as far as " + focus.id());
      }
    }
    return List.copyOf(narrated.values());
  }

  @Override
  public String toString() {
    return events.stream().map(NarratedEvent::toString).collect(joining("\n"));
  }
}

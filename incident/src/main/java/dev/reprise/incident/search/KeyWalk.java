package dev.reprise.incident.search;

import dev.reprise.replay.EventId;
import dev.reprise.replay.Progress;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.stored.Archive;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a key's events on either side of one place in its history, which is in order of epoch, then
 * of task, and then of number. It runs no code.
 */
final class KeyWalk {
  private static final int EPOCHS_AT_ONCE = 64;

  /** One event of the key. */
  record Spot(KeyLookup lookup, long number) {}

  /** Events, and the epochs that were searched for them, both nearest first. */
  record Found(List<Spot> events, List<Epoch> searched) {
    /** The epochs on the way to so many of the events, or all if those are all. */
    List<Epoch> passed(int count) {
      if (count == events.size()) {
        return searched;
      }
      return count == 0
          ? List.of()
          : searched.subList(0, searched.indexOf(events.get(count - 1).lookup.capture().epoch()));
    }
  }

  private final Archive archive;
  private final KeyHistory.Query query;
  private final List<Epoch> epochs;
  private final Progress progress;

  /** The first event that lies after the place, if the query names one. */
  private final @Nullable EventId first;

  /** The epoch that has the place. */
  private final long epoch;

  KeyWalk(Archive archive, KeyHistory.Query query, List<Epoch> nearestFirst, Progress progress) {
    this.archive = archive;
    this.query = query;
    this.epochs = nearestFirst.stream().sorted(Comparator.comparingLong(Epoch::number)).toList();
    this.progress = progress;
    this.first = query.page() == null ? null : first(query.page());
    if (first != null) {
      this.epoch = first.epoch();
    } else {
      this.epoch =
          query.span().atMillis() == null ? Long.MAX_VALUE : nearestFirst.getFirst().number();
    }
  }

  private static EventId first(KeyHistory.Page page) {
    EventId id = EventId.parse(page.event());
    if (id == null) {
      throw new IllegalArgumentException(
          "'%s' is not an event's id, such as track.3.a1.e7.n912".formatted(page.event()));
    }
    long number = id.number() + (page.side() == KeyHistory.Side.AFTER ? 1 : 0);
    return new EventId(id.operator(), id.task(), id.attempt(), id.epoch(), number);
  }

  /** Up to {@code most} events, after the place or before it. */
  Found from(boolean forwards, long most) throws IOException {
    List<Epoch> way =
        forwards
            ? epochs.stream().filter(it -> it.number() >= epoch).toList()
            : epochs.reversed().stream().filter(it -> it.number() <= epoch).toList();
    List<Spot> found = new ArrayList<>();
    int searched = 0;
    for (var all = ReadAhead.of(way, EPOCHS_AT_ONCE, this::lookups);
        found.size() < most && all.hasNext(); ) {
      List<KeyLookup> lookups = all.next();
      for (KeyLookup lookup : forwards ? lookups : lookups.reversed()) {
        add(lookup, forwards, most, found);
      }
      progress.counted("searching epochs", ++searched, way.size());
    }
    return new Found(found, way.subList(0, searched));
  }

  private List<KeyLookup> lookups(Epoch of) throws IOException {
    return of.operators().isEmpty()
        ? List.of()
        : KeyLookup.all(archive, of, query.operator(), query.key());
  }

  private void add(KeyLookup lookup, boolean forwards, long most, List<Spot> found)
      throws IOException {
    if (lookup.reader().events() == 0) {
      return;
    }
    long place = place(lookup, forwards);
    int segment = lookup.reader().segmentOfEvent(Math.min(place, lookup.reader().events() - 1));
    List<Integer> segments =
        forwards
            ? lookup.candidates().stream().filter(it -> it >= segment).toList()
            : lookup.candidates().reversed().stream().filter(it -> it <= segment).toList();
    for (var all = lookup.read(segments); found.size() < most && all.hasNext(); ) {
      List<Event> events = all.next().events();
      (forwards ? events : events.reversed())
          .stream()
              .filter(it -> (it.number() >= place) == forwards)
              .limit(most - found.size())
              .forEach(it -> found.add(new Spot(lookup, it.number())));
    }
  }

  /**
   * How many of a task's events lie before the place. A log does not say when each was handled, so
   * for a moment they are taken to be spread evenly over their epoch.
   */
  private long place(KeyLookup lookup, boolean forwards) {
    Epoch own = lookup.capture().epoch();
    long all = lookup.reader().events();
    Long at = query.span().atMillis();
    if (own.number() != epoch) {
      return forwards ? 0 : all;
    } else if (first != null) {
      List<String> order =
          lookup.capture().plan().operators().stream().map(Plan.Operator::name).toList();
      int rank = order.indexOf(lookup.task().operator().name()) - order.indexOf(first.operator());
      rank = rank == 0 ? lookup.task().index() - first.task() : rank;
      return rank == 0 ? first.number() : rank < 0 ? all : 0;
    } else if (at == null || query.operator() == null) {
      return at != null && at < (own.startMillis() + own.commitMillis()) / 2 ? 0 : all;
    }
    double share =
        (at - own.startMillis()) / (double) Math.max(1, own.commitMillis() - own.startMillis());
    return Math.round(all * Math.clamp(share, 0, 1));
  }
}

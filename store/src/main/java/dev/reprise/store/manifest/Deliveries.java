package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.store.Location;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a pipeline has given each of its outputs, kept after the epochs themselves have expired.
 *
 * <p>A store that is restored from a backup uses epochs' numbers again. What the lost history
 * published lies beyond all that this record has, and the record can't advance for an output until
 * its place has been checked. So an epoch beyond it is never this store's own.
 *
 * @param floor the last epoch that a release which kept no such record published, or 0
 * @param outputs by name, including those that later versions lack
 */
public record Deliveries(long floor, Map<String, Delivery> outputs) {
  /** How many places that an output has left are remembered, after their epochs have expired. */
  private static final int PLACES_LEFT = 8;

  /**
   * Where an output's epochs went from {@code firstEpoch} on.
   *
   * @param leftWith the last of them that had output, once its URL has changed; otherwise 0.
   *     Feature level 5 records none
   */
  public record Place(
      long firstEpoch, String url, @JsonInclude(JsonInclude.Include.NON_DEFAULT) long leftWith) {
    public Place(long firstEpoch, String url) {
      this(firstEpoch, url, 0);
    }
  }

  /**
   * One output's record.
   *
   * @param epoch the last that its place can have from this history
   * @param url where the last published epoch went; null if that had no such output
   * @param epochAtUrl the last that had output since it surely moved to another place, or 0
   * @param owedEpoch one at which release 0.4.0 stopped the output, as its sink skipped it; or 0
   * @param places oldest first. Release 0.4.0 and earlier recorded none
   * @param position the last epoch that it is done with, which may be beyond other outputs'.
   *     Release 0.4.0 and earlier recorded none
   */
  public record Delivery(
      long epoch,
      @Nullable String url,
      long epochAtUrl,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long owedEpoch,
      @Nullable List<Place> places,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long position) {
    /** The last epoch that had output for what is surely that place, or 0. */
    public long epochAt(String other) {
      return lastWhere(Location.of(other)::isSurely);
    }

    /** The same for what may be that place. */
    public long epochPerhapsAt(String other) {
      return lastWhere(Location.of(other)::mayBe);
    }

    private long lastWhere(Predicate<Location> there) {
      boolean stayed =
          url != null
              && there.test(Location.of(Objects.requireNonNullElse(urlOf(epochAtUrl), url)));
      return Math.max(stayed ? epochAtUrl : 0, leftAt(there));
    }

    private long leftAt(Predicate<Location> there) {
      return Objects.requireNonNullElse(places, List.<Place>of()).stream()
          .filter(it -> it.leftWith > 0 && there.test(Location.of(it.url)))
          .mapToLong(Place::leftWith)
          .reduce(0, Math::max);
    }

    /**
     * The last epoch that a place must have, since it has this one. Whatever its URL says, it is
     * then the place to which that went, or a replica of it.
     */
    public long epochImpliedBy(long found, String foundAt) {
      String last = urlOf(epoch);
      Location now = Location.of(foundAt);
      Location then = Location.of(Objects.requireNonNullElse(urlOf(found), foundAt));
      Predicate<Location> there = it -> it.mayBe(now) || it.mayBe(then);
      return last == null || there.test(Location.of(last)) ? epoch : leftAt(there);
    }

    /** Where a published epoch went, or null if that was not recorded. */
    public @Nullable String urlOf(long number) {
      return Objects.requireNonNullElse(places, List.<Place>of()).reversed().stream()
          .filter(place -> place.firstEpoch <= number)
          .map(Place::url)
          .findFirst()
          .orElse(null);
    }

    private Delivery withoutPlacesLeft(long atUrl) {
      List<Place> bare =
          places == null
              ? null
              : places.stream().map(it -> new Place(it.firstEpoch, it.url)).toList();
      return new Delivery(epoch, url, atUrl, owedEpoch, bare, position);
    }

    private Delivery after(long number, String to, boolean given, long oldestEpoch) {
      List<Place> all = new ArrayList<>(places == null ? List.of() : places);
      if (!to.equals(urlOf(number))) {
        if (!all.isEmpty() && epochAtUrl >= all.getLast().firstEpoch) {
          Place left = all.removeLast();
          all.add(new Place(left.firstEpoch, left.url, epochAtUrl));
        }
        all.add(new Place(number, to));
      }
      long oldest = given || epoch == 0 ? oldestEpoch : Math.min(oldestEpoch, epoch);
      while (all.size() > 1
          && all.get(1).firstEpoch <= oldest
          && (all.getFirst().leftWith == 0 || all.size() > PLACES_LEFT)) {
        all.removeFirst();
      }
      return new Delivery(
          given ? number : epoch, to, given ? number : epochPerhapsAt(to), 0, all, number);
    }
  }

  public Delivery of(String output) {
    return outputs.getOrDefault(output, new Delivery(floor, null, 0, 0, null, 0));
  }

  /**
   * The record once one output is done with an epoch.
   *
   * @param given whether the epoch had records for it
   * @param oldestEpoch the first whose place is still of use
   */
  public Deliveries after(long epoch, String output, String url, boolean given, long oldestEpoch) {
    return with(output, of(output).after(epoch, url, given, oldestEpoch));
  }

  /** The same, with only what a cluster of that feature level may store. */
  public Deliveries atLevel(int level) {
    if (Gate.PLACES_LEFT.isOpenAt(level)) {
      return this;
    }
    Map<String, Delivery> next = new TreeMap<>(outputs);
    next.replaceAll((_, was) -> was.withoutPlacesLeft(was.epochAtUrl));
    return new Deliveries(floor, next);
  }

  /** For each output, the record of whichever has got further. */
  public Deliveries mergedWith(Deliveries other) {
    Deliveries merged = this;
    for (var each : other.outputs.entrySet()) {
      if (each.getValue().position > of(each.getKey()).position) {
        merged = merged.with(each.getKey(), each.getValue());
      }
    }
    return merged;
  }

  /** The record once an epoch is published that has only these outputs. */
  public Deliveries leavingAllBut(Set<String> names) {
    Map<String, Delivery> next = new TreeMap<>(outputs);
    next.replaceAll((name, was) ->
        names.contains(name) ? was : new Delivery(was.epoch, null, 0, 0, was.places, was.position));
    return new Deliveries(floor, next);
  }

  private Deliveries with(String output, Delivery delivery) {
    Map<String, Delivery> next = new TreeMap<>(outputs);
    next.put(output, delivery);
    return new Deliveries(floor, next);
  }

  /** The same, but that these outputs expect to find nothing of their own in their places. */
  Deliveries afresh(List<String> names) {
    Map<String, Delivery> next = new TreeMap<>(outputs);
    next.replaceAll((name, was) -> names.contains(name) ? was.withoutPlacesLeft(0) : was);
    return new Deliveries(floor, next);
  }

  /**
   * The last epoch that an output's sink can have. A sink need not tell outputs apart, so it may
   * have those of a name that is no longer among the {@code current} ones.
   */
  public long lastFor(String output, Set<String> current) {
    return outputs.entrySet().stream()
        .filter(each -> each.getKey().equals(output) || !current.contains(each.getKey()))
        .mapToLong(each -> each.getValue().epoch)
        .reduce(floor, Math::max);
  }
}

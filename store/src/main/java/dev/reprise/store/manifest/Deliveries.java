package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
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
  /** Where an output's epochs went from {@code firstEpoch} on. */
  public record Place(long firstEpoch, String url) {}

  /**
   * One output's record.
   *
   * @param epoch the last that its place can have from this history
   * @param url where the last published epoch went; null if that had no such output
   * @param epochAtUrl the last that had output for that very URL, or 0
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
    public long epochAt(String other) {
      return other.equals(url) ? epochAtUrl : 0;
    }

    /** Where a published epoch went, or null if that was not recorded. */
    @Nullable String urlOf(long number) {
      return Objects.requireNonNullElse(places, List.<Place>of()).reversed().stream()
          .filter(place -> place.firstEpoch <= number)
          .map(Place::url)
          .findFirst()
          .orElse(null);
    }

    private Delivery after(long number, String to, boolean given, long oldestEpoch) {
      List<Place> all = new ArrayList<>(places == null ? List.of() : places);
      if (!to.equals(urlOf(number))) {
        all.add(new Place(number, to));
      }
      while (all.size() > 1 && all.get(1).firstEpoch <= oldestEpoch) {
        all.removeFirst();
      }
      return new Delivery(given ? number : epoch, to, given ? number : epochAt(to), 0, all, number);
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
    next.replaceAll((name, was) ->
        names.contains(name)
            ? new Delivery(was.epoch, was.url, 0, was.owedEpoch, was.places, was.position)
            : was);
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

package dev.reprise.store.manifest;

import java.util.Map;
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
  /** What a sink does with an epoch that nobody has been given before. */
  public enum Habit {
    UNKNOWN,
    READS,
    /** It leaves parts unread even then, so nothing follows from its doing so again. */
    DISCARDS
  }

  /**
   * One output's record.
   *
   * @param epoch the last that its place can have from this history
   * @param url where the last published epoch went; null if that had no such output
   * @param epochAtUrl the last that had output for that very URL, or 0
   * @param owedEpoch one that its sink claimed to have, though nobody had given it; otherwise 0
   */
  public record Delivery(
      long epoch, @Nullable String url, long epochAtUrl, Habit habit, long owedEpoch) {
    public long epochAt(String other) {
      return other.equals(url) ? epochAtUrl : 0;
    }
  }

  public Delivery of(String output) {
    return outputs.getOrDefault(output, new Delivery(floor, null, 0, Habit.UNKNOWN, 0));
  }

  public Deliveries with(String output, Delivery delivery) {
    Map<String, Delivery> changed = new TreeMap<>(outputs);
    changed.put(output, delivery);
    return new Deliveries(floor, changed);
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

package dev.reprise.client;

import dev.reprise.engine.graph.ZoneHistory;
import dev.reprise.store.Json;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks a node in which zones some code cuts its calendar windows. The client makes the plan, and
 * code that takes the default zone may find another there.
 */
public record ZoneSurvey(StoredObject jar, Map<String, String> parameters) {
  /** No other kind of query starts with it. */
  private static final byte MARK = '@';

  /** The id of each zone, by operator. */
  public record Answer(Map<String, String> zones) {}

  /** The survey that a query is, or null. */
  public static @Nullable ZoneSurvey in(byte[] query) throws IOException {
    return query.length > 0 && query[0] == MARK
        ? Json.parse(Arrays.copyOfRange(query, 1, query.length), ZoneSurvey.class)
        : null;
  }

  /**
   * Where a node cuts the windows of code that has this plan. It is asked only if there are any.
   */
  Map<String, String> ask(ClusterClient cluster, Plan plan) throws IOException {
    Map<String, String> zones = ZoneHistory.zonesOf(plan);
    if (!zones.isEmpty()) {
      zones.putAll(Surveys.ask(cluster, MARK, this, Answer.class).zones);
    }
    return zones;
  }

  /**
   * Refuses code whose windows a node would cut otherwise than so far, or else than its plan says.
   *
   * @param kept where nodes cut the windows whose state it takes over. An earlier release may have
   *     planned them otherwise.
   */
  void check(ClusterClient cluster, Plan plan, Map<String, String> kept) throws IOException {
    Map<String, String> onNode = ask(cluster, plan);
    ZoneHistory.zonesOf(plan)
        .forEach((operator, planned) -> {
          String there = onNode.getOrDefault(operator, planned);
          String before = kept.get(operator);
          if (before != null && differ(before, there)) {
            throw new IllegalArgumentException(
                "%1$s can't carry on from its snapshot: the nodes cut its windows in %2$s, and would now cut them in %3$s. Start it afresh, with a new name and --drop %1$s"
                    .formatted(operator, before, there));
          } else if (before == null && differ(planned, there)) {
            throw new IllegalArgumentException(
                "%s has calendar windows in %s here, but in %s on a node. Name the zone in the code, or run this command in the nodes' zone"
                    .formatted(operator, planned, there));
          }
        });
  }

  private static boolean differ(String zone, String other) {
    return !zone.equals(other) && !ZoneId.of(zone).getRules().equals(ZoneId.of(other).getRules());
  }
}

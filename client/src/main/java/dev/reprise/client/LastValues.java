package dev.reprise.client;

import dev.reprise.api.Message;
import dev.reprise.data.json.BadLine;
import dev.reprise.formats.OutgoingValues;
import dev.reprise.formats.table.LimitCheck;
import dev.reprise.protocol.Request;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.CorrectedIds;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.RepairedState;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stages each key's right last value, from a repair's corrections, as the output of the epoch that
 * the repair commits. So it is published exactly once, after the wrong lines and before any new
 * ones.
 */
public final class LastValues {

  private final Store store;
  private final RepairedState repair;
  private final long epoch;
  private final Path folder;

  /** Unlike the repair's own, it has what the sinks say now. */
  private final Plan surveyed;

  private boolean storesIds;
  private final List<String> objectsOfIds = new ArrayList<>();
  private final Map<String, Route> routes = new TreeMap<>();

  /**
   * How many of a repair's corrections each output has.
   *
   * @param keys those that get their last values
   * @param left the lines that only a reader can correct: those that replace nothing, and those in
   *     folders
   * @param unknown the lines of the keys whose right last values are not known
   * @param leftIfEvents the lines that are not written, where nothing says what the keys mean
   * @param merged the keys that are left because their table takes each for another as well
   */
  public record Count(
      Map<String, Long> keys,
      Map<String, Long> left,
      Map<String, Long> unknown,
      Map<String, Long> leftIfEvents,
      Map<String, List<String>> merged) {}

  LastValues(Store store, RepairedState repair, long epoch, Path folder, Plan surveyed) {
    this.epoch = epoch;
    this.folder = folder;
    this.surveyed = surveyed;
    this.store = store;
    this.repair = repair;
  }

  /**
   * Stores the parts, but not of the outputs that are {@code done}. {@code marksAppends} says
   * whether the corrections tell events from values.
   */
  Count stage(CorrectionSorter.Places places, Set<String> done, boolean marksAppends, int level)
      throws IOException {
    storesIds = Gate.CORRECTED_IDS.isOpenAt(level);
    Count count =
        CorrectionSorter.sort(
            folder,
            places,
            (output, id, message) -> {
              if (!done.contains(output)) {
                routes.computeIfAbsent(output, _ -> routeTo(output, marksAppends)).add(id, message);
              }
            });
    for (Route route : routes.values()) {
      route.cut();
    }
    return count;
  }

  /** Deletes what has been staged, for an upgrade that was never asked for. */
  void discard() throws IOException {
    for (String name : objectsOfIds) {
      store.delete(name);
    }
    for (Route route : routes.values()) {
      route.writer.discard();
    }
  }

  /** The same origin, whose epoch also publishes what has been staged. */
  Request.Origin addedTo(Request.Origin origin) {
    List<TaskSnapshot> staged =
        origin.snapshots().stream()
            .map(task ->
                task.withStaged(
                    routes.values().stream()
                        .filter(it -> task.index() == 0 && it.operator.equals(task.operator()))
                        .flatMap(it -> it.writer.parts.stream())
                        .toList()))
            .toList();
    return new Request.Origin(origin.name(), origin.plan(), staged, origin.afterEpoch());
  }

  /** A correction does not say which of an output's routes it is from, so they must be alike. */
  private Route routeTo(String output, boolean marksAppends) {
    Plan plan = repair.plan();
    List<Route> found = new ArrayList<>();
    for (Plan.Operator operator : plan.operators()) {
      List<Plan.Route> own = plan.routes(plan.tasks(operator.name()).getFirst());
      for (int i = 0; i < own.size(); i++) {
        Plan.Port port = operator.ports().get(own.get(i).port());
        if (port.sink() && port.target().equals(output)) {
          found.add(new Route(operator.name(), i, port));
        }
      }
    }
    if (found.isEmpty()) {
      throw refusal(
          output, "the fix no longer has that output. Rename or remove it in a later upgrade");
    } else if (found.stream().map(it -> it.port.encoding()).distinct().count() > 1) {
      throw refusal(output, "it is written in several formats. Apply the corrections by hand");
    } else if (!marksAppends && found.getFirst().port.rows() == null) {
      throw refusal(
          output,
          "release 0.5.0 compiled the script, and did not note whether its keys replace earlier"
              + " records. Repair again, with --code SCRIPT");
    }
    return found.getFirst();
  }

  static IllegalArgumentException refusal(String output, String why) {
    return new IllegalArgumentException(
        "can't apply the repair to '%s': %s".formatted(output, why));
  }

  /** One route of an operator's first task. */
  private final class Route {
    final String operator;
    final Plan.Port port;
    final PartWriter writer;
    private final int number;
    private final Consumer<Message> trial;
    private final @Nullable LimitCheck limits;

    private final List<String> ids = new ArrayList<>();

    Route(String operator, int number, Plan.Port port) {
      this.operator = operator;
      this.number = number;
      this.port = port;
      writer = new PartWriter(store, repair.pipeline(), epoch, port.target(), number);
      trial = OutgoingValues.trial(port);
      String stored = surveyed.limitsOf(port.target());
      limits = stored == null ? null : OutgoingValues.limitCheck(port, stored);
    }

    void add(String id, Message message) throws IOException {
      try {
        trial.accept(message);
      } catch (BadLine e) {
        throw refusal(
            port.target(),
            "a key's earlier line does not fit the fix's records (%s). Change their fields in a later upgrade"
                .formatted(e.getMessage()));
      }
      if (limits != null) {
        limits.check(message);
      }
      ids.add(id);
      if (writer.add(message)) {
        cut();
      }
    }

    void cut() throws IOException {
      if (ids.isEmpty()) {
        return;
      }
      if (storesIds) {
        objectsOfIds.add(
            new CorrectedIds(store, repair.pipeline(), repair.id(), epoch, operator, number)
                .write(writer.parts.stream().mapToLong(StagedPart::lines).sum(), ids));
      }
      writer.cut();
      ids.clear();
    }
  }
}

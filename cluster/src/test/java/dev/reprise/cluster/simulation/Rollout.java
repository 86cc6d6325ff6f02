package dev.reprise.cluster.simulation;

import static dev.reprise.cluster.simulation.Violation.check;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.FeatureLevel;
import dev.reprise.store.manifest.VersionedJson;
import java.util.HashMap;
import java.util.Map;

/** Takes a world's nodes from one release to the next and back, and checks what each may write. */
final class Rollout {
  static final int OLD_LEVEL = VersionedJson.VERSION - 1;
  static final int NEW_LEVEL = VersionedJson.VERSION;
  static final FeatureLevel.Supported OLD = new FeatureLevel.Supported(OLD_LEVEL, OLD_LEVEL);
  static final FeatureLevel.Supported NEW = new FeatureLevel.Supported(OLD_LEVEL, NEW_LEVEL);

  private final World world;
  private final Timeline time;
  private final Map<Integer, FeatureLevel.Supported> installed = new HashMap<>();

  /** The name of each pipeline's first change at the new level. */
  private final Map<String, String> firstNewChange = new HashMap<>();

  private boolean raiseAsked;
  private int level = OLD_LEVEL;

  /** Gives a world that has no nodes some of the old release. */
  Rollout(World world, int size) {
    this.world = world;
    time = world.time;
    world.releaseAt = port -> installed.getOrDefault(port, OLD);
    world.shared.written = world.shared.written.andThen(this::written);
    for (int i = 0; i < size; i++) {
      world.addNode();
    }
  }

  private void written(String name, byte[] bytes) {
    if (name.startsWith("cluster/terms/")) {
      int now = world.term().level();
      check(now >= level, "the level never falls", name);
      check(now == OLD_LEVEL || raiseAsked, "only an operator raises the level", name);
      level = now;
    }
    boolean isNew = new String(bytes, UTF_8).startsWith("reprise " + NEW_LEVEL);
    check(
        !name.contains("/manifest/") || !isNew || level == NEW_LEVEL,
        "the old formats are written until the level is raised",
        name);
    if (name.contains("/manifest/changes/") && !world.trimmed(name)) {
      String pipeline = name.split("/", -1)[1];
      if (isNew) {
        firstNewChange.putIfAbsent(pipeline, name);
      }
      check(
          isNew || name.compareTo(firstNewChange.getOrDefault(pipeline, name)) <= 0,
          "no change in the old format follows one in the new",
          name);
    }
  }

  boolean hasNewFormat(String pipeline) {
    return firstNewChange.containsKey(pipeline);
  }

  /** Stops a node as a supervisor would, and starts that release in its place. */
  void install(SimulatedNode node, FeatureLevel.Supported release) {
    time.note("install", release, "on", node);
    installed.put(node.member.port(), release);
    Runnable replace =
        () -> {
          if (!node.dead()) {
            world.kill(node, false);
            world.restart();
          }
        };
    node.terminate(replace);
    time.after(20_000, replace);
  }

  Request raise() {
    raiseAsked = true;
    return new Request.RaiseLevel(NEW_LEVEL);
  }

  /** Installs either release at random, and asks for the new level whether or not it is time. */
  void meddleUntil(long end) {
    time.after(
        Math.min(time.between(0, 4_000), end - time.now()),
        () -> {
          if (time.now() >= end) {
            finish();
            return;
          }
          if (time.chance(0.3)) {
            world.ask(
                raise(),
                reply ->
                    check(
                        reply instanceof Reply.Refused || level == NEW_LEVEL,
                        "a raise is durable",
                        reply));
          } else {
            install(
                world.nodes.get(time.random.nextInt(world.nodes.size())),
                time.chance(0.8) ? NEW : OLD);
          }
          meddleUntil(end);
        });
  }

  private void finish() {
    world.releaseAt = _ -> NEW;
    world.nodes.stream()
        .filter(node -> node.levels().equals(OLD))
        .forEach(node -> world.kill(node, false));
    world.restart();
  }
}

package dev.reprise.runtime.exchange;

import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The channels from every task of one operator, through one port, to every task of another.
 *
 * @param firstRoute each producer's route to the first consumer
 * @param firstChannel each consumer's channel from the first producer
 * @param channels how many each consumer has, of all its shuffles
 */
record Shuffle(
    int number,
    List<Plan.Task> producers,
    List<Plan.Task> consumers,
    int firstRoute,
    int firstChannel,
    int channels) {

  /** Every shuffle of a plan, in order of number. */
  static List<Shuffle> of(Plan plan) {
    List<Shuffle> shuffles = new ArrayList<>();
    for (Plan.Operator operator : plan.operators()) {
      List<Plan.Task> producers = plan.tasks(operator.name());
      List<Plan.Route> routes = plan.routes(producers.getFirst());
      for (int number = 0; number < routes.size(); number++) {
        Plan.Route route = routes.get(number);
        Plan.Task consumer = route.consumer();
        if (consumer != null && consumer.index() == 0) {
          shuffles.add(
              new Shuffle(
                  shuffles.size(),
                  producers,
                  plan.tasks(route.target()),
                  number,
                  route.channel(),
                  plan.channels(consumer).size()));
        }
      }
    }
    return shuffles;
  }

  /** The most shuffles that a record can pass. */
  static int mostInARow(Plan plan) {
    Map<String, Integer> before = new HashMap<>();
    for (Plan.Operator operator : plan.operators()) {
      int next = before.getOrDefault(operator.name(), 0) + 1;
      operator.ports().stream()
          .filter(port -> !port.sink())
          .forEach(port -> before.merge(port.target(), next, Math::max));
    }
    return before.values().stream().reduce(1, Math::max);
  }

  String target() {
    return consumers.getFirst().operator().name();
  }

  /** Whether its records are rows of a broadcast table, which their consumers only store. */
  boolean carriesATable() {
    return producers.getFirst().operator().kind() == Plan.Kind.BROADCAST
        || consumers.getFirst().operator().kind() == Plan.Kind.BROADCAST;
  }

  boolean hasChannel(int channel) {
    return channel >= firstChannel && channel < firstChannel + producers.size();
  }
}

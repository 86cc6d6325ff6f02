package dev.reprise.bench.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Tests what a manifest rests on, through every door of a store that has several. */
@Command(name = "race", description = "Race create-if-absent through several servers of one store.")
final class Race implements Callable<Integer> {
  @Parameters(arity = "1..*", description = "The same bucket and prefix, at each server.")
  List<String> urls;

  @Option(names = "--names", description = "Default: 300.")
  int names = 300;

  @Option(names = "--racers", description = "Default: 16.")
  int racers = 16;

  @Override
  public Integer call() throws IOException {
    List<Store> doors = urls.stream().map(Stores::open).toList();
    String folder = "probes/" + UUID.randomUUID() + "/";
    Map<String, Integer> outcomes = new TreeMap<>();
    for (int i = 0; i < names; i++) {
      outcomes.merge(race(doors, folder + i), 1, Integer::sum);
    }
    doors.forEach(Store::close);
    System.out.println(outcomes);
    return outcomes.keySet().stream().allMatch(outcome -> outcome.startsWith("sound")) ? 0 : 1;
  }

  private String race(List<Store> doors, String name) throws IOException {
    List<String> results =
        Parallel.map(
            Thread::startVirtualThread,
            IntStream.range(0, racers).boxed().toList(),
            racer -> {
              try {
                String content = "racer " + racer;
                return doors.get(racer % doors.size()).create(name, content.getBytes(UTF_8))
                    ? content
                    : "lost";
              } catch (IOException _) {
                return "failed";
              }
            });
    List<String> winners = results.stream().filter(result -> result.startsWith("racer")).toList();
    if (winners.size() != 1) {
      return (winners.isEmpty() && results.contains("failed") ? "sound, but " : "")
          + winners.size()
          + " winners";
    }
    for (Store door : doors) {
      if (!new String(door.read(name), UTF_8).equals(winners.getFirst())) {
        return "a loser's content was read";
      } else if (door.list(name, "").stream().noneMatch(object -> object.name().equals(name))) {
        return "a listing missed the winner";
      }
    }
    return results.contains("failed") ? "sound, but a loser failed" : "sound";
  }
}

package dev.reprise.bench;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A set of cores to pin processes to. */
public record Cores(List<Integer> numbers) {
  /** Takes a count of the cores that this process may use, or a list as taskset writes it. */
  public static Cores parse(String text) throws IOException {
    if (!text.matches("[0-9]{1,4}([-,][0-9]{1,4})*") || text.equals("0")) {
      throw new IllegalArgumentException("--cores takes a count, or a list such as 4-7");
    }
    if (text.contains("-") || text.contains(",")) {
      return listed(text);
    }
    Cores allowed = allowed();
    if (Integer.parseInt(text) > allowed.count()) {
      throw new IllegalArgumentException(
          "%s cores are wanted, but there are %d; lower --cores".formatted(text, allowed.count()));
    }
    return new Cores(allowed.numbers.subList(0, Integer.parseInt(text)));
  }

  public int count() {
    return numbers.size();
  }

  /** The rest of the cores that this process may use. */
  public Cores others() throws IOException {
    List<Integer> rest =
        allowed().numbers.stream().filter(core -> !numbers.contains(core)).toList();
    if (rest.isEmpty()) {
      throw new IllegalArgumentException(
          "no core is left for the store's server or the checker; lower --cores");
    }
    return new Cores(rest);
  }

  List<String> pin(List<String> command) {
    var pinned = new ArrayList<>(List.of("taskset", "-c", toString()));
    pinned.addAll(command);
    return pinned;
  }

  @Override
  public String toString() {
    return numbers.stream().map(Object::toString).collect(joining(","));
  }

  public static Cores allowed() throws IOException {
    return listed(Programs.status(ProcessHandle.current().pid(), "Cpus_allowed_list"));
  }

  private static Cores listed(String list) {
    return new Cores(
        Arrays.stream(list.split(",", -1))
            .map(range -> range.split("-", -1))
            .flatMapToInt(ends ->
                IntStream.rangeClosed(
                    Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
            .distinct()
            .boxed()
            .toList());
  }
}

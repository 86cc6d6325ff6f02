package dev.reprise.connect;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Source;
import dev.reprise.store.manifest.Gate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The inputs that must have ended before one is read.
 *
 * @param after {@code after=NAME,NAME}: until then, it holds event time back
 * @param continues {@code continues=NAME}: until then, its watermark follows that input's
 * @param awaitedByReaders {@code awaited=true} or {@code awaited=false}, if the URL has either
 */
public record InputOrder(
    List<String> after, @Nullable String continues, @Nullable Boolean awaitedByReaders) {
  static InputOrder take(Options options) {
    String after = options.take("after", "[^,]+(,[^,]+)*", "inputs' names, with commas between");
    String awaited = options.take("awaited", "true|false", "true or false");
    return new InputOrder(
        after == null ? List.of() : List.of(after.split(",")),
        options.take("continues", "[^,]+", "one input's name"),
        awaited == null ? null : Boolean.valueOf(awaited));
  }

  /** Whether the readers of a broadcast table that this input fills wait for its end. */
  public boolean holdsReaders() {
    return awaitedByReaders == null || awaitedByReaders;
  }

  /** Refuses an option that a node of an earlier release would take for part of the address. */
  public void checkKnownAt(int level) {
    if (awaitedByReaders != null && !Gate.AWAITED_OPTION.isOpenAt(level)) {
      throw new IllegalArgumentException(
          "awaited= needs feature level %d, below which no input waits for a table. Once every node runs this release, run `reprise level --raise %1$d`"
              .formatted(Gate.AWAITED_OPTION.level()));
    }
  }

  public List<String> awaited() {
    return Stream.concat(after.stream(), Stream.ofNullable(continues)).toList();
  }

  /** Those too that they wait for, since an empty input ends before its turn. */
  public Set<String> allAwaitedAmong(Map<String, String> inputs) {
    Set<String> all = new TreeSet<>();
    for (var next = new ArrayDeque<>(awaited()); !next.isEmpty(); ) {
      String input = next.remove();
      if (all.add(input)) {
        next.addAll(of(input, inputs).awaited());
      }
    }
    return all;
  }

  /** The input that it continues, the one that that continues, and so on. */
  public List<String> allContinuedAmong(Map<String, String> inputs) {
    List<String> all = new ArrayList<>();
    for (String input = continues; input != null; input = of(input, inputs).continues) {
      all.add(input);
    }
    return all;
  }

  private static InputOrder of(String input, Map<String, String> inputs) {
    return InputUrl.parse(requireNonNull(inputs.get(input))).order();
  }

  /** Those of these inputs, which are given by their URLs, that another waits for. */
  public static Set<String> awaitedAmong(Map<String, String> inputs) {
    return inputs.values().stream()
        .flatMap(url -> InputUrl.parse(url).order().awaited().stream())
        .collect(Collectors.toSet());
  }

  /** Refuses an input that waits for one that the pipeline lacks, or for itself. */
  public static void check(Map<String, String> inputs) {
    Set<String> sound = new TreeSet<>();
    new TreeSet<>(inputs.keySet()).forEach(it -> check(inputs, it, new ArrayList<>(), sound));
  }

  private static void check(
      Map<String, String> inputs, String input, List<String> path, Set<String> sound) {
    if (path.contains(input)) {
      throw new IllegalArgumentException(
          "no input can start, since %s waits for %s"
              .formatted(String.join(" waits for ", path), input));
    }
    if (!inputs.containsKey(input)) {
      throw new IllegalArgumentException(
          "input '%s' waits for '%s', but the inputs are %s; mend after= or continues= in its URL"
              .formatted(path.getLast(), input, new TreeSet<>(inputs.keySet())));
    }
    if (sound.add(input)) {
      path.add(input);
      for (String awaited : of(input, inputs).awaited()) {
        check(inputs, awaited, path, sound);
      }
      path.removeLast();
    }
  }

  /** Refuses to have another input wait for this one for ever. */
  public static void checkAwaited(String input, Source source) {
    if (!source.bounded() && source.coordinator() == null) {
      throw new IllegalArgumentException(
          "another input waits for the end of '%s', which has none; give it follow=false"
              .formatted(input));
    }
  }
}

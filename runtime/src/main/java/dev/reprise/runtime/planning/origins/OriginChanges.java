package dev.reprise.runtime.planning.origins;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.effects.code.RedirectingLoader;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.runtime.planning.origins.Origins.Past;
import dev.reprise.runtime.planning.origins.Origins.Ways;
import dev.reprise.store.Parallel;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the code of two versions shows of their keys and totals, for records of every value. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
public final class OriginChanges {
  private static final Logger LOG = LoggerFactory.getLogger(OriginChanges.class);

  /** A jar, and the parameters that it runs with. */
  public record Program(Path jar, Map<String, String> parameters) {}

  /** All that is compared of one operator. */
  private record Summary(
      Set<ValueOrigin> keys,
      List<Set<ValueOrigin>> keysByEdge,
      Past past,
      Map<String, Ways> ways,
      Map<String, String> converters,
      Map<String, List<ValueOrigin>> folds) {}

  private final Map<String, Summary> was;
  private final Map<String, Summary> is;

  private OriginChanges(Map<String, Summary> was, Map<String, Summary> is) {
    this.was = was;
    this.is = is;
  }

  /**
   * Null if either definition fails or does I/O, since what its functions hold may then differ on a
   * node.
   */
  public static @Nullable OriginChanges between(Program was, Program is) throws IOException {
    List<Optional<Map<String, Summary>>> both =
        Parallel.map(
            it -> Thread.ofPlatform().daemon().start(it),
            List.of(was, is),
            it -> Optional.ofNullable(summariesOf(it)));
    Map<String, Summary> before = both.getFirst().orElse(null);
    Map<String, Summary> after = both.getLast().orElse(null);
    return before == null || after == null ? null : new OriginChanges(before, after);
  }

  /**
   * The same for definitions whose classes a {@link RedirectingLoader} has loaded for inspection.
   * Their resources count as equal.
   */
  public static @Nullable OriginChanges between(
      PipelineDefinition was, PipelineDefinition is, Map<String, String> parameters) {
    Map<String, Summary> before = summariesOf(() -> was, parameters, "");
    Map<String, Summary> after = before == null ? null : summariesOf(() -> is, parameters, "");
    return before == null || after == null ? null : new OriginChanges(before, after);
  }

  private static @Nullable Map<String, Summary> summariesOf(Program program) throws IOException {
    try (PipelineCode code = PipelineCode.confinedToInspect(program.jar)) {
      return summariesOf(code, program.parameters, resourcesOf(program.jar));
    }
  }

  private static @Nullable Map<String, Summary> summariesOf(
      Supplier<PipelineDefinition> code, Map<String, String> parameters, String resources) {
    try {
      Dataflow dataflow = Dataflow.of(code.get(), parameters);
      if (code instanceof PipelineCode confined && confined.refused() != null) {
        return null;
      }
      Map<String, String> own = new TreeMap<>(parameters);
      own.keySet().removeIf(it -> it.startsWith("reprise."));
      var origins =
          new Origins(new Inspected(dataflow.definedBy(), own.toString(), resources), dataflow);
      Map<String, Summary> all = new TreeMap<>();
      for (var stage : dataflow.stages()) {
        String name = stage.name();
        all.put(
            name,
            new Summary(
                origins.at(name).keys,
                origins.at(name).keysByEdge,
                Objects.requireNonNull(origins.befores.get(name)),
                origins.at(name).ways,
                origins.convertersOf(name),
                origins.foldsOf(name)));
      }
      return all;
    } catch (RuntimeException | Error e) {
      LOG.debug("The code could not be followed", e);
      return null;
    }
  }

  private static String resourcesOf(Path jar) throws IOException {
    MessageDigest digest = CodeDigest.sha256();
    try (var files = new ZipFile(jar.toFile())) {
      for (ZipEntry each :
          files.stream().sorted(Comparator.comparing(ZipEntry::getName)).toList()) {
        if (!each.getName().matches(".*(/|\\.class)|META-INF/(MANIFEST\\.MF|maven/.*)")) {
          digest.update(each.getName().getBytes(UTF_8));
          try (InputStream in = files.getInputStream(each)) {
            digest.update(in.readAllBytes());
          }
        }
      }
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Whether a kind of key may have become another. A new input or a dropped one is no change. */
  public boolean mayChangeKeysOf(String operator) {
    if (!(was.get(operator) instanceof Summary before && is.get(operator) instanceof Summary now)) {
      return false;
    }
    return !mayBeSame(before.keys, now.keys)
        || (before.keysByEdge.size() == now.keysByEdge.size() && !areAllMatched(before, now))
        || before.ways.entrySet().stream()
            .anyMatch(it -> mayChooseOtherwise(it.getValue(), now.ways.get(it.getKey())));
  }

  /** A way may be added or dropped, but a change on one may send a record down another. */
  private static boolean mayChooseOtherwise(Ways was, @Nullable Ways is) {
    return is != null
        && (was.keys().size() > 1 || is.keys().size() > 1)
        && !was.routes().containsAll(is.routes())
        && !is.routes().containsAll(was.routes());
  }

  private static boolean areAllMatched(Summary some, Summary others) {
    List<Set<ValueOrigin>> left = new ArrayList<>(others.keysByEdge);
    for (Set<ValueOrigin> one : some.keysByEdge) {
      int match =
          IntStream.range(0, left.size())
              .filter(it -> mayBeSame(one, left.get(it)))
              .findFirst()
              .orElse(-1);
      if (match < 0) {
        return false;
      }
      left.remove(match);
    }
    return true;
  }

  private static boolean mayBeSame(Set<ValueOrigin> one, Set<ValueOrigin> other) {
    return areAllAmong(one, other) || areAllAmong(other, one);
  }

  private static boolean areAllAmong(Set<ValueOrigin> some, Set<ValueOrigin> others) {
    return some.stream()
        .allMatch(one -> others.stream().anyMatch(it -> ValueOrigin.agree(one, it)));
  }

  /** Whether all the functions before the operator are as they were, its filters too. */
  public boolean keepsAllBefore(String operator) {
    return was.get(operator) instanceof Summary before
        && is.get(operator) instanceof Summary now
        && before.past.routes().equals(now.past.routes());
  }

  /** The same, or if the operator is gone, for a new one that may have taken its place. */
  public boolean keepsAllBeforeItOrItsHeir(String operator) {
    return (is.containsKey(operator) || !(was.get(operator) instanceof Summary before))
        ? keepsAllBefore(operator)
        : is.entrySet().stream()
            .filter(it -> !was.containsKey(it.getKey()))
            .anyMatch(it -> it.getValue().past.routes().equals(before.past.routes()));
  }

  /** Whether both versions have as many kinds of key, and only copy each from a record's fields. */
  public boolean onlyCopiesKeysOf(String operator) {
    return was.get(operator) instanceof Summary before
        && is.get(operator) instanceof Summary now
        && before.keys.size() == now.keys.size()
        && Stream.concat(before.keys.stream(), now.keys.stream()).allMatch(ValueOrigin::isCopied);
  }

  /** The names of the converters of the operator's state whose code is different. */
  public Set<String> changedConvertersOf(String operator) {
    Set<String> names = new TreeSet<>();
    if (was.get(operator) instanceof Summary before && is.get(operator) instanceof Summary now) {
      names.addAll(before.converters.keySet());
      names.retainAll(now.converters.keySet());
      names.removeIf(it -> Objects.equals(before.converters.get(it), now.converters.get(it)));
    }
    return names;
  }

  /** The names of the operator's totals and orders that may now give other results. */
  public Set<String> changedFoldsOf(String operator) {
    Set<String> names = new TreeSet<>();
    if (was.get(operator) instanceof Summary before && is.get(operator) instanceof Summary now) {
      before.folds.forEach((name, old) -> {
        List<ValueOrigin> parts = now.folds.getOrDefault(name, old);
        if (!IntStream.range(0, old.size())
            .allMatch(i -> ValueOrigin.agree(old.get(i), parts.get(i)))) {
          names.add(name);
        }
      });
    }
    return names;
  }
}

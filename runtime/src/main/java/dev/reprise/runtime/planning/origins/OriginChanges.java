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

  private record Version(Map<String, Summary> operators, Map<String, Additions.Members> classes) {}

  private interface Inspection<E extends Exception> {
    List<Optional<Version>> ofBoth(Additions old, Additions now) throws E;
  }

  private final Map<String, Summary> was;
  private final Map<String, Summary> is;

  /** The same comparison without any {@link Additions}, if there are some and they may matter. */
  private @Nullable OriginChanges butForAdditions;

  private OriginChanges(Version was, Version is) {
    this.was = was.operators;
    this.is = is.operators;
  }

  /**
   * Null if either definition fails or does I/O, since what its functions hold may then differ on a
   * node.
   */
  public static @Nullable OriginChanges between(Program was, Program is) throws IOException {
    return of((old, now) ->
        Parallel.map(
            it -> Thread.ofPlatform().daemon().start(it),
            List.of(Map.entry(was, old), Map.entry(is, now)),
            it -> inspect(it.getKey(), it.getValue())));
  }

  /**
   * The same for definitions whose classes a {@link RedirectingLoader} has loaded for inspection.
   * Their resources count as equal.
   */
  public static @Nullable OriginChanges between(
      PipelineDefinition was, PipelineDefinition is, Map<String, String> parameters) {
    return of((old, now) ->
        List.of(inspect(() -> was, parameters, "", old), inspect(() -> is, parameters, "", now)));
  }

  private static <E extends Exception> @Nullable OriginChanges of(Inspection<E> inspection)
      throws E {
    List<Optional<Version>> both = inspection.ofBoth(Additions.NONE, Additions.NONE);
    OriginChanges changes = of(both);
    if (changes != null && changes.was.keySet().stream().anyMatch(changes::castsDoubtOn)) {
      var before = both.getFirst().orElseThrow().classes;
      var after = both.getLast().orElseThrow().classes;
      var old = new Additions("old", before, after);
      if (!old.isEmpty()) {
        changes.butForAdditions = of(inspection.ofBoth(old, new Additions("new", after, before)));
      }
    }
    return changes;
  }

  private static @Nullable OriginChanges of(List<Optional<Version>> both) {
    return both.stream().allMatch(Optional::isPresent)
        ? new OriginChanges(both.getFirst().orElseThrow(), both.getLast().orElseThrow())
        : null;
  }

  private boolean castsDoubtOn(String operator) {
    return mayChangeKeysOf(operator) || !changedFoldsOf(operator).isEmpty();
  }

  private static Optional<Version> inspect(Program program, Additions additions)
      throws IOException {
    try (PipelineCode code = PipelineCode.confinedToInspect(program.jar)) {
      return inspect(code, program.parameters, resourcesOf(program.jar), additions);
    }
  }

  private static Optional<Version> inspect(
      Supplier<PipelineDefinition> code,
      Map<String, String> parameters,
      String resources,
      Additions additions) {
    try {
      Dataflow dataflow = Dataflow.of(code.get(), parameters);
      if (code instanceof PipelineCode confined && confined.refused() != null) {
        return Optional.empty();
      }
      Map<String, String> own = new TreeMap<>(parameters);
      own.keySet().removeIf(it -> it.startsWith("reprise."));
      var version = new Inspected(dataflow.definedBy(), own.toString(), resources, additions);
      var origins = new Origins(version, dataflow);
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
      return Optional.of(new Version(all, version.members));
    } catch (RuntimeException | Error e) {
      LOG.debug("The code could not be followed", e);
      return Optional.empty();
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
    if (!(was.get(operator) instanceof Summary before && is.get(operator) instanceof Summary now)
        || (butForAdditions != null && !butForAdditions.mayChangeKeysOf(operator))) {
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
    if (butForAdditions != null) {
      names.retainAll(butForAdditions.changedFoldsOf(operator));
    }
    return names;
  }
}

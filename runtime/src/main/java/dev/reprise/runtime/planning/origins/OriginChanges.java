package dev.reprise.runtime.planning.origins;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.effects.code.RedirectingLoader;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.runtime.planning.origins.Origins.Past;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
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
      String function,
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
    Map<String, Summary> before = summariesOf(was);
    Map<String, Summary> after = before == null ? null : summariesOf(is);
    return before == null || after == null ? null : new OriginChanges(before, after);
  }

  private static @Nullable Map<String, Summary> summariesOf(Program program) throws IOException {
    try (PipelineCode code = PipelineCode.confinedToInspect(program.jar)) {
      Dataflow dataflow = Dataflow.of(code.get(), program.parameters);
      if (code.refused() != null) {
        return null;
      }
      Map<String, String> own = new TreeMap<>(program.parameters);
      own.keySet().removeIf(it -> it.startsWith("reprise."));
      var origins =
          new Origins(
              new CodeDigest.Version(
                  new Bytecode(dataflow.definedBy().getClassLoader()),
                  // A sibling package, such as com.example.config, is the pipeline's own too.
                  dataflow.definedBy().getPackageName().replaceFirst("^(\\w+\\.\\w+)\\..*", "$1"),
                  dataflow.definedBy().getClassLoader() instanceof RedirectingLoader loader
                      ? loader.inspectedClasses()
                      : Set.of(),
                  own.toString(),
                  resourcesOf(program.jar)),
              dataflow);
      Map<String, Summary> all = new TreeMap<>();
      for (var stage : dataflow.stages()) {
        String name = stage.name();
        all.put(
            name,
            new Summary(
                origins.at(name).keys,
                origins.at(name).keysByEdge,
                Past.of(origins.at(name).pasts),
                origins.functionOf(name),
                origins.foldsOf(name)));
      }
      return all;
    } catch (RuntimeException | Error e) {
      LOG.debug("The code of {} could not be followed", program.jar, e);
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
        || (before.keysByEdge.size() == now.keysByEdge.size() && !areAllMatched(before, now));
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

  /** Whether there is one kind of key, as there was, so that no record can get another. */
  public boolean keepsOnlyKeyOf(String operator) {
    return was.get(operator) instanceof Summary before
        && is.get(operator) instanceof Summary now
        && before.keys.size() == now.keys.size()
        && now.keys.size() <= 1
        && !mayChangeKeysOf(operator);
  }

  /** Whether the operator's function for records, and those for timers, are as they were. */
  public boolean keepsFunctionsOf(String operator) {
    return was.get(operator) instanceof Summary before
        && is.get(operator) instanceof Summary now
        && before.function.equals(now.function);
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

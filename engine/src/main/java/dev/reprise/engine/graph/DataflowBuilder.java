package dev.reprise.engine.graph;

import dev.reprise.api.Counter;
import dev.reprise.api.DeadLetter;
import dev.reprise.api.Flow;
import dev.reprise.api.Format;
import dev.reprise.api.Gauge;
import dev.reprise.api.Input;
import dev.reprise.api.Lookup;
import dev.reprise.api.Pipeline;
import dev.reprise.api.internal.StoredAsJson;
import dev.reprise.effects.DeclaredLookup;
import dev.reprise.effects.Redirected;
import dev.reprise.effects.UserMetrics;
import dev.reprise.engine.graph.Logic.EventTime;
import dev.reprise.formats.Formats;
import dev.reprise.formats.JsonState;
import dev.reprise.formats.SetAside;
import dev.reprise.formats.SingleValues;
import dev.reprise.store.manifest.Plan;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link Pipeline} that a definition is given. */
final class DataflowBuilder implements Pipeline, StoredAsJson {
  private static final int MOST_METRICS = 100;

  /** Names go into object names, output ids and command lines. */
  private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,47}");

  final MutableValues mutableValues = new MutableValues();
  final List<Runnable> checksOfCodecs = new ArrayList<>();
  final Map<String, DeclaredSender<?>> senders = new HashMap<>();

  /** The output of each call that wrote a flow. */
  final List<String> written = new ArrayList<>();

  private final Map<String, String> parameters;
  private final @Nullable Plan ran;
  private final int rules;
  private final List<Stage> stages = new ArrayList<>();
  private final Set<String> metrics = new HashSet<>();
  private final Set<String> lookups = new HashSet<>();
  private final List<Class<?>> lookupTypes = new ArrayList<>();
  private final Map<String, LookupOrigin> lookupOrigins = new HashMap<>();
  private final Set<String> sourcesWithoutTime = new LinkedHashSet<>();

  /** The parameters that have been asked for. Null once only functions, on any thread, can ask. */
  private @Nullable Set<String> asked = ConcurrentHashMap.newKeySet();

  /** Added after a stage's other ports, which then keep their numbers with or without these. */
  private final List<Runnable> lastPorts = new ArrayList<>();

  DataflowBuilder(Map<String, String> parameters, @Nullable Plan ran, int rules) {
    this.ran = ran;
    this.rules = rules;
    this.parameters = parameters;
  }

  @Override
  public <T> Input<T> read(String name, Class<T> type, Format<? super T> format) {
    Formats.decoder(format, type); // Refuses an unsupported type now, rather than on a node.
    mutableValues.encodes(type);
    sourcesWithoutTime.add(name);
    return new Input<>() {
      private @Nullable String deadLetters;
      private boolean allowsFutureTimes;

      @Override
      public Input<T> allowFutureTimes() {
        allowsFutureTimes = true;
        return this;
      }

      @Override
      public Input<T> deadLettersTo(String output) {
        deadLetters = output;
        return this;
      }

      @Override
      public Flow<T> eventTime(ToLongFunction<? super T> timeMillis, Duration lag) {
        if (lag.isNegative() || lag.toMillis() > Logic.MAX_TIME) {
          throw new IllegalArgumentException(name + " can't have a watermark lag of " + lag);
        }
        return source(new EventTime<>(timeMillis, lag.toMillis(), allowsFutureTimes));
      }

      @Override
      public Flow<T> untimed() {
        return source(null);
      }

      private Flow<T> source(@Nullable EventTime<T> eventTime) {
        sourcesWithoutTime.remove(name);
        var chosen = new SetAside(name, parameters);
        var rule =
            deadLetters == null && chosen.isEmpty()
                ? null
                : new Logic.DeadLetters(deadLetters != null, chosen, new ArrayList<>());
        Branch<T> records = add(name, new Logic.Source<>(type, format, eventTime, rule), type);
        if (rule != null) {
          String output = Objects.requireNonNullElse(deadLetters, SetAside.OUTPUT);
          lastPorts.add(() -> records.beside(DeadLetter.class, rule.steps()).writeTo(output));
        }
        return records;
      }
    };
  }

  @Override
  public <T> Format.Custom<T> codec(Class<T> type, Format<? super T> format) {
    if (asked != null) {
      checksOfCodecs.add(() -> TypeChecks.checkCodec(format, type));
    }
    return new SingleValues<>(type, format, rules);
  }

  @Override
  public <T> Format.Custom<T> stateCodec(Class<T> type) {
    return JsonState.of(type);
  }

  @Override
  public String parameter(String key) {
    String value = ask(key);
    if (value == null) {
      throw new IllegalArgumentException(
          "the pipeline needs the parameter '%s': add --set %s=VALUE".formatted(key, key));
    }
    return value;
  }

  @Override
  public String parameter(String key, String fallback) {
    String value = ask(key);
    return value == null ? fallback : value;
  }

  private @Nullable String ask(String key) {
    Set<String> keys = asked;
    if (keys != null) {
      keys.add(key);
    }
    return parameters.get(key);
  }

  /** To be called once, after {@code define}. */
  ParameterUse parameterUse() {
    var use = new ParameterUse(parameters.keySet(), Objects.requireNonNull(asked));
    asked = null;
    return use;
  }

  @Override
  public <Q, A> Lookup.Builder<Q, A> lookup(String name, Class<Q> question, Class<A> answer) {
    checkName(name);
    if (!lookups.add(name)) {
      throw new IllegalArgumentException("two lookups are called '" + name + "'");
    }
    lookupOrigins.put(name, new LookupOrigin(null, answer));
    lookupTypes.addAll(List.of(question, answer));
    return new DeclaredLookup.Settings<>(
        name, question, answer, url -> lookupOrigins.put(name, new LookupOrigin(url, answer)));
  }

  Map<String, LookupOrigin> lookupOrigins() {
    return Map.copyOf(lookupOrigins);
  }

  List<Class<?>> lookupTypes() {
    return List.copyOf(lookupTypes);
  }

  @Override
  public Counter counter(String name) {
    return UserMetrics.counter(metric(name));
  }

  @Override
  public Gauge gauge(String name) {
    return UserMetrics.gauge(metric(name));
  }

  private String metric(String name) {
    checkName(name);
    if (metrics.add(name) && metrics.size() > MOST_METRICS) {
      throw new IllegalArgumentException(
          "a pipeline may have at most " + MOST_METRICS + " counters and gauges");
    }
    return name;
  }

  @Override
  public InstantSource clock() {
    return Redirected.system();
  }

  @Override
  public RandomGenerator random() {
    return Redirected.generator();
  }

  /** The inputs whose records reach a stage so far, other than as a table. */
  Stream<Stage> sourcesOf(Stage stage) {
    if (stage.logic() instanceof Logic.Source) {
      return Stream.of(stage);
    }
    return stages.stream()
        .filter(it -> !(it.logic() instanceof BroadcastTable) && it.feeds(stage))
        .flatMap(this::sourcesOf)
        .distinct();
  }

  /** Whether to spread a window's keys, given whether the code asks for that. */
  boolean spreads(String window, boolean wanted) {
    if (ran == null
        || ran.operators().stream().noneMatch(it -> it.name().equals(window))
        || stages.stream().anyMatch(it -> it.name().equals(window + "-hot"))) {
      return wanted;
    }
    return ran.feeding(window).stream().anyMatch(it -> ran.spreadBy(it) != null);
  }

  /** Adds a stage, and returns its results. */
  <R> Branch<R> add(String name, Logic logic, Class<R> resultType) {
    checkName(name);
    if (stages.stream().anyMatch(stage -> stage.name().equalsIgnoreCase(name))) {
      throw new IllegalArgumentException("two operators are called '" + name + "'");
    }
    var stage = new Stage(name, logic);
    stages.add(stage);
    return new Branch<>(
        this, resultType, List.of(new Branch.Point(stage, resultType, stage.steps())));
  }

  List<Stage> finish() {
    if (!sourcesWithoutTime.isEmpty()) {
      throw new IllegalArgumentException(
          "call eventTime or untimed on the input of " + sourcesWithoutTime);
    }
    if (stages.isEmpty()) {
      throw new IllegalArgumentException("the pipeline reads no input");
    }
    lastPorts.forEach(Runnable::run);
    for (String output : senders.keySet()) {
      if (Collections.frequency(written, output) > 1) {
        throw new IllegalArgumentException(
            "sendTo must be all that writes to '%s': make a union of the flows first"
                .formatted(output));
      }
    }
    return List.copyOf(stages);
  }

  static void checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "'%s' can't be a name: use a letter, then up to 47 letters, digits, '-' or '_'"
              .formatted(name));
    }
  }
}

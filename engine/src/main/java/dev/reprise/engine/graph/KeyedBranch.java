package dev.reprise.engine.graph;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Either;
import dev.reprise.api.Flow;
import dev.reprise.api.JoinedFlow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.StateField;
import dev.reprise.api.WindowedFlow;
import dev.reprise.api.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A branch with a key, which becomes an edge once an operator is put behind it. */
record KeyedBranch<K, T>(
    Feeds<K, T> feeds,
    List<StateField<?>> fields,
    long lifetimeMillis,
    @Nullable Consumer<Flow<T>> outOfOrder)
    implements KeyedFlow<K, T> {
  private static final Pattern FIELD_NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_]*");

  static <K, T> KeyedBranch<K, T> of(
      DataflowBuilder builder, List<Branch.Point> points, FusedStep.Keying<?, K, T> keying) {
    var feeds = points.stream().map(point -> new Feeds.Feed<>(point, keying)).toList();
    return new KeyedBranch<>(new Feeds<>(builder, feeds, List.of()), List.of(), 0, null);
  }

  @Override
  public <R> KeyedFlow<K, R> mapValues(Class<R> type, Function<? super T, ? extends R> function) {
    if (outOfOrder != null) {
      throw new IllegalArgumentException("mapValues goes before inTimeOrder");
    }
    return new KeyedBranch<>(
        feeds.then(
            new CarriedType.One<>(type),
            feeds.builder().mutableValues.<T, R>onCopy(feeds.recordClass(), function)),
        fields,
        lifetimeMillis,
        null);
  }

  @Override
  public KeyedFlow<K, T> keeping(StateField<?>... more) {
    var all = new ArrayList<>(fields);
    for (StateField<?> field : more) {
      if (!FIELD_NAME.matcher(field.name()).matches()) {
        throw new IllegalArgumentException(
            "a field's name is a letter and then letters, digits or _, not '%s'"
                .formatted(field.name()));
      }
      if (all.stream().anyMatch(other -> other.name().equals(field.name()))) {
        throw new IllegalArgumentException("two fields are called " + field.name());
      }
      if (field instanceof StateField.OfSortedMap<?, ?> map) {
        SortedKeyCheck.check(map);
      }
      all.add(field);
    }
    // So that the order in which they are declared does not change the state's bytes.
    all.sort(Comparator.comparing(StateField::name));
    return new KeyedBranch<>(feeds, List.copyOf(all), lifetimeMillis, outOfOrder);
  }

  @Override
  public KeyedFlow<K, T> expireAfter(Duration lifetime) {
    return new KeyedBranch<>(
        feeds,
        fields,
        Logic.millis("state can't expire after that: its lifetime", lifetime, 1),
        outOfOrder);
  }

  @Override
  public <S, R> Flow<R> process(
      String name,
      Class<S> stateType,
      Class<R> resultType,
      OnRecord<T, S, R> onRecord,
      OnTimer<K, S, R> onTimer) {
    return add(name, stateType, resultType, onRecord, onTimer, null);
  }

  @Override
  public <S, R> Flow<R> process(
      String name,
      Class<S> stateType,
      Class<R> resultType,
      OnRecord<T, S, R> onRecord,
      OnTimer<K, S, R> onTimer,
      OnTimer<K, S, R> onEnd) {
    if (lifetimeMillis != 0) {
      throw new IllegalArgumentException(
          name + " can't have both expireAfter and onEnd: at the end, all its state has expired");
    }
    return add(name, stateType, resultType, onRecord, onTimer, onEnd);
  }

  private <S, R> Flow<R> add(
      String name,
      Class<S> stateType,
      Class<R> resultType,
      OnRecord<T, S, R> onRecord,
      OnTimer<K, S, R> onTimer,
      @Nullable OnTimer<K, S, R> onEnd) {
    List<FusedStep> lateSteps = new ArrayList<>();
    var logic =
        new Logic.Processed<>(
            feeds.keyType(),
            feeds.type(),
            stateType,
            fields,
            lifetimeMillis,
            outOfOrder == null ? null : lateSteps,
            onRecord,
            onTimer,
            onEnd);
    feeds.builder().mutableValues.encodes(stateType);
    Branch<R> results = feeds.into(name, logic, resultType);
    if (outOfOrder != null) {
      feeds.late(results, lateSteps, outOfOrder);
    }
    return results;
  }

  @Override
  public KeyedFlow<K, T> inTimeOrder(Consumer<Flow<T>> late) {
    return new KeyedBranch<>(feeds, fields, lifetimeMillis, late);
  }

  @Override
  public KeyedFlow<K, T> reading(Broadcast<?, ?>... tables) {
    List<TableHandle<?, ?>> handles =
        Arrays.stream(tables).<TableHandle<?, ?>>map(TableHandle.class::cast).toList();
    return new KeyedBranch<>(feeds.reading(handles), fields, lifetimeMillis, outOfOrder);
  }

  @Override
  public Broadcast<K, T> broadcast(String name) {
    return broadcast(name, feeds.recordClass(), (record, _) -> record);
  }

  @Override
  public <V> Broadcast<K, V> broadcast(String name, Class<V> valueType, Update<T, V> update) {
    var table = new BroadcastTable<>(feeds.keyType(), feeds.type(), valueType, update);
    Branch<V> none = bare("broadcast").into(name, table, valueType);
    return new TableHandle<>(none.points().getFirst().stage(), table);
  }

  @Override
  public Flow<T> operator(String name) {
    var logic = Logic.Processed.passing(feeds.keyType(), feeds.type());
    return bare("operator").into(name, logic, feeds.recordClass());
  }

  @Override
  public WindowedFlow<K, T> window(Windows windows) {
    checkSize(windows);
    return new WindowedBranch<>(
        bare("window"),
        (aggregates, result, lateness, late) ->
            new Logic.Windowed<>(
                feeds.keyType(), feeds.type(), windows, lateness, aggregates, result, late));
  }

  @Override
  public WindowedFlow<K, T> sessions(Duration gap) {
    long millis = Logic.millis("a session's gap", gap, 1);
    return sessionsOf(new Sessions.FixedGap<>(millis));
  }

  @Override
  public WindowedFlow<K, T> sessions(Function<? super T, Duration> gap) {
    return sessionsOf(record -> Logic.millis("a session's gap", gap.apply(record), 1));
  }

  private WindowedFlow<K, T> sessionsOf(ToLongFunction<T> gapMillis) {
    return new WindowedBranch<>(
        bare("sessions"),
        (aggregates, result, lateness, late) ->
            new Sessions<>(
                feeds.keyType(), feeds.type(), gapMillis, lateness, aggregates, result, late));
  }

  @Override
  public <B> KeyedFlow<K, Either<T, B>> connect(KeyedFlow<K, B> right) {
    return new KeyedBranch<>(
        bare("connect").connect(((KeyedBranch<K, B>) right).bare("connect")), List.of(), 0, null);
  }

  @Override
  public <B> JoinedFlow<T, B> join(KeyedFlow<K, B> right, Duration lower, Duration upper) {
    long least = Logic.millis("an interval's lower bound", lower, -Logic.MAX_TIME);
    return join(
        right, new Joined.Interval(least, Logic.millis("an interval's upper bound", upper, least)));
  }

  @Override
  public <B> JoinedFlow<T, B> join(KeyedFlow<K, B> right, Windows windows) {
    checkSize(windows);
    return join(right, new Joined.InWindows(windows));
  }

  private <B> JoinedFlow<T, B> join(KeyedFlow<K, B> right, Joined.Reach reach) {
    return new JoinedBranch<>(
        bare("join"), ((KeyedBranch<K, B>) right).bare("join"), reach, 0, _ -> {}, _ -> {});
  }

  private static void checkSize(Windows windows) {
    if (windows.sizeMillis() > Logic.MAX_TIME) {
      throw new IllegalArgumentException("a window can't be " + windows.sizeMillis() + " ms long");
    }
  }

  /** The feeds, for a step that would otherwise ignore what was said about state. */
  private Feeds<K, T> bare(String step) {
    if (!fields.isEmpty() || lifetimeMillis != 0 || outOfOrder != null) {
      throw new IllegalArgumentException(
          "keeping, expireAfter and inTimeOrder go just before process, not before " + step);
    }
    return feeds;
  }
}

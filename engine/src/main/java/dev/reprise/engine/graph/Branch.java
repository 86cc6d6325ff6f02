package dev.reprise.engine.graph;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Either;
import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.Format;
import dev.reprise.api.GenericType;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Sender;
import dev.reprise.api.internal.KeylessProcess;
import dev.reprise.api.internal.RecordTimes;
import dev.reprise.api.internal.StateSettings;
import dev.reprise.formats.Formats;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Where the pipeline's code attaches more steps: one point, or after a union several. */
record Branch<T>(DataflowBuilder builder, Class<T> type, List<Point> points)
    implements Flow<T>, KeylessProcess<T>, RecordTimes<T>, StateSettings.OfFlow {
  /** A place in a stage's tree of steps. */
  record Point(Stage stage, Class<?> type, List<FusedStep> steps) {
    void add(FusedStep step) {
      stage.declare(steps, type);
      steps.add(step);
    }
  }

  @Override
  public <R> Flow<R> map(Class<R> resultType, Function<? super T, ? extends R> function) {
    return then(
        resultType,
        next -> new FusedStep.Mapped<T, R>(builder.mutableValues.onCopy(type, function), next));
  }

  @Override
  public Flow<T> filter(Predicate<? super T> keep) {
    return then(type, next -> new FusedStep.Filtered<T>(keep, next));
  }

  @Override
  public <R> Flow<R> flatMap(Class<R> resultType, BiConsumer<? super T, Emitter<R>> function) {
    return then(
        resultType,
        next -> new FusedStep.FlatMapped<T, R>(builder.mutableValues.onCopy(type, function), next));
  }

  @Override
  public <S extends T> Flow<S> only(Class<S> subtype) {
    return then(
        subtype,
        next ->
            new FusedStep.Filtered<T>(
                new FusedStep.OfClass<>(GenericType.erasure(subtype), subtype.isRecord()), next));
  }

  @Override
  public Flow<T> union(Flow<? extends T> other) {
    List<Point> more = ((Branch<?>) other).points;
    return new Branch<>(builder, type, Stream.concat(points.stream(), more.stream()).toList());
  }

  @Override
  public Flow<T> operator(String name) {
    return reading(name);
  }

  @Override
  public Flow<T> reading(String name, Broadcast<?, ?>... tables) {
    return forward(
        name, Logic.Processed.passing(Long.class, new CarriedType.One<>(type)), type, tables);
  }

  @Override
  public <R> Flow<R> process(
      String name,
      Class<R> resultType,
      KeyedFlow.OnRecord<T, Boolean, R> onRecord,
      Broadcast<?, ?>... tables) {
    var logic =
        new Logic.Processed<>(
            Long.class,
            new CarriedType.One<>(type),
            Boolean.class,
            List.of(),
            0,
            null,
            onRecord,
            KeyedFlow.OnTimer.none(),
            null);
    return forward(name, logic, resultType, tables);
  }

  /** Adds an operator, each of whose tasks takes the records of the same task before it. */
  private <R> Flow<R> forward(
      String name, Logic logic, Class<R> resultType, Broadcast<?, ?>[] tables) {
    builder.mutableValues.encodes(type);
    var carried = new CarriedType.One<>(type);
    for (Point point : points) {
      point.add(new FusedStep.Forwarded<>(point.stage.portTo(name), carried));
    }
    Branch<R> results = builder.add(name, logic, resultType);
    Stream.of(tables)
        .distinct()
        .forEach(table -> results.points.getFirst().stage.read((TableHandle<?, ?>) table));
    return results;
  }

  @Override
  public <K> KeyedFlow<K, T> keyBy(Class<K> keyType, Function<? super T, ? extends K> key) {
    builder.mutableValues.encodes(type);
    var keying =
        new FusedStep.Keying<T, K, T>(
            keyType, key, new CarriedType.One<>(type), Traceable.of(it -> it));
    return KeyedBranch.of(builder, points, keying);
  }

  @Override
  public void writeTo(String output, Format<? super T> format) {
    if (type.equals(Either.class)) {
      throw new IllegalArgumentException(
          "can't write records of two connected flows to %s: map them to one type first, as in lateTo(late -> late.map(...).writeTo(...))"
              .formatted(output));
    }
    builder.mutableValues.encodes(type);
    Formats.writer(format, type); // Refuses an unsupported type now, rather than on a node.
    var encoding = Formats.describe(format, type, output);
    var rows = Formats.rows(format, type);
    var port =
        new Plan.Port(
            true,
            output,
            encoding,
            format instanceof Format.Enveloped || (rows != null && !rows.key().isEmpty()),
            encoding != null && format instanceof Format.Enveloped,
            rows,
            null,
            null);
    builder.written.add(output);
    for (Point point : points) {
      point.add(new FusedStep.ToSink<>(point.stage.addPort(port), type, format));
    }
  }

  @Override
  public void sendTo(String output, Sender.Opener<T> opener) {
    writeTo(output);
    builder.checksOfCodecs.add(() -> TypeChecks.checkDecoded(Format.json(), type));
    builder.senders.put(output, new DeclaredSender<>(type, opener));
  }

  @Override
  public StateSettings settingsOfOperator() {
    return points.getFirst().stage.state().toComplete();
  }

  @Override
  public Flow<T> showingTimes(LongConsumer reader) {
    return points.stream()
        .map(point -> {
          boolean untimed = builder.sourcesOf(point.stage).anyMatch(Stage::isUntimedSource);
          return new Branch<>(builder, type, List.of(point))
              .filter(
                  new FusedStep.Retiming<>(time -> {
                    reader.accept(untimed && time == 0 ? NONE : time);
                    return time;
                  }));
        })
        .reduce(Flow::union)
        .orElseThrow();
  }

  @Override
  public Flow<T> withTimes(LongSupplier time) {
    return filter(new FusedStep.Retiming<>(_ -> time.getAsLong()));
  }

  @Override
  public void needLag() {
    points.forEach(point -> builder.sourcesOf(point.stage).forEach(Stage::needLag));
  }

  /** Another flow out of this one's operator, such as its late records. */
  <S> Branch<S> beside(Class<S> otherType, List<FusedStep> steps) {
    return new Branch<>(
        builder, otherType, List.of(new Point(points.getFirst().stage, otherType, steps)));
  }

  private <R> Branch<R> then(Class<R> resultType, Function<List<FusedStep>, FusedStep> step) {
    List<Point> after = new ArrayList<>();
    for (Point point : points) {
      after.add(new Point(point.stage, resultType, new ArrayList<>()));
      point.add(step.apply(after.getLast().steps));
    }
    return new Branch<>(builder, resultType, after);
  }
}

package dev.reprise.engine.graph;

import dev.reprise.api.Either;
import dev.reprise.api.Flow;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The points that will send keyed records to the next operator, how each one keys them, and the
 * tables that it reads.
 */
record Feeds<K, T>(DataflowBuilder builder, List<Feed<K, T>> all, List<TableHandle<?, ?>> tables) {
  record Feed<K, T>(Branch.Point point, FusedStep.Keying<?, K, T> keying) {}

  Class<K> keyType() {
    return all.getFirst().keying.keyType();
  }

  CarriedType<T> type() {
    return all.getFirst().keying.type();
  }

  <R> Feeds<K, R> then(CarriedType<R> type, Function<? super T, ? extends R> function) {
    return each(it -> it.then(type, function));
  }

  private <R> Feeds<K, R> each(
      Function<FusedStep.Keying<?, K, T>, FusedStep.Keying<?, K, R>> change) {
    return new Feeds<>(
        builder,
        all.stream().map(it -> new Feed<K, R>(it.point, change.apply(it.keying))).toList(),
        tables);
  }

  <B> Feeds<K, Either<T, B>> connect(Feeds<K, B> other) {
    var type = new CarriedType.Two<>(type(), other.type());
    Feeds<K, Either<T, B>> left =
        each(it ->
            it.asCase(
                type, true, Traceable.of(Either.Left::new), e -> ((Either.Left<T, B>) e).value()));
    Feeds<K, Either<T, B>> right =
        other.each(it ->
            it.asCase(
                type,
                false,
                Traceable.of(Either.Right::new),
                e -> ((Either.Right<T, B>) e).value()));
    return new Feeds<>(
            builder, Stream.concat(left.all.stream(), right.all.stream()).toList(), tables)
        .reading(other.tables);
  }

  Feeds<K, T> reading(List<? extends TableHandle<?, ?>> more) {
    return new Feeds<>(
        builder,
        all,
        Stream.<TableHandle<?, ?>>concat(tables.stream(), more.stream()).distinct().toList());
  }

  /** Adds the operator that they feed, and returns its results. */
  <R> Branch<R> into(String name, Logic logic, Class<R> resultType) {
    for (Feed<K, T> feed : all) {
      Stage stage = feed.point.stage();
      boolean sharesPort = all.stream().filter(it -> it.point.stage().equals(stage)).count() > 1;
      feed.point.add(
          new FusedStep.ToEdge(
              stage.portTo(name), sharesPort ? feed.keying.amongOthers() : feed.keying));
    }
    Branch<R> results = builder.add(name, logic, resultType);
    tables.forEach(results.points().getFirst().stage()::read);
    return results;
  }

  /**
   * Lets {@code attach} add to {@code steps}, which get these records that an operator found late.
   */
  void late(Branch<?> results, List<FusedStep> steps, Consumer<Flow<T>> attach) {
    attach.accept(results.beside(recordClass(), steps));
  }

  @SuppressWarnings("unchecked") // Steps can take an Either apart; only writing one is refused.
  Class<T> recordClass() {
    return type() instanceof CarriedType.One<T> one
        ? one.type()
        : (Class<T>) (Class<?>) Either.class;
  }
}

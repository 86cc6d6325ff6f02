package dev.reprise.sql.runtime.operators;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Either;
import dev.reprise.api.Flow;
import dev.reprise.api.JoinedFlow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.StateField;
import dev.reprise.api.WindowedFlow;
import dev.reprise.api.Windows;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows an operator the rows within the tickets of an {@link InTurn}. It has only what SQL's
 * operators use: {@code keeping}, {@code connect} and {@code process}.
 *
 * @param row gives null for a ticket of the other input
 */
record TicketFlow<K, T, N extends InTurn.Ticket<Object, Object>>(
    InTurn<Object, Object, N, Object, InKeyOrder.Result<Object>> turn,
    Flow<N> tickets,
    Function<N, @Nullable T> row,
    Class<K> keyType,
    Function<? super T, ? extends K> key,
    List<StateField<?>> fields)
    implements KeyedFlow<K, T> {

  @SuppressWarnings("unchecked") // An input's tickets are those of its turn.
  static <K, T, N extends InTurn.Ticket<Object, Object>> KeyedFlow<K, T> of(
      InTurn.Input<?, T> input, Class<K> keyType, Function<? super T, ? extends K> key) {
    var rows = (InTurn.Input<N, T>) input;
    var turn = (InTurn<Object, Object, N, Object, InKeyOrder.Result<Object>>) input.turn();
    return new TicketFlow<>(turn, rows.tickets(), rows.row(), keyType, key, List.of());
  }

  @Override
  public KeyedFlow<K, T> keeping(StateField<?>... more) {
    return new TicketFlow<>(
        turn, tickets, row, keyType, key, Stream.concat(fields.stream(), Stream.of(more)).toList());
  }

  /** Both inputs share a channel, so that a task gets a group's rows in their numbers' order. */
  @Override
  @SuppressWarnings("unchecked") // Both inputs have one turn.
  public <B> KeyedFlow<K, Either<T, B>> connect(KeyedFlow<K, B> other) {
    var right = (TicketFlow<K, B, N>) other;
    return new TicketFlow<K, Either<T, B>, N>(
        turn,
        tickets.union(right.tickets),
        it ->
            row.apply(it) == null
                ? new Either.Right<>(right.rowOf(it))
                : new Either.Left<>(rowOf(it)),
        keyType,
        either ->
            switch (either) {
              case Either.Left<T, B>(T it) -> key.apply(it);
              case Either.Right<T, B>(B it) -> right.key.apply(it);
            },
        fields);
  }

  private T rowOf(N ticket) {
    return requireNonNull(row.apply(ticket));
  }

  /** A timer's results have no number, and so wait for none. */
  @Override
  @SuppressWarnings("unchecked") // The turn was made for these results.
  public <S, R> Flow<R> process(
      String name,
      Class<S> stateType,
      Class<R> resultType,
      OnRecord<T, S, R> onRecord,
      OnTimer<K, S, R> onTimer) {
    Flow<InKeyOrder.Result<Object>> labelled =
        turn.numbered(tickets)
            .<K>keyBy(keyType, it -> key.apply(rowOf(it)))
            .keeping(fields.toArray(StateField<?>[]::new))
            .process(
                name,
                stateType,
                turn.labelledType(),
                (ticket, state, out) -> {
                  var results = turn.new Results(ticket, out);
                  onRecord.handle(rowOf(ticket), state, results::emit);
                  results.end();
                },
                (itsKey, state, out) ->
                    onTimer.handle(
                        itsKey, state, it -> out.emit(turn.labels().of(null, null, it, true))));
    return (Flow<R>)
        InKeyOrder.byNumber(
            labelled, turn.orderingName(), turn.labelledType(), (Class<Object>) resultType);
  }

  @Override
  public <S, R> Flow<R> process(
      String name,
      Class<S> stateType,
      Class<R> resultType,
      OnRecord<T, S, R> onRecord,
      OnTimer<K, S, R> onTimer,
      OnTimer<K, S, R> onEnd) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <R> KeyedFlow<K, R> mapValues(Class<R> type, Function<? super T, ? extends R> function) {
    throw new UnsupportedOperationException();
  }

  @Override
  public KeyedFlow<K, T> expireAfter(Duration lifetime) {
    throw new UnsupportedOperationException();
  }

  @Override
  public KeyedFlow<K, T> inTimeOrder(Consumer<Flow<T>> late) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <V> Broadcast<K, V> broadcast(String name, Class<V> valueType, Update<T, V> update) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Broadcast<K, T> broadcast(String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public KeyedFlow<K, T> reading(Broadcast<?, ?>... tables) {
    throw new UnsupportedOperationException();
  }

  @Override
  public WindowedFlow<K, T> window(Windows windows) {
    throw new UnsupportedOperationException();
  }

  @Override
  public WindowedFlow<K, T> sessions(Duration gap) {
    throw new UnsupportedOperationException();
  }

  @Override
  public WindowedFlow<K, T> sessions(Function<? super T, Duration> gap) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <B> JoinedFlow<T, B> join(KeyedFlow<K, B> right, Duration lower, Duration upper) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <B> JoinedFlow<T, B> join(KeyedFlow<K, B> right, Windows windows) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Flow<T> operator(String name) {
    throw new UnsupportedOperationException();
  }
}

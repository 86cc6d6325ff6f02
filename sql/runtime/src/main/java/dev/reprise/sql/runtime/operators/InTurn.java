package dev.reprise.sql.runtime.operators;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has an operator give its results in the order of the rows that caused them, whichever tasks those
 * went to. The rows are numbered before it, and its results are sorted after it, by {@link
 * InKeyOrder}. Its own code and state are as they would be without that.
 *
 * @param hash equal for the rows whose results must stay in order
 * @param <A> the rows of its only input, or of its left one
 * @param <B> the rows of its right input
 * @param <O> its results
 */
public record InTurn<A, B, N extends InTurn.Ticket<A, B>, O, P extends InKeyOrder.Result<O>>(
    String numberingName,
    Class<N> ticketType,
    Issuing<A, B, N> tickets,
    ToIntFunction<N> hash,
    String orderingName,
    Class<P> labelledType,
    Labelling<O, P> labels) {

  /** A row of either input, with what {@link InKeyOrder#numbered} has given it. */
  public interface Ticket<A, B> {
    long number();

    long watermark();

    @Nullable A row();

    @Nullable B right();
  }

  /** Makes a {@link Ticket}. */
  @FunctionalInterface
  public interface Issuing<A, B, N> {
    N of(long number, long watermark, @Nullable A row, @Nullable B right);
  }

  /** Makes an {@link InKeyOrder.Result}. */
  @FunctionalInterface
  public interface Labelling<O, P> {
    P of(@Nullable Long number, @Nullable Long watermark, @Nullable O row, boolean last);
  }

  /** Stands for a flow where the operator is given it by its key. */
  public record Input<N, T>(
      InTurn<?, ?, ?, ?, ?> turn, Flow<N> tickets, Function<N, @Nullable T> row) {
    public <K> KeyedFlow<K, T> keyBy(Class<K> keyType, Function<? super T, ? extends K> key) {
      return TicketFlow.of(this, keyType, key);
    }
  }

  public Input<N, A> of(Flow<A> rows) {
    return new Input<>(this, rows.map(ticketType, it -> tickets.of(0, 0, it, null)), Ticket::row);
  }

  public Input<N, B> ofRight(Flow<B> rows) {
    return new Input<>(this, rows.map(ticketType, it -> tickets.of(0, 0, null, it)), Ticket::right);
  }

  Flow<N> numbered(Flow<N> rows) {
    return InKeyOrder.numbered(
        rows,
        hash,
        numberingName,
        ticketType,
        (it, number, watermark) -> tickets.of(number, watermark, it.row(), it.right()));
  }

  /** Labels the results of one row. Each waits for the next, since the last must say so. */
  final class Results implements Emitter<O> {
    private final N ticket;
    private final Emitter<P> out;
    private @Nullable O held;

    Results(N ticket, Emitter<P> out) {
      this.ticket = ticket;
      this.out = out;
    }

    @Override
    public void emit(O result) {
      if (held != null) {
        out.emit(labels.of(ticket.number(), ticket.watermark(), held, false));
      }
      held = requireNonNull(result);
    }

    void end() {
      out.emit(labels.of(ticket.number(), ticket.watermark(), held, true));
    }
  }
}

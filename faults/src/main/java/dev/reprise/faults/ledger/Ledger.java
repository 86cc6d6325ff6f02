package dev.reprise.faults.ledger;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * A pipeline whose output gives away any lost, repeated or changed record, and any state that was
 * restored wrongly.
 *
 * <pre>
 * moves ─┬─► post (by account; timer) ─┬─► chain (by branch) ─► entries
 *        │                             └─► closed
 *        └─► total (by branch; window) ──► totals
 * </pre>
 *
 * <p>An entry carries a hash of all earlier entries of its branch. That depends on merge order, so
 * an epoch that runs twice gives different bytes, and output of a rolled-back attempt breaks the
 * chain. The other two outputs depend on the input alone.
 */
public final class Ledger implements PipelineDefinition {
  /** The amount on which {@code post} throws. */
  public static final long POISON = Long.MIN_VALUE;

  /**
   * Starts the line that a {@code chain} task prints at its first record; a name and time follow.
   */
  public static final String FIRST_RECORD = "ledger-first-record";

  /** The parameter that chooses between two versions, which have the same output. */
  public static final String VERSION = "version";

  /** The operator that only the second version has. */
  public static final String ADDED = "last-move";

  static final long WINDOW_MILLIS = 5_000;
  static final long LAG_MILLIS = 20_000;

  /** A move with no account only advances its partition's watermark. */
  public record Move(long id, long ts, String account, int branch, long amount, long closesAt) {}

  public record Balance(long n, long balance) {}

  public sealed interface Booked permits Posted, Closed {}

  public record Posted(long id, String account, int branch, long n, long balance)
      implements Booked {}

  public record Closed(String account, long n, long balance) implements Booked {}

  public record Link(long k, long digest) {
    static final Link FIRST = new Link(0, 0);

    Link next(long id) {
      return new Link(k + 1, mix(digest + id + 1));
    }
  }

  /** A link as the second version keeps it. Read as the other, its bytes would break the chain. */
  public record NotedLink(String note, long digest, long k) {}

  public record Entry(
      long id, String account, int branch, long n, long balance, long k, long digest) {}

  public record Total(int branch, long end, long moves, long amount) {}

  @Override
  public void define(Pipeline pipeline) {
    Flow<Move> moves =
        pipeline
            .read("moves", Move.class)
            .allowFutureTimes() // The feed ends with such a time, to fire every timer.
            .eventTime(Move::ts, Duration.ofMillis(LAG_MILLIS))
            .filter(move -> !move.account().isEmpty());
    Flow<Booked> booked = post(moves);
    booked.only(Closed.class).writeTo("closed");
    Flow<Posted> posted = booked.only(Posted.class);
    String announce = pipeline.parameter("announce", "");
    if (pipeline.parameter(VERSION, "1").equals("1")) {
      chain(posted, announce, Link.class, link -> link, link -> link).writeTo("entries");
    } else {
      chain(
              posted,
              announce,
              NotedLink.class,
              link -> new NotedLink("noted", link.digest(), link.k()),
              noted -> new Link(noted.k(), noted.digest()))
          .writeTo("entries");
      posted
          .keyBy(Posted::account)
          .process(ADDED, Long.class, Long.class, (post, state, _) -> state.set(post.id()));
    }
    moves
        .keyBy(Integer.class, Move::branch)
        .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
        .aggregate(
            "total",
            Total.class,
            Aggregate.<Move>count(),
            Aggregate.<Move>sum(move -> move.amount() == POISON ? 0 : move.amount()),
            (branch, window, count, amount) -> new Total(branch, window.end(), count, amount))
        .writeTo("totals");
  }

  private static Flow<Booked> post(Flow<Move> moves) {
    return moves
        .keyBy(Move::account)
        .process(
            "post",
            Balance.class,
            Booked.class,
            (move, state, out) -> {
              if (move.amount() == POISON) {
                throw new IllegalStateException("cannot post move " + move.id());
              }
              Balance old = state.orElse(new Balance(0, 0));
              Balance now = state.set(new Balance(old.n() + 1, old.balance() + move.amount()));
              state.wakeAt(move.closesAt());
              out.emit(
                  new Posted(move.id(), move.account(), move.branch(), now.n(), now.balance()));
            },
            (account, state, out) -> {
              Balance last = state.orElse(new Balance(0, 0));
              state.remove();
              out.emit(new Closed(account, last.n(), last.balance()));
            });
  }

  private static <S> Flow<Entry> chain(
      Flow<Posted> posted,
      String announce,
      Class<S> stored,
      Function<Link, S> store,
      Function<S, Link> load) {
    AtomicBoolean announced = new AtomicBoolean(announce.isEmpty());
    return posted
        .keyBy(Integer.class, Posted::branch)
        .process(
            "chain",
            stored,
            Entry.class,
            (post, state, out) -> {
              if (!announced.getAndSet(true)) {
                System.err.println(
                    FIRST_RECORD + " " + announce + " " + System.currentTimeMillis());
              }
              Link link = load.apply(state.orElse(store.apply(Link.FIRST))).next(post.id());
              state.set(store.apply(link));
              out.emit(
                  new Entry(
                      post.id(),
                      post.account(),
                      post.branch(),
                      post.n(),
                      post.balance(),
                      link.k(),
                      link.digest()));
            });
  }

  /** SplitMix64's finalizer. */
  static long mix(long value) {
    long x = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    x = (x ^ (x >>> 27)) * 0x94d049bb133111ebL;
    return x ^ (x >>> 31);
  }
}

package dev.reprise.bench.nexmark;

import static dev.reprise.api.Aggregate.count;
import static dev.reprise.api.Windows.sliding;
import static dev.reprise.api.Windows.tumbling;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Either;
import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.ListState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.bench.nexmark.Event.Auction;
import dev.reprise.bench.nexmark.Event.Bid;
import dev.reprise.bench.nexmark.Event.Person;
import java.util.Set;

/** The query that the parameter {@code query} names, from {@code events} to {@code results}. */
public final class Queries implements PipelineDefinition {
  private static final Set<String> LOCAL_STATES = Set.of("OR", "ID", "CA");
  private static final StateField<ListState<Long>> WAITING = StateField.list("waiting", Long.class);

  public record Seller(String name, String city, String state) {
    Suggestion suggest(long auction) {
      return new Suggestion(name, city, state, auction);
    }
  }

  public record Suggestion(String name, String city, String state, long auction) {}

  public record HotItem(long windowEnd, long auction, long bids) {
    HotItem hotter(HotItem other) {
      return other.bids > bids || (other.bids == bids && other.auction < auction) ? other : this;
    }
  }

  public record Offer(long auction, long bidder, long price, long ts) {
    /** Ties go to the earlier bid, and then to lower ids, so that merge order can't matter. */
    Offer higher(Offer other) {
      long lead =
          price != other.price
              ? price - other.price
              : ts != other.ts
                  ? other.ts - ts
                  : auction != other.auction ? other.auction - auction : other.bidder - bidder;
      return lead >= 0 ? this : other;
    }
  }

  public record NewSeller(long windowEnd, String name, long reserve) {}

  public record Visit(long bidder, long bids, long start, long end) {}

  @Override
  public void define(Pipeline pipeline) {
    Flow<Event> events = pipeline.read("events", Event.class).eventTime(Event::ts, ofSeconds(4));
    String query = pipeline.parameter("query");
    Flow<?> results =
        switch (query) {
          case "1" -> inEuros(events.only(Bid.class));
          case "3" -> localSuggestions(events);
          case "5" -> hotItems(events.only(Bid.class));
          case "7" -> highestBids(events.only(Bid.class));
          case "8" -> newSellers(events);
          case "11" -> visits(events.only(Bid.class));
          default -> throw new IllegalArgumentException("there is no query " + query);
        };
    results.writeTo("results");
  }

  private static Flow<Bid> inEuros(Flow<Bid> bids) {
    return bids.map(
        Bid.class,
        bid ->
            new Bid(bid.auction(), bid.bidder(), bid.price() * 908 / 1000, bid.ts(), bid.extra()));
  }

  /** Keeps each seller, and their auctions only until the seller has arrived. */
  private static Flow<Suggestion> localSuggestions(Flow<Event> events) {
    var auctions =
        events
            .only(Auction.class)
            .filter(auction -> auction.category() == 10)
            .keyBy(Long.class, Auction::seller)
            .mapValues(Long.class, Auction::id);
    return events
        .only(Person.class)
        .filter(person -> LOCAL_STATES.contains(person.state()))
        .keyBy(Long.class, Person::id)
        .mapValues(Seller.class, person -> new Seller(person.name(), person.city(), person.state()))
        .connect(auctions)
        .keeping(WAITING)
        .process("suggest", Seller.class, Suggestion.class, Queries::suggest);
  }

  private static void suggest(
      Either<Seller, Long> either, KeyState<Seller> state, Emitter<Suggestion> out) {
    switch (either) {
      case Either.Left(Seller seller) -> {
        state.set(seller);
        ListState<Long> waiting = state.get(WAITING);
        waiting.forEach(auction -> out.emit(seller.suggest(auction)));
        waiting.clear();
      }
      case Either.Right(Long auction) -> {
        Seller seller = state.get();
        if (seller == null) {
          state.get(WAITING).add(auction);
        } else {
          out.emit(seller.suggest(auction));
        }
      }
    }
  }

  private static Flow<HotItem> hotItems(Flow<Bid> bids) {
    return bids.keyBy(Long.class, Bid::auction)
        .mapValues(Boolean.class, _ -> true)
        .window(sliding(ofSeconds(10), ofSeconds(2)))
        .aggregate(
            "count",
            HotItem.class,
            count(),
            (auction, window, n) -> new HotItem(window.end(), auction, n))
        .keyBy(Long.class, HotItem::windowEnd)
        .window(tumbling(ofSeconds(2)))
        .aggregate(
            "hottest",
            HotItem.class,
            new Aggregate<>(HotItem.class, item -> item, HotItem::hotter),
            (_, _, item) -> item);
  }

  private static Flow<Offer> highestBids(Flow<Bid> bids) {
    var highest = new Aggregate<Offer, Offer>(Offer.class, offer -> offer, Offer::higher);
    return bids.map(
            Offer.class, bid -> new Offer(bid.auction(), bid.bidder(), bid.price(), bid.ts()))
        .keyBy(Long.class, offer -> offer.bidder % 1024)
        .window(tumbling(ofSeconds(10)))
        .aggregate("shard", Offer.class, highest, (_, _, offer) -> offer)
        .keyBy(Long.class, offer -> offer.ts / 10_000)
        .window(tumbling(ofSeconds(10)))
        .aggregate("highest", Offer.class, highest, (_, _, offer) -> offer);
  }

  private static Flow<NewSeller> newSellers(Flow<Event> events) {
    var auctions =
        events
            .only(Auction.class)
            .keyBy(Long.class, Auction::seller)
            .mapValues(Long.class, Auction::reserve);
    return events
        .only(Person.class)
        .keyBy(Long.class, Person::id)
        .mapValues(String.class, Person::name)
        .join(auctions, tumbling(ofSeconds(10)))
        .inner(
            "pair",
            NewSeller.class,
            (name, reserve, window) -> new NewSeller(window.end(), name, reserve));
  }

  /** Bids exactly ten seconds apart share a visit, as they do in Flink. */
  private static Flow<Visit> visits(Flow<Bid> bids) {
    return bids.keyBy(Long.class, Bid::bidder)
        .mapValues(Boolean.class, _ -> true)
        .sessions(ofMillis(10_001))
        .aggregate(
            "visit",
            Visit.class,
            count(),
            (bidder, window, n) -> new Visit(bidder, n, window.start(), window.end() - 1));
  }
}

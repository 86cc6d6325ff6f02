package dev.reprise.bench.peer.flink;

import static java.time.Duration.ofSeconds;

import dev.reprise.bench.nexmark.Event;
import dev.reprise.bench.nexmark.Event.Auction;
import dev.reprise.bench.nexmark.Event.Bid;
import dev.reprise.bench.nexmark.Event.Person;
import dev.reprise.bench.peer.Auctions;
import dev.reprise.bench.peer.Auctions.HotItem;
import dev.reprise.bench.peer.Auctions.Listing;
import dev.reprise.bench.peer.Auctions.Match;
import dev.reprise.bench.peer.Auctions.Offer;
import dev.reprise.bench.peer.Auctions.Pair;
import dev.reprise.bench.peer.Auctions.Seller;
import dev.reprise.bench.peer.Auctions.Visit;
import dev.reprise.bench.peer.JsonBuffer;
import dev.reprise.bench.peer.PartitionMerger;
import java.nio.file.Path;
import java.util.Set;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.api.common.functions.JoinFunction;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.streaming.api.functions.windowing.WindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/** The Nexmark queries on the DataStream API, each with the same plan as in bench/nexmark. */
final class NexmarkJobs {
  private static final Set<String> LOCAL_STATES = Set.of("OR", "ID", "CA");

  private static final Codec<Seller> SELLER =
      new Codec<>(Seller.class, Seller::read, Seller::write, null);
  private static final Codec<Pair> PAIR = new Codec<>(Pair.class, Pair::read, Pair::write, null);
  private static final Codec<HotItem> HOT_ITEM =
      new Codec<>(HotItem.class, HotItem::read, HotItem::write, null);
  private static final Codec<Listing> LISTING =
      new Codec<>(Listing.class, Listing::read, Listing::write, null);
  private static final Codec<Offer> OFFER =
      new Codec<>(Offer.class, Offer::read, Offer::write, null);

  // These only ever pass to a chained operator.
  private static final Codec<Event> EVENT = new Codec<>(Event.class, null, null, null);
  private static final Codec<Bid> BID = new Codec<>(Bid.class, null, null, null);
  private static final Codec<Match> MATCH = new Codec<>(Match.class, null, null, null);
  private static final Codec<Visit> VISIT = new Codec<>(Visit.class, null, null, null);

  private static final byte[][] Q1 =
      JsonBuffer.template("{'auction':?,'bidder':?,'price':?,'ts':?,'extra':'?'}");
  private static final byte[][] Q3 =
      JsonBuffer.template("{'name':'?','city':'?','state':'?','auction':?}");
  private static final byte[][] Q5 = JsonBuffer.template("{'window_end':?,'auction':?,'bids':?}");
  private static final byte[][] Q7 =
      JsonBuffer.template("{'auction':?,'bidder':?,'price':?,'ts':?}");
  private static final byte[][] Q8 = JsonBuffer.template("{'window_end':?,'name':'?','reserve':?}");
  private static final byte[][] Q11 =
      JsonBuffer.template("{'bidder':?,'bids':?,'start':?,'end':?}");

  private final DataStream<Event> events;
  private final Path results;

  private NexmarkJobs(DataStream<Event> events, Path results) {
    this.events = events;
    this.results = results;
  }

  static void define(StreamExecutionEnvironment env, int query, Path in, Path out) {
    var source = new InterleavedSource<>(PartitionMerger.start(in), Auctions.DECODER);
    var jobs =
        new NexmarkJobs(
            env.fromSource(source, WatermarkStrategy.noWatermarks(), "events", EVENT.info()),
            out.resolve("results"));
    switch (query) {
      case 1 -> jobs.inEuros();
      case 3 -> jobs.localSuggestions();
      case 5 -> jobs.hotItems();
      case 7 -> jobs.highestBids();
      case 8 -> jobs.newSellers();
      case 11 -> jobs.visits();
      default -> throw new IllegalArgumentException("there is no query " + query);
    }
  }

  private <T> DataStream<T> select(Codec<T> codec, FlatMapFunction<Event, T> function) {
    return events.flatMap(function, codec.info());
  }

  private void inEuros() {
    var bids =
        select(
            BID,
            (event, out) -> {
              if (event instanceof Bid b) {
                out.collect(
                    new Bid(b.auction(), b.bidder(), b.price() * 908 / 1000, b.ts(), b.extra()));
              }
            });
    FlinkPipeline.write(
        bids,
        results,
        (line, b) ->
            line.put(Q1[0], b.auction())
                .put(Q1[1], b.bidder())
                .put(Q1[2], b.price())
                .put(Q1[3], b.ts())
                .put(Q1[4], b.extra())
                .end(Q1[5]));
  }

  private void localSuggestions() {
    var sellers =
        select(
            SELLER,
            (event, out) -> {
              if (event instanceof Person p && LOCAL_STATES.contains(p.state())) {
                out.collect(new Seller(p.id(), p.name(), p.city(), p.state()));
              }
            });
    var auctions =
        select(
            PAIR,
            (event, out) -> {
              if (event instanceof Auction a && a.category() == 10) {
                out.collect(new Pair(a.seller(), a.id()));
              }
            });
    var matches =
        sellers
            .keyBy(Seller::id, Types.LONG)
            .connect(auctions.keyBy(Pair::key, Types.LONG))
            .process(new SellerJoin(), MATCH.info());
    FlinkPipeline.write(
        matches,
        results,
        (line, m) ->
            line.put(Q3[0], m.seller().name())
                .put(Q3[1], m.seller().city())
                .put(Q3[2], m.seller().state())
                .put(Q3[3], m.value())
                .end(Q3[4]));
  }

  private void hotItems() {
    WindowFunction<Pair, HotItem, Long, TimeWindow> label =
        (auction, window, sums, out) ->
            out.collect(new HotItem(window.getEnd(), auction, sums.iterator().next().value()));
    var hottest =
        select(
                PAIR,
                (event, out) -> {
                  if (event instanceof Bid bid) {
                    out.collect(new Pair(bid.auction(), 1));
                  }
                })
            .keyBy(Pair::key, Types.LONG)
            .window(SlidingEventTimeWindows.of(ofSeconds(10), ofSeconds(2)))
            .reduce(NexmarkJobs::add, label, HOT_ITEM.info())
            .keyBy(HotItem::windowEnd, Types.LONG)
            .window(TumblingEventTimeWindows.of(ofSeconds(2)))
            .reduce(HotItem::hotter);
    FlinkPipeline.write(
        hottest,
        results,
        (line, h) ->
            line.put(Q5[0], h.windowEnd()).put(Q5[1], h.auction()).put(Q5[2], h.bids()).end(Q5[3]));
  }

  private void highestBids() {
    var highest =
        select(
                OFFER,
                (event, out) -> {
                  if (event instanceof Bid b) {
                    out.collect(new Offer(b.auction(), b.bidder(), b.price(), b.ts()));
                  }
                })
            .keyBy(offer -> offer.bidder() % 1024, Types.LONG)
            .window(TumblingEventTimeWindows.of(ofSeconds(10)))
            .reduce(Offer::higher)
            .keyBy(offer -> offer.ts() / 10_000, Types.LONG)
            .window(TumblingEventTimeWindows.of(ofSeconds(10)))
            .reduce(Offer::higher);
    FlinkPipeline.write(
        highest,
        results,
        (line, o) ->
            line.put(Q7[0], o.auction())
                .put(Q7[1], o.bidder())
                .put(Q7[2], o.price())
                .put(Q7[3], o.ts())
                .end(Q7[4]));
  }

  private void newSellers() {
    var people =
        select(
            SELLER,
            (event, out) -> {
              if (event instanceof Person p) {
                out.collect(new Seller(p.id(), p.name(), "", ""));
              }
            });
    var auctions =
        select(
            LISTING,
            (event, out) -> {
              if (event instanceof Auction a) {
                out.collect(new Listing(a.seller(), a.reserve(), (a.ts() / 10_000 + 1) * 10_000));
              }
            });
    JoinFunction<Seller, Listing, Match> pair = (p, a) -> new Match(p, a.reserve(), a.windowEnd());
    var matches =
        people
            .join(auctions)
            .where(Seller::id, Types.LONG)
            .equalTo(Listing::seller, Types.LONG)
            .window(TumblingEventTimeWindows.of(ofSeconds(10)))
            .apply(pair, MATCH.info());
    FlinkPipeline.write(
        matches,
        results,
        (line, m) ->
            line.put(Q8[0], m.windowEnd())
                .put(Q8[1], m.seller().name())
                .put(Q8[2], m.value())
                .end(Q8[3]));
  }

  private void visits() {
    WindowFunction<Pair, Visit, Long, TimeWindow> label =
        (bidder, window, sums, out) ->
            out.collect(
                new Visit(
                    bidder, sums.iterator().next().value(), window.getStart(), window.getEnd()));
    var visits =
        select(
                PAIR,
                (event, out) -> {
                  if (event instanceof Bid bid) {
                    out.collect(new Pair(bid.bidder(), 1));
                  }
                })
            .keyBy(Pair::key, Types.LONG)
            .window(EventTimeSessionWindows.withGap(ofSeconds(10)))
            .reduce(NexmarkJobs::add, label, VISIT.info());
    FlinkPipeline.write(
        visits,
        results,
        (line, v) ->
            line.put(Q11[0], v.bidder())
                .put(Q11[1], v.bids())
                .put(Q11[2], v.start())
                .put(Q11[3], v.end())
                .end(Q11[4]));
  }

  private static Pair add(Pair a, Pair b) {
    return new Pair(a.key(), a.value() + b.value());
  }

  /** Keeps each seller, and their auctions only until the seller has arrived. */
  private static final class SellerJoin extends KeyedCoProcessFunction<Long, Seller, Pair, Match> {
    private transient ValueState<Seller> known;
    private transient ListState<Long> waiting;

    @Override
    public void open(OpenContext context) {
      known = getRuntimeContext().getState(new ValueStateDescriptor<>("seller", SELLER));
      waiting = getRuntimeContext().getListState(new ListStateDescriptor<>("waiting", Types.LONG));
    }

    @Override
    public void processElement1(Seller seller, Context context, Collector<Match> out)
        throws Exception {
      known.update(seller);
      for (long auction : waiting.get()) {
        out.collect(new Match(seller, auction, 0));
      }
      waiting.clear();
    }

    @Override
    public void processElement2(Pair auction, Context context, Collector<Match> out)
        throws Exception {
      Seller seller = known.value();
      if (seller == null) {
        waiting.add(auction.value());
      } else {
        out.collect(new Match(seller, auction.value(), 0));
      }
    }
  }
}

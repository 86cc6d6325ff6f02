package dev.reprise.bench.peer.flink;

import dev.reprise.bench.peer.Escaped;
import dev.reprise.bench.peer.OrderParser;
import dev.reprise.bench.peer.OrderPrinter;
import dev.reprise.bench.peer.Orders;
import dev.reprise.bench.peer.Orders.Account;
import dev.reprise.bench.peer.Orders.Event;
import dev.reprise.bench.peer.Orders.Market;
import dev.reprise.bench.peer.Orders.Order;
import dev.reprise.bench.peer.Orders.Posting;
import dev.reprise.bench.peer.Orders.Statement;
import dev.reprise.bench.peer.Orders.Takings;
import dev.reprise.bench.peer.Orders.Unpaid;
import dev.reprise.bench.peer.PartitionMerger;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;

/** order-ledger on the DataStream API. {@code plain} turns off the pane combiner. */
final class OrderJob {
  private static final Codec<UUID> ID =
      new Codec<>(UUID.class, Orders::readId, Orders::writeId, null);
  private static final Codec<Escaped> NAME =
      new Codec<>(Escaped.class, Escaped::read, Escaped::write, null);
  private static final Codec<Event> EVENT =
      new Codec<>(Event.class, Event::read, Event::write, null);
  private static final Codec<Posting> POSTING =
      new Codec<>(Posting.class, Posting::read, Posting::write, null);
  private static final Codec<Market> MARKET =
      new Codec<>(Market.class, Market::read, Market::write, null);
  private static final Codec<Takings> TAKINGS =
      new Codec<>(Takings.class, Takings::read, Takings::write, null);
  private static final Codec<Order> ORDER =
      new Codec<>(Order.class, Order::read, Order::write, Order::copy);
  private static final Codec<Account> ACCOUNT =
      new Codec<>(Account.class, Account::read, Account::write, Account::copy);

  // These only ever pass to a chained sink.
  private static final Codec<Statement> STATEMENT = new Codec<>(Statement.class, null, null, null);
  private static final OutputTag<Unpaid> UNPAID =
      new OutputTag<>("unpaid", new Codec<>(Unpaid.class, null, null, null).info());

  private OrderJob() {}

  static void define(StreamExecutionEnvironment env, Path in, Path out, boolean plain) {
    var source = new InterleavedSource<>(PartitionMerger.start(in), OrderParser.DECODER);
    var events = env.fromSource(source, WatermarkStrategy.noWatermarks(), "events", EVENT.info());

    var postings =
        events.keyBy(Event::order, ID.info()).process(new Follow(), POSTING.info()).name("orders");
    FlinkPipeline.write(
        postings.getSideOutput(UNPAID), out.resolve("unpaid"), OrderPrinter::unpaid);

    var statements =
        postings
            .keyBy(Posting::merchant, NAME.info())
            .process(new Post(), STATEMENT.info())
            .name("ledger");
    FlinkPipeline.write(statements, out.resolve("statements"), OrderPrinter::statement);

    DataStream<Takings> parts =
        plain
            ? events.flatMap(OrderJob::sales, TAKINGS.info())
            : events.transform("combine", TAKINGS.info(), new SalesCombiner());
    var sales =
        parts
            .keyBy(Takings::market, MARKET.info())
            .window(TumblingEventTimeWindows.of(Duration.ofMillis(Orders.WINDOW_MS)))
            .reduce(Takings::plus)
            .name("sales");
    FlinkPipeline.write(sales, out.resolve("sales"), OrderPrinter::takings);
  }

  private static void sales(Event event, Collector<Takings> out) {
    if (event.sales() != null) {
      event.sales().forEach(out::collect);
    }
  }

  private static final class SalesCombiner extends PaneCombiner<Event, Market, Takings> {
    @Override
    public void processElement(StreamRecord<Event> element) {
      if (element.getValue().sales() != null) {
        for (Takings sale : element.getValue().sales()) {
          add(sale.market(), sale.end(), sale.units(), sale.revenue());
        }
      }
    }

    @Override
    Takings total(Market market, long end, long units, long revenue) {
      return new Takings(market, end, units, revenue);
    }
  }

  /** A timer stays where it is until it fires, and only then moves to the current deadline. */
  private static final class Follow extends KeyedProcessFunction<UUID, Event, Posting> {
    private transient ValueState<Order> state;

    @Override
    public void open(OpenContext context) {
      state = getRuntimeContext().getState(new ValueStateDescriptor<>("order", ORDER));
    }

    @Override
    public void processElement(Event event, Context context, Collector<Posting> out)
        throws IOException {
      Order order = state.value();
      order = order == null ? new Order() : order;
      Posting posting = order.apply(event);
      state.update(order);
      if (posting.n() == 1) {
        context.timerService().registerEventTimeTimer(order.deadline());
      }
      out.collect(posting);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Posting> out)
        throws IOException {
      Order order = state.value();
      if (order.deadline() > context.timerService().currentWatermark()) {
        context.timerService().registerEventTimeTimer(order.deadline());
        return;
      }
      if (order.isUnpaid()) {
        context.output(UNPAID, new Unpaid(context.getCurrentKey(), order));
      }
      state.clear();
    }
  }

  private static final class Post extends KeyedProcessFunction<Escaped, Posting, Statement> {
    private transient ValueState<Account> state;

    @Override
    public void open(OpenContext context) {
      state = getRuntimeContext().getState(new ValueStateDescriptor<>("account", ACCOUNT));
    }

    @Override
    public void processElement(Posting posting, Context context, Collector<Statement> out)
        throws IOException {
      Account account = state.value();
      account = account == null ? new Account(0, 0) : account;
      out.collect(account.apply(posting));
      state.update(account);
    }
  }
}

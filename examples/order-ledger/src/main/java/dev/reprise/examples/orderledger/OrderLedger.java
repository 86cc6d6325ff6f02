package dev.reprise.examples.orderledger;

import static dev.reprise.api.Aggregate.sum;
import static dev.reprise.api.Windows.tumbling;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.examples.orderledger.Account.StatementLine;
import dev.reprise.examples.orderledger.Outcome.Posting;
import dev.reprise.examples.orderledger.Outcome.Unpaid;
import dev.reprise.examples.orderledger.Sale.Market;
import dev.reprise.examples.orderledger.Sale.Takings;
import java.math.BigDecimal;
import java.util.UUID;

/**
 * Turns a shop's events into statements for merchants, alerts for unpaid orders, and sales figures.
 *
 * <pre>
 * events ─┬─ by order ─► orders ─┬─ by merchant ─► ledger ─► statements
 *         │                      └─► unpaid
 *         └─ by market ─► sales ─► sales
 * </pre>
 */
public final class OrderLedger implements PipelineDefinition {
  private static final long CLOSED_AFTER_MS = ofMinutes(10).toMillis();

  @Override
  public void define(Pipeline pipeline) {
    var events =
        pipeline.read("events", OrderEvent.class).eventTime(OrderEvent::millis, ofMillis(30_001));

    var outcomes =
        events
            .keyBy(UUID.class, OrderEvent::orderId)
            .process("orders", Order.class, Outcome.class, OrderLedger::follow, OrderLedger::close);
    outcomes.only(Unpaid.class).writeTo("unpaid");

    outcomes
        .only(Posting.class)
        .keyBy(Posting::merchant)
        .process("ledger", Account.class, StatementLine.class, OrderLedger::post)
        .writeTo("statements");

    var revenue = new Aggregate<>(BigDecimal.class, Sale::revenue, BigDecimal::add);
    events
        .flatMap(Sale.class, Sale::allOf)
        .keyBy(Market.class, Sale::market)
        .window(tumbling(ofMinutes(5)))
        .aggregate("sales", Takings.class, sum(Sale::units), revenue, Takings::of)
        .writeTo("sales");
  }

  private static void follow(OrderEvent event, KeyState<Order> state, Emitter<Outcome> out) {
    var before = state.get();
    var order = state.set((before == null ? Order.before(event) : before).after(event));
    state.wakeAt(order.lastMillis() + CLOSED_AFTER_MS);
    out.emit(Posting.of(event, order));
  }

  private static void close(UUID id, KeyState<Order> state, Emitter<Outcome> out) {
    var order = state.remove();
    if (order != null && order.due().signum() > 0) {
      out.emit(Unpaid.of(id, order));
    }
  }

  private static void post(Posting posting, KeyState<Account> state, Emitter<StatementLine> out) {
    var account = state.set(state.orElse(Account.EMPTY).after(posting));
    out.emit(StatementLine.of(posting, account));
  }
}

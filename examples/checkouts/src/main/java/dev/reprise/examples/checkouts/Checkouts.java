package dev.reprise.examples.checkouts;

import static dev.reprise.api.Aggregate.count;
import static dev.reprise.api.Aggregate.sum;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import org.jspecify.annotations.Nullable;

/** Matches a shop's orders with their payments, and adds up each customer's visits. */
public final class Checkouts implements PipelineDefinition {
  public record Click(long id, String customer, long ts) {}

  public record Order(long id, String customer, long ts, long cents) {}

  public record Payment(long id, long order, long ts, long cents) {}

  /** One for each payment of an order, or one without a payment if none came in time. */
  public record Settlement(long order, @Nullable Long payment, long owedCents) {
    static Settlement of(Order order, @Nullable Payment payment) {
      return payment == null
          ? new Settlement(order.id, null, order.cents)
          : new Settlement(order.id, payment.id, order.cents - payment.cents);
    }
  }

  /** A click or an order. */
  public record Action(long id, String customer, long cents) {}

  public record Visit(String customer, long start, long end, long actions, long cents) {}

  @Override
  public void define(Pipeline pipeline) {
    var clicks = pipeline.read("clicks", Click.class).eventTime(Click::ts, ofSeconds(10));
    var orders = pipeline.read("orders", Order.class).eventTime(Order::ts, ofSeconds(10));
    var payments = pipeline.read("payments", Payment.class).eventTime(Payment::ts, ofSeconds(10));

    orders
        .keyBy(Long.class, Order::id)
        .join(payments.keyBy(Long.class, Payment::order), ZERO, ofMinutes(15))
        .allowLateness(ofMinutes(1))
        .lateTo("late-orders", "late-payments")
        .leftOuter("settle", Settlement.class, Settlement::of)
        .writeTo("settlements");

    clicks
        .map(Action.class, click -> new Action(click.id, click.customer, 0))
        .union(orders.map(Action.class, order -> new Action(order.id, order.customer, order.cents)))
        .keyBy(Action::customer)
        .sessions(ofMinutes(5))
        .lateTo("late-actions")
        .aggregate(
            "visits",
            Visit.class,
            count(),
            sum(Action::cents),
            (customer, visit, actions, cents) ->
                new Visit(customer, visit.start(), visit.end(), actions, cents))
        .writeTo("visits");
  }
}

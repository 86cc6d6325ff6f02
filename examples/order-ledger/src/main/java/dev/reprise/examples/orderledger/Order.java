package dev.reprise.examples.orderledger;

import dev.reprise.examples.orderledger.OrderEvent.Captured;
import dev.reprise.examples.orderledger.OrderEvent.Customer;
import dev.reprise.examples.orderledger.OrderEvent.Item;
import dev.reprise.examples.orderledger.OrderEvent.Placed;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * What is known of an open order. Its events arrive in any order.
 *
 * @param since the time of the first event to arrive
 * @param n how many events have arrived
 * @param lastMillis the time of the latest event
 * @param due what the customer has yet to pay, which is negative if the payment came first
 */
public record Order(
    Instant since,
    int n,
    long lastMillis,
    String merchant,
    BigDecimal due,
    Optional<Customer> customer,
    List<Item> items) {

  static Order before(OrderEvent first) {
    return new Order(
        first.occurredAt(),
        0,
        first.millis(),
        first.merchant(),
        BigDecimal.ZERO,
        Optional.empty(),
        List.of());
  }

  Order after(OrderEvent event) {
    long last = Math.max(lastMillis, event.millis());
    return switch (event.data()) {
      case Placed placed ->
          new Order(
              since,
              n + 1,
              last,
              merchant,
              due.add(placed.total()),
              Optional.of(placed.customer()),
              placed.items());
      case Captured paid ->
          new Order(since, n + 1, last, merchant, due.subtract(paid.amount()), customer, items);
      default -> new Order(since, n + 1, last, merchant, due, customer, items);
    };
  }
}

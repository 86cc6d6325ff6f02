package dev.reprise.examples.orderledger;

import dev.reprise.examples.orderledger.OrderEvent.Captured;
import dev.reprise.examples.orderledger.OrderEvent.Customer;
import dev.reprise.examples.orderledger.OrderEvent.Declined;
import dev.reprise.examples.orderledger.OrderEvent.Item;
import dev.reprise.examples.orderledger.OrderEvent.Placed;
import dev.reprise.examples.orderledger.OrderEvent.Refunded;
import dev.reprise.examples.orderledger.OrderEvent.Shipped;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The results of following orders. */
public sealed interface Outcome {
  /** An event, as the merchant's ledger needs it. The merchant gains {@code credit}. */
  record Posting(
      UUID eventId,
      UUID orderId,
      Instant since,
      int n,
      String merchant,
      BigDecimal due,
      BigDecimal credit,
      Optional<String> memo)
      implements Outcome {
    static Posting of(OrderEvent event, Order order) {
      BigDecimal credit =
          switch (event.data()) {
            case Captured paid -> paid.amount().subtract(paid.fee());
            case Refunded refund -> refund.amount().negate();
            default -> BigDecimal.ZERO;
          };
      Optional<String> memo =
          switch (event.data()) {
            case Placed placed -> placed.note();
            case Captured _ -> Optional.empty();
            case Declined declined -> Optional.of(declined.reason());
            case Shipped shipped -> Optional.of(shipped.trackingNo());
            case Refunded refund -> Optional.of(refund.reason());
          };
      return new Posting(
          event.eventId(),
          event.orderId(),
          order.since(),
          order.n(),
          event.merchant(),
          order.due(),
          credit,
          memo);
    }
  }

  /** An order that has money due, and has been quiet for ten minutes. */
  record Unpaid(
      UUID orderId,
      Instant since,
      int n,
      String merchant,
      BigDecimal due,
      Optional<Customer> customer,
      List<Item> items)
      implements Outcome {
    static Unpaid of(UUID id, Order order) {
      return new Unpaid(
          id,
          order.since(),
          order.n(),
          order.merchant(),
          order.due(),
          order.customer(),
          order.items());
    }
  }
}

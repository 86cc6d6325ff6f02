package dev.reprise.examples.orderledger;

import dev.reprise.api.JsonName;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** A line of input, from one of the shop's services. Lines have more fields than these. */
public record OrderEvent(
    UUID eventId, Instant occurredAt, UUID orderId, String merchant, Detail data) {

  long millis() {
    return occurredAt.toEpochMilli();
  }

  /** What happened to the order. */
  public sealed interface Detail {}

  @JsonName("order.placed")
  public record Placed(
      Customer customer, List<Item> items, Optional<BigDecimal> discount, Optional<String> note)
      implements Detail {
    BigDecimal total() {
      BigDecimal total = discount.orElse(BigDecimal.ZERO).negate();
      for (Item item : items) {
        total = total.add(item.price());
      }
      return total;
    }
  }

  @JsonName("payment.captured")
  public record Captured(BigDecimal amount, BigDecimal fee) implements Detail {}

  @JsonName("payment.declined")
  public record Declined(String reason) implements Detail {}

  @JsonName("shipment.updated")
  public record Shipped(String trackingNo) implements Detail {}

  @JsonName("refund.issued")
  public record Refunded(BigDecimal amount, String reason) implements Detail {}

  public record Customer(UUID id, String name, String country) {}

  public record Item(String sku, int quantity, BigDecimal unitPrice) {
    BigDecimal price() {
      return unitPrice.multiply(BigDecimal.valueOf(quantity));
    }
  }
}

package dev.reprise.examples.orderledger;

import dev.reprise.api.Emitter;
import dev.reprise.api.Window;
import dev.reprise.examples.orderledger.OrderEvent.Item;
import dev.reprise.examples.orderledger.OrderEvent.Placed;
import java.math.BigDecimal;
import java.time.Instant;

/** One item of an order that was placed. */
public record Sale(Market market, int units, BigDecimal revenue) {
  static void allOf(OrderEvent event, Emitter<Sale> out) {
    if (event.data() instanceof Placed placed) {
      for (Item item : placed.items()) {
        out.emit(
            new Sale(
                new Market(item.sku(), placed.customer().country()),
                item.quantity(),
                item.price()));
      }
    }
  }

  /** A product in one country. */
  public record Market(String sku, String country) {}

  /** A market's sales in one window. */
  public record Takings(
      String sku, String country, Instant windowEnd, long units, BigDecimal revenue) {
    static Takings of(Market market, Window window, long units, BigDecimal revenue) {
      return new Takings(
          market.sku(), market.country(), Instant.ofEpochMilli(window.end()), units, revenue);
    }
  }
}

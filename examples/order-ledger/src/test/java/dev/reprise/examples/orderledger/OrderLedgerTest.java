package dev.reprise.examples.orderledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.examples.orderledger.Account.StatementLine;
import dev.reprise.examples.orderledger.OrderEvent.Captured;
import dev.reprise.examples.orderledger.OrderEvent.Customer;
import dev.reprise.examples.orderledger.OrderEvent.Detail;
import dev.reprise.examples.orderledger.OrderEvent.Item;
import dev.reprise.examples.orderledger.OrderEvent.Placed;
import dev.reprise.examples.orderledger.Outcome.Unpaid;
import dev.reprise.examples.orderledger.Sale.Takings;
import dev.reprise.junit.TestPipeline;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class OrderLedgerTest {
  private static final Placed TWO_MUGS =
      new Placed(
          new Customer(new UUID(7, 7), "Zoë Smith", "GB"),
          List.of(new Item("MUG", 2, new BigDecimal("6.50"))),
          Optional.of(BigDecimal.ONE),
          Optional.empty());

  private static OrderEvent event(int second, int order, Detail detail) {
    return new OrderEvent(
        new UUID(0, second), Instant.ofEpochSecond(second), new UUID(1, order), "oak-home", detail);
  }

  @Test
  void onlyThePaidOrderReachesTheBalance() {
    try (var test = TestPipeline.of(OrderLedger::new)) {
      test.send("events", event(1, 1, TWO_MUGS), event(2, 2, TWO_MUGS)).run();
      test.send("events", event(3, 1, new Captured(new BigDecimal("12"), new BigDecimal("0.40"))))
          .finish();

      assertThat(test.output("statements", StatementLine.class).getLast().balance())
          .isEqualTo("11.60");
      assertThat(test.output("unpaid", Unpaid.class))
          .extracting(Unpaid::orderId)
          .containsExactly(new UUID(1, 2));
      assertThat(test.output("sales", Takings.class))
          .containsExactly(
              new Takings("MUG", "GB", Instant.ofEpochSecond(300), 4, new BigDecimal("26.00")));
    }
  }
}

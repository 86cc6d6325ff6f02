package dev.reprise.bench.peer;

import static dev.reprise.bench.peer.JsonBuffer.template;

import dev.reprise.bench.peer.Orders.Order;
import dev.reprise.bench.peer.Orders.Posting;
import dev.reprise.bench.peer.Orders.Statement;
import dev.reprise.bench.peer.Orders.Takings;
import dev.reprise.bench.peer.Orders.Unpaid;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.flink.core.memory.DataInputDeserializer;

/** Prints the output lines of order-ledger. */
public final class OrderPrinter {
  private static final byte[][] STATEMENT =
      template(
          "{'event_id':'?','order_id':'?','since':'?','n':?,'due':?,'merchant':'?','k':?,'balance':?,'memo':'?'}");
  private static final byte[] NO_MEMO = template(",'memo':null}")[0];
  private static final byte[][] UNPAID =
      template(
          "{'order_id':'?','since':'?','n':?,'merchant':'?','due':?,'customer':{'id':'?','name':'?','country':'?'},'items':[?]}");
  private static final byte[][] ITEM =
      template("{'sku':'?,{'sku':'?','quantity':?,'unit_price':?}?");
  private static final byte[][] TAKINGS =
      template("{'sku':'?','country':'?','window_end':'?','units':?,'revenue':?}");

  private OrderPrinter() {}

  public static void statement(JsonBuffer out, Statement line) {
    byte[][] t = STATEMENT;
    Posting posting = line.posting();
    out.put(t[0], posting.id())
        .put(t[1], posting.order())
        .putTime(t[2], posting.since())
        .put(t[3], posting.n())
        .putMoney(t[4], posting.due())
        .put(t[5], posting.merchant())
        .put(t[6], line.k())
        .putMoney(t[7], line.balance());
    if (posting.memo() == null) {
      out.end(NO_MEMO);
    } else {
      out.put(t[8], posting.memo()).end(t[9]);
    }
  }

  /** Only an order that was placed in this life can have money due, so there is a basket. */
  public static void unpaid(JsonBuffer out, Unpaid line) {
    byte[][] t = UNPAID;
    Order order = line.order();
    out.put(t[0], line.id())
        .putTime(t[1], order.since)
        .put(t[2], order.n)
        .put(t[3], order.merchant)
        .putMoney(t[4], order.due);
    var basket = new DataInputDeserializer(order.basket);
    try {
      out.put(t[5], Orders.readId(basket))
          .put(t[6], Escaped.read(basket))
          .put(t[7], Escaped.read(basket))
          .end(t[8]);
      for (int item = 0; basket.available() > 0; item++) {
        out.put(ITEM[Math.min(item, 1)], Escaped.read(basket))
            .put(ITEM[2], basket.readInt())
            .putMoney(ITEM[3], basket.readLong())
            .end(ITEM[4]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.end(t[9]);
  }

  public static void takings(JsonBuffer out, Takings line) {
    byte[][] t = TAKINGS;
    out.put(t[0], line.market().sku())
        .put(t[1], line.market().country())
        .putTime(t[2], line.end() * 1_000_000)
        .put(t[3], line.units())
        .putMoney(t[4], line.revenue())
        .end(t[5]);
  }
}

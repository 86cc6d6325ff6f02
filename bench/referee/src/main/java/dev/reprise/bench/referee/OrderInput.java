package dev.reprise.bench.referee;

import dev.reprise.bench.referee.JsonLines.BadLine;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;

/** The input of order-ledger. Money is in cents, and free text is known by a 64-bit digest. */
final class OrderInput extends Input {
  private static final long WINDOW_MS = 300_000;

  private static final int NANOS = 24;
  private static final int CHARGE = 28;
  private static final int CREDIT = 32;
  private static final int MEMO = 36;
  private static final int BASKET = 44;
  private static final int WIDTH = 52;

  record Takings(long units, long revenue) {
    Takings plus(Takings other) {
      return new Takings(units + other.units, revenue + other.revenue);
    }
  }

  /** Each one's number is its event's row. */
  final Names eventIds;

  /** The windows that have sales, as {@link #window} names them. */
  final Names windows;

  private final Rows takings;

  OrderInput(Path folder) {
    this(InputIndex.of(folder, OrderInput::read));
  }

  private OrderInput(InputIndex index) {
    super(index, WIDTH);
    eventIds = new Names(index, "event-ids");
    windows = new Names(index, "windows");
    takings = index.open("takings", 2 * Long.BYTES);
  }

  static void read(Path folder, InputIndex index) {
    var reader = new Reader(folder, index, WIDTH);
    var eventIds = new Names.Builder();
    var sales = new ConcurrentHashMap<String, Takings>();
    reader.read(
        List.of("event_id", "occurred_at", "order_id", "merchant", "data"),
        line -> {
          int event = eventIds.add(line.text("event_id"));
          Instant time = line.value("occurred_at").time();
          reader.set(event, time.toEpochMilli(), line.text("order_id"), line.text("merchant"));
          reader.rows.setInt(event, NANOS, time.get(ChronoField.NANO_OF_SECOND) % 1_000_000);
          readData(line.value("data"), reader.rows, event);
          addSales(line.value("data"), time, sales);
          return event;
        });
    eventIds.save(index, "event-ids");
    var windows = new Names.Builder();
    Rows takings = index.create("takings", sales.size(), 2 * Long.BYTES);
    sales.forEach(
        1,
        (window, sum) -> {
          takings.setLong(windows.add(window), 0, sum.units);
          takings.setLong(windows.add(window), Long.BYTES, sum.revenue);
        });
    windows.save(index, "windows");
  }

  private static void readData(JsonValue data, Rows rows, int event) {
    long charge = 0;
    long credit = 0;
    JsonValue memo = JsonValue.NULL;
    switch (data.get("@type").text()) {
      case "order.placed" -> {
        charge = data.get("discount").isNull() ? 0 : -data.get("discount").cents();
        for (JsonValue item : data.get("items").elements()) {
          charge += takings(item).revenue;
        }
        memo = data.get("note");
        rows.setLong(event, BASKET, basket(data.get("customer"), data.get("items")));
      }
      case "payment.captured" -> {
        charge = -data.get("amount").cents();
        credit = data.get("amount").cents() - data.get("fee").cents();
      }
      case "payment.declined" -> memo = data.get("reason");
      case "shipment.updated" -> memo = data.get("tracking_no");
      case "refund.issued" -> {
        credit = -data.get("amount").cents();
        memo = data.get("reason");
      }
      default -> throw new BadLine("unknown @type");
    }
    rows.setInt(event, CHARGE, Math.toIntExact(charge));
    rows.setInt(event, CREDIT, Math.toIntExact(credit));
    rows.setLong(event, MEMO, memo.digest());
  }

  private static void addSales(
      JsonValue data, Instant time, ConcurrentHashMap<String, Takings> sales) {
    if (data.get("@type").text().equals("order.placed")) {
      var end =
          Instant.ofEpochMilli((Math.floorDiv(time.toEpochMilli(), WINDOW_MS) + 1) * WINDOW_MS);
      String country = data.get("customer").get("country").text();
      for (JsonValue item : data.get("items").elements()) {
        sales.merge(window(item.get("sku").text(), country, end), takings(item), Takings::plus);
      }
    }
  }

  private static Takings takings(JsonValue item) {
    long units = item.get("quantity").whole();
    return new Takings(units, units * item.get("unit_price").cents());
  }

  static String window(String sku, String country, Instant end) {
    return sku + '\t' + country + '\t' + end.getEpochSecond() + '.' + end.getNano();
  }

  static long basket(JsonValue customer, JsonValue items) {
    return Dice.mix(customer.digest()) + items.digest();
  }

  /** The digest of the customer and the items, or 0 unless the event places an order. */
  long basket(int event) {
    return rows.getLong(event, BASKET);
  }

  long nanos(int event) {
    return millis(event) * 1_000_000 + rows.getInt(event, NANOS);
  }

  /** What the event adds to the amount due. */
  int charge(int event) {
    return rows.getInt(event, CHARGE);
  }

  /** What the event adds to the merchant's balance. */
  int credit(int event) {
    return rows.getInt(event, CREDIT);
  }

  long memo(int event) {
    return rows.getLong(event, MEMO);
  }

  Takings takings(int window) {
    return new Takings(takings.getLong(window, 0), takings.getLong(window, Long.BYTES));
  }
}

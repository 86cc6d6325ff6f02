package dev.reprise.bench.peer;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.reprise.bench.peer.Orders.Event;
import dev.reprise.bench.peer.Orders.Market;
import dev.reprise.bench.peer.Orders.Takings;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.flink.core.memory.DataOutputSerializer;

/** Reads one event of order-ledger with Jackson's streaming parser, in one pass. */
public final class OrderParser {
  public static final PartitionMerger.Decoder<Event> DECODER =
      new PartitionMerger.Decoder<>(
          json -> new OrderParser(json).event(), Event::millis, Model.WATERMARK_LAG_MS);

  private record Item(Escaped sku, int quantity, long price) {}

  private final JsonParser json;
  private String type;
  private long amount;
  private long fee;
  private long discount;
  private Escaped memo;
  private UUID customer;
  private Escaped customerName;
  private Escaped country;
  private List<Item> items;

  private OrderParser(JsonParser json) {
    this.json = json;
  }

  private Event event() throws IOException {
    UUID id = null;
    UUID order = null;
    long nanos = 0;
    Escaped merchant = null;
    for (String name; (name = next()) != null; ) {
      switch (name) {
        case "event_id" -> id = UUID.fromString(json.getText());
        case "order_id" -> order = UUID.fromString(json.getText());
        case "occurred_at" -> nanos = nanos(json.getTextCharacters(), json.getTextOffset());
        case "merchant" -> merchant = Escaped.of(json);
        case "data" -> data();
        default -> json.skipChildren();
      }
    }
    return switch (type) {
      case "order.placed" -> placed(id, order, nanos, merchant);
      case "payment.captured" ->
          new Event(id, order, nanos, merchant, -amount, amount - fee, null, null, null);
      case "refund.issued" -> new Event(id, order, nanos, merchant, 0, -amount, memo, null, null);
      default -> new Event(id, order, nanos, merchant, 0, 0, memo, null, null);
    };
  }

  private Event placed(UUID id, UUID order, long nanos, Escaped merchant) throws IOException {
    var basket = new DataOutputSerializer(128);
    Orders.writeId(customer, basket);
    customerName.write(basket);
    country.write(basket);
    long total = -discount;
    long end = (Math.floorDiv(nanos, Orders.WINDOW_MS * 1_000_000) + 1) * Orders.WINDOW_MS;
    var sales = new ArrayList<Takings>(items.size());
    for (Item item : items) {
      item.sku.write(basket);
      basket.writeInt(item.quantity);
      basket.writeLong(item.price);
      total += item.quantity * item.price;
      sales.add(
          new Takings(
              new Market(item.sku, country), end, item.quantity, item.quantity * item.price));
    }
    return new Event(id, order, nanos, merchant, total, 0, memo, basket.getCopyOfBuffer(), sales);
  }

  private void data() throws IOException {
    for (String name; (name = next()) != null; ) {
      switch (name) {
        case "@type" -> type = json.getText();
        case "amount" -> amount = cents();
        case "fee" -> fee = cents();
        case "discount" -> discount = cents();
        case "note", "reason", "tracking_no" -> memo = Escaped.of(json);
        case "customer" -> customer();
        case "items" -> {
          items = new ArrayList<>(2);
          while (json.nextToken() != JsonToken.END_ARRAY) {
            items.add(item());
          }
        }
        default -> json.skipChildren();
      }
    }
  }

  private void customer() throws IOException {
    for (String name; (name = next()) != null; ) {
      switch (name) {
        case "id" -> customer = UUID.fromString(json.getText());
        case "name" -> customerName = Escaped.of(json);
        case "country" -> country = Escaped.of(json);
        default -> json.skipChildren();
      }
    }
  }

  private Item item() throws IOException {
    Escaped sku = null;
    int quantity = 0;
    long price = 0;
    for (String name; (name = next()) != null; ) {
      switch (name) {
        case "sku" -> sku = Escaped.of(json);
        case "quantity" -> quantity = json.getIntValue();
        case "unit_price" -> price = cents();
        default -> json.skipChildren();
      }
    }
    return new Item(sku, quantity, price);
  }

  /** Moves to the next value that is not null, and returns its name. */
  private String next() throws IOException {
    String name;
    do {
      name = json.nextFieldName();
    } while (name != null && json.nextToken() == JsonToken.VALUE_NULL);
    return name;
  }

  private long cents() throws IOException {
    return json.getDecimalValue().movePointRight(2).longValueExact();
  }

  /** Reads a valid RFC 3339 time, many times faster than java.time's parsers do. */
  private static long nanos(char[] text, int from) {
    long day =
        LocalDate.of(
                two(text, from) * 100 + two(text, from + 2),
                two(text, from + 5),
                two(text, from + 8))
            .toEpochDay();
    long seconds =
        day * 86_400
            + two(text, from + 11) * 3600L
            + two(text, from + 14) * 60L
            + two(text, from + 17);
    int at = from + 19;
    long fraction = 0;
    if (text[at] == '.') {
      for (long unit = 100_000_000; text[++at] >= '0' && text[at] <= '9'; unit /= 10) {
        fraction += unit * (text[at] - '0');
      }
    }
    if (text[at] != 'Z') {
      seconds += (text[at] == '-' ? 60 : -60) * (two(text, at + 1) * 60L + two(text, at + 4));
    }
    return seconds * 1_000_000_000 + fraction;
  }

  private static int two(char[] text, int at) {
    return (text[at] - '0') * 10 + text[at + 1] - '0';
  }
}

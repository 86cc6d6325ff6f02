package dev.reprise.bench.referee;

import static dev.reprise.bench.referee.Folders.PARTITIONS;

import dev.reprise.bench.referee.Dialect.Members;
import dev.reprise.bench.referee.Dialect.Money;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The input of order-ledger: orders are placed, paid for, shipped, and sometimes refunded. */
final class OrderScript implements Timetable.Script {
  private static final int MINUTE_MS = 60_000;
  private static final double EVENTS_AN_ORDER = 3.95;
  private static final int PRODUCTS = 200_000;
  private static final int CUSTOMERS = 20_000_000;
  private static final HexFormat HEX = HexFormat.of();

  // An order's steps. Those between the first two are attempts to pay.
  private static final int PLACED = 0;
  private static final int PACKED = 4;
  private static final int DISPATCHED = 5;
  private static final int REFUNDED = 6;

  private enum Choice {
    WAIT,
    LEAVES,
    DECLINES,
    STALLS,
    REFUNDS,
    EVENT_ID,
    ORDER_ID,
    CUSTOMER_ID,
    TRACE,
    SPAN,
    DELAY,
    PARTITION,
    PRODUCER,
    POD,
    MERCHANT,
    SHOP,
    CUSTOMER,
    PERSON,
    ITEMS,
    PRODUCT,
    QUANTITY,
    SKU,
    PRICE,
    DISCOUNT,
    NOTE,
    WORD,
    BROWSER,
    CARD,
    REFERENCE,
    REASON,
    PARCEL
  }

  private enum Producer {
    WEB(Dialect.JAVA, "checkout-web", "4.18.2"),
    MOBILE(Dialect.PYTHON, "mobile-gateway", "2027.1.3"),
    PAYMENTS(Dialect.GO, "payments", "v1.42.0"),
    WAREHOUSE(Dialect.PYTHON, "warehouse-sync", "0.9.14"),
    FULFILMENT(Dialect.JAVA, "fulfilment", "7.3.0");

    private final Dialect dialect;
    private final String service;
    private final String version;

    Producer(Dialect dialect, String service, String version) {
      this.dialect = dialect;
      this.service = service;
      this.version = version;
    }
  }

  private final Dice dice;
  private final int rate;
  private final double[] merchantOdds;
  private final double[] productOdds = Dice.zipf(PRODUCTS, 1);
  private final double[] countryOdds = Dice.zipf(ShopWords.COUNTRIES.size(), 1.3);
  private final List<String> merchants;
  private long nextOrder;

  OrderScript(long seed, int rate, double zipf, Options options) {
    int merchantCount = options.get("merchants", 20_000, Integer::parseInt);
    Options.require(merchantCount > 0, "counts must be positive");
    dice = new Dice(seed, 5);
    this.rate = rate;
    merchantOdds = Dice.zipf(merchantCount, zipf);
    merchants = IntStream.range(0, merchantCount).mapToObj(this::merchant).toList();
  }

  @Override
  public void start(long second, Timetable timetable) {
    while (nextOrder < (second + Timetable.SECONDS + 1) * rate / EVENTS_AN_ORDER) {
      book(nextOrder++, second, timetable);
    }
  }

  private void book(long order, long second, Timetable timetable) {
    long at = second * 1000 + dice.below(1000, Choice.WAIT, order, PLACED);
    timetable.book(order, PLACED, at);
    int attempt = PLACED;
    do {
      if (++attempt == PACKED
          || happens(attempt == 1 ? 0.03 : 0.4, Choice.LEAVES, order, attempt)) {
        return;
      }
      at += 500 + dice.below(attempt == 1 ? 40_000 : 3 * MINUTE_MS, Choice.WAIT, order, attempt);
      timetable.book(order, attempt, at);
    } while (declined(order, attempt));
    int last = happens(0.06, Choice.REFUNDS, order, 0) ? REFUNDED : DISPATCHED;
    for (int step = PACKED; step <= last; step++) {
      // A step that stalls comes after the order's timer is due.
      at += (happens(0.03, Choice.STALLS, order, step) ? 12L : 1L) * MINUTE_MS;
      at += dice.below(6 * MINUTE_MS, Choice.WAIT, order, step);
      timetable.book(order, step, at);
    }
  }

  @Override
  public void print(long id, long order, int step, long uploadMs, StringBuilder[] partitions) {
    // Partitions are in upload order, so the bound on the delay is the bound on disorder.
    int delayMs =
        dice.below(happens(0.9, Choice.DELAY, id, 0) ? 2_000 : 30_000, Choice.DELAY, id, 1);
    Instant time =
        Instant.ofEpochMilli(uploadMs - delayMs)
            .plusNanos(dice.below(1_000_000, Choice.DELAY, id, 2));
    Producer producer =
        switch (step) {
          case PLACED -> happens(0.6, Choice.PRODUCER, order, 0) ? Producer.WEB : Producer.MOBILE;
          case PACKED -> Producer.WAREHOUSE;
          case DISPATCHED -> Producer.FULFILMENT;
          default -> Producer.PAYMENTS;
        };
    Members data =
        switch (step) {
          case PLACED -> placed(order, producer);
          case PACKED, DISPATCHED -> shipment(order, step, time);
          case REFUNDED -> refund(order);
          default -> payment(order, step);
        };
    var source = new Members().with("service", producer.service).with("version", producer.version);
    var event =
        new Members()
            .with("event_id", uuid(Choice.EVENT_ID, id))
            .with("occurred_at", time)
            .with("order_id", uuid(Choice.ORDER_ID, order))
            .with("merchant", merchants.get(dice.pick(merchantOdds, Choice.MERCHANT, order, 0)))
            .with("source", source);
    if (producer == Producer.PAYMENTS || producer == Producer.FULFILMENT) {
      source.with("pod", pod(producer, id));
      event.with(
          "traceparent",
          "00-"
              + hex(Choice.TRACE, id, 0)
              + hex(Choice.TRACE, id, 1)
              + "-"
              + hex(Choice.SPAN, id, 0)
              + "-01");
    }
    // Each service picks a partition by the order's id, with a hash of its own.
    int partition = dice.below(PARTITIONS, Choice.PARTITION, order, producer.service.length());
    producer.dialect.print(event.with("data", data), partitions[partition]);
    partitions[partition].append('\n');
  }

  private Members placed(long order, Producer producer) {
    int person = dice.below(CUSTOMERS, Choice.CUSTOMER, order, 0);
    var customer =
        new Members()
            .with("id", uuid(Choice.CUSTOMER_ID, person))
            .with(
                "name",
                one(ShopWords.GIVEN_NAMES, Choice.PERSON, person, 0)
                    + " "
                    + one(ShopWords.FAMILY_NAMES, Choice.PERSON, person, 1))
            .with(
                "country",
                ShopWords.COUNTRIES.get(dice.pick(countryOdds, Choice.PERSON, person, 2)));
    var items = new ArrayList<Members>();
    for (int item = 0; item < items(order); item++) {
      int product = product(order, item);
      items.add(
          new Members()
              .with("sku", sku(product))
              .with("quantity", quantity(order, item))
              .with("unit_price", new Money(price(product))));
    }
    long discount = discount(order);
    String release =
        Integer.toString(
            26
                + dice.below(
                    1 << dice.below(5, Choice.BROWSER, person, 1), Choice.BROWSER, person, 2));
    String agent =
        producer == Producer.WEB
            ? one(ShopWords.BROWSERS, Choice.BROWSER, person, 0)
            : "Shop/7.# CFNetwork/3826.500.131 Darwin/24.5.0";
    return new Members()
        .with("@type", "order.placed")
        .with("customer", customer)
        .with("items", items)
        .with("currency", "EUR")
        .with("discount", discount == 0 ? null : new Money(discount))
        .with("note", note(order))
        .with("user_agent", agent.replace("#", release));
  }

  private Members payment(long order, int attempt) {
    long total = total(order);
    boolean declined = declined(order, attempt);
    var card =
        new Members()
            .with("brand", one(ShopWords.CARDS, Choice.CARD, order, attempt))
            .with(
                "last4",
                Integer.toString(10_000 + dice.below(10_000, Choice.CARD, order, 4 + attempt))
                    .substring(1))
            .with("three_d_secure", total > 3_000);
    return new Members()
        .with("@type", declined ? "payment.declined" : "payment.captured")
        .with("amount", new Money(total))
        .with("currency", "EUR")
        .with("fee", declined ? null : new Money(20 + total * 14 / 1000))
        .with("card", card)
        .with("psp_reference", "pi_" + reference(order, attempt))
        .with("reason", declined ? one(ShopWords.DECLINES, Choice.REASON, order, attempt) : null);
  }

  private Members shipment(long order, int step, Instant time) {
    var skus =
        IntStream.range(0, items(order)).mapToObj(item -> sku(product(order, item))).toList();
    Instant expected =
        Instant.ofEpochSecond(
            (time.getEpochSecond() / 3600 + 18 + dice.below(72, Choice.PARCEL, order, 0)) * 3600);
    return new Members()
        .with("@type", "shipment.updated")
        .with("stage", step == PACKED ? "packed" : "dispatched")
        .with("carrier", one(ShopWords.CARRIERS, Choice.PARCEL, order, 1))
        .with("tracking_no", reference(order, PACKED).toUpperCase(Locale.ROOT))
        .with("warehouse", one(ShopWords.WAREHOUSES, Choice.PARCEL, order, 2))
        .with("skus", skus)
        .with("weight_kg", (50 + dice.below(8_000, Choice.PARCEL, order, 3)) / 1000.0)
        .with("expected_at", step == PACKED ? null : expected);
  }

  private Members refund(long order) {
    return new Members()
        .with("@type", "refund.issued")
        .with("amount", new Money(total(order) / (1 + dice.below(3, Choice.REFUNDS, order, 1))))
        .with("currency", "EUR")
        .with("psp_reference", "re_" + reference(order, REFUNDED))
        .with("reason", one(ShopWords.REFUNDS, Choice.REASON, order, REFUNDED));
  }

  private @Nullable String note(long order) {
    if (!happens(0.15, Choice.NOTE, order, 0)) {
      return null;
    }
    var note = new StringBuilder(one(ShopWords.NOTE_WORDS, Choice.WORD, order, 0));
    for (int word = 2 + dice.below(14, Choice.NOTE, order, 1); word > 0; word--) {
      note.append(word == 9 ? '\n' : ' ')
          .append(one(ShopWords.NOTE_WORDS, Choice.WORD, order, word));
    }
    return note.toString();
  }

  private boolean declined(long order, int attempt) {
    return happens(0.12, Choice.DECLINES, order, attempt);
  }

  private int items(long order) {
    return 1 + dice.below(happens(0.95, Choice.ITEMS, order, 0) ? 2 : 6, Choice.ITEMS, order, 1);
  }

  private int product(long order, int item) {
    return dice.pick(productOdds, Choice.PRODUCT, order, item);
  }

  private int quantity(long order, int item) {
    return happens(0.8, Choice.QUANTITY, order, item)
        ? 1
        : 2 + dice.below(10, Choice.QUANTITY, order, 8 + item);
  }

  private long price(int product) {
    int euros =
        2 + dice.below(4 << dice.below(8, Choice.PRICE, product, 0), Choice.PRICE, product, 1);
    return euros * 100L + one(List.of(99, 99, 95, 50, 49, 0), Choice.PRICE, product, 2);
  }

  private long discount(long order) {
    return happens(0.2, Choice.DISCOUNT, order, 0) ? price(product(order, 0)) / 10 : 0;
  }

  private long total(long order) {
    long total = -discount(order);
    for (int item = 0; item < items(order); item++) {
      total += quantity(order, item) * price(product(order, item));
    }
    return total;
  }

  private String sku(int product) {
    return one(ShopWords.DEPARTMENTS, Choice.SKU, product, 0)
        + "-"
        + Long.toString(dice.bits(Choice.SKU, product, 1) >>> 28, 36).toUpperCase(Locale.ROOT);
  }

  private String merchant(int rank) {
    return one(ShopWords.SHOP_NAMES, Choice.SHOP, rank, 0)
        + "-"
        + one(ShopWords.TRADES, Choice.SHOP, rank, 1)
        + "-"
        + Long.toString(rank * 7919L + 104_729, 36);
  }

  private String pod(Producer producer, long id) {
    int pod = dice.below(24, Choice.POD, id, 0);
    return producer.service + "-7d9c6b58f4-" + hex(Choice.POD, pod, 1).substring(11);
  }

  private String reference(long order, int step) {
    return Long.toString(dice.bits(Choice.REFERENCE, order, step) >>> 1, 36)
        + Integer.toString(dice.below(1 << 30, Choice.REFERENCE, order, 8 + step), 36);
  }

  private String uuid(Choice choice, long subject) {
    return Dice.uuid(dice.bits(choice, subject, 0), dice.bits(choice, subject, 1));
  }

  private String hex(Choice choice, long subject, int index) {
    return HEX.toHexDigits(dice.bits(choice, subject, index));
  }

  private boolean happens(double odds, Choice choice, long subject, int index) {
    return dice.unit(choice, subject, index) < odds;
  }

  private <T> T one(List<T> all, Choice choice, long subject, int index) {
    return all.get(dice.below(all.size(), choice, subject, index));
  }

  @Override
  public String describe() {
    return "\"merchants\":" + merchants.size();
  }
}

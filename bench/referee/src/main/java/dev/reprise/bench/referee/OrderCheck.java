package dev.reprise.bench.referee;

import dev.reprise.bench.referee.JsonLines.BadLine;
import dev.reprise.bench.referee.JsonLines.Chunk;
import dev.reprise.bench.referee.JsonLines.Line;
import dev.reprise.bench.referee.OrderInput.Takings;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Checks a finished run's output against examples/order-ledger/README.md. */
final class OrderCheck extends MergeCheck {
  private static final Terms TERMS =
      new Terms("event", "statement line", "order", "merchant", "orders", "ledger", 600_000);
  private static final long NO_BASKET = OrderInput.basket(JsonValue.NULL, new JsonValue(List.of()));

  private static final int DUE = OWN;
  private static final int BALANCE = OWN + 8;
  private static final int WIDTH = OWN + 16;

  private record Unpaid(int n, int merchant, long due, long basket) {}

  private final OrderInput in;

  /** The replay removes the lines that it accounts for. */
  private final Map<Life, Unpaid> unpaid = new ConcurrentHashMap<>();

  private final Rows windowsSeen;
  private final LongAdder statementLines = new LongAdder();
  private final LongAdder unpaidLines = new LongAdder();
  private final LongAdder salesLines = new LongAdder();

  OrderCheck(OrderInput in) {
    super(in, TERMS, WIDTH, false);
    this.in = in;
    windowsSeen = Rows.inMemory(in.windows.size(), Integer.BYTES);
  }

  @Override
  Map<String, Consumer<Chunk>> readers() {
    return Map.of(
        "statements",
            reader(
                statementLines,
                this::readStatement,
                "event_id",
                "order_id",
                "since",
                "n",
                "due",
                "merchant",
                "k",
                "balance",
                "memo"),
        "unpaid",
            reader(
                unpaidLines,
                this::readUnpaid,
                "order_id",
                "since",
                "n",
                "merchant",
                "due",
                "customer",
                "items"),
        "sales",
            reader(
                salesLines, this::readSales, "sku", "country", "window_end", "units", "revenue"));
  }

  @Override
  long time(int event) {
    return in.nanos(event);
  }

  @Override
  String name(int event) {
    return "event " + in.eventIds.name(event);
  }

  private void readStatement(Line line) {
    int event = in.eventIds.id(line.text("event_id"));
    long due = line.value("due").cents();
    long balance = line.value("balance").cents();
    if (line.value("memo").digest() != in.memo(event)) {
      throw new BadLine("wrong memo");
    }
    place(event, line.text("order_id"), line.text("merchant"), since(line), line);
    claims.setLong(event, DUE, due);
    claims.setLong(event, BALANCE, balance);
  }

  private void readUnpaid(Line line) {
    var life = new Life(in.subjects.id(line.text("order_id")), since(line));
    var rest =
        new Unpaid(
            line.number("n", 1, in.events),
            in.hubs.id(line.text("merchant")),
            line.value("due").cents(),
            OrderInput.basket(line.value("customer"), line.value("items")));
    if (unpaid.putIfAbsent(life, rest) != null) {
      throw new BadLine("duplicate unpaid line");
    }
  }

  private void readSales(Line line) {
    int window =
        in.windows.id(
            OrderInput.window(
                line.text("sku"), line.text("country"), line.value("window_end").time()));
    if (!windowsSeen.claim(window, 0, 1)) {
      throw new BadLine("duplicate sales line");
    } else if (!new Takings(line.number("units"), line.value("revenue").cents())
        .equals(in.takings(window))) {
      throw new BadLine("expected " + in.takings(window));
    }
  }

  private static long since(Line line) {
    try {
      return ChronoUnit.NANOS.between(Instant.EPOCH, line.value("since").time());
    } catch (ArithmeticException _) {
      throw new BadLine("since is out of range");
    }
  }

  @Override
  void replayLife(Life life, int[] order, int known) {
    long due = 0;
    long basket = NO_BASKET;
    for (int event : order) {
      due += in.charge(event);
      basket = in.basket(event) == 0 ? basket : in.basket(event);
      if (claims.getLong(event, DUE) != due) {
        faults.add(
            "%s: %s has due=%d cents, expected %d",
            describe(life), name(event), claims.getLong(event, DUE), due);
      }
    }
    Unpaid line = unpaid.remove(life);
    if (due <= 0 && line != null) {
      faults.add("%s has nothing due, but has an unpaid line", describe(life));
    } else if (due > 0 && !new Unpaid(order.length, in.hub(order[0]), due, basket).equals(line)) {
      faults.add("%s has %s unpaid line", describe(life), line == null ? "no" : "a wrong");
    }
  }

  @Override
  void replayHub(int merchant, int[] order, int known) {
    long balance = 0;
    for (int i = 0; i < known; i++) {
      balance += in.credit(order[i]);
      long claimed = claims.getLong(order[i], BALANCE);
      if (claimed != balance) {
        faults.add("%s has balance=%d cents, expected %d", name(order[i]), claimed, balance);
      }
    }
  }

  @Override
  String finish() {
    unpaid.forEach(
        (life, _) -> faults.add("%s has an unpaid line that it should not have", describe(life)));
    for (int window = 0; window < in.windows.size(); window++) {
      if (windowsSeen.getInt(window, 0) == 0) {
        faults.add("%s has no sales line", in.windows.name(window));
      }
    }
    return "%s statement lines, %s unpaid, %s sales"
        .formatted(statementLines, unpaidLines, salesLines);
  }
}

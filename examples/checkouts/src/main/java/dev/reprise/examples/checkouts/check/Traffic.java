package dev.reprise.examples.checkouts.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Draws a shop's input. The same seed and size give the same bytes. */
public record Traffic(List<Line> clicks, List<Line> orders, List<Line> payments) {
  public static final int PARTITIONS = 4;
  private static final long START = 1_798_761_600_000L;
  private static final int MINUTE = 60_000;

  /**
   * A click, an order or a payment.
   *
   * @param of the number of the customer, or of a payment's order
   * @param arrival decides its place in its file
   */
  public record Line(long id, long of, long ts, long cents, long arrival) {
    public int partition() {
      return (int) (id % PARTITIONS);
    }

    String asClick() {
      return "{\"id\":" + id + ",\"customer\":\"c" + of + "\",\"ts\":" + ts + "}";
    }

    String asOrder() {
      return asClick().replace("}", ",\"cents\":" + cents + "}");
    }

    String asPayment() {
      return "{\"id\":" + id + ",\"order\":" + of + ",\"ts\":" + ts + ",\"cents\":" + cents + "}";
    }
  }

  /**
   * Ten clicks for each order, and one a second. A few customers are very busy. Orders get up to
   * two payments, some after the deadline, and one line in fifty arrives up to half an hour late.
   */
  public static Traffic draw(int clickCount, long seed) {
    var random = new Random(seed);
    var traffic = new Traffic(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    long id = 0;
    for (int i = 0; i < clickCount; i++) {
      long ts = START + i * 1000L;
      long customer = (long) StrictMath.pow(2000, random.nextDouble());
      traffic.clicks.add(line(id++, customer, ts, 0, random));
      if (random.nextInt(10) == 0) {
        Line order = line(id++, customer, ts + 500, 100 + random.nextInt(9000), random);
        traffic.orders.add(order);
        for (int left = random.nextInt(3); left > 0; left--) {
          long paid = order.ts + random.nextLong(19) * MINUTE; // Some fall on the very bounds.
          traffic.payments.add(line(id++, order.id, paid, order.cents - random.nextInt(2), random));
        }
      }
    }
    List.of(traffic.clicks, traffic.orders, traffic.payments)
        .forEach(lines -> lines.sort(Comparator.comparingLong(Line::arrival)));
    return traffic;
  }

  private static Line line(long id, long of, long ts, long cents, Random random) {
    int delay = random.nextInt(random.nextInt(50) == 0 ? 30 * MINUTE : 10_000);
    return new Line(id, of, ts, cents, ts + delay);
  }

  /** Writes a folder for each input. */
  public void write(Path in) throws IOException {
    for (int p = 0; p < PARTITIONS; p++) {
      write(in.resolve("clicks"), p, partition(clicks, p).map(Line::asClick).toList());
      write(in.resolve("orders"), p, partition(orders, p).map(Line::asOrder).toList());
      write(in.resolve("payments"), p, partition(payments, p).map(Line::asPayment).toList());
    }
  }

  private static Stream<Line> partition(List<Line> lines, int partition) {
    return lines.stream().filter(line -> line.partition() == partition);
  }

  private static void write(Path folder, int partition, List<String> lines) throws IOException {
    Files.write(Files.createDirectories(folder).resolve(partition + ".jsonl"), lines);
  }
}

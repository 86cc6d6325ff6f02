package dev.reprise.bench.peer;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/**
 * The records and per-key logic of order-ledger, with their binary forms. Money is in cents, and
 * times are in nanoseconds.
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing changes a basket.
public final class Orders {
  public static final long TIMEOUT_MS = 600_000;
  public static final long WINDOW_MS = 300_000;

  private Orders() {}

  /**
   * An event, reduced to what it does.
   *
   * @param basket the customer and items of an order that is placed, packed until they are printed
   * @param sales those items again, for the chained operator only
   */
  public record Event(
      UUID id,
      UUID order,
      long nanos,
      Escaped merchant,
      long charge,
      long credit,
      Escaped memo,
      byte[] basket,
      List<Takings> sales) {
    public long millis() {
      return Math.floorDiv(nanos, 1_000_000);
    }

    public static Event read(DataInput in) throws IOException {
      return new Event(
          readId(in),
          readId(in),
          in.readLong(),
          Escaped.read(in),
          in.readLong(),
          in.readLong(),
          readMemo(in),
          readBytes(in),
          null);
    }

    public void write(DataOutput out) throws IOException {
      writeId(id, out);
      writeId(order, out);
      out.writeLong(nanos);
      merchant.write(out);
      out.writeLong(charge);
      out.writeLong(credit);
      writeBytes(memo == null ? null : memo.bytes(), out);
      writeBytes(basket, out);
    }
  }

  public record Posting(
      UUID id,
      UUID order,
      long since,
      int n,
      Escaped merchant,
      long due,
      long credit,
      Escaped memo) {
    public static Posting read(DataInput in) throws IOException {
      return new Posting(
          readId(in),
          readId(in),
          in.readLong(),
          in.readInt(),
          Escaped.read(in),
          in.readLong(),
          in.readLong(),
          readMemo(in));
    }

    public void write(DataOutput out) throws IOException {
      writeId(id, out);
      writeId(order, out);
      out.writeLong(since);
      out.writeInt(n);
      merchant.write(out);
      out.writeLong(due);
      out.writeLong(credit);
      writeBytes(memo == null ? null : memo.bytes(), out);
    }
  }

  public record Statement(Posting posting, long k, long balance) {}

  public record Unpaid(UUID id, Order order) {}

  public record Market(Escaped sku, Escaped country) {
    public static Market read(DataInput in) throws IOException {
      return new Market(Escaped.read(in), Escaped.read(in));
    }

    public void write(DataOutput out) throws IOException {
      sku.write(out);
      country.write(out);
    }
  }

  public record Takings(Market market, long end, long units, long revenue) {
    public Takings plus(Takings other) {
      return new Takings(market, end, units + other.units, revenue + other.revenue);
    }

    public static Takings read(DataInput in) throws IOException {
      return new Takings(Market.read(in), in.readLong(), in.readLong(), in.readLong());
    }

    public void write(DataOutput out) throws IOException {
      market.write(out);
      out.writeLong(end);
      out.writeLong(units);
      out.writeLong(revenue);
    }
  }

  /** An open order, which is changed in place. */
  public static final class Order {
    long since;
    int n;
    long lastMillis;
    long due;
    Escaped merchant;
    byte[] basket;

    public Posting apply(Event event) {
      if (++n == 1) {
        since = event.nanos;
        merchant = event.merchant;
        lastMillis = event.millis();
      }
      lastMillis = Math.max(lastMillis, event.millis());
      due += event.charge;
      basket = event.basket == null ? basket : event.basket;
      return new Posting(
          event.id, event.order, since, n, event.merchant, due, event.credit, event.memo);
    }

    public long deadline() {
      return lastMillis + TIMEOUT_MS;
    }

    public boolean isUnpaid() {
      return due > 0;
    }

    public Order copy() {
      var copy = new Order();
      copy.since = since;
      copy.n = n;
      copy.lastMillis = lastMillis;
      copy.due = due;
      copy.merchant = merchant;
      copy.basket = basket;
      return copy;
    }

    public static Order read(DataInput in) throws IOException {
      var order = new Order();
      order.since = in.readLong();
      order.n = in.readInt();
      order.lastMillis = in.readLong();
      order.due = in.readLong();
      order.merchant = Escaped.read(in);
      order.basket = readBytes(in);
      return order;
    }

    public void write(DataOutput out) throws IOException {
      out.writeLong(since);
      out.writeInt(n);
      out.writeLong(lastMillis);
      out.writeLong(due);
      merchant.write(out);
      writeBytes(basket, out);
    }
  }

  /** A merchant's account, which is changed in place. */
  public static final class Account {
    private long k;
    private long balance;

    public Account(long k, long balance) {
      this.k = k;
      this.balance = balance;
    }

    public Statement apply(Posting posting) {
      balance += posting.credit;
      return new Statement(posting, ++k, balance);
    }

    public Account copy() {
      return new Account(k, balance);
    }

    public static Account read(DataInput in) throws IOException {
      return new Account(in.readLong(), in.readLong());
    }

    public void write(DataOutput out) throws IOException {
      out.writeLong(k);
      out.writeLong(balance);
    }
  }

  public static UUID readId(DataInput in) throws IOException {
    return new UUID(in.readLong(), in.readLong());
  }

  public static void writeId(UUID id, DataOutput out) throws IOException {
    out.writeLong(id.getMostSignificantBits());
    out.writeLong(id.getLeastSignificantBits());
  }

  private static Escaped readMemo(DataInput in) throws IOException {
    byte[] bytes = readBytes(in);
    return bytes == null ? null : new Escaped(bytes);
  }

  private static byte[] readBytes(DataInput in) throws IOException {
    int length = in.readInt();
    if (length < 0) {
      return null;
    }
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }

  private static void writeBytes(byte[] bytes, DataOutput out) throws IOException {
    out.writeInt(bytes == null ? -1 : bytes.length);
    if (bytes != null) {
      out.write(bytes);
    }
  }
}

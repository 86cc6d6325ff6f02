package dev.reprise.bench.peer;

import com.fasterxml.jackson.core.JsonParser;
import dev.reprise.bench.nexmark.Event;
import dev.reprise.bench.nexmark.Event.Auction;
import dev.reprise.bench.nexmark.Event.Bid;
import dev.reprise.bench.nexmark.Event.Person;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The reader of Nexmark's events, and the queries' records with their binary forms. */
public final class Auctions {
  private Auctions() {}

  public record Seller(long id, String name, String city, String state) {
    public static Seller read(DataInput in) throws IOException {
      return new Seller(in.readLong(), in.readUTF(), in.readUTF(), in.readUTF());
    }

    public void write(DataOutput out) throws IOException {
      out.writeLong(id);
      out.writeUTF(name);
      out.writeUTF(city);
      out.writeUTF(state);
    }
  }

  /** A key with one number: a count or an auction. */
  public record Pair(long key, long value) {
    public static Pair read(DataInput in) throws IOException {
      return new Pair(in.readLong(), in.readLong());
    }

    public void write(DataOutput out) throws IOException {
      out.writeLong(key);
      out.writeLong(value);
    }
  }

  /** An auction, with the end of its window. */
  public record Listing(long seller, long reserve, long windowEnd) {
    public static Listing read(DataInput in) throws IOException {
      return new Listing(in.readLong(), in.readLong(), in.readLong());
    }

    public void write(DataOutput out) throws IOException {
      out.writeLong(seller);
      out.writeLong(reserve);
      out.writeLong(windowEnd);
    }
  }

  public record HotItem(long windowEnd, long auction, long bids) {
    public HotItem hotter(HotItem other) {
      return other.bids > bids || (other.bids == bids && other.auction < auction) ? other : this;
    }

    public static HotItem read(DataInput in) throws IOException {
      return new HotItem(in.readLong(), in.readLong(), in.readLong());
    }

    public void write(DataOutput out) throws IOException {
      out.writeLong(windowEnd);
      out.writeLong(auction);
      out.writeLong(bids);
    }
  }

  public record Offer(long auction, long bidder, long price, long ts) {
    public Offer higher(Offer other) {
      int order = Long.compare(price, other.price);
      order = order != 0 ? order : Long.compare(other.ts, ts);
      order = order != 0 ? order : Long.compare(other.auction, auction);
      order = order != 0 ? order : Long.compare(other.bidder, bidder);
      return order >= 0 ? this : other;
    }

    public static Offer read(DataInput in) throws IOException {
      return new Offer(in.readLong(), in.readLong(), in.readLong(), in.readLong());
    }

    public void write(DataOutput out) throws IOException {
      out.writeLong(auction);
      out.writeLong(bidder);
      out.writeLong(price);
      out.writeLong(ts);
    }
  }

  /** A person with an auction's id, or with its reserve and their window. */
  public record Match(Seller seller, long value, long windowEnd) {}

  public record Visit(long bidder, long bids, long start, long end) {}

  /** Takes the fields in any order. */
  public static final PartitionMerger.Decoder<Event> DECODER =
      new PartitionMerger.Decoder<>(Auctions::parse, Event::ts, 4_000);

  private static Event parse(JsonParser json) throws IOException {
    char type = 0;
    long id = 0, ts = 0, auction = 0, bidder = 0, price = 0;
    long initialBid = 0, reserve = 0, expires = 0, seller = 0, category = 0;
    String name = null, email = null, card = null, city = null, state = null;
    String item = null, description = null, extra = null;
    for (String field; (field = json.nextFieldName()) != null; ) {
      json.nextToken();
      switch (field) {
        case "@type" -> type = json.getTextCharacters()[json.getTextOffset()];
        case "id" -> id = json.getLongValue();
        case "ts" -> ts = json.getLongValue();
        case "auction" -> auction = json.getLongValue();
        case "bidder" -> bidder = json.getLongValue();
        case "price" -> price = json.getLongValue();
        case "initial_bid" -> initialBid = json.getLongValue();
        case "reserve" -> reserve = json.getLongValue();
        case "expires" -> expires = json.getLongValue();
        case "seller" -> seller = json.getLongValue();
        case "category" -> category = json.getLongValue();
        case "name" -> name = json.getText();
        case "email" -> email = json.getText();
        case "card" -> card = json.getText();
        case "city" -> city = json.getText();
        case "state" -> state = json.getText();
        case "item" -> item = json.getText();
        case "description" -> description = json.getText();
        case "extra" -> extra = json.getText();
        default -> json.skipChildren();
      }
    }
    return switch (type) {
      case 'P' -> new Person(id, name, email, card, city, state, ts, extra);
      case 'A' ->
          new Auction(
              id, item, description, initialBid, reserve, ts, expires, seller, category, extra);
      case 'B' -> new Bid(auction, bidder, price, ts, extra);
      default -> throw new IOException("an event has no known @type");
    };
  }
}

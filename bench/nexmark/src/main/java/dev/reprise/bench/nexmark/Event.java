package dev.reprise.bench.nexmark;

/** What happens at Nexmark's auction site. {@code extra} is padding. */
public sealed interface Event {
  long ts();

  record Person(
      long id,
      String name,
      String email,
      String card,
      String city,
      String state,
      long ts,
      String extra)
      implements Event {}

  record Auction(
      long id,
      String item,
      String description,
      long initialBid,
      long reserve,
      long ts,
      long expires,
      long seller,
      long category,
      String extra)
      implements Event {}

  record Bid(long auction, long bidder, long price, long ts, String extra) implements Event {}
}

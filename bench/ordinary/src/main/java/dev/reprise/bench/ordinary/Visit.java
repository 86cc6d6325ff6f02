package dev.reprise.bench.ordinary;

/** The totals of a session so far. */
public class Visit {
  public long clicks;
  public long dwellMs;
  public long checkouts;

  public Visit add(Click click) {
    clicks++;
    dwellMs += click.dwellMs;
    checkouts += click.url.startsWith("/checkout") ? 1 : 0;
    return this;
  }

  public Visit merge(Visit other) {
    clicks += other.clicks;
    dwellMs += other.dwellMs;
    checkouts += other.checkouts;
    return this;
  }
}

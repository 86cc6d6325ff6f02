package dev.reprise.examples.orderledger;

import dev.reprise.examples.orderledger.Outcome.Posting;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;

/** A merchant's balance after {@code k} postings. */
public record Account(long k, BigDecimal balance) {
  static final Account EMPTY = new Account(0, BigDecimal.ZERO);

  Account after(Posting posting) {
    return new Account(k + 1, balance.add(posting.credit()));
  }

  /** A line of a merchant's statement. */
  public record StatementLine(
      UUID eventId,
      UUID orderId,
      Instant since,
      int n,
      BigDecimal due,
      String merchant,
      long k,
      BigDecimal balance,
      Optional<String> memo) {
    static StatementLine of(Posting posting, Account account) {
      return new StatementLine(
          posting.eventId(),
          posting.orderId(),
          posting.since(),
          posting.n(),
          posting.due(),
          posting.merchant(),
          account.k(),
          account.balance(),
          posting.memo());
    }
  }
}

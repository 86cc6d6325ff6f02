package dev.reprise.faults.kafka.accounts;

import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import org.jspecify.annotations.Nullable;

/** Keeps each open account's balance in a table and in a topic. The right fee for a debit is 0. */
public final class Accounts implements PipelineDefinition {
  public record Posting(int account, long cents) {}

  public record ByAccount(int account) {}

  public record Owner(String name) {}

  public record Balance(int account, @Nullable String owner, long cents) {}

  @Override
  public void define(Pipeline pipeline) {
    long fee = Long.parseLong(pipeline.parameter("fee"));
    var owners =
        pipeline
            .lookup("owners", ByAccount.class, Owner.class)
            .inTable(pipeline.parameter("owners"));
    var balances =
        pipeline
            .read("postings", Posting.class)
            .untimed()
            .keyBy(Integer.class, Posting::account)
            .process(
                "balance",
                Long.class,
                Balance.class,
                (posting, state, out) -> {
                  long cents =
                      state.set(state.orElse(0L) + posting.cents - (posting.cents < 0 ? fee : 0));
                  Owner owner = owners.get(new ByAccount(posting.account));
                  out.emit(new Balance(posting.account, owner == null ? null : owner.name, cents));
                });
    var rows = Format.<Balance>rows().key("account").deletedIf(it -> it.cents == 0);
    balances.writeTo("table", rows);
    balances.writeTo("topic", rows);
  }
}

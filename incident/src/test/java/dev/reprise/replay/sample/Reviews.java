package dev.reprise.replay.sample;

import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.replay.sample.Bank.Payment;
import java.time.DayOfWeek;
import java.util.Map;
import java.util.Random;
import java.util.UUID;

/**
 * Keeps personal data in every way that a test could carry it. A payment's branch is an address.
 * The parameter {@code fix} names a limit to correct.
 */
public class Reviews extends Bank {
  public record Split(String account, Map<String, Integer> shares) {}

  public record Card(String owner, Map<DayOfWeek, Long> days, Map<String, String> contact) {}

  public record Statement(String to, Map<String, String> payees) {}

  public record Claim(String team, String email, long cents) {}

  public record Approver(String branch, long limit) {}

  public record Notice(
      long id, String to, boolean large, boolean allowed, String token, long code) {}

  @Override
  public void define(Pipeline pipeline) {
    String fix = pipeline.parameter("fix", "");
    var payments = pipeline.read("in", Payment.class).untimed();
    payments.filter(_ -> false).writeTo("large");
    var approvers =
        payments
            .filter(it -> it.amount() < 0)
            .keyBy(Payment::account)
            .broadcast(
                "approvers", Approver.class, (it, _) -> new Approver(it.branch(), -it.amount()));
    payments
        .filter(it -> it.amount() >= 0)
        .keyBy(Payment::account)
        .reading(approvers)
        .process(
            "notify",
            String.class,
            Notice.class,
            (it, last, out) -> {
              Approver approver = approvers.get(it.account());
              out.emit(
                  new Notice(
                      it.id(),
                      last.orElse(""),
                      it.amount() > (fix.equals("large") ? 999 : 1000),
                      approver != null && it.amount() <= approver.limit(),
                      UUID.randomUUID().toString(),
                      new Random().longs(1000).sum()));
              last.set(it.branch());
            })
        .writeTo("posted");
    var used = StateField.list("used", String.class);
    payments
        .keyBy(Payment::account)
        .keeping(used)
        .process(
            "history",
            Long.class,
            Long.class,
            (it, state, out) -> {
              state.get(used).add(it.branch());
              out.emit(
                  state.get(used).size() > 2 && !fix.equals("count") ? 0L : state.get(used).size());
            })
        .writeTo("turnover");
    payments
        .map(
            Split.class,
            it -> new Split(it.account(), Map.of(it.branch().split("@", 2)[0], it.amount())))
        .keyBy(Split::account)
        .process(
            "split",
            Long.class,
            Split.class,
            (it, _, out) -> out.emit(fix.equals("split") ? new Split("all", it.shares()) : it))
        .writeTo("large");
    payments
        .map(
            Card.class,
            it ->
                new Card(
                    it.branch(), Map.of(DayOfWeek.MONDAY, 512_345L), Map.of("email", it.branch())))
        .keyBy(_ -> "cards")
        .process(
            "cards",
            Long.class,
            Statement.class,
            (it, _, out) ->
                out.emit(
                    new Statement(
                        it.contact().get("email") + (fix.equals("cards") ? "!" : ""),
                        Map.of("Alice " + it.owner().length(), ""))))
        .writeTo("large");
    var limits =
        payments.keyBy(Payment::branch).broadcast("limits", Integer.class, (it, _) -> it.amount());
    payments
        .keyBy(Payment::account)
        .reading(limits)
        .process(
            "rank",
            Long.class,
            Long.class,
            (it, _, out) -> {
              long others = 0;
              for (int limit : limits.values()) {
                others += limit < it.amount() ? 1 : 0;
              }
              out.emit(others + (fix.equals("rank") ? 1 : 0));
            })
        .writeTo("turnover");
    pipeline
        .read("claims", Claim.class, Format.csv())
        .untimed()
        .filter(it -> it.cents() > 0 || fix.equals("refunds"))
        .map(Long.class, Claim::cents)
        .writeTo("running");
  }
}

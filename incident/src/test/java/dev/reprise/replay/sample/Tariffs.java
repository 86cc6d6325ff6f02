package dev.reprise.replay.sample;

import static java.time.Duration.ofMillis;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import java.util.Objects;

/** A negative payment sets its branch's fee, and each other is charged that fee and a surcharge. */
public class Tariffs extends Bank {
  public record Fee(long cents, String setBy) {}

  public record Last(String branch, long id) {}

  public record Account(long payments, Last last) {}

  /** {@code first} is the amount of the account's first payment at the branch. */
  public record Charged(long id, long fee, long first) {}

  /** The same pipeline, after each operator has been given another name. */
  public static final class Renamed extends Tariffs {
    @Override
    String name(String operator) {
      return "new-" + operator;
    }
  }

  String name(String operator) {
    return operator;
  }

  @Override
  public void define(Pipeline pipeline) {
    long surcharge = Long.parseLong(pipeline.parameter("surcharge", "0"));
    var payments = pipeline.read(name("in"), Payment.class).eventTime(Payment::ts, ofMillis(5));
    Broadcast<String, Fee> fees =
        payments
            .filter(it -> it.amount() < 0)
            .keyBy(Payment::branch)
            .broadcast(name("fees"), Fee.class, (it, _) -> new Fee(-it.amount(), it.account()));
    var firsts = StateField.map("firsts", String.class, Long.class);
    var charged =
        payments
            .filter(it -> it.amount() >= 0)
            .keyBy(Payment::account)
            .reading(fees)
            .keeping(firsts)
            .process(
                name("charge"),
                Account.class,
                Charged.class,
                (it, state, out) -> {
                  long before = state.orElse(new Account(0, new Last("", 0))).payments();
                  state.set(new Account(before + 1, new Last(it.branch(), it.id())));
                  Long first = state.get(firsts).get(it.branch());
                  if (first == null) {
                    first = (long) it.amount();
                    state.get(firsts).put(it.branch(), first);
                  }
                  Fee fee = Objects.requireNonNullElse(fees.get(it.branch()), new Fee(0, ""));
                  out.emit(new Charged(it.id(), fee.cents() + surcharge, first));
                });
    charged.writeTo("posted");
    for (String unused : new String[] {"large", "running", "turnover"}) {
      charged.filter(_ -> false).writeTo(unused);
    }
  }
}

package dev.reprise.replay.sample;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.Pipeline;
import java.time.Duration;
import java.util.UUID;

/** Changes to {@link Bank}'s ledger, whose effects show downstream in the branches. */
public final class Fixes {
  public static final int FEE = 777;

  private Fixes() {}

  /** Leaves a fee out of the account's total. Only the state shows it, until the next payment. */
  public static final class Waived extends Bank {
    @Override
    protected void post(Payment payment, KeyState<Balance> state, Emitter<Posted> out) {
      super.post(payment, state, out);
      if (payment.amount() == FEE) {
        state.set(new Balance(state.get().total() - FEE, state.get().payments()));
      }
    }
  }

  /** Adds, drops, changes or readdresses an entry, by the payment's id. */
  public static final class Mixed extends Bank {
    @Override
    protected void post(Payment payment, KeyState<Balance> state, Emitter<Posted> out) {
      super.post(
          payment,
          state,
          it -> {
            switch (it.entry().equals("closing") ? (int) (it.id() % 10) : -1) {
              case 0 -> {
                out.emit(it);
                out.emit(new Posted(it.id(), it.account(), it.branch(), "extra", 1));
              }
              case 1 -> {}
              case 2 -> out.emit(new Posted(it.id(), it.account(), it.branch(), "changed", 2));
              case 3 -> out.emit(new Posted(it.id(), it.account(), "busy", "moved", 3));
              default -> out.emit(it);
            }
          });
    }
  }

  /** Gives each of a branch's entries a random total. */
  public static class Drawing extends Bank {
    @Override
    protected long add(long total, Posted entry) {
      return UUID.randomUUID().getLeastSignificantBits();
    }
  }

  /** As {@link Drawing}, and sends each entry twice. */
  public static final class DrawingTwice extends Drawing {
    @Override
    protected void post(Payment payment, KeyState<Balance> state, Emitter<Posted> out) {
      super.post(
          payment,
          state,
          it -> {
            out.emit(it);
            out.emit(new Posted(it.id(), it.account(), it.branch(), "extra", 1));
          });
    }
  }

  /** Sends the branches a record with one more field. */
  public static final class Widened extends Bank {
    public record Wider(
        long id, String account, String branch, String entry, long total, int bonus) {}

    @Override
    public void define(Pipeline pipeline) {
      var payments =
          pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ofMillis(50));
      var posted =
          payments
              .keyBy(Payment::account)
              .process(
                  "ledger",
                  Balance.class,
                  Posted.class,
                  this::post,
                  (_, state, _) -> state.remove());
      posted.writeTo("posted");
      posted
          .map(
              Wider.class,
              it -> new Wider(it.id(), it.account(), it.branch(), it.entry(), it.total(), 1))
          .keyBy(Wider::branch)
          .process(
              "branches",
              Long.class,
              Running.class,
              (it, state, out) ->
                  out.emit(
                      new Running(
                          it.id(),
                          it.branch(),
                          state.set(state.orElse(0L) + it.total() + it.bonus()))))
          .writeTo("running");
    }
  }

  /** Drops each fee at the source. Here it is the bug, and {@link Bank} is the fix. */
  public static final class Picky extends Bank {
    @Override
    protected boolean accepts(Payment payment) {
      return payment.amount() != FEE;
    }
  }

  /** Differs only for one account, by its name. */
  public static final class ByName extends Bank {
    @Override
    protected long add(long total, Posted entry) {
      return entry.account().equals("alice-7") ? total : super.add(total, entry);
    }
  }
}

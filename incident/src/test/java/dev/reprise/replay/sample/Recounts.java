package dev.reprise.replay.sample;

import dev.reprise.api.Pipeline;

/** Changes to {@link Bank} whose every line depends on all of its key's earlier events. */
public final class Recounts {
  private Recounts() {}

  /** Charges more for each payment, and counts the charges in a new field of the state. */
  public static final class Charging extends Bank {
    public record Charged(long charges, long total, int payments) {}

    @Override
    public void define(Pipeline pipeline) {
      var posted =
          pipeline
              .read("in", Payment.class)
              .eventTime(Payment::ts, lag())
              .keyBy(Payment::account)
              .process(
                  "ledger",
                  Charged.class,
                  Posted.class,
                  (it, state, out) -> {
                    Charged was = state.orElse(new Charged(0, 0, 0));
                    long total = was.total() + it.amount() - was.charges();
                    state.set(new Charged(was.charges() + 1, total, was.payments() + 1));
                    state.wakeAt(it.ts() + quietMillis());
                    out.emit(
                        new Posted(it.id(), it.account(), it.branch(), "opening", was.total()));
                    out.emit(new Posted(it.id(), it.account(), it.branch(), "closing", total));
                  },
                  (_, state, _) -> state.remove());
      posted.writeTo("posted");
      sendOn(posted.keyBy(Posted::branch));
    }
  }

  /** Keeps a count outside its state, where no snapshot has it. */
  public static final class Remembering extends Bank {
    private long entries;

    @Override
    protected long add(long total, Posted entry) {
      return super.add(total, entry) + ++entries;
    }
  }
}

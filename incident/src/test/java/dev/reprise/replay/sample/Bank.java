package dev.reprise.replay.sample;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** A pipeline with every kind of operator and route, and a way to make one payment go wrong. */
public class Bank implements PipelineDefinition {
  public static final int POISON = -999;

  public record Payment(long id, String account, String branch, long ts, int amount) {}

  public record Balance(long total, int payments) {}

  public record Posted(long id, String account, String branch, String entry, long total) {}

  public record Running(long id, String branch, long total) {}

  public record Turnover(String branch, long end, long total) {}

  public enum Fault {
    NONE,
    CHANGED_VALUE,
    DROPPED_OUTPUT,
    EXTRA_OUTPUT,
    SWAPPED_OUTPUTS,
    STATE_ALONE,
    TIMER_ALONE,
    THROWS
  }

  private final Fault fault;
  private final long faultyId;

  public Bank() {
    this(Fault.NONE, -1);
  }

  public Bank(Fault fault, long faultyId) {
    this.fault = fault;
    this.faultyId = faultyId;
  }

  @Override
  public void define(Pipeline pipeline) {
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, lag());
    writeLarge(payments.filter(payment -> payment.amount() > largeAmount(payment)));
    var posted =
        payments
            .filter(this::accepts)
            .keyBy(Payment::account)
            .process("ledger", Balance.class, Posted.class, this::post, this::close);
    posted.writeTo("posted");
    sendOn(posted.keyBy(Posted::branch));
    payments
        .keyBy(Payment::branch)
        .window(Windows.sliding(Duration.ofMillis(400), Duration.ofMillis(200)))
        .aggregate(
            "turnover",
            Turnover.class,
            Aggregate.sum(Payment::amount),
            (branch, window, total) -> new Turnover(branch, window.end(), total))
        .writeTo("turnover");
  }

  protected void writeLarge(Flow<Payment> large) {
    large.writeTo("large");
  }

  protected void sendOn(KeyedFlow<String, Posted> byBranch) {
    byBranch
        .process(
            "branches",
            Long.class,
            Running.class,
            (entry, state, out) ->
                out.emit(
                    new Running(
                        entry.id(), entry.branch(), state.set(add(state.orElse(0L), entry)))))
        .writeTo("running");
  }

  protected long add(long total, Posted entry) {
    return total + entry.total();
  }

  protected void post(Payment payment, KeyState<Balance> state, Emitter<Posted> out) {
    Fault now = payment.id() == faultyId ? fault : Fault.NONE;
    if (now == Fault.THROWS || (payment.amount() == POISON && !acceptsPoison())) {
      throw new IllegalStateException("can't post " + payment.id());
    }
    Balance before = state.orElse(new Balance(0, 0));
    long total = before.total() + payment.amount();
    state.set(new Balance(total, before.payments() + (now == Fault.STATE_ALONE ? 2 : 1)));
    state.wakeAt(payment.ts() + (now == Fault.TIMER_ALONE ? 1 : quietMillis()));
    Posted opening = entry(payment, "opening", before.total());
    Posted closing = entry(payment, "closing", total + (now == Fault.CHANGED_VALUE ? 1 : 0));
    out.emit(now == Fault.SWAPPED_OUTPUTS ? closing : opening);
    if (now != Fault.DROPPED_OUTPUT) {
      out.emit(now == Fault.SWAPPED_OUTPUTS ? opening : closing);
    }
    if (now == Fault.EXTRA_OUTPUT) {
      out.emit(closing);
    }
  }

  protected boolean accepts(Payment payment) {
    return true;
  }

  protected int largeAmount(Payment payment) {
    return 95;
  }

  protected boolean acceptsPoison() {
    return false;
  }

  protected long quietMillis() {
    return 300;
  }

  protected Duration lag() {
    return Duration.ofMillis(50);
  }

  private static Posted entry(Payment payment, String entry, long total) {
    return new Posted(payment.id(), payment.account(), payment.branch(), entry, total);
  }

  protected void close(String account, KeyState<Balance> state, Emitter<Posted> out) {
    out.emit(new Posted(-1, account, "head office", "closed", state.remove().total()));
  }

  /** Leaves each seventh payment out of its branch's total. */
  public static final class Fixed extends Bank {
    @Override
    protected long add(long total, Posted entry) {
      return entry.id() % 7 == 0 ? total : super.add(total, entry);
    }

    @Override
    protected boolean acceptsPoison() {
      return true;
    }
  }

  /** Changes the source from the middle of its input on, and closes accounts sooner. */
  public static final class Stricter extends Bank {
    @Override
    protected int largeAmount(Payment payment) {
      return payment.id() < 2000 ? 95 : 90;
    }

    @Override
    protected long quietMillis() {
      return 100;
    }
  }

  /** Closes accounts later, which first shows in the watermark that the ledger emits. */
  public static final class Patient extends Bank {
    @Override
    protected long quietMillis() {
      return 5_000;
    }
  }

  /** Keeps accounts for an hour, and then is slow to close each. */
  public static final class Sluggish extends Bank {
    @Override
    protected long quietMillis() {
      return 3_600_000;
    }

    @Override
    protected void close(String account, KeyState<Balance> state, Emitter<Posted> out) {
      LockSupport.parkNanos(1_000_000);
      super.close(account, state, out);
    }
  }

  /** Throws when an account's timer fires. */
  public static final class Unclosing extends Bank {
    @Override
    protected void close(String account, KeyState<Balance> state, Emitter<Posted> out) {
      throw new IllegalStateException("closed for the day");
    }
  }

  /** Can't be constructed. */
  public static final class Unborn extends Bank {
    public Unborn() {
      throw new IllegalStateException("no settings");
    }
  }

  /** Differs in a counter that no output shows. */
  public static final class Recounted extends Bank {
    public Recounted() {
      super(Fault.STATE_ALONE, 500);
    }
  }

  /** Writes a file as it runs. */
  public static final class Journaling extends Bank {
    public static final Path FILE = Path.of("target", "journaling.txt");

    @Override
    protected long add(long total, Posted entry) {
      try {
        Files.writeString(FILE, entry.toString());
      } catch (Throwable _) {
        // As a logger would.
      }
      return super.add(total, entry);
    }
  }

  /** Gives other output each time that it runs. */
  public static final class Unrepeatable extends Bank {
    @Override
    protected long add(long total, Posted entry) {
      return System.nanoTime();
    }
  }
}

package dev.reprise.replay.sample;

import dev.reprise.api.Flow;
import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import java.time.Duration;

/** Changes to {@link Bank} that comparing its events one by one does not account for. */
public final class Reworks {
  private Reworks() {}

  /** Waits longer for late payments. */
  public static final class Lagging extends Bank {
    @Override
    protected Duration lag() {
      return Duration.ofHours(1);
    }
  }

  /** Also reads an input that production never had. */
  public static final class WithAnotherSource extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      super.define(pipeline);
      pipeline.read("refunds", Payment.class).untimed().writeTo("refunded");
    }
  }

  /** Throws early in the ledger's epoch. */
  public static final class Throwing extends Bank {
    public Throwing() {
      super(Fault.THROWS, 10);
    }
  }

  /** Writes another format to an output that has had no line. */
  public static final class Tabular extends Bank {
    @Override
    protected void writeLarge(Flow<Payment> large) {
      large.writeTo("large", Format.csv());
    }
  }
}

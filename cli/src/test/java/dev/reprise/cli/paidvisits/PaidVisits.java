package dev.reprise.cli.paidvisits;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.time.Duration;

/** Sums each session's payments. Only the parameter "fix" lets cards or refunds count. */
public final class PaidVisits implements PipelineDefinition {
  public record Payment(String user, long ts, long cents, boolean card) {}

  public record Visit(String user, long cents) {}

  @Override
  public void define(Pipeline pipeline) {
    String fix = pipeline.parameter("fix", "");
    pipeline
        .read("in", Payment.class)
        .eventTime(Payment::ts, Duration.ofSeconds(2))
        .filter(it -> !it.card() || fix.equals("cards"))
        .keyBy(Payment::user)
        .sessions(Duration.ofSeconds(6))
        .aggregate(
            "visit",
            Visit.class,
            Aggregate.sum(
                (Payment it) -> fix.equals("refunds") ? it.cents() : Math.abs(it.cents())),
            (user, _, sum) -> new Visit(user, sum))
        .writeTo("out");
  }
}

package dev.reprise.examples.screening;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.ListState;
import dev.reprise.api.Lookup;
import dev.reprise.api.LookupFailed;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Screens card charges against limits that change, and alerts each card's holder in batches. */
public final class Screening implements PipelineDefinition {
  /** How long a card's first flagged charge waits for others to share its alert. */
  public static final long BATCH_MILLIS = 500;

  public record Charge(long id, String card, String merchant, long cents) {}

  public record Rule(String category, int version, long limit) {}

  public sealed interface Result {}

  /** A charge of an unknown category is flagged. {@code rule} is 0 if there was none yet. */
  public record Verdict(
      long id, String card, long nth, @Nullable String category, int rule, boolean flagged, long at)
      implements Result {}

  public record Alert(String id, String card, List<Long> charges, long at, boolean last)
      implements Result {}

  private static final StateField<ListState<Long>> FLAGGED = StateField.list("flagged", Long.class);
  private static final StateField<TimerState<String>> TIMERS =
      StateField.clockTimers("timers", String.class);

  @Override
  public void define(Pipeline pipeline) {
    String url = pipeline.parameter("merchants");
    String token = pipeline.parameter("token", "none");
    Lookup<String, String> categories =
        pipeline
            .lookup("categories", String.class, String.class)
            .timeout(Duration.ofSeconds(1))
            .retries(1)
            .cache(10_000, Duration.ofSeconds(5))
            .opening(secrets -> new MerchantClient(url, token, secrets));

    Broadcast<String, Rule> rules =
        pipeline.read("rules", Rule.class).untimed().keyBy(Rule::category).broadcast("limits");

    var results =
        pipeline
            .read("charges", Charge.class)
            .untimed()
            .keyBy(Charge::card)
            .keeping(FLAGGED, TIMERS)
            .reading(rules)
            .process(
                "screen",
                Long.class,
                Result.class,
                (charge, state, out) -> screen(charge, state, categories, rules, out),
                Screening::alert);
    results.only(Verdict.class).writeTo("verdicts");
    results.only(Alert.class).writeTo("alerts");
  }

  private static void screen(
      Charge charge,
      KeyState<Long> state,
      Lookup<String, String> categories,
      Broadcast<String, Rule> rules,
      Emitter<Result> out) {
    long nth = state.set(state.orElse(0L) + 1);
    String category;
    try {
      category = categories.get(charge.merchant());
    } catch (LookupFailed _) {
      category = null;
    }
    Rule rule = category == null ? null : rules.get(category);
    boolean flagged = category == null || (rule != null && charge.cents() > rule.limit());
    long now = System.currentTimeMillis();
    if (flagged) {
      state.get(FLAGGED).add(charge.id());
      if (state.get(TIMERS).timeOf("alert") == null) {
        state.get(TIMERS).set("alert", now + BATCH_MILLIS);
      }
    }
    int version = rule == null ? 0 : rule.version();
    out.emit(new Verdict(charge.id(), charge.card(), nth, category, version, flagged, now));
  }

  private static void alert(String card, KeyState<Long> state, Emitter<Result> out) {
    List<Long> charges = new ArrayList<>();
    state.get(FLAGGED).forEach(charges::add);
    state.get(FLAGGED).clear();
    boolean last = state.watermark() == Long.MAX_VALUE;
    out.emit(
        new Alert(UUID.randomUUID().toString(), card, charges, System.currentTimeMillis(), last));
  }
}

package dev.reprise.replay.sample;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.MapState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.api.Windows;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Keeps an account's fares in a map if its name has "map", in a window if it has "window", and
 * otherwise in a value, to which a name with "count" adds its rides. A negative payment sets the
 * fare of its branch, and any other asks for it. The fare of the payment with {@link #CAUSE} is
 * stored ten times too high, unless the parameter {@code fix} is "cause".
 */
public class TravelCards extends Bank {
  public static final long CAUSE = -1;

  /** Is ignored, unless {@code fix} is "ignored". */
  public static final long IGNORED = -2;

  /** Is dropped by the source, unless {@code fix} is "dropped". */
  public static final long DROPPED = -3;

  private static final StateField<MapState<String, Long>> FARES =
      StateField.map("fares", String.class, Long.class);

  public record Card(long fare, long rides) {}

  @Override
  public void define(Pipeline pipeline) {
    String fix = pipeline.parameter("fix", "");
    ToLongFunction<Payment> fare =
        it -> -it.amount() * (it.id() == CAUSE && !fix.equals("cause") ? 10L : 1);
    boolean keepsDropped = fix.equals("dropped");
    Flow<Payment> payments =
        pipeline
            .read("in", Payment.class)
            .eventTime(Payment::ts, Duration.ZERO)
            .filter(it -> it.id() != DROPPED || keepsDropped);
    List.of("large", "running").forEach(payments.filter(_ -> false)::writeTo);
    Flow<Running> maps =
        payments
            .filter(it -> it.account().contains("map"))
            .keyBy(Payment::account)
            .keeping(FARES)
            .process(
                "maps",
                Long.class,
                Running.class,
                (it, state, out) -> {
                  if (it.amount() < 0) {
                    state.get(FARES).put(it.branch(), fare.applyAsLong(it));
                  } else {
                    out.emit(charge(it, requireNonNull(state.get(FARES).get(it.branch()))));
                  }
                });
    payments
        .filter(it -> it.account().contains("window"))
        .keyBy(Payment::account)
        .window(Windows.tumbling(Duration.ofSeconds(10)))
        .aggregate(
            "windows",
            Running.class,
            Aggregate.sum(fare),
            (account, _, sum) -> new Running(0, account, sum))
        .writeTo("turnover");
    Flow<Running> values =
        payments
            .filter(it -> !it.account().matches(".*(map|window).*"))
            .keyBy(Payment::account)
            .process(
                "values",
                Card.class,
                Running.class,
                (it, state, out) -> {
                  Card card = state.orElse(new Card(0, 0));
                  if (it.amount() >= 0) {
                    state.set(new Card(card.fare, card.rides + 1));
                    out.emit(
                        charge(it, card.fare + (it.account().contains("count") ? card.rides : 0)));
                  } else if (it.id() != IGNORED || fix.equals("ignored")) {
                    state.set(new Card(fare.applyAsLong(it), card.rides));
                  }
                });
    values
        .union(maps)
        .keyBy(Running::branch)
        .process(
            "bill",
            Long.class,
            Running.class,
            (Running it, KeyState<Long> _, Emitter<Running> out) -> out.emit(it))
        .writeTo("posted");
  }

  private static Running charge(Payment payment, long fare) {
    return new Running(payment.id(), payment.account() + payment.id(), fare);
  }
}

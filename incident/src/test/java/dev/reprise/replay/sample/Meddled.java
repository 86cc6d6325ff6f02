package dev.reprise.replay.sample;

import dev.reprise.api.Flow;
import dev.reprise.api.Lookup;
import dev.reprise.api.Pipeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A bank whose branches empty notes that hold the clock, a random id and a lookup's answer. */
public class Meddled extends Bank {
  public record Note(List<Object> parts) {}

  @Override
  public void define(Pipeline pipeline) {
    Lookup<Long, Long> rates =
        pipeline.lookup("rates", Long.class, Long.class).calling(_ -> System.nanoTime());
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ofMillis(50));
    emptyTwice(payments.map(Note.class, it -> note(it.id(), rates)), "large", "running");
    emptyTwice(
        payments
            .keyBy(Payment::account)
            .process(
                "ledger",
                Long.class,
                Note.class,
                (_, state, out) -> out.emit(note(state.set(state.orElse(0L) + 1), rates))),
        "posted",
        "turnover");
  }

  private static Note note(long n, Lookup<Long, Long> rates) {
    return new Note(
        new ArrayList<>(List.of(n, rates.get(n), UUID.randomUUID(), System.currentTimeMillis())));
  }

  private static void emptyTwice(Flow<Note> notes, String... outputs) {
    for (String output : outputs) {
      notes
          .map(
              String.class,
              it -> {
                String text = it.parts.toString();
                it.parts.clear();
                return text;
              })
          .writeTo(output);
    }
  }
}
